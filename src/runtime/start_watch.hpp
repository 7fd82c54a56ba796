#pragma once

#include <optional>

#include "membership/view.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {

/// Decides, for a member, whether its run has lost the founder before it could survive that. Such a run would
/// wait for the recovery timeout, although repeating its work takes no longer than its age. Giving it up is
/// safe at any time (R13), so the decision affects only the cost (journal/job-directory.md).
class StartWatch {
 public:
  /// See get_start_timeout for `failed_start_count`. The watch does nothing for an established run.
  StartWatch(unsigned failed_start_count, bool is_established)
      : failed_start_count_(failed_start_count), has_ended_(is_established) {}

  void on_view(const View& view, const JobSettings& settings, Time now);

  /// `is_writer` tells whether this member refreshes the contact file.
  void observe_contacts(const std::optional<RunContacts>& contacts, bool is_writer, Time now);

  /// The member that refreshes the contact file has answered a request.
  void on_writer_answer() { silence_ = {}; }

  /// While this holds, the member reads the directory as often as a joiner.
  [[nodiscard]] bool needs_observations() const {
    return is_active() && (needs_every_voter_ || shard_loss_time_ != never);
  }

  /// For RunContacts::start_age_ms.
  [[nodiscard]] std::optional<Duration> get_start_age(Time now) const;

  /// Whether the contact file is late, so that the network must tell whether its writer is alive.
  [[nodiscard]] bool must_ask_writer() const;
  [[nodiscard]] bool has_start_failed(Time now) const;

 private:
  [[nodiscard]] bool is_active() const { return start_time_ && !has_ended_; }

  unsigned failed_start_count_;
  JobSettings settings_;
  std::optional<Time> start_time_;  ///< Of this member's first view.
  bool has_ended_;
  bool needs_every_voter_ = false;
  std::optional<RunContacts> contacts_;
  Time observation_time_{};
  Duration silence_{};  ///< Of both the contact file and its writer, without this member's own stalls.
  Time shard_loss_time_ = never;
};

}  // namespace lifeline::detail
