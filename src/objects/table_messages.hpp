// The messages by which tasks read committed table entries from any replica.
#pragma once

#include <vector>

#include "object_store/table_page.hpp"
#include "replication/log_entry.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// Whether `call` is a task's operation on a table entry, or on a chunk of a constant. Each returns the entry
/// if it exists. Set-up code can destroy entries, and must repeat its steps exactly, so it always calls the
/// primary.
inline bool is_entry_call(const Call& call) {
  return call.key.group != 0 && call.set_up_step == 0 &&
         (call.opcode == Opcode::read || call.opcode == Opcode::read_constant ||
          call.opcode == Opcode::get_or_insert);
}

struct EntryName {
  ObjectKey key;
  TypeId type = 0;
};

struct EntryRequest {
  static constexpr MessageType type = MessageType::entry_request;
  static constexpr Lane lane = Lane::data;
  std::uint64_t phase_index = 0;
  std::uint64_t request_id = 0;
  ShardId shard = ShardId::none;
  std::vector<EntryName> names;
};

struct EntryReply {
  static constexpr MessageType type = MessageType::entry_reply;
  static constexpr Lane lane = Lane::data;
  std::uint64_t request_id = 0;
  /// For a prefix of the names. An entry that is absent here may exist.
  std::vector<std::optional<Bytes>> entries;
};

/// Asks for the page around an entry.
struct PageRequest {
  static constexpr MessageType type = MessageType::page_request;
  static constexpr Lane lane = Lane::control;
  std::uint64_t phase_index = 0;
  ShardId shard = ShardId::none;
  EntryName name;
};

struct PageReply {
  static constexpr MessageType type = MessageType::page_reply;
  static constexpr Lane lane = Lane::data;
  PageRequest request;
  std::optional<TablePage> page;  ///< Absent if the replica is busy, or cannot tell what is committed.
};

/// A backup otherwise learns of a commit only with the next entry.
struct CommitNotice {
  static constexpr MessageType type = MessageType::commit_notice;
  static constexpr Lane lane = Lane::control;
  ShardId shard = ShardId::none;
  LogIndex commit_index = 0;
};

}  // namespace lifeline::detail
