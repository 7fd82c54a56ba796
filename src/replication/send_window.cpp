#include "replication/send_window.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t max_doubling_count = 2;
/// All members wait for the commits of a slow peer, whose link their probes and its answers would fill.
constexpr std::uint32_t slow_peer_doubling_count = 4;

}  // namespace

StreamPosition SendWindow::record_send(MemberContext& context, std::size_t item_count) {
  const StreamPosition position{.previous = sent_, .attempt = attempt_};
  last_send_time_ = context.get_time();
  if (sent_ == acknowledged_ || item_count == 0) {
    timeout_start_time_ = context.get_time();
    context.schedule_after(context.get_settings().get_retry_interval());
  }
  probe_count_ += item_count == 0 ? 1 : 0;
  sent_ += item_count;
  return position;
}

void SendWindow::record_receipt(const MemberContext& context, const StreamReceipt& receipt) {
  if (receipt.received > acknowledged_) {
    acknowledged_ = receipt.received;
    sent_ = std::max(sent_, acknowledged_);
    timeout_start_time_ = context.get_time();
    probe_count_ = 0;
  }
  if (receipt.has_gap && receipt.attempt == attempt_) {
    sent_ = acknowledged_;
    ++attempt_;
  }
}

bool SendWindow::is_probe_due(MemberContext& context, const FlowControl& flow_control, NodeId node,
                              const Address& address) const {
  // FlowControl sends one probe for all streams of a late peer, whose acknowledgement causes a poll.
  return sent_ > acknowledged_ &&
         context.is_due(timeout_start_time_ + context.get_settings().get_retry_interval()) &&
         !flow_control.is_in_transit(last_send_time_, node, address);
}

bool SendWindow::is_commit_probe_due(MemberContext& context, const FlowControl& flow_control,
                                     NodeId node) const {
  const std::uint32_t doubling_count =
      flow_control.is_slow(node) ? slow_peer_doubling_count : std::min(probe_count_, max_doubling_count);
  // The receipt follows three deliveries: of the items, of their log entry, and its own.
  const Duration timeout = (context.get_settings().get_retry_interval() * (1U << doubling_count)) +
                           (3 * flow_control.get_delivery_time());
  return is_probe_due(context, flow_control, node) && context.is_due(timeout_start_time_ + timeout);
}

}  // namespace lifeline::detail
