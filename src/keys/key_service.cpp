#include "keys/key_service.hpp"

#include "keys/memory_pause.hpp"
#include "topology/copy_order.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// All senders together can exceed any window, as with one hot key. Beyond this size, a node drops batches.
std::size_t get_max_open_bytes(const ProcessInfo& process) {
  return std::clamp<std::uint64_t>(process.memory_limit_bytes / 32, 4U << 20U, 64U << 20U);
}

/// The workers have this many chunks in advance, which covers the commit of the next release. The other
/// pending tasks stay in their partitions, where they need no memory beyond their keys.
constexpr std::size_t base_chunk_count = 64;
/// A release waits until the workers lack this many chunks, since an entry costs as much as a few chunks.
constexpr std::size_t min_missing_chunk_count = 8;
constexpr std::size_t chunks_per_worker = 4;
constexpr std::size_t max_local_outbox_size = 48;

constexpr Duration max_insertion_interval = std::chrono::milliseconds(20);
constexpr std::size_t min_ungrouped_bytes = piece_bytes;

constexpr Duration saturated_delivery_time = std::chrono::milliseconds(125);

/// Visits each server once, beginning after `last_active`, which becomes the last one for which `visit`
/// returns true.
template <typename Visitor>
void visit_in_turn(std::map<ShardId, PartitionServer>& servers, ShardId& last_active, Visitor visit) {
  auto entry = servers.upper_bound(last_active);
  for (std::size_t turn = 0; turn < servers.size(); ++turn, ++entry) {
    entry = entry == servers.end() ? servers.begin() : entry;
    if (visit(entry->second)) {
      last_active = entry->first;
    }
  }
}

}  // namespace

KeyService::KeyService(MemberContext& context, Messenger& messenger, Replication& replication,
                       Workers& workers)
    : context_(context),
      messenger_(messenger),
      replication_(replication),
      workers_(workers),
      sender_(context, messenger, workers,
              [this](KeyData data) { receive_batches(context_.get_self(), std::move(data)); }) {
  messenger.register_handler(this, &KeyService::on_key_data);
}

void KeyService::on_view() {
  const View& view = context_.get_view();
  sender_.on_view();
  max_open_bytes_ = get_max_open_bytes(view.find_member(context_.get_self())->process);
  memory_paused_partitions_ = find_memory_paused_partitions(view);
  priority_copy_nodes_ = find_priority_copy_nodes(view);
  urgent_copy_nodes_ = find_urgent_copy_nodes(view);
  yields_to_handover_ &= !urgent_copy_nodes_.empty();
  has_unavailable_partition_ = std::ranges::any_of(view.shards, [](const ShardConfig& shard) {
    return shard.kind == ShardKind::keys && shard.replicas.empty();
  });
  std::erase_if(servers_, [&](const auto& entry) { return !entry.second.is_current(view); });
  for (auto& [id, server] : servers_) {
    server.remove_departed_senders(view);
  }
  for (Primary* primary : replication_.get_primaries(ShardKind::keys)) {
    servers_.try_emplace(primary->get_config().id, context_, *primary, [this](const MessageProgress& batch) {
      senders_due_receipts_.insert(batch.sender);
    });
  }
}

void KeyService::on_key_data(const Sender& sender, KeyData data) {
  receive_batches(sender.id, std::move(data));
}

void KeyService::receive_batches(NodeId sender, KeyData data) {
  // R43: the waves may already have passed over the rollback of a member that has lost its task shard.
  const Member* member = context_.get_view().find_member(sender);
  if (member == nullptr || member->task_shard == ShardId::none || context_.get_view().is_round_finished) {
    context_.trace_branch("rolled_back_key_batch_refused");
    return;
  }
  std::size_t open_bytes = 0;
  for (const auto& [id, server] : servers_) {
    open_bytes += server.get_open_bytes();
  }
  if (open_bytes >= max_open_bytes_) {
    context_.trace_branch("key_batch_dropped");
    return;  // The sender's next probe finds the gap.
  }
  const auto progress = std::make_shared<MessageProgress>(MessageProgress{.sender = sender});
  for (KeyBatch& batch : data.batches) {
    if (const auto server = servers_.find(batch.stream.partition);
        server != servers_.end() && server->second.get_stream_id() == batch.stream) {
      server->second.receive_batch(std::move(batch), progress);
    } else {
      context_.trace_branch("outdated_key_batch_refused");
    }
  }
  if (progress->open_block_count == 0) {
    senders_due_receipts_.insert(sender);
  }
}

