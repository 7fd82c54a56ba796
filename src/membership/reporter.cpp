// R151: A primary that suspects a voter also sends each promotion through its learner. Without it, the copy
// to a relay completes, but no voter learns of it.
#include "membership/reporter.hpp"

namespace lifeline::detail {
namespace {

/// The minimum time between two batches. Nodes near the root of a large tree relay for many others.
constexpr Duration batch_interval_per_member = std::chrono::microseconds(10);
/// A report waits at each level of the tree, and a parent has only O(log N) children.
constexpr Duration max_batch_interval = std::chrono::milliseconds(2);

template <typename Element>
void append_elements(std::vector<Element>& target, std::vector<Element>& source) {
  std::ranges::move(source, std::back_inserter(target));
}

/// R151: a primary that reaches no voter still reaches the learners that it asks to promote.
void send_promotions_to_learners(Messenger& messenger, const std::vector<Promotion>& promotions) {
  std::map<NodeId, Report> reports;
  for (const Promotion& promotion : promotions) {
    if (promotion.learner != NodeId::none) {
      reports[promotion.learner].promotions.push_back(promotion);
    }
  }
  for (const auto& [learner, report] : reports) {
    messenger.send(learner, report);
  }
}

}  // namespace

void Reporter::poll(Report report) {
  submit_own_report(std::move(report));
  if (batch_ != Report{} && (!uses_tree() || context_.is_due(next_batch_time_))) {
    send_batch();
  }
}

void Reporter::submit_own_report(Report report) {
  if (report == Report{}) {
    last_report_ = {};
    retry_count_ = 0;
    return;
  }
  if (report == last_report_ && choose_recipient() == last_recipient_) {
    if (!context_.is_due(retry_time_)) {
      return;
    }
    ++retry_count_;
  } else {
    // Suspicions are repeated although they arrive, so a new request must not count as their retry.
    retry_count_ += retry_count_ % 2;
  }
  last_recipient_ = choose_recipient();
  relay_report(report);
  if (std::ranges::any_of(report.suspicions, [this](const Suspicion& suspicion) {
        return context_.get_view().is_voter(suspicion.suspect);
      })) {
    send_promotions_to_learners(messenger_, report.promotions);
  }
  last_report_ = std::move(report);
  // Retries slow down, so that hundreds of reporters do not add to the load of a slow coordinator. They stay
  // frequent enough to keep an accusation current.
  const bool is_remote = last_recipient_ != context_.get_self();
  const std::size_t delay_factor = is_remote ? std::min<std::size_t>(2 + retry_count_, 3) : 1;
  retry_time_ =
      context_.schedule_after(context_.get_detection_settings().get_retry_interval() * delay_factor);
}

void Reporter::relay_report(Report report) {
  append_elements(batch_.joins, report.joins);
  append_elements(batch_.leaves, report.leaves);
  append_elements(batch_.finishing_leaves, report.finishing_leaves);
  append_elements(batch_.stragglers, report.stragglers);
  append_elements(batch_.suspicions, report.suspicions);
  append_elements(batch_.promotions, report.promotions);
  append_elements(batch_.loaded_shards, report.loaded_shards);
  append_elements(batch_.object_homes, report.object_homes);
  append_elements(batch_.sealed_shards, report.sealed_shards);
  append_elements(batch_.ready_shards, report.ready_shards);
  batch_.awaited_nodes.merge(report.awaited_nodes);
  batch_.shard_usages.merge(report.shard_usages);
  for (const auto& [shard, term] : report.rollbacks) {
    batch_.rollbacks[shard] = std::max(batch_.rollbacks[shard], term);
  }
  batch_.finished_phase_count = std::max(batch_.finished_phase_count, report.finished_phase_count);
  batch_.needs_object_pool |= report.needs_object_pool;
  batch_.needs_key_pool |= report.needs_key_pool;
  batch_.undecided_epoch = std::max(batch_.undecided_epoch, report.undecided_epoch);
  batch_.table_generations.merge(report.table_generations);
  if (!batch_.end) {
    batch_.end = std::move(report.end);
  }
  if (report.recovery) {
    report.recovery->merge(batch_.recovery.value_or(RecoveryState{}));
    batch_.recovery = std::move(report.recovery);
  }
}

void Reporter::send_batch() {
  const NodeId recipient = choose_recipient();
  if (bypasses_tree(recipient)) {
    // The origins of the batch cannot see that the coordinator is silent, so this node has to.
    detector_.watch_node(recipient);
  }
  messenger_.send(recipient, std::exchange(batch_, {}));
  const Duration interval = batch_interval_per_member * context_.get_view().members.size();
  next_batch_time_ = context_.get_time() + std::min(interval, max_batch_interval);
}

bool Reporter::uses_tree() const {
  const View& view = context_.get_view();
  return view.members.size() > context_.get_detection_settings().max_direct_reporter_count &&
         !view.is_voter(context_.get_self());
}

NodeId Reporter::choose_recipient() const {
  const auto is_answering = [this](NodeId id) {
    return detector_.get_silence(id) < context_.get_detection_settings().get_heartbeat_interval();
  };
  if (uses_tree() && tree_parent_ != NodeId::none && is_answering(tree_parent_)) {
    return tree_parent_;
  }
  const View& view = context_.get_view();
  // Every other attempt goes to the presumed coordinator.
  const NodeId coordinator = detector_.get_coordinator();
  if (retry_count_ % 2 == 0 || coordinator == context_.get_self()) {
    if (coordinator != NodeId::none && (view.is_voter(context_.get_self()) || is_answering(coordinator))) {
      return coordinator;
    }
    // The voters have watched the coordinator for longer than this node, and forward the report.
    const auto voter = std::ranges::find_if(view.voters, is_answering);
    return voter == view.voters.end() ? view.voters.front() : *voter;
  }
  return view.voters[(retry_count_ / 2 + 1) % view.voters.size()];
}

void Reporter::on_view(NodeId tree_parent) {
  tree_parent_ = tree_parent;
  const NodeId first_voter = context_.get_view().voters.front();
  if (std::exchange(first_voter_, first_voter) != first_voter) {
    retry_count_ = 0;
    last_report_ = {};
  }
}

void Reporter::on_connection_refused(const Address& address) {
  const View& view = context_.get_view();
  const Member* recipient = view.find_member(last_recipient_);
  if (recipient != nullptr && recipient->process.address == address &&
      retry_count_ < 2 * view.voters.size()) {
    retry_time_ = {};
  }
}

}  // namespace lifeline::detail
