#include "objects/table_server.hpp"

#include <algorithm>
#include <utility>

#include "object_store/object_machine.hpp"

namespace lifeline::detail {
namespace {

/// Each request scans the uncommitted entries, and then waits behind the pending operations of its strand.
constexpr std::size_t max_backlog_bytes = 4 * piece_bytes;

/// Returns the sorted keys of the table entries that `entries` may have inserted.
std::vector<ObjectKey> list_inserted_keys(const std::vector<LogEntry>& entries) {
  std::vector<ObjectKey> keys;
  for (const LogEntry& entry : entries) {
    if (entry.kind != LogEntry::Kind::command) {
      continue;
    }
    const auto request = decode<ObjectRequest>(entry.bytes);
    if (request.kind == ObjectRequest::Kind::in_session) {
      visit_operations(request.operations.get_view(), [&](const Operation& operation) {
        if (operation.key.group != 0 && operation.opcode != Opcode::read) {
          keys.push_back({.address = remove_home(operation.key.address), .group = operation.key.group});
        }
      });
    }
  }
  std::ranges::sort(keys);
  return keys;
}

/// Returns null unless `store` has the part of a table to which `key` belongs.
const ObjectTable* find_table_part(const ObjectStore& store, const ObjectKey& key) {
  return store.get_range().contains(key.address.id_high) ? store.find_table(key.group) : nullptr;
}

std::optional<Bytes> find_committed_entry(const ObjectStore& store, const EntryName& name,
                                          const std::vector<ObjectKey>& uncommitted_keys) {
  const ObjectTable* table = find_table_part(store, name.key);
  const std::optional<StoredObject> entry =
      table != nullptr ? table->find_object(name.key.address) : std::nullopt;
  const bool is_committed = entry && is_same_type(name.type, entry->type) &&
                            !std::ranges::binary_search(uncommitted_keys, name.key);
  return is_committed ? std::optional(Bytes(entry->state)) : std::nullopt;
}

template <typename Reply>
void send_reply(Messenger& messenger, NodeId recipient, bool is_relayed, const Reply& reply) {
  is_relayed ? messenger.send_indirectly(recipient, reply) : messenger.send(recipient, reply);
}

}  // namespace

TableServer::TableServer(MemberContext& context, Messenger& messenger, Replication& replication)
    : context_(context), messenger_(messenger), replication_(replication) {
  messenger.register_handler(this, &TableServer::on_entry_request);
  messenger.register_handler(this, &TableServer::on_page_request);
  messenger.register_handler(this, &TableServer::on_commit_notice);
}

void TableServer::on_view() {
  const auto is_absent = [this](const auto& entry) {
    return !replication_.get_replicas().contains(entry.first);
  };
  std::erase_if(noticed_indices_, is_absent);
  std::erase_if(announcements_, is_absent);
}

std::optional<std::vector<LogEntry>> TableServer::list_uncommitted_entries(ShardId shard) const {
  const Replica& replica = *replication_.get_replicas().at(shard);
  const auto notice = noticed_indices_.find(shard);
  const LogIndex commit_index =
      std::min(std::max(replica.get_commit_index(), notice != noticed_indices_.end() ? notice->second : 0),
               replica.get_last_index());
  // The copy from which a replica has started may hold entries that were uncommitted.
  if (commit_index < replica.get_discarded_index() ||
      replica.count_bytes_between(commit_index, replica.get_last_index()) > max_backlog_bytes) {
    return std::nullopt;
  }
  return replica.get_entries_after(commit_index, SIZE_MAX);
}

// R280: a replica of a view has every `destroy` of the earlier phases, since those committed on all replicas.
template <typename Reply, typename Function>
void TableServer::answer_request(const Sender& sender, std::uint64_t phase_index, ShardId shard,
                                 const Reply& reply, const Function& fill_reply) {
  const View& view = context_.get_view();
  const ShardConfig* config = view.find_shard(shard);
  if (phase_index != view.phase.index || config == nullptr || config->kind != ShardKind::objects ||
      !config->has_replica(context_.get_self())) {
    context_.trace_branch("outdated_table_read_refused");
    return send_reply(messenger_, sender.id, sender.is_relayed, reply);
  }
  auto& machine = static_cast<ObjectMachine&>(replication_.get_replicas().at(shard)->get_machine());
  std::optional<std::vector<LogEntry>> entries = list_uncommitted_entries(shard);
  // A requester repeats a request whose reply is late, so replies must not queue for its link.
  const bool has_capacity = sender.is_relayed ? messenger_.has_indirect_capacity(sender.id)
                                              : messenger_.get_flow_control().has_capacity(sender.id);
  if (!entries || !has_capacity || machine.find_strand()->get_pending_bytes() > max_backlog_bytes) {
    return send_reply(messenger_, sender.id, sender.is_relayed, reply);
  }
  machine.read_store(
      TablePage::target_size / 8,
      [recipient = sender.id, is_relayed = sender.is_relayed, reply, fill_reply,
       entries = std::move(*entries), outbox = outbox_,
       &executor = context_.get_environment().get_executor()](const ObjectStore& store) {
        Reply filled_reply = reply;
        fill_reply(filled_reply, store, list_inserted_keys(entries));
        {
          const std::scoped_lock lock(outbox->mutex);
          outbox->senders.emplace_back(
              [recipient, is_relayed, message = std::move(filled_reply)](Messenger& messenger) {
                send_reply(messenger, recipient, is_relayed, message);
              });
        }
        executor.wake_network_thread();
      });
}

void TableServer::on_entry_request(const Sender& sender, EntryRequest request) {
  answer_request(sender, request.phase_index, request.shard, EntryReply{.request_id = request.request_id},
                 [names = std::move(request.names)](EntryReply& reply, const ObjectStore& store,
                                                    const std::vector<ObjectKey>& uncommitted_keys) {
                   std::size_t byte_count = 0;
                   for (auto name = names.begin(); name != names.end() && byte_count < piece_bytes; ++name) {
                     const std::optional<Bytes>& entry =
                         reply.entries.emplace_back(find_committed_entry(store, *name, uncommitted_keys));
                     byte_count += entry ? entry->size() : 0;
                   }
                 });
}

// A leaver needs its link for its copies.
void TableServer::on_page_request(const Sender& sender, const PageRequest& request) {
  if (context_.get_view().find_member(context_.get_self())->is_leaving) {
    return messenger_.send(sender.id, PageReply{.request = request});
  }
  answer_request(
      sender, request.phase_index, request.shard, PageReply{.request = request},
      [](PageReply& reply, const ObjectStore& store, const std::vector<ObjectKey>& uncommitted_keys) {
        const auto& [key, type] = reply.request.name;
        if (const ObjectTable* table = find_table_part(store, key)) {
          reply.page = make_table_page(*table, {key.group, type}, key.address.id_high, uncommitted_keys);
        }
      });
}

void TableServer::on_commit_notice(const Sender& /*sender*/, const CommitNotice& notice) {
  if (replication_.get_replicas().contains(notice.shard)) {
    LogIndex& index = noticed_indices_[notice.shard];
    index = std::max(index, notice.commit_index);
  }
}

// A shard whose commit index is rising needs no notice, since its next entries carry that.
void TableServer::announce_commits() {
  const auto has_tables = [](const Primary* primary) { return get_object_machine(*primary).has_tables(); };
  const std::vector<Primary*>& primaries = replication_.get_primaries(ShardKind::objects);
  if (std::ranges::none_of(primaries, has_tables) || !context_.is_due(announcement_time_)) {
    return;
  }
  announcement_time_ = context_.schedule_after(context_.get_settings().get_retry_interval());
  for (const Primary* primary : primaries | std::views::filter(has_tables)) {
    const ShardConfig& config = primary->get_config();
    const LogIndex index = primary->get_replica().get_commit_index();
    Announcement& announcement = announcements_[config.id];
    if (std::exchange(announcement.observed_index, index) == index &&
        (announcement.sent_index != index || announcement.sent_version != config.version)) {
      announcement = {.observed_index = index, .sent_index = index, .sent_version = config.version};
      for (const NodeId backup : config.replicas | std::views::drop(1)) {
        messenger_.send(backup, CommitNotice{.shard = config.id, .commit_index = index});
      }
    }
  }
}

void TableServer::poll() {
  announce_commits();
  std::unique_lock lock(outbox_->mutex);
  const auto senders = std::exchange(outbox_->senders, {});
  lock.unlock();
  for (const auto& send_message : senders) {
    send_message(messenger_);
  }
}

}  // namespace lifeline::detail
