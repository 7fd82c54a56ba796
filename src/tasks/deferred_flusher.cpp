#include "tasks/deferred_flusher.hpp"

#include "object_store/packed_updates.hpp"
#include "objects/update_combiner.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

/// With the default interval, an update waits 0.8 s for its checkpoint and 4 s for its flush. That leaves
/// two leases of the promised 10 s for the eviction of a silent replica.
constexpr int checkpoints_per_flush = 5;
/// One flush takes this much. A shard that has more flushes or combines its updates at once, and one with
/// twice as much pauses the workers.
constexpr std::size_t max_deferred_byte_count = std::size_t{2} << 20U;

/// A shard whose outboxes hold this much sends no more.
constexpr std::size_t max_outbox_byte_count = 4 * max_deferred_byte_count;
constexpr std::size_t max_outbox_item_count = 64;

/// In a deep, narrow tree a node is idle thousands of times per second.
constexpr Duration min_idle_flush_interval = std::chrono::milliseconds(10);
/// A burst, as of improvements of a bound, may use the flushes of this much earlier time.
constexpr Duration flush_burst_duration = 16 * min_idle_flush_interval;

/// What the executor needs to compute a DeferredFlush.
struct FlushInput {
  std::vector<SharedBytes> batches;
  std::size_t byte_count = 0;
  std::shared_ptr<const RoutingTable> table;
  bool may_retain = false;
};

/// `filter` is null except for this node's own shard, on the network thread.
DeferredFlush compute_flush(const FlushInput& input, const ProposalFilter* filter) {
  std::vector<BytesView> batches(input.batches.size());
  std::ranges::transform(input.batches, batches.begin(), &SharedBytes::get_view);
  Bytes updates = combine_updates(batches);
  if (filter != nullptr) {
    updates = filter->select_necessary_updates(updates);
  }
  DeferredFlush flush{.consumed_batch_count = batches.size()};
  if (input.may_retain) {
    std::size_t byte_count = 0;
    for (PackedBatch& batch : divide_updates(updates, [](const ObjectAddress& /*address*/) { return 0; })) {
      byte_count +=
          DeferredUpdates::get_batch_bytes(flush.retained_batches.emplace_back(std::move(batch.bytes)));
    }
    if (byte_count <= max_deferred_byte_count / 2) {
      return flush;
    }
    flush.retained_batches.clear();
  }
  for (PackedBatch& batch : divide_updates(updates, [&](const ObjectAddress& address) {
         return input.table->find_shard_index(address).value();
       })) {
    flush.payloads.emplace_back(input.table->routes[batch.target_index].shard, std::move(batch.bytes));
  }
  return flush;
}

}  // namespace

void DeferredFlusher::poll() {
  strand_.run_completions();
  is_backlogged_ = false;
  if (std::exchange(phase_index_, context_.get_view().phase.index) != context_.get_view().phase.index) {
    idle_flush_time_ = {};  // A short round must not wait for the flushes of the previous ones.
  }
  if (std::exchange(epoch_, context_.get_view().epoch) != context_.get_view().epoch) {
    view_time_ = context_.get_time();
  }
  const Time idle_flush_time = idle_flush_time_;
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    const TaskMachine& machine = get_task_machine(*primary);
    const DeferredUpdates& updates = machine.get_deferred_updates();
    if (updates.is_empty() || !primary->is_serving()) {
      continue;
    }
    // The updates of a departed owner have an unknown age, and no more will join them.
    const bool is_own = primary->get_config().owner == context_.get_self();
    if (is_own && busy_flush_time_ == never) {
      busy_flush_time_ = choose_flush_time();
    }
    const bool is_full = updates.get_byte_count() >= max_deferred_byte_count;
    const bool is_urgent = !is_own || machine.get_chunks().empty() ||
                           (updates.has_confirmation() && !hold_record_updates(*primary));
    const bool is_due = context_.is_due(is_urgent ? idle_flush_time : busy_flush_time_);
    if (!objects_.request_routes().routes.empty() && (is_due || is_full) &&
        !flushing_shards_.contains(primary->get_config().id) && !has_full_outbox(*primary)) {
      start_flush(*primary, !is_due);
    }
    is_backlogged_ |= updates.get_byte_count() >= 2 * max_deferred_byte_count;
  }
}

