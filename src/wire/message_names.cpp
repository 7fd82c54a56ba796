#include "wire/message_names.hpp"

#include <fmt/format.h>

#include <map>
#include <vector>

namespace lifeline::detail {

std::string get_message_name(MessageType type) {
  // Each group of types is numbered consecutively from its first one.
  static const std::map<MessageType, std::vector<const char*>, std::greater<>> groups{
      {MessageType::join_request,
       {"join_request", "join_refusal", "join_acceptance", "rejection", "view_request", "view_update", "ping",
        "pong", "report", "prepare", "promise", "accept", "accepted", "leave_command", "probe_request",
        "probe_reply", "join_values"}},
      {MessageType::relay_bundle, {"relay_bundle", "flow_acknowledgement", "flow_probe"}},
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
        "speculative_transfer", "bound_wave_request", "bound_wave_reply", "idle_report"}},
      {MessageType::timeline_request,
       {"timeline_request", "timeline_reply", "load_wave_request", "load_wave_reply"}},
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

}  // namespace lifeline::detail
