#pragma once

#include <deque>
#include <memory>

#include "membership/messenger.hpp"
#include "replication/messages.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// Streams a capture to a learner in bounded pieces.
class CopySender {
 public:
  CopySender(ShardTerm target, Learner learner, std::unique_ptr<StateCapture> capture);

  /// Keeps up to `window_piece_count` pieces in transit.
  void poll(MemberContext& context, Messenger& messenger, std::size_t window_piece_count);
  /// Returns the size of the pieces that `receipt` newly acknowledges.
  std::size_t on_receipt(const MemberContext& context, const StreamReceipt& receipt);

  [[nodiscard]] bool is_complete() const { return is_started_ && !next_piece_ && pieces_.empty(); }

 private:
  void send_pieces(MemberContext& context, Messenger& messenger, std::vector<CapturePiece> pieces);

  ShardTerm target_;
  Learner learner_;
  std::unique_ptr<StateCapture> capture_;
  bool is_started_ = false;          ///< The capture was ready.
  std::optional<Bytes> next_piece_;  ///< Read ahead, to recognize the last piece.
  std::deque<CapturePiece> pieces_;  ///< Read and not acknowledged.
  SendWindow window_;
};

}  // namespace lifeline::detail
