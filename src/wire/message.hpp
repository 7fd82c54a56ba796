// The layout of a message: a MessageHeader, then the encoded struct that declares the header's `type`.
#pragma once

#include "wire/types.hpp"

namespace lifeline::detail {

/// The first byte of every message.
enum class MessageType : std::uint8_t {
  // membership
  join_request = 1,
  join_refusal,
  join_acceptance,
  rejection,
  view_request,
  view_update,
  ping,
  pong,
  report,
  prepare,
  promise,
  accept,
  accepted,
  leave_command,
  probe_request,
  probe_reply,
  join_values,
  // flow control
  relay_bundle = 25,
  flow_acknowledgement,
  flow_probe,
  // the speed of members
  echo_request = 28,
  echo_reply,
  speed_request,
  speed_reply,
  // replication
  sync_request = 32,
  sync_reply,
  append,
  append_reply,
  copy_piece,
  copy_reply,
  channel_data,
  channel_reply,
  // snapshots
  snapshot_wave_request = 48,
  snapshot_wave_reply,
  capture_receipt,
  storage_request,
  storage_reply,
  storage_probe,
  storage_probe_reply,
  // keys
  key_data = 56,
  key_receipt,
  // balancer
  steal_request = 64,
  steal_refusal,
  wave_request,
  wave_reply,
  earlier_chunk_request,
  result_request,
  result_reply,
  deletion_wave_request,
  deletion_wave_reply,
  speculative_transfer,
  bound_wave_request,
  bound_wave_reply,
  idle_report,
  // node
  timeline_request = 80,
  timeline_reply,
  load_wave_request,
  load_wave_reply,
  // large values
  value_request = 88,
  value_status,
  value_pieces,
  output_request,
  output_reply,
  result_query,
  result_status,
  // objects
  object_request = 96,
  object_reply,
  client_request,
  client_routes,
  bound_announcement,
  chunk_request,
  chunk_reply,
  term_query,
  term_confirmation,
  membership_query,
  membership_confirmation,
  entry_request,
  entry_reply,
  page_request,
  page_reply,
  commit_notice,
  // Types from here on belong to the runtime and its tools. They have no MessageHeader, and the protocol node
  // never sees them.
  first_runtime_type = 128,
};

struct MessageHeader {
  MessageType type{};
  RunId run_id = RunId::none;
  NodeId sender = NodeId::none;     ///< `none` from a process that is not a member.
  NodeId recipient = NodeId::none;  ///< `none` for whichever process listens at the address.
  Epoch epoch = 0;
  std::uint64_t flow_sequence = 0;  ///< Unless it is 0, the recipient acknowledges it. See FlowControl.
  std::uint64_t flow_acknowledgement = 0;  ///< The highest `flow_sequence` received from the recipient, or 0.
  std::uint32_t flow_hold_us = 0;          ///< Since the sender has read the acknowledged message.
  std::uint32_t flow_read_delay_us = 0;    ///< The lateness of the sender's thread when it did so.
  std::uint32_t flow_read_time_us = 0;     ///< Its clock at that time, modulo 2^32.
  bool allows_lazy_acknowledgement = false;  ///< The sender's window does not wait for the acknowledgement.
};

}  // namespace lifeline::detail
