#include "core/trace.hpp"

#include <fmt/format.h>

#include "membership/messenger.hpp"
#include "wire/message_names.hpp"

namespace lifeline::detail::simulator {
namespace {

template <std::size_t Size>
std::string look_up_name(const std::array<const char*, Size>& names, std::size_t index) {
  return index < Size ? names.at(index) : std::to_string(index);
}

std::string describe_shard(const ShardConfig& shard) {
  std::string text = fmt::format(" s{}{}[", to_number(shard.id), shard.owner == NodeId::none ? "~" : "");
  for (const NodeId replica : shard.replicas) {
    text += fmt::format("{}n{}", text.ends_with('[') ? "" : " ", to_number(replica));
  }
  for (const Learner& learner : shard.learners) {
    text += fmt::format(" +n{}", to_number(learner.node));
  }
  for (const ProcessNonce holder : shard.evicted_replicas) {
    text += fmt::format(" frozen:p{}", to_number(holder) - 1);
  }
  return text + (shard.is_pending ? " pending]" : "]");
}

}  // namespace

std::string get_name(RunState state) {
  return look_up_name(std::array{"running", "finished", "failed", "cancelled", "suspended", "lost"},
                      to_number(state));
}

std::string get_name(ExitReason reason) {
  return look_up_name(
      std::array{"run_ended", "left", "leave_timeout", "join_refused", "join_timeout", "quorum_lost"},
      to_number(reason));
}

std::string describe_message(BytesView message) {
  const auto parts = split_message(message);
  if (!parts) {
    return "a malformed message";
  }
  const MessageHeader& header = parts->first;
  return fmt::format("{} from n{}, epoch {}, {} bytes", get_message_name(header.type),
                     to_number(header.sender), to_number(header.epoch), message.size());
}

std::string describe_view(const View& view) {
  std::string text =
      fmt::format("VIEW {} phase {} snapshot {}/{}/{} members", to_number(view.epoch), view.phase.index,
                  to_number(view.recovery.started_snapshot), to_number(view.recovery.settled_snapshot),
                  to_number(view.recovery.saved_snapshot));
  for (const Member& member : view.members) {
    text += fmt::format(" n{}{}", to_number(member.id), member.is_leaving ? "(leaving)" : "");
  }
  text += "; voters";
  for (const NodeId voter : view.voters) {
    text += fmt::format(" n{}", to_number(voter));
  }
  text += ";";
  for (const ShardConfig& shard : view.shards) {
    text += describe_shard(shard);
  }
  return view.has_ended()
             ? fmt::format("{}; {} {}", text, get_name(view.outcome.state), view.outcome.text.get_view())
             : text;
}

std::string describe_exit(const NodeExit& exit) {
  return fmt::format("{} {}", get_name(exit.reason), exit.message);
}

}  // namespace lifeline::detail::simulator
