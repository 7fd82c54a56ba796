#include "storage/job_directory_guard.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "os/console.hpp"

namespace lifeline::detail {

JobDirectoryGuard::JobDirectoryGuard(JobDirectory directory) : directory_(std::move(directory)) {
  set_directory_guard(this);
}

JobDirectoryGuard::~JobDirectoryGuard() {
  set_directory_guard(nullptr);
}

void JobDirectoryGuard::bind_to_run(std::uint32_t run_number, std::uint64_t run_nonce) {
  if (get_bound_run().nonce == run_nonce) {
    return;
  }
  BoundRun run{.number = run_number,
               .nonce = run_nonce,
               .descriptor = std::make_shared<const FileDescriptor>(get_path(), O_PATH)};
  const std::scoped_lock lock(mutex_);
  std::swap(bound_run_, run);
}

void JobDirectoryGuard::bind_to_state(const DirectoryState& state) {
  if (state.run_nonces.size() == 1) {
    bind_to_run(state.run_number, state.run_nonces.front());
  }
}

JobDirectoryGuard::BoundRun JobDirectoryGuard::get_bound_run() const {
  const std::scoped_lock lock(mutex_);
  return bound_run_;
}

void JobDirectoryGuard::check_directory() const {
  const BoundRun run = get_bound_run();
  if (!run.descriptor || has_shared_file(directory_.get_nonce_path(run.number, run.nonce)) ||
      !is_path_reused(run)) {
    return;
  }
  if (!has_reported_loss_.exchange(true)) {
    print_diagnostic(fmt::format(
        "warning: {} no longer holds this job, so this process changes no file there", get_path().string()));
  }
  throw std::system_error(ESTALE, std::generic_category());
}

/// Without the nonce, only the run's files may have been deleted, and the job can still store its result.
bool JobDirectoryGuard::is_path_reused(const BoundRun& run) const {
  const struct stat bound_status = run.descriptor->read_status();
  const struct stat status = read_required_status(get_path());
  if (status.st_dev != bound_status.st_dev || status.st_ino != bound_status.st_ino) {
    return true;
  }
  // A new job in the emptied directory has either its own run with this number, or only earlier runs.
  const std::vector<std::uint32_t> run_numbers = directory_.list_run_numbers();
  return !directory_.list_run_nonces(run.number).empty() ||
         (!run_numbers.empty() && std::ranges::max(run_numbers) < run.number);
}

}  // namespace lifeline::detail
