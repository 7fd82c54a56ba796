#pragma once

#include <algorithm>
#include <random>
#include <utility>

#include "membership/job_definition.hpp"
#include "membership/view.hpp"
#include "wire/environment.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// The identity, view, clock and random generator that the protocol layers of one member share.
class MemberContext {
 public:
  MemberContext(Environment& environment, const JobDefinition& job, NodeId self, ViewPointer view,
                std::uint64_t random_seed)
      : environment_(environment),
        job_(job),
        detection_settings_(job.settings),
        self_(self),
        view_(std::move(view)),
        now_(environment.get_time()),
        random_(random_seed) {}

  [[nodiscard]] Environment& get_environment() const { return environment_; }
  [[nodiscard]] const JobDefinition& get_job() const { return job_; }
  [[nodiscard]] const JobSettings& get_settings() const { return job_.settings; }

  /// The settings that time failure detection and the decision of views. Their lease is the job's, unless an
  /// overdue leave has shortened it (R58).
  [[nodiscard]] const JobSettings& get_detection_settings() const { return detection_settings_; }
  void set_detection_lease(Duration lease) { detection_settings_.lease = lease; }

  [[nodiscard]] NodeId get_self() const { return self_; }
  [[nodiscard]] const View& get_view() const { return *view_; }
  [[nodiscard]] const ViewPointer& get_view_pointer() const { return view_; }
  void set_view(ViewPointer view) { view_ = std::move(view); }

  /// Whether the job is so large that reads and deliveries to an object shard share its commits.
  [[nodiscard]] bool uses_group_commit() const {
    return view_->members.size() > std::size_t{2} * job_.settings.max_direct_reporter_count;
  }
  /// Whether the job is so large that keys take two hops too.
  [[nodiscard]] bool uses_relays() const {
    return view_->members.size() > std::size_t{8} * job_.settings.max_direct_reporter_count;
  }

  [[nodiscard]] MessageHeader make_header(MessageType type, NodeId recipient) const {
    return {.type = type,
            .run_id = view_->run_id,
            .sender = self_,
            .recipient = recipient,
            .epoch = view_->epoch};
  }

  /// The time of the event that is being handled.
  [[nodiscard]] Time get_time() const { return now_; }
  void update_time() { now_ = environment_.get_time(); }

  /// Requests a poll no later than `time`. Every poll must repeat the requests that still apply.
  void wake_at(Time time) { wake_time_ = std::min(wake_time_, time); }
  Time take_wake_time() { return std::exchange(wake_time_, never); }

  /// Returns whether `deadline` has passed, and requests a poll at `deadline` if it has not.
  bool is_due(Time deadline) {
    if (now_ < deadline) {
      wake_at(deadline);
    }
    return now_ >= deadline;
  }

  /// Returns the time that is `delay` ahead, and requests a poll then.
  Time schedule_after(Duration delay) {
    wake_at(now_ + delay);
    return now_ + delay;
  }

  /// Returns `value`. If it is false or empty, requests another poll soon: for the work of another thread.
  template <typename Value>
  Value retry_unless_ready(Value value) {
    if (!value) {
      schedule_after(std::chrono::milliseconds(1));
    }
    return value;
  }

  std::uint64_t draw_number() { return random_(); }
  std::size_t draw_index(std::size_t size) { return random_() % size; }

  void trace_branch(std::string_view branch) const { environment_.trace_branch(branch); }

 private:
  Environment& environment_;
  const JobDefinition& job_;
  JobSettings detection_settings_;
  NodeId self_;
  ViewPointer view_;
  Time now_;
  Time wake_time_ = never;
  std::mt19937_64 random_;
};

}  // namespace lifeline::detail