void KeyService::poll(Report& report) {
  // R53: keys cross every link, and each causes log entries, so they would take most of the capacity that the
  // leavers' copies need within the notice. The other nodes continue until their windows are full.
  yields_to_handover_ |= !urgent_copy_nodes_.empty() &&
                         messenger_.get_flow_control().get_delivery_time() >= saturated_delivery_time;
  sender_.poll(report, yields_to_handover_ ? urgent_copy_nodes_ : priority_copy_nodes_);
  if (servers_.empty()) {
    return;
  }
  if (is_paused()) {
    context_.trace_branch("keys_yield_to_handover");
    return;
  }
  poll_servers();
  send_receipts();
  release_tasks();
}

/// Group commit. The partitions of a node have the same backups, so entries that start together share their
/// packets. In a large job, blocks arrive from so many senders that each would otherwise have its own.
void KeyService::poll_servers() {
  const Time now = context_.get_time();
  bool has_inserted = false;
  for (auto& [id, server] : servers_) {
    if (memory_paused_partitions_.contains(id)) {
      context_.trace_branch("keys_await_memory");
      server.poll(false);
      continue;
    }
    has_inserted |= server.poll(now >= insertion_time_ || server.get_open_bytes() >= min_ungrouped_bytes);
    if (server.has_queued_blocks() && now < insertion_time_) {
      context_.wake_at(insertion_time_);
    }
  }
  if (has_inserted && now >= insertion_time_ && context_.uses_group_commit()) {
    insertion_time_ =
        now + std::min(4 * messenger_.get_flow_control().get_delivery_time(), max_insertion_interval);
  }
}

bool KeyService::is_paused() const {
  return yields_to_handover_ && urgent_copy_nodes_.contains(context_.get_self());
}

void KeyService::send_receipts() {
  for (const NodeId sender : std::exchange(senders_due_receipts_, {})) {
    KeyReceipt message;
    for (auto& [id, server] : servers_) {
      if (const std::optional<KeyStreamReceipt> receipt = server.take_receipt(sender)) {
        message.receipts.push_back(*receipt);
      }
    }
    if (!message.receipts.empty()) {
      messenger_.send_indirectly(sender, message);
    }
  }
}

void KeyService::release_tasks() {
  const View& view = context_.get_view();
  if (view.is_round_finished) {
    is_supplied_ = false;
    std::ranges::for_each(std::views::values(servers_), &PartitionServer::drop_pending_tasks);
    return;
  }
  const Member& self = *view.find_member(context_.get_self());
  if (!self.is_working()) {
    for (auto& [id, server] : servers_) {
      if (!view.slots.empty() && server.can_release(1)) {
        context_.trace_branch("keyed_tasks_sent_away");
        server.release_tasks(view.find_member(view.slots[context_.draw_index(view.slots.size())])->task_shard,
                             SIZE_MAX);
      }
    }
    return;
  }
  const std::size_t target_count = base_chunk_count + (chunks_per_worker * self.process.worker_count);
  std::size_t chunk_count = workers_.get_load().available_chunk_count;
  for (const auto& [id, server] : servers_) {
    chunk_count += server.get_uncommitted_chunk_count();
  }
  // The partitions take turns, which keeps the order close to breadth-first.
  visit_in_turn(servers_, last_released_partition_, [&](PartitionServer& server) {
    const bool is_due =
        chunk_count + min_missing_chunk_count <= target_count && server.can_release(max_local_outbox_size);
    chunk_count += is_due ? server.release_tasks(self.task_shard, target_count - chunk_count) : 0;
    return is_due;
  });
  is_supplied_ = chunk_count + min_missing_chunk_count > target_count;
}

bool KeyService::release_surplus(ShardId thief) {
  bool is_released = false;
  if (!is_supplied_ || is_paused()) {
    return false;
  }
  visit_in_turn(servers_, last_released_partition_, [&](PartitionServer& server) {
    if (is_released || !server.can_release(max_local_outbox_size)) {
      return false;
    }
    context_.trace_branch("keyed_tasks_sent_to_thief");
    server.release_tasks(thief, SIZE_MAX);
    return is_released = true;
  });
  return is_released;
}

bool KeyService::is_idle() const {
  return sender_.is_empty() && !has_unavailable_partition_ &&
         std::ranges::all_of(std::views::values(servers_), &PartitionServer::is_idle);
}

TransferCounters KeyService::sum_counters() const {
  TransferCounters counters;
  for (const Primary* primary : replication_.get_primaries(ShardKind::keys)) {
    counters.merge(get_key_machine(*primary).get_summary().counters);
  }
  return counters;
}

}  // namespace lifeline::detail