/// Returns whether the updates of this node's own shard wait. Their values are then announced (R109).
bool DeferredFlusher::hold_record_updates(Primary& primary) {
  const DeferredUpdates& updates = get_task_machine(primary).get_deferred_updates();
  if (updates.get_byte_count() > max_uncombined_bytes ||
      context_.is_due(objects_.get_proposal_filter().get_hold_deadline())) {
    return false;
  }
  if (const SharedBytes& last_batch = updates.get_batches().back();
      std::exchange(announced_batch_, last_batch) != last_batch) {
    primary.call_after_commit([this, phase_index = phase_index_, batches = updates.get_batches()] {
      for (const SharedBytes& batch : batches) {
        objects_.get_proposal_filter().announce_pending_updates(phase_index,
                                                                unpack_updates(batch.get_view()));
      }
    });
  }
  return true;
}

/// The flushes of several nodes share the packets of a relay only if they are simultaneous. All members
/// install a view at about the same time, so that is their common clock.
Time DeferredFlusher::choose_flush_time() const {
  const Time now = context_.get_time();
  const Duration interval = context_.get_settings().checkpoint_interval * checkpoints_per_flush;
  return now + interval - (context_.uses_group_commit() ? (now - view_time_) % interval : Duration{});
}

bool DeferredFlusher::has_full_outbox(const Primary& primary) const {
  std::size_t byte_count = 0;
  for (const auto& [target, outbox] : primary.get_replica().get_channels().outboxes) {
    const ShardConfig* config = context_.get_view().find_shard(target);
    if (config == nullptr || config->kind != ShardKind::objects) {
      continue;
    }
    if (outbox.size() >= max_outbox_item_count) {
      return true;
    }
    for (const OutboxItem& item : outbox) {
      byte_count += item.payload.size();
    }
  }
  return byte_count >= max_outbox_byte_count;
}

// R49: a payload that follows the fork of a channel must not hold updates for the child.
bool DeferredFlusher::has_current_routes(const RoutingTable& table) const {
  return table.routes.size() == objects_.request_routes().routes.size();
}

void DeferredFlusher::start_flush(Primary& primary, bool may_retain) {
  if (!has_current_routes(*table_)) {
    table_ = std::make_shared<RoutingTable>(objects_.request_routes());
  }
  FlushInput input{.table = table_, .may_retain = may_retain};
  const std::deque<SharedBytes>& batches = get_task_machine(primary).get_deferred_updates().get_batches();
  for (auto batch = batches.begin(); batch != batches.end() && input.byte_count < max_deferred_byte_count;
       ++batch) {
    input.byte_count += DeferredUpdates::get_batch_bytes(input.batches.emplace_back(*batch));
  }
  if (input.byte_count <= max_uncombined_bytes) {
    const bool is_own = primary.get_config().owner == context_.get_self();
    return submit_flush(primary, compute_flush(input, is_own ? &objects_.get_proposal_filter() : nullptr),
                        batches.size());
  }
  const ShardConfig& config = primary.get_config();
  flushing_shards_.insert(config.id);
  const auto flush = std::make_shared<DeferredFlush>();
  strand_.post_operation(
      [flush, input = std::move(input)] { *flush = compute_flush(input, nullptr); }, 0,
      [this, flush, table = table_, shard = config.id, term = config.term, batch_count = batches.size()] {
        flushing_shards_.erase(shard);
        // Within a term, the oldest batches change only by this node's flushes.
        if (Primary* current = replication_.find_serving_primary(shard);
            current != nullptr && current->get_config().term == term && has_current_routes(*table)) {
          submit_flush(*current, std::move(*flush), batch_count);
        }
      });
}

/// The shard had `batch_count` batches when the flush began. It stays due until all of those are sent.
void DeferredFlusher::submit_flush(Primary& primary, DeferredFlush flush, std::size_t batch_count) {
  if (flush.consumed_batch_count == batch_count && flush.retained_batches.empty()) {
    busy_flush_time_ = primary.get_config().owner == context_.get_self() ? never : busy_flush_time_;
    idle_flush_time_ =
        std::max(idle_flush_time_, context_.get_time() - flush_burst_duration) + min_idle_flush_interval;
  } else {
    context_.wake_at(context_.get_time());
  }
  primary.submit_command(
      encode_spliced(Checkpoint{.phase_index = context_.get_view().phase.index, .flush = std::move(flush)}),
      Urgency::immediate);
}

}  // namespace lifeline::detail
