#include "instances/instance_file.hpp"

#include <fcntl.h>

#include <algorithm>
#include <sstream>

#include "instances/instance_list.hpp"
#include "lifeline/arguments.hpp"
#include "os/files.hpp"
#include "storage/json_members.hpp"

namespace lifeline::detail {
namespace {

InstanceIndex parse_line_index(std::string_view line) {
  const std::string_view first_member = line.substr(0, line.find(','));
  return parse_number<InstanceIndex>(first_member.substr(first_member.find(':') + 1), 0,
                                     max_instance_count - 1);
}

std::string read_problem_fingerprint(const JobDirectory& directory) {
  return directory.read_description().value_or(JobDescription{}).fingerprints.problem;
}

}  // namespace

InstanceFile::InstanceFile(const JobDirectory& directory)
    : directory_(directory),
      problem_fingerprint_(read_problem_fingerprint(directory)),
      path_(directory.get_path() / "instances.jsonl"),
      batch_directory_(directory.get_path() / "instance-batches") {}

void InstanceFile::append_lines(std::string_view lines) {
  const std::vector<std::string_view> elements =
      lines.empty() ? std::vector<std::string_view>() : split_json_array(lines).value();
  while (true) {
    while (copy_next_batch()) {
    }
    std::string batch;
    for (const std::string_view line : elements) {
      if (!has_line(line)) {
        batch.append(line) += '\n';
      }
    }
    if (batch.empty()) {
      return;
    }
    if (read_problem_fingerprint(directory_) != problem_fingerprint_) {
      throw std::system_error(EEXIST, std::generic_category(), path_.string() + " belongs to another job");
    }
    if (create_directory_exclusively(batch_directory_)) {
      sync_path(batch_directory_.parent_path());
    }
    create_file_exclusively(get_next_batch_path(), batch, {.is_durable = true});
  }
}

void InstanceFile::append_result(const JobDirectory& directory, const ResultDocument& document) {
  const auto& arguments = document.fingerprints.invocation.arguments;
  if (document.state == RunState::finished &&
      std::ranges::count(arguments, instances_argument_name, &Invocation::Argument::name) > 0 &&
      read_problem_fingerprint(directory) == document.fingerprints.problem) {
    InstanceFile(directory).append_lines(
        get_json_member(get_json_member(document.text, R"("result")"), R"("instances")"));
    sync_path(directory.get_path());
  }
}

void InstanceFile::delete_lines() const {
  remove_files(path_);
  // After an interruption, the remaining batches must still be the first ones.
  std::vector<std::uint64_t> numbers = list_numbered_entries(batch_directory_, "");
  std::ranges::sort(numbers, std::greater());
  for (const std::uint64_t number : numbers) {
    remove_files(batch_directory_ / std::to_string(number));
  }
}

bool InstanceFile::copy_next_batch() {
  const std::optional<std::string> batch = read_shared_file(get_next_batch_path());
  if (!batch) {
    return false;
  }
  // With O_DSYNC, the NFS client of Linux writes no bytes outside the range.
  const FileDescriptor file(path_, O_RDWR | O_CREAT | O_DSYNC);
  std::string copy(batch->size(), '\0');
  file.drop_cached_pages();
  file.read_range(size_, copy);
  if (copy != *batch) {
    sync_path(batch_directory_);  // No crash of the machine may take back the batch of a visible line.
    file.write_range(size_, *batch);
  }
  std::istringstream lines(*batch);
  for (std::string line; std::getline(lines, line);) {
    const InstanceIndex index = parse_line_index(line);
    is_stored_.resize(std::max<std::size_t>(is_stored_.size(), index + 1));
    is_stored_[index] = true;
  }
  ++batch_count_;
  size_ += batch->size();
  return true;
}

std::filesystem::path InstanceFile::get_next_batch_path() const {
  return batch_directory_ / std::to_string(batch_count_);
}

bool InstanceFile::has_line(std::string_view line) const {
  const InstanceIndex index = parse_line_index(line);
  return index < is_stored_.size() && is_stored_[index];
}

}  // namespace lifeline::detail
