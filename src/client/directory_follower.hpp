#pragma once

#include <memory>
#include <optional>

#include "storage/job_directory.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Reads a job directory for a tool or a client, and keeps that to one job (R70).
class DirectoryFollower {
 public:
  /// `token` overrides the directory's.
  DirectoryFollower(JobDirectory directory, std::optional<std::string> token)
      : directory_(std::move(directory)), has_given_token_(token.has_value()), token_(std::move(token)) {}

  /// Like JobDirectory::read_state, and throws std::runtime_error if the directory now holds a job of another
  /// lineage. The state has no contacts while is_unverified_copy(). Once a call has succeeded, an I/O error
  /// makes it return nothing, since the job survives an outage of its directory.
  std::optional<DirectoryState> read_state();

  /// Like read_state(), but on another thread, since a mount may hang. Returns nothing if the read takes
  /// longer than `timeout`. The next calls then only check whether that read has ended.
  std::optional<DirectoryState> read_state_within(Duration timeout);

  /// Returns nothing until the token and the job id are known, and if they are those of the arguments.
  [[nodiscard]] std::optional<TransportOptions> find_new_credentials(const std::string& token,
                                                                     JobId job_id) const;

  /// Of the latest read_state(); empty if it has succeeded.
  [[nodiscard]] const std::string& get_error() const { return error_; }

  /// A copy names the members of the original. Another mount can look like one, until a member writes to it.
  [[nodiscard]] bool is_unverified_copy() const { return is_unverified_copy_; }

  /// Whether the contact file has stayed the same for longer than a live run would leave it.
  [[nodiscard]] bool is_contact_file_stale() const;

 private:
  struct BackgroundRead;

  DirectoryState follow_state();
  bool may_be_copy(const JobDescription& description);

  JobDirectory directory_;
  bool has_given_token_;
  std::optional<std::string> token_;
  JobId job_id_;  ///< Of the job's members.
  std::string error_;
  bool has_read_state_ = false;
  std::optional<RunContacts> contacts_;
  Time change_time_{};
  Time read_time_{};
  std::string checked_fingerprint_;  ///< The JobDescription::directory_fingerprint of `is_clone_`.
  bool is_clone_ = false;
  bool has_seen_refresh_ = false;
  bool is_unverified_copy_ = false;
  std::shared_ptr<BackgroundRead> background_read_;  ///< Null unless a read has exceeded its timeout.
};

}  // namespace lifeline::detail
