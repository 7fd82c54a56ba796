#include "storage/key_version_choice.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "object_store/object_names.hpp"

namespace lifeline::detail {
namespace {

/// A snapshot of format version 2 leaves it to job.json whether the job began with version 1.
KeyVersion find_saved_key_version(const JobDescription& description, const SnapshotChoice& choice) {
  if (choice.state.key_version) {
    return *choice.state.key_version;
  }
  if (description.has_version_1_names) {
    return KeyVersion::version_1;
  }
  const bool is_description_replaced = description.run_number == 0;
  if (is_description_replaced && choice.snapshots.front().run_number > 1 && has_version_1_dependent_names) {
    throw std::runtime_error(fmt::format(
        "ambiguous_snapshot: {} has format version 2, so only the job's original job.json records whether "
        "its "
        "objects have the names of version 1, which differ for the keys of this program. It is kept; restore "
        "job.json, or start the job again in a new job directory",
        describe_snapshot(choice.snapshots.front())));
  }
  return KeyVersion::version_2;
}

}  // namespace

KeyVersion choose_key_version(const JobDescription& description, const SnapshotChoice& choice) {
  const KeyVersion version =
      choice.snapshots.empty() ? latest_key_version : find_saved_key_version(description, choice);
  if (version == latest_key_version) {
    return version;
  }
  for (const RegisteredDefectFinder* finder = first_defect_finder; finder != nullptr; finder = finder->next) {
    if (const std::string defect = finder->find_defect(); !defect.empty()) {
      throw std::runtime_error(
          fmt::format("ambiguous_snapshot: the job began with format version {}, whose release {}, so its "
                      "saved work may be "
                      "wrong. It is kept; start the job again in a new job directory",
                      static_cast<int>(version), defect));
    }
  }
  if (!are_names_valid_for(version)) {
    throw std::runtime_error(fmt::format(
        "ambiguous_snapshot: the job began with format version {}, which has another name for an object "
        "whose "
        "reference this program constructs before it knows the job, as in a static variable. It is kept; "
        "construct that reference in a task or in set-up code",
        static_cast<int>(version)));
  }
  return version;
}

}  // namespace lifeline::detail
