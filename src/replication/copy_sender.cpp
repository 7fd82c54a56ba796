#include "replication/copy_sender.hpp"

namespace lifeline::detail {

CopySender::CopySender(ShardTerm target, Learner learner, const Replica& replica)
    : target_(target),
      learner_(learner),
      capture_(replica.capture_copy()),
      held_capture_(replica.get_held_capture()) {}

// R19: a learner may become the primary before the held capture is stored.
void CopySender::read_piece() {
  using Part = CapturePiece::Part;
  const bool is_held = held_capture_->state != nullptr;
  if (std::optional<SplicedBytes> piece =
          part_ == Part::state || is_held ? capture_->read_piece() : std::nullopt) {
    byte_count_ += piece->size();
    pieces_.push_back({.part = part_, .bytes = std::move(*piece)});
  } else if (part_ == Part::state && is_held) {
    part_ = Part::held_capture;
    capture_ = held_capture_->state->clone();
  } else {
    const CopyEnd end{.capture = held_capture_->record, .has_held_capture = is_held};
    pieces_.push_back({.part = Part::end, .bytes = SharedBytes(encode(end))});
    byte_count_ += pieces_.back().bytes.size();
    capture_.reset();
  }
}

void CopySender::poll(MemberContext& context, Messenger& messenger, std::size_t window_piece_count,
                      PollBudget& budget) {
  // Few pieces wait in FlowControl: the next notice of a reclaim may cancel this copy (R52), and log entries
  // queue behind them.
  const auto has_capacity = [&] {
    return pieces_.empty() ||
           (pieces_.size() < window_piece_count && byte_count_ < window_piece_count * piece_bytes &&
            messenger.get_flow_control().has_capacity(learner_.node));
  };
  send_unsent_pieces(context, messenger);
  while (capture_ && has_capacity() && !budget.is_exhausted(context) &&
         context.retry_unless_ready(capture_->is_ready())) {
    const std::size_t previous_byte_count = byte_count_;
    read_piece();
    budget.add_bytes(byte_count_ - previous_byte_count);
    send_unsent_pieces(context, messenger);
  }
  if (window_.is_probe_due(context, messenger.get_flow_control(), learner_.node)) {
    send_pieces(context, messenger, {});
  }
}

void CopySender::send_unsent_pieces(MemberContext& context, Messenger& messenger) {
  while (window_.get_sent() - window_.get_acknowledged() < pieces_.size()) {
    send_pieces(context, messenger, {pieces_[window_.get_sent() - window_.get_acknowledged()]});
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
  byte_count_ -= acknowledged_bytes;
  return acknowledged_bytes;
}

}  // namespace lifeline::detail
