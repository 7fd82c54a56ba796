#include "objects/read_batcher.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A worker polls for a quicker reply, and keeps its core meanwhile.
constexpr Duration min_latency = 700us;
constexpr int delay_per_latency = 64;
constexpr Duration max_delay = 200ms;

/// A batch stays small if the reads are rare or depend on each other, or if tasks wait for a lock that the
/// reader holds.
constexpr std::size_t min_useful_read_count = 6;
constexpr unsigned max_skip_count = 1023;
/// Half of a node's spare threads.
constexpr std::size_t max_read_count_per_worker = 8;

}  // namespace

void ReadBatcher::add_call(CallPointer call) {
  if (call->opcode != Opcode::read || call->set_up_step != 0) {
    return submit_(std::move(call));
  }
  if (latency_ < min_latency || remaining_skip_count_ > 0) {
    remaining_skip_count_ -= std::min(remaining_skip_count_, 1U);
    return submit_and_measure(std::move(call));
  }
  if (reads_.empty()) {
    start_time_ = context_.get_time();
    check_time_ = start_time_ + latency_;
  }
  reads_.push_back(std::move(call));
}

void ReadBatcher::poll(const std::function<bool()>& has_other_work) {
  if (reads_.empty()) {
    return;
  }
  const std::size_t worker_count = context_.get_view().find_member(context_.get_self())->process.worker_count;
  if (reads_.size() < max_read_count_per_worker * worker_count &&
      !context_.is_due(start_time_ + std::min(latency_ * delay_per_latency, max_delay))) {
    if (!context_.is_due(check_time_)) {
      return;
    }
    if (has_other_work()) {
      check_time_ = context_.schedule_after(2 * latency_);
      return;
    }
  }
  const bool is_useful = reads_.size() >= min_useful_read_count;
  skip_count_ = is_useful ? skip_count_ / 2 : std::min((2 * skip_count_) + 1, max_skip_count);
  remaining_skip_count_ = is_useful ? 0 : skip_count_;
  submit_reads();
}

void ReadBatcher::submit_reads() {
  for (CallPointer& call : std::exchange(reads_, {})) {
    submit_and_measure(std::move(call));
  }
}

void ReadBatcher::submit_and_measure(CallPointer call) {
  if (!call->on_done && !std::exchange(is_measuring_, true)) {
    call->on_done = [this, start_time = context_.get_time()](const Call& /*read*/) {
      latency_ = std::min(context_.get_time() - start_time, (latency_ * 9 / 8) + 100us);
      is_measuring_ = false;
    };
  }
  submit_(std::move(call));
}

}  // namespace lifeline::detail
