#include "objects/request_load.hpp"

#include <algorithm>

namespace lifeline::detail {
namespace {

/// Half of the threads of a worker.
constexpr std::size_t min_relayed_call_count_per_worker = 8;
/// Twice those threads, so tasks that wait for each call never reach it.
constexpr std::size_t min_bulk_call_count_per_worker = 32;
/// Four for each relay of a row of 1,000 members.
constexpr std::size_t min_bulk_call_count = 128;

/// A larger message shares no packet, and a relay would only copy it.
constexpr std::size_t max_relayed_size = std::size_t{32} << 10U;

constexpr int stall_factor = 4;
constexpr int mean_sample_count = 32;

/// Whether all nodes tend to make `call` at once, when a search starts or improves its bound.
bool is_bound_call(const Call& call) {
  return call.set_up_step == 0 &&
         (call.opcode == Opcode::watch ||
          ((call.opcode == Opcode::provisional_update || call.opcode == Opcode::combine) &&
           is_record_type(call.type)));
}

}  // namespace

void RequestLoad::begin_phase() {
  bulk_deadline_.reset();
  exclusion_deadline_ = blocking_call_deadline_ = {};
}

// Set-up code runs on one node and has no spare thread, so only its latency matters.
void RequestLoad::on_call(const Call& call) {
  if (is_bound_call(call)) {
    return;
  }
  blocking_call_deadline_ = get_route_deadline();
  if (call.set_up_step != 0 || call.opcode == Opcode::read_constant ||
      call.argument.size() > max_relayed_size) {
    exclusion_deadline_ = get_route_deadline();
  }
}

// A primary that is slow then gets bundles from its column instead of packets from all members.
void RequestLoad::on_probe(std::uint32_t shard_index) {
  if (allows_relays()) {
    stall_deadlines_[shard_index] = get_route_deadline();
  }
}

bool RequestLoad::allows_relays() const {
  return context_.uses_group_commit() && (has_bulk_calls() || context_.get_time() >= exclusion_deadline_);
}

bool RequestLoad::is_relayed(std::uint32_t shard_index) const {
  const Time now = context_.get_time();
  const auto stall = stall_deadlines_.find(shard_index);
  return allows_relays() && (now >= blocking_call_deadline_ || now < backlog_deadline_ ||
                             (stall != stall_deadlines_.end() && now < stall->second));
}

void RequestLoad::poll(bool has_new_calls) {
  if (bulk_deadline_ ? !context_.is_due(*bulk_deadline_) : !has_new_calls) {
    return;
  }
  const JobSettings& settings = context_.get_settings();
  const std::size_t worker_count = context_.get_view().find_member(context_.get_self())->process.worker_count;
  const std::size_t threshold = std::max(min_bulk_call_count, min_bulk_call_count_per_worker * worker_count);
  const std::size_t call_count = context_.uses_group_commit() ? router_.count_calls() : 0;
  if (call_count > 0 && call_count >= min_relayed_call_count_per_worker * worker_count) {
    backlog_deadline_ = get_route_deadline();
  }
  if (call_count < threshold) {
    return bulk_deadline_.reset();
  }
  if (!bulk_deadline_) {
    context_.trace_branch("bulk_calls_relayed");
    mean_stall_ = std::max(mean_stall_, settings.get_retry_interval());
  }
  bulk_deadline_ = context_.schedule_after(settings.lease / 2);
}

void RequestLoad::on_reply(const ObjectReply& reply) {
  if (reply.results.size() > max_relayed_size && context_.get_time() < blocking_call_deadline_) {
    exclusion_deadline_ = get_route_deadline();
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
  return std::min(stall_factor * mean_stall_, context_.get_settings().lease);
}

}  // namespace lifeline::detail
