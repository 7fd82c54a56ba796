#include "objects/request_load.hpp"

#include <algorithm>

namespace lifeline::detail {
namespace {

/// Twice the threads of a worker, so tasks that wait for each call never reach it. Their latency matters more
/// than their packets.
constexpr std::size_t min_bulk_call_count_per_worker = 32;
/// Four for each relay of a row of 1,000 members.
constexpr std::size_t min_bulk_call_count = 128;

/// A larger message shares no packet, and a relay would only copy it.
constexpr std::size_t max_relayed_size = std::size_t{32} << 10U;

constexpr int stall_factor = 4;
constexpr int mean_sample_count = 32;

}  // namespace

void RequestLoad::begin_phase() {
  bulk_deadline_.reset();
  direct_deadline_ = {};
}

// Set-up code runs on one node and has no spare thread, so only its latency matters.
void RequestLoad::on_call(const Call& call) {
  if (call.set_up_step != 0 || call.opcode == Opcode::read_constant ||
      call.argument.size() > max_relayed_size) {
    extend_direct_requests();
  }
}

void RequestLoad::extend_direct_requests() {
  direct_deadline_ = context_.get_time() + context_.get_settings().lease;
}

bool RequestLoad::uses_relays() const {
  return context_.uses_group_commit() && (has_bulk_calls() || context_.get_time() >= direct_deadline_);
}

// A request that overtakes another must be repeated, so the route changes rarely.
void RequestLoad::poll(bool has_new_calls) {
  if (bulk_deadline_ ? !context_.is_due(*bulk_deadline_) : !has_new_calls) {
    return;
  }
  const JobSettings& settings = context_.get_settings();
  const std::size_t worker_count = context_.get_view().find_member(context_.get_self())->process.worker_count;
  const std::size_t threshold = std::max(min_bulk_call_count, min_bulk_call_count_per_worker * worker_count);
  if (!context_.uses_group_commit() || router_.count_calls() < threshold) {
    return bulk_deadline_.reset();
  }
  if (!bulk_deadline_) {
    context_.trace_branch("bulk_calls_relayed");
    mean_stall_ = std::max(mean_stall_, settings.get_retry_interval());
  }
  bulk_deadline_ = context_.schedule_after(settings.lease / 2);
}

void RequestLoad::on_reply(const ObjectReply& reply) {
  if (reply.results.size() > max_relayed_size) {
    extend_direct_requests();
  }
  if (reply.is_probe || reply.shard_index >= router_.get_routes().routes.size()) {
    return;
  }
  if (const Time stall_time = router_.get_stall_time(reply.shard_index); stall_time != never) {
    // The limit keeps the shards of a node that resumes from a pause from dominating the mean.
    const Duration limit = (stall_factor * mean_stall_) + std::chrono::milliseconds(1);
    mean_stall_ += (std::min(context_.get_time() - stall_time, limit) - mean_stall_) / mean_sample_count;
  }
}

Duration RequestLoad::get_tolerated_stall() const {
  return context_.uses_group_commit() ? std::min(stall_factor * mean_stall_, context_.get_settings().lease)
                                      : Duration{};
}

}  // namespace lifeline::detail
