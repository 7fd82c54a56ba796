#pragma once

#include <deque>
#include <memory>

#include "membership/messenger.hpp"
#include "replication/messages.hpp"
#include "replication/poll_budget.hpp"
#include "replication/replica.hpp"

namespace lifeline::detail {

/// Streams the current state of a replica to a learner in bounded pieces.
class CopySender {
 public:
  CopySender(ShardTerm target, Learner learner, const Replica& replica);

  /// Keeps up to `window_piece_count` pieces in transit, and fewer if they are larger than `piece_bytes`.
  void poll(MemberContext& context, Messenger& messenger, std::size_t window_piece_count, PollBudget& budget);
  /// Returns the size of the pieces that `receipt` newly acknowledges.
  std::size_t on_receipt(const MemberContext& context, const StreamReceipt& receipt);

  [[nodiscard]] bool is_complete() const { return !capture_ && pieces_.empty(); }

 private:
  void read_piece();
  void send_unsent_pieces(MemberContext& context, Messenger& messenger);
  void send_pieces(MemberContext& context, Messenger& messenger, std::vector<CapturePiece> pieces);

  ShardTerm target_;
  Learner learner_;
  CapturePiece::Part part_ = CapturePiece::Part::state;
  std::unique_ptr<StateCapture> capture_;  ///< Of `part_`. Null after the last piece.
  std::shared_ptr<const HeldCapture> held_capture_;
  std::deque<CapturePiece> pieces_;  ///< Read and not acknowledged.
  std::size_t byte_count_ = 0;       ///< Of `pieces_`.
  SendWindow window_;
};

}  // namespace lifeline::detail
