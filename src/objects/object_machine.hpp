#pragma once

#include <map>
#include <optional>
#include <vector>

#include "objects/messages.hpp"
#include "objects/object_store.hpp"

namespace lifeline::detail {

/// A primary submits an expiry command after each interval of this many leases for which it held the shard.
/// The interval is short and the count is replicated, so that sessions also expire while primaries change.
inline constexpr int expiry_interval_lease_count = 2;

/// The state of an object shard: its objects, and the sessions that make requests take effect once. A command
/// is an encoded ObjectRequest, and a channel payload is a batch of deferred updates.
class ObjectMachine final : public ShardMachine {
 public:
  explicit ObjectMachine(Disposer dispose = {}) : store_(std::move(dispose)) {}

  void apply_command(BytesView command, ChannelWriter& channels) override;
  void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) override;
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override;
  [[nodiscard]] ShardSize get_size() const override;
  [[nodiscard]] std::uint64_t get_content_bytes() const override;
  void restore_piece(BytesView piece) override;

  /// Returns the reply to the last command; nothing if it was ahead of its session's sequence, or obsolete.
  std::optional<ObjectReply> take_reply() { return std::exchange(reply_, std::nullopt); }

  /// Executes a request of kind `read_only` on the current state.
  ObjectReply execute_reads(const ObjectRequest& request);

  [[nodiscard]] ObjectStore& get_store() { return store_; }
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }

  /// Returns the sessions of nodes that are not members of `view`.
  [[nodiscard]] std::vector<SessionId> find_orphaned_sessions(const View& view) const;

  struct Session {
    std::uint64_t last_sequence = 0;
    std::uint8_t idle_interval_count = 0;  ///< Expiry commands since the last use.
    std::vector<SharedBytes> replies;      ///< To the latest batches, up to `last_sequence`.
  };

 private:
  void open_session(const ObjectRequest& request);
  void apply_session_batch(const ObjectRequest& request);
  SharedBytes execute_batch(const ObjectRequest& request);

  ObjectStore store_;
  std::map<SessionId, Session> sessions_;
  SessionId last_session_ = 0;
  std::optional<ObjectReply> reply_;
  std::optional<std::uint64_t> unrestored_session_count_;
};

}  // namespace lifeline::detail
