#include "balancer/result_collector.hpp"

namespace lifeline::detail {
namespace {

/// Each level of the tree merges and encodes the results below it again, but a node receives and holds the
/// parts of all its children.
constexpr std::size_t max_child_count = 4;

}  // namespace

ResultCollector::ResultCollector(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                                 Replication& replication, ValueService& values,
                                 const Application& application)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      replication_(replication),
      values_(values),
      application_(application) {
  messenger.register_handler(this, &ResultCollector::on_request);
  messenger.register_handler(this, &ResultCollector::on_reply);
}

void ResultCollector::on_view() {
  const View& view = context_.get_view();
  if (std::exchange(phase_index_, view.phase.index) != view.phase.index || view.has_ended()) {
    collections_.clear();
  }
  std::erase_if(collections_,
                [&](const auto& entry) { return view.find_member(entry.first.first) == nullptr; });
  for (auto& [key, collection] : collections_) {
    for (auto entry = collection.delegations.begin(); entry != collection.delegations.end();) {
      if (view.find_member(entry->second.node) != nullptr) {
        ++entry;
        continue;
      }
      context_.trace_branch("result_collection_reassigned");
      collection.unassigned_shards.merge(entry->second.request.shards);
      entry = collection.delegations.erase(entry);
    }
  }
}

std::optional<std::vector<SharedBytes>> ResultCollector::poll_result_parts() {
  const auto [entry, is_new] = collections_.try_emplace({context_.get_self(), 0});
  Collection& collection = entry->second;
  if (is_new) {
    context_.trace_branch("result_collection_started");
    for (const ShardConfig& shard : context_.get_view().shards) {
      if (shard.kind == ShardKind::tasks) {
        collection.unassigned_shards.insert(shard.id);
      }
    }
  }
  if (!poll_parts(collection)) {
    return std::nullopt;
  }
  return collection.parts.empty() ? std::vector<SharedBytes>(1) : collection.parts;
}

void ResultCollector::on_request(const Sender& sender, ResultRequest request) {
  if (request.phase_index != phase_index_) {
    return;
  }
  const auto [entry, is_new] = collections_.try_emplace({sender.id, request.number});
  if (is_new) {
    entry->second.unassigned_shards = std::move(request.shards);
  }
  send_reply(entry->first, entry->second);
}

void ResultCollector::on_reply(const Sender& /*sender*/, const ResultReply& reply) {
  for (auto& [key, collection] : collections_) {
    if (const auto entry = collection.delegations.find(reply.number); entry != collection.delegations.end()) {
      entry->second.result = values_.get_store().open_value(reply.result);
    }
  }
}

void ResultCollector::poll() {
  for (auto& [key, collection] : collections_) {
    if (key.first == context_.get_self()) {
      poll_parts(collection);
    } else if (const auto result = collection.reply ? std::nullopt : poll_combined_result(collection)) {
      if (!collection.pending_reply) {
        collection.pending_reply = values_.get_store().start_adding(*result);
      }
      collection.reply = context_.retry_unless_ready(collection.pending_reply());
      send_reply(key, collection);
    }
  }
}

void ResultCollector::send_reply(const CollectionKey& key, const Collection& collection) {
  if (collection.reply) {
    messenger_.send(key.first, ResultReply{.number = key.second, .result = collection.reply->get_handle()});
  }
}

std::optional<SharedBytes> ResultCollector::poll_delegation(Delegation& delegation) {
  detector_.watch_node(delegation.node);  // R4
  if (delegation.result) {
    return values_.poll_download(*delegation.result, {delegation.node});
  }
  if (context_.is_due(delegation.retry_time)) {
    messenger_.send(delegation.node, delegation.request);
    delegation.retry_time = context_.schedule_after(context_.get_settings().lease / 2);
  }
  return std::nullopt;
}

bool ResultCollector::poll_parts(Collection& collection) {
  assign_shards(collection);
  for (auto entry = collection.delegations.begin(); entry != collection.delegations.end();) {
    if (std::optional<SharedBytes> part = poll_delegation(entry->second)) {
      add_part(collection, std::move(*part));
      entry = collection.delegations.erase(entry);
    } else {
      ++entry;
    }
  }
  return collection.unassigned_shards.empty() && collection.delegations.empty();
}

std::optional<SharedBytes> ResultCollector::poll_combined_result(Collection& collection) {
  const bool is_complete = poll_parts(collection);
  if (!collection.accumulator && collection.parts.size() > 1) {
    collection.accumulator = application_.make_accumulator();
  }
  for (; collection.accumulator && !collection.parts.empty(); collection.parts.pop_back()) {
    collection.accumulator->merge_fragments({std::move(collection.parts.back())});
  }
  if (!is_complete) {
    return std::nullopt;
  }
  if (!collection.encoding) {
    collection.encoding =
        collection.accumulator
            ? std::exchange(collection.accumulator, {})->start_encoding()
            : make_ready_value(collection.parts.empty() ? SharedBytes() : collection.parts.front());
  }
  return context_.retry_unless_ready(collection.encoding());
}

void ResultCollector::assign_shards(Collection& collection) {
  std::map<NodeId, std::set<ShardId>> remote_shards;  // By primary.
  for (const ShardId id : std::exchange(collection.unassigned_shards, {})) {
    if (context_.get_view().is_shard_deleted(id)) {
      continue;  // It had no result when the phase was marked complete (R18).
    }
    const NodeId primary_node = context_.get_view().get_shard(id).get_primary();
    if (primary_node != context_.get_self() && primary_node != NodeId::none) {
      remote_shards[primary_node].insert(id);
      continue;
    }
    std::optional<SharedBytes> part;
    if (const Primary* primary = replication_.find_serving_primary(id)) {
      part = context_.retry_unless_ready(get_task_machine(*primary).poll_encoded_result(phase_index_));
    }
    if (part) {
      add_part(collection, std::move(*part));
    } else {
      collection.unassigned_shards.insert(id);
    }
  }
  const std::size_t subtree_size = (remote_shards.size() + max_child_count - 1) / max_child_count;
  while (!remote_shards.empty()) {
    Delegation delegation{.node = remote_shards.begin()->first,
                          .request = {.phase_index = phase_index_, .number = ++last_number_}};
    for (std::size_t node_count = std::min(subtree_size, remote_shards.size()); node_count > 0;
         --node_count) {
      delegation.request.shards.merge(remote_shards.extract(remote_shards.begin()).mapped());
    }
    collection.delegations.emplace(last_number_, std::move(delegation));
  }
}

void ResultCollector::add_part(Collection& collection, SharedBytes part) {
  if (!part.empty()) {
    collection.parts.push_back(std::move(part));
  }
}

}  // namespace lifeline::detail
