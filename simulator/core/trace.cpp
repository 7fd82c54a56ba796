#include "core/trace.hpp"

#include <fmt/format.h>

#include <map>

#include "membership/messenger.hpp"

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
  for (const ProcessNonce holder : shard.frozen_holders) {
    text += fmt::format(" frozen:p{}", to_number(holder) - 1);
  }
  return text + (shard.is_pending ? " pending]" : "]");
}

}  // namespace

std::string get_name(MessageType type) {
  // Each group of types is numbered consecutively from its first one.
  static const std::map<MessageType, std::vector<const char*>, std::greater<>> groups{
      {MessageType::join_request,
       {"join_request", "join_refusal", "join_acceptance", "rejection", "view_request", "view_update", "ping",
        "pong", "report", "prepare", "promise", "accept", "accepted", "leave_command", "probe_request",
        "probe_reply", "join_values"}},
      {MessageType::flow_acknowledgement, {"flow_acknowledgement", "flow_probe"}},
      {MessageType::echo_request, {"echo_request", "echo_reply", "speed_request", "speed_reply"}},
      {MessageType::sync_request,
       {"sync_request", "sync_reply", "append", "append_reply", "copy_piece", "copy_reply", "channel_data",
        "channel_reply"}},
      {MessageType::snapshot_wave_request,
       {"snapshot_wave_request", "snapshot_wave_reply", "capture_receipt", "storage_request", "storage_reply",
        "storage_probe", "storage_probe_reply"}},
      {MessageType::key_data, {"key_data", "key_receipt"}},
      {MessageType::steal_request,
       {"steal_request", "steal_refusal", "wave_request", "wave_reply", "earlier_chunk_request",
        "result_request", "result_reply", "deletion_wave_request", "deletion_wave_reply",
        "speculative_transfer", "bound_wave_request", "bound_wave_reply"}},
      {MessageType::timeline_request, {"timeline_request", "timeline_reply"}},
      {MessageType::value_request,
       {"value_request", "value_status", "value_pieces", "output_request", "output_reply", "result_query",
        "result_status"}},
      {MessageType::object_request,
       {"object_request", "object_reply", "client_request", "client_routes", "bound_announcement",
        "chunk_request", "chunk_reply", "term_query", "term_confirmation", "membership_query",
        "membership_confirmation", "entry_request", "entry_reply", "page_request", "page_reply",
        "commit_notice"}}};
  const auto& [first_type, names] = *groups.lower_bound(type);
  const std::size_t index = to_number(type) - to_number(first_type);
  return index < names.size() ? names[index] : fmt::format("type_{}", to_number(type));
}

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
  return fmt::format("{} from n{}, epoch {}, {} bytes", get_name(header.type), to_number(header.sender),
                     header.epoch, message.size());
}

std::string describe_view(const View& view) {
  std::string text = fmt::format("VIEW {} phase {} snapshot {}/{}/{} members", view.epoch, view.phase.index,
                                 view.recovery.started_snapshot, view.recovery.settled_snapshot,
                                 view.recovery.saved_snapshot);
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
