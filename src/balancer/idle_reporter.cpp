#include "balancer/idle_reporter.hpp"

namespace lifeline::detail {
namespace {

/// Whether the reports of `previous` hold in `view`. Until a counted transfer arrives, tasks then run only on
/// the tree root, which reads its own counters in every epoch.
bool keeps_reports(const View& previous, const View& view) {
  const ShardConfig* starting_shard = view.find_shard(view.starting_shard);
  return previous.members == view.members && previous.slots == view.slots && previous.shards == view.shards &&
         starting_shard != nullptr && starting_shard->get_primary() == get_tree_root(view);
}

}  // namespace

IdleReporter::IdleReporter(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                           Replication& replication)
    : context_(context), messenger_(messenger), detector_(detector), replication_(replication) {
  messenger.register_handler(this, &IdleReporter::on_report);
}

void IdleReporter::on_view(const TreePosition& position) {
  position_ = position;
  const ViewPointer previous_view = std::exchange(view_, context_.get_view_pointer());
  if (!previous_view || !keeps_reports(*previous_view, *view_)) {
    first_valid_epoch_ = view_->epoch;
    child_reports_.clear();
    reported_sum_.reset();
  } else if (position.parent == NodeId::none) {
    reported_sum_.reset();
  }
  balanced_counters_.reset();
}

void IdleReporter::on_report(const Sender& sender, const IdleReport& report) {
  if (report.is_from_root) {
    if (sender.epoch == context_.get_view().epoch) {
      balanced_counters_ = report.sum.counters;
    }
  } else if (sender.epoch >= first_valid_epoch_ && std::ranges::count(position_.children, sender.id) > 0) {
    child_reports_[sender.id] = report;
  }
}

const ChannelState* IdleReporter::find_own_channels() const {
  const Primary* primary =
      replication_.find_serving_primary(view_->find_member(context_.get_self())->task_shard);
  return primary == nullptr ? nullptr : &primary->get_replica().get_channels();
}

bool IdleReporter::has_current_reports() const {
  const ChannelState* channels = find_own_channels();
  return child_reports_.size() == position_.children.size() &&
         (channels == nullptr || std::ranges::all_of(child_reports_, [&](const auto& entry) {
            const auto& [child, report] = entry;
            return report.parent_transfer_count >=
                   channels->get_sent_count(view_->find_member(child)->task_shard);
          }));
}

void IdleReporter::report_idle_node(IdleCounters own_counters) {
  if (!has_current_reports()) {
    return;
  }
  IdleReport report{.is_from_root = position_.parent == NodeId::none, .sum = own_counters};
  for (const IdleReport& child_report : std::views::values(child_reports_)) {
    report.sum.shard_count += child_report.sum.shard_count;
    report.sum.counters.merge(child_report.sum.counters);
  }
  if (reported_sum_ == report.sum) {
    return;
  }
  reported_sum_ = report.sum;
  if (!report.is_from_root) {
    if (const ChannelState* channels = find_own_channels()) {
      report.parent_transfer_count =
          channels->get_received_count(view_->find_member(position_.parent)->task_shard);
    }
    return messenger_.send(position_.parent, report);
  }
  TransferCounters& counters = report.sum.counters;
  counters.merge(view_->deleted_totals.counters);
  if (report.sum.shard_count == view_->count_task_shards() &&
      counters.sent_count == counters.received_count && counters.sent_hash == counters.received_hash) {
    messenger_.send(detector_.get_coordinator(), report);
  }
}

}  // namespace lifeline::detail
