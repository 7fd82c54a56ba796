#include "replication/copy_sender.hpp"

namespace lifeline::detail {

CopySender::CopySender(ShardTerm target, Learner learner, std::unique_ptr<StateCapture> capture)
    : target_(target), learner_(learner), capture_(std::move(capture)) {}

void CopySender::poll(MemberContext& context, Messenger& messenger, std::size_t window_piece_count) {
  if (!is_started_) {
    if (!context.retry_unless_ready(capture_->is_ready())) {
      return;
    }
    is_started_ = true;
    next_piece_ = capture_->read_piece();
  }
  while (next_piece_ && pieces_.size() < window_piece_count) {
    SharedBytes bytes(std::move(*next_piece_));
    next_piece_ = capture_->read_piece();
    pieces_.push_back({.is_last = !next_piece_, .bytes = std::move(bytes)});
  }
  while (window_.get_sent() - window_.get_acknowledged() < pieces_.size()) {
    send_pieces(context, messenger, {pieces_[window_.get_sent() - window_.get_acknowledged()]});
  }
  if (window_.is_probe_due(context)) {
    send_pieces(context, messenger, {});
  }
}

void CopySender::send_pieces(MemberContext& context, Messenger& messenger, std::vector<CapturePiece> pieces) {
  const StreamPosition position = window_.record_send(context, pieces.size());
  messenger.send(learner_.node, CopyPiece{.target = target_,
                                          .learner_since = learner_.since,
                                          .position = position,
                                          .pieces = std::move(pieces)});
}

std::size_t CopySender::on_receipt(const MemberContext& context, const StreamReceipt& receipt) {
  const std::uint64_t previous = window_.get_acknowledged();
  window_.record_receipt(context, receipt);
  std::size_t acknowledged_bytes = 0;
  for (std::uint64_t number = previous; number < window_.get_acknowledged() && !pieces_.empty(); ++number) {
    acknowledged_bytes += pieces_.front().bytes.size();
    pieces_.pop_front();
  }
  return acknowledged_bytes;
}

}  // namespace lifeline::detail
