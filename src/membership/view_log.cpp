#include "membership/view_log.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_delta_count = 64;
constexpr std::size_t max_delta_bytes = std::size_t{1} << 20U;

}  // namespace

ViewLog::ViewLog(MemberContext& context, Messenger& messenger, ViewFactory& factory,
                 InstallHandler on_install)
    : context_(context), messenger_(messenger), factory_(factory), on_install_(std::move(on_install)) {
  messenger.register_handler(this, &ViewLog::on_view_request);
  messenger.register_handler(this, &ViewLog::on_view_update);
}

void ViewLog::install_decision(const SplicedBytes& delta, NodeId proposer) {
  install_update({.first_epoch = context_.get_view().epoch + 1, .deltas = {delta}}, proposer);
}

void ViewLog::push_views(NodeId recipient, Epoch epoch) {
  if (const Member* member = context_.get_view().find_member(recipient)) {
    send_update({.id = recipient, .epoch = epoch, .address = member->process.address});
  }
}

void ViewLog::request_views(const Sender& sender) {
  if (context_.get_time() < next_request_time_) {
    return;
  }
  // The backoff keeps a large update that is still in transit from being requested from many members.
  const int backoff_factor = 1 << std::min(unanswered_request_count_++ / 4, 3U);
  next_request_time_ = context_.get_time() + context_.get_settings().get_retry_interval() * backoff_factor;
  messenger_.reply(sender, ViewRequest{});
}

void ViewLog::on_view_request(const Sender& sender, const ViewRequest& request) {
  if (const auto entry = transfers_.find(sender.id);
      entry != transfers_.end() && entry->second.id == request.lost_transfer_id) {
    transfers_.erase(entry);
  }
  if (sender.epoch < context_.get_view().epoch) {
    send_update(sender);
  }
}

void ViewLog::send_update(const Sender& recipient) {
  const Time now = context_.get_time();
  std::erase_if(transfers_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  const auto entry = transfers_.find(recipient.id);
  const Transfer transfer = entry == transfers_.end() ? Transfer{} : entry->second;
  ViewUpdate update = make_update(std::max(recipient.epoch, transfer.epoch));
  update.previous_transfer_id = transfer.id;
  std::size_t size = update.view.size();
  for (const SplicedBytes& delta : update.deltas) {
    size += delta.size();
  }
  if (size > max_delta_bytes) {
    transfers_[recipient.id] = {
        .id = ++last_transfer_id_,
        .epoch = context_.get_view().epoch,
        .expiry_time = now + context_.get_settings().lease + get_transfer_allowance(size)};
  }
  messenger_.reply(recipient, update);
}

void ViewLog::on_view_update(const Sender& sender, const ViewUpdate& update) {
  // The data lane keeps the order of messages, so a gap means that the large update was lost.
  if (update.previous_transfer_id != 0 && update.first_epoch > context_.get_view().epoch + 1) {
    messenger_.reply(sender, ViewRequest{.lost_transfer_id = update.previous_transfer_id});
  }
  install_update(update, sender.id);
}

void ViewLog::install_update(const ViewUpdate& update, NodeId source) {
  const ViewPointer previous = context_.get_view_pointer();
  if (!update.view.empty()) {
    auto view = try_decode<View>(update.view);
    if (view && view->epoch > previous->epoch) {
      context_.trace_branch("full_view_installed");
      context_.set_view(factory_.adopt_view(std::move(*view)));
      deltas_.clear();
      delta_byte_count_ = 0;
    }
  }
  for (std::size_t index = 0; index < update.deltas.size(); ++index) {
    if (update.first_epoch + index == context_.get_view().epoch + 1) {
      append_delta(update.deltas[index]);
    }
  }
  if (context_.get_view().epoch > previous->epoch) {
    next_request_time_ = {};
    unanswered_request_count_ = 0;
    on_install_(*previous, source);
  }
}

void ViewLog::append_delta(const SplicedBytes& delta) {
  context_.set_view(factory_.make_successor(context_.get_view(), decode<ViewDelta>(delta)));
  const View& view = context_.get_view();
  deltas_.push_back(factory_.adopt_delta(view.run_id, view.epoch, delta));
  delta_byte_count_ += delta.size();
  while (deltas_.size() > max_delta_count || (deltas_.size() > 1 && delta_byte_count_ > max_delta_bytes)) {
    delta_byte_count_ -= deltas_.front().size();
    deltas_.pop_front();
  }
}

ViewUpdate ViewLog::make_update(Epoch epoch) const {
  const View& view = context_.get_view();
  const Epoch delta_count = view.epoch - epoch;
  if (delta_count > deltas_.size()) {
    return {.view = encode_spliced(view)};
  }
  return {.first_epoch = epoch + 1,
          .deltas = {deltas_.end() - static_cast<std::ptrdiff_t>(delta_count), deltas_.end()}};
}

}  // namespace lifeline::detail
