#pragma once

#include <deque>
#include <map>

#include "objects/client_log_writer.hpp"
#include "objects/majority_guard.hpp"

namespace lifeline::detail {

/// What must be durable before a reply leaves. The default is nothing.
struct ReplyDependencies {
  ClientLogWriter::Ticket log_ticket = 0;
  SnapshotId required_snapshot = 0;
};

/// R204: holds each reply to an external client, other than a monitor, until no restart can take it back.
/// The replies of one shard to one client leave in order, and wait for no others.
class ReplyGate {
 public:
  ReplyGate(MemberContext& context, Messenger& messenger, const ClientLogWriter& writer)
      : context_(context), messenger_(messenger), writer_(writer), majority_guard_(context, messenger) {}

  /// Requires that the request of `reply` is committed.
  void add_reply(const Address& client, ObjectReply reply, const ReplyDependencies& dependencies);

  /// A client that connects again repeats its requests.
  void discard_replies(const Address& client);

  /// Sends the replies that have become durable.
  void poll();

  /// Sends all replies. Requires that this run has finished the job, and that its result is stored.
  void release_all_replies();

  [[nodiscard]] bool has_replies() const { return !streams_.empty(); }

  /// Whether a reply has needed a snapshot that is not saved yet.
  [[nodiscard]] bool needs_snapshot() const {
    return !streams_.empty() && max_required_snapshot_ > context_.get_view().recovery.saved_snapshot;
  }

  /// Whether a reply has been held since `time` or longer.
  [[nodiscard]] bool has_reply_since(Time time) const;

 private:
  struct HeldReply {
    /// Absent if it was dropped. The reply to a later probe then makes the client repeat the request.
    std::optional<ObjectReply> reply;
    ReplyDependencies dependencies;
    Time commit_time{};
  };
  using Stream = std::deque<HeldReply>;

  bool may_release(const HeldReply& held);
  void release_first_reply(const Address& client, Stream& stream);

  MemberContext& context_;
  Messenger& messenger_;
  const ClientLogWriter& writer_;
  MajorityGuard majority_guard_;
  std::map<std::pair<Address, std::uint32_t>, Stream>
      streams_;  ///< By client and shard index. None is empty.
  std::size_t held_bytes_ = 0;
  SnapshotId max_required_snapshot_ = 0;
  /// The epoch and the durable ticket of the last poll, if only a change of them can release a reply.
  std::optional<std::pair<Epoch, ClientLogWriter::Ticket>> blocked_state_;
};

}  // namespace lifeline::detail
