// The messages by which tasks read committed table entries from any replica.
#pragma once

#include <vector>

#include "object_store/operation.hpp"
#include "object_store/table_page.hpp"
#include "replication/log_entry.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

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
