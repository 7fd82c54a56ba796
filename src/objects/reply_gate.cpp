// R78: No request of a client, other than a monitor, is executed while a shard is unloaded. Without it, no
// snapshot can start, so the replies would wait in memory.
//
// R107: A node with over twice its share of the object replicas, or a founder that is alone in its first 3 s,
// executes updates at a sixteenth of its memory limit per second. Every node queues large requests only up to
// an eighth of that limit. While its uncommitted updates exceed a 32nd of it, a large update waits for the
// earlier ones of its shard. Without it, a table outgrows the founder before its shards have moved.
//
// R140: While clients must wait, a node keeps 16 MiB of their requests. They repeat the others, which regain
// their position in the queue. Without it, their requests displace those of tasks; clients whose requests
// were kept starve the others.
#include "objects/reply_gate.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// Beyond this, replies from `large_reply_size` on are dropped.
constexpr std::size_t max_held_bytes = std::size_t{64} << 20U;

/// A client has four unanswered batches for a shard, and repeats them for each new term.
constexpr std::size_t max_stream_length = 64;

}  // namespace

void ReplyGate::add_reply(const Address& client, ObjectReply reply, const ReplyDependencies& dependencies) {
  Stream& stream = streams_[{client, reply.shard_index}];
  blocked_state_.reset();
  max_required_snapshot_ = std::max(max_required_snapshot_, dependencies.required_snapshot);
  if (reply.is_probe) {
    std::erase_if(stream, [](const HeldReply& held) { return held.reply && held.reply->is_probe; });
  }
  if (stream.size() >= max_stream_length) {
    return;
  }
  stream.push_back({.dependencies = dependencies, .commit_time = context_.get_time()});
  if (held_bytes_ < max_held_bytes || reply.results.size() < large_reply_size) {
    held_bytes_ += reply.results.size();
    stream.back().reply = std::move(reply);
  }
}

void ReplyGate::discard_replies(const Address& client) {
  for (auto entry = streams_.lower_bound({client, 0});
       entry != streams_.end() && entry->first.first == client; entry = streams_.erase(entry)) {
    for (const HeldReply& held : entry->second) {
      held_bytes_ -= held.reply ? held.reply->results.size() : 0;
    }
  }
}

bool ReplyGate::may_release(const HeldReply& held) {
  const View& view = context_.get_view();
  const auto& [log_ticket, required_snapshot] = held.dependencies;
  if (writer_.get_durable_ticket() < log_ticket || view.recovery.saved_snapshot < required_snapshot) {
    return false;
  }
  if (majority_guard_.permits_reply(held.commit_time)) {
    return true;
  }
  blocked_state_.reset();
  return false;
}

/// Every reply to an external client, other than a monitor, leaves through this function.
void ReplyGate::release_first_reply(const Address& client, Stream& stream) {
  if (const std::optional<ObjectReply>& reply = stream.front().reply) {
    held_bytes_ -= reply->results.size();
    messenger_.reply(Sender{.address = client}, *reply);
  }
  stream.pop_front();
}

void ReplyGate::poll() {
  const std::pair state(context_.get_view().epoch, writer_.get_durable_ticket());
  if (std::exchange(blocked_state_, state) == state) {
    return;
  }
  for (auto& [key, stream] : streams_) {
    while (!stream.empty() && may_release(stream.front())) {
      release_first_reply(key.first, stream);
    }
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.empty(); });
}

bool ReplyGate::has_reply_since(Time time) const {
  return std::ranges::any_of(streams_,
                             [time](const auto& entry) { return entry.second.front().commit_time <= time; });
}

void ReplyGate::release_all_replies() {
  for (auto& [key, stream] : std::exchange(streams_, {})) {
    while (!stream.empty()) {
      context_.trace_branch("reply_released_by_result");
      release_first_reply(key.first, stream);
    }
  }
}

}  // namespace lifeline::detail
