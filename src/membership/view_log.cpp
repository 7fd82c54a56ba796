#include "membership/view_log.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_delta_count = 64;
constexpr std::size_t max_delta_bytes = std::size_t{1} << 20U;

/// A smaller copy delays the data lane only briefly.
constexpr std::uint64_t min_large_copy_bytes = std::uint64_t{1} << 20U;

/// Has the encoding of a ViewUpdate.
struct UrgentViewUpdate {
  static constexpr MessageType type = ViewUpdate::type;
  static constexpr Lane lane = Lane::control;
  ViewUpdate update;
};

/// R53: behind the pieces of a large copy, a view would delay the next copy. At other times it takes the data
/// lane, where it delays no heartbeat.
void send_update(Messenger& messenger, const View& view, const Sender& recipient, ViewUpdate update) {
  if (has_large_copy(view)) {
    messenger.reply(recipient, UrgentViewUpdate{std::move(update)});
  } else {
    messenger.reply(recipient, update);
  }
}

}  // namespace

bool has_large_copy(const View& view) {
  return std::ranges::any_of(view.shards, [](const ShardConfig& shard) {
    return !shard.learners.empty() && shard.memory_bytes >= min_large_copy_bytes;
  });
}

ViewLog::ViewLog(MemberContext& context, Messenger& messenger, ViewFactory& factory,
                 InstallHandler on_install)
    : context_(context), messenger_(messenger), factory_(factory), on_install_(std::move(on_install)) {
  messenger.register_handler(this, &ViewLog::on_view_request);
  messenger.register_handler(this, &ViewLog::on_view_update);
}

void ViewLog::install_decision(const SharedBytes& delta) {
  install_update({.first_epoch = context_.get_view().epoch + 1, .deltas = {delta}}, context_.get_self());
}

void ViewLog::push_views(NodeId recipient, Epoch epoch) {
  if (const Member* member = context_.get_view().find_member(recipient)) {
    send_update(messenger_, context_.get_view(), {.id = recipient, .address = member->process.address},
                make_update(epoch));
  }
}

void ViewLog::request_views(const Sender& sender) {
  if (context_.get_time() < next_request_time_) {
    return;
  }
  // The backoff keeps a whole view that is still in transit from being requested from many members.
  const int backoff_factor = 1 << std::min(unanswered_request_count_++ / 4, 3U);
  next_request_time_ = context_.get_time() + context_.get_settings().get_retry_interval() * backoff_factor;
  messenger_.reply(sender, ViewRequest{});
}

void ViewLog::on_view_request(const Sender& sender, const ViewRequest& /*request*/) {
  if (sender.epoch < context_.get_view().epoch) {
    send_update(messenger_, context_.get_view(), sender, make_update(sender.epoch));
  }
}

void ViewLog::on_view_update(const Sender& sender, const ViewUpdate& update) {
  install_update(update, sender.id);
}

void ViewLog::install_update(const ViewUpdate& update, NodeId source) {
  const ViewPointer previous = context_.get_view_pointer();
  if (!update.view.empty()) {
    auto view = try_decode<View>(update.view.get_view());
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

void ViewLog::append_delta(const SharedBytes& delta) {
  context_.set_view(factory_.make_successor(context_.get_view(), decode<ViewDelta>(delta.get_view())));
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
  const std::uint64_t delta_count = view.epoch - epoch;
  if (delta_count > deltas_.size()) {
    return {.view = SharedBytes(encode(view))};
  }
  return {.first_epoch = epoch + 1,
          .deltas = {deltas_.end() - static_cast<std::ptrdiff_t>(delta_count), deltas_.end()}};
}

}  // namespace lifeline::detail
