#include "client/directory_follower.hpp"

#include <fmt/format.h>

#include <future>
#include <thread>
#include <utility>

#include "os/files.hpp"
#include "os/system.hpp"
#include "storage/job_identity.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {

/// A thread that hangs in the file system cannot be joined, so it works on a copy of the follower.
struct DirectoryFollower::BackgroundRead {
  explicit BackgroundRead(const DirectoryFollower& original)
      : follower(std::make_shared<DirectoryFollower>(original)) {
    std::packaged_task read([follower = follower] { return follower->read_state(); });
    state = read.get_future();
    thread = std::thread(std::move(read));
  }
  ~BackgroundRead() { state.valid() ? thread.detach() : thread.join(); }
  BackgroundRead(const BackgroundRead&) = delete;
  BackgroundRead& operator=(const BackgroundRead&) = delete;

  std::shared_ptr<DirectoryFollower> follower;
  std::future<std::optional<DirectoryState>> state;  ///< Valid until its value is taken.
  std::thread thread;
};

std::optional<DirectoryState> DirectoryFollower::read_state_within(Duration timeout) {
  if (background_read_) {
    timeout = {};
  } else {
    try {
      background_read_ = std::make_shared<BackgroundRead>(*this);
    } catch (const std::system_error&) {
      return read_state();  // The process has reached its limit of threads.
    }
  }
  if (background_read_->state.wait_for(timeout) != std::future_status::ready) {
    error_ = fmt::format("a read of {} hangs", directory_.get_path().string());
    return std::nullopt;
  }
  const std::shared_ptr<BackgroundRead> read = std::exchange(background_read_, nullptr);
  *this = *read->follower;
  return read->state.get();
}

std::optional<DirectoryState> DirectoryFollower::read_state() {
  try {
    DirectoryState state = follow_state();
    has_read_state_ = true;
    error_.clear();
    return state;
  } catch (const std::system_error& error) {
    if (!has_read_state_ || error.code() == std::errc::permission_denied) {
      throw;
    }
    error_ = error.what();
    change_time_ = get_monotonic_time();  // The members may be unable to write, too.
    return std::nullopt;
  }
}

std::optional<TransportOptions> DirectoryFollower::find_new_credentials(const std::string& token,
                                                                        JobId job_id) const {
  if (!token_ || !job_id_.is_known() || (*token_ == token && job_id_ == job_id)) {
    return std::nullopt;
  }
  return TransportOptions{.token = *token_, .job_id = job_id_};
}

DirectoryState DirectoryFollower::follow_state() {
  read_time_ = get_monotonic_time();
  DirectoryState state = directory_.read_state();
  const JobId recorded_job_id = state.get_fingerprints().job_id;
  const JobId job_id =
      state.contacts && state.contacts->job_id.is_known() ? state.contacts->job_id : recorded_job_id;
  if (are_different_lineages(job_id, job_id_) || are_different_lineages(recorded_job_id, job_id_)) {
    throw std::runtime_error(fmt::format("{} now holds another job than job {}",
                                         directory_.get_path().string(), format_job_id(job_id_)));
  }
  job_id_ = job_id.is_known() ? job_id : job_id_;
  const bool has_ended = state.result || (state.run_end && state.run_end->kind != RunEndKind::restarting);
  if (!has_given_token_ && !has_ended && job_id_.is_known()) {
    if (std::optional<std::string> token = directory_.read_token()) {
      token_ = std::move(token);
    }
  }
  if (state.contacts && state.contacts != contacts_) {
    has_seen_refresh_ = contacts_.has_value();
    contacts_ = state.contacts;
    change_time_ = get_monotonic_time();
  }
  is_unverified_copy_ =
      state.contacts && !has_seen_refresh_ && state.description && may_be_copy(*state.description);
  if (is_unverified_copy_) {
    state.contacts.reset();
  }
  return state;
}

bool DirectoryFollower::may_be_copy(const JobDescription& description) {
  if (description.directory_inode != 0 &&
      description.directory_inode != read_inode_number(directory_.get_path())) {
    return true;
  }
  // A file system snapshot keeps the inode numbers. Its check can take seconds, so it is not repeated.
  if (checked_fingerprint_ != description.directory_fingerprint) {
    is_clone_ = !description.directory_fingerprint.empty() && !is_original_directory(directory_, description);
    checked_fingerprint_ = description.directory_fingerprint;
  }
  return is_clone_;
}

bool DirectoryFollower::is_contact_file_stale() const {
  return contacts_ && read_time_ >= change_time_ + min_stale_timeout &&
         !has_shared_file(
             get_seed_member_flag_path(directory_, directory_.read_unchecked_state().run_number));
}

}  // namespace lifeline::detail
