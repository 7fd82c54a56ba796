#include "runtime/node_host.hpp"

#include "instances/instance_file.hpp"
#include "os/system.hpp"
#include "storage/directory_access.hpp"

namespace lifeline::detail {

NodeHost::NodeHost(NodeSettings settings, std::string program_fingerprint)
    : settings_(std::move(settings)),
      directory_(settings_.job_directory, settings_.is_job_directory_temporary),
      fingerprints_{.program = std::move(program_fingerprint),
                    .problem = settings_.problem ? compute_fingerprint(*settings_.problem) : "",
                    .invocation = settings_.invocation} {}

void NodeHost::bind_to_job(const JobDefinition& job) {
  fingerprints_.problem = job.fingerprints.problem;
  fingerprints_.job_id = job.fingerprints.job_id;
}

DirectoryState NodeHost::read_directory_state() {
  if (!settings_.is_job_directory_current()) {
    if (earlier_result_fingerprint_.empty()) {
      restrict_access(directory_.get_path(), !directory_.read_description());
      earlier_result_fingerprint_ = directory_.read_result_fingerprint();
    }
    return {.result = directory_.read_private_result(fingerprints_.job_id, earlier_result_fingerprint_)};
  }
  DirectoryState state = directory_.read_state();
  directory_.check_fingerprints(state, fingerprints_);
  if (state.run_nonces.size() == 1) {
    bind_to_run(state.run_number, state.run_nonces.front());
  }
  return state;
}

ResultDocument NodeHost::record_result(ResultDocument document) const {
  if (!settings_.is_job_directory_current()) {
    return directory_.record_private_result(std::move(document), earlier_result_fingerprint_);
  }
  if (!settings_.has_shared_directory()) {
    return directory_.record_result(std::move(document));
  }
  // The lines precede the result, for which their readers wait, unless a later run may have another one.
  if (!try_read_status(directory_.get_run_path(document.run_number + 1))) {
    InstanceFile::complete_file(directory_, document);
    return directory_.record_result(std::move(document));
  }
  ResultDocument stored_result = directory_.record_result(std::move(document));
  InstanceFile::complete_file(directory_, stored_result);
  return stored_result;
}

}  // namespace lifeline::detail
