#include "node/member_stack.hpp"

#include "topology/topology.hpp"

namespace lifeline::detail {
namespace {

/// How long a leaver waits for the commit of its final checkpoint, which a failed backup can block.
constexpr Duration final_checkpoint_timeout = std::chrono::milliseconds(100);

/// How long a suspension waits for running tasks.
constexpr Duration suspension_task_timeout = std::chrono::seconds(1);

/// Bounds the work of one poll, so that the owner reads its sockets in between.
constexpr int max_pass_count = 16;

MachineFactory make_machine_factory(const NodeDependencies& dependencies, const ProcessValues& values) {
  return [dependencies, value_store = values.store](ShardKind kind) -> std::unique_ptr<ShardMachine> {
    if (kind == ShardKind::objects) {
      return std::make_unique<ObjectMachine>(dependencies.environment->get_executor());
    }
    if (kind == ShardKind::keys) {
      return std::make_unique<KeyMachine>(dependencies.environment->get_executor());
    }
    return std::make_unique<TaskMachine>(*dependencies.application, value_store);
  };
}

PauseCause find_pause_cause(const View& view, const SolutionService& solutions, bool has_update_backlog,
                            const KeyService& keys) {
  // What the workers did after a final capture would be repeated, and would enlarge the held captures.
  if (view.has_started_final_snapshot()) {
    return PauseCause::suspension;
  }
  if (solutions.is_backlogged()) {
    return PauseCause::output_backlog;
  }
  return has_update_backlog || keys.is_backlogged() ? PauseCause::object_backlog : PauseCause::none;
}

}  // namespace

MemberStack::MemberStack(const NodeDependencies& dependencies, const JobDefinition& job,
                         ReplicaStore& replicas, ProcessValues& values, NodeId self, ViewPointer view,
                         std::uint64_t random_seed)
    : workers_(*dependencies.workers),
      application_(*dependencies.application),
      phase_index_(view->phase.index),
      context_(*dependencies.environment, job, self, std::move(view), random_seed),
      messenger_(context_),
      planner_(job.settings.replica_count, job.settings.object_shard_count),
      membership_(context_, messenger_, *dependencies.view_factory, planner_, [this] { return on_view(); }),
      straggler_detector_(context_, messenger_, membership_.get_detector(),
                          [this] { return workers_.get_load().running_worker_count; }),
      replication_(context_, messenger_, membership_.get_detector(), replicas,
                   make_machine_factory(dependencies, values)),
      values_(context_, messenger_, membership_.get_detector(), values),
      phase_values_(context_, messenger_, membership_.get_detector(), replication_, values_),
      result_handover_(context_, messenger_, membership_.get_detector(), values_),
      size_reporter_(context_, replication_),
      storage_server_(context_, messenger_, dependencies.snapshot_store),
      storage_(context_, messenger_, membership_.get_detector(), storage_server_),
      snapshots_(context_, messenger_, membership_.get_coordinator(), replication_, storage_, storage_server_,
                 [this] { return workers_.start_input_check(); }),
      loader_(context_, replicas, make_machine_factory(dependencies, values), storage_),
      solutions_(context_, replication_, dependencies.solution_store),
      objects_(context_, messenger_, membership_.get_detector(), replication_, values_,
               *dependencies.object_gateway, storage_),
      flusher_(context_, replication_, objects_),
      keys_(context_, messenger_, replication_, workers_),
      tasks_(context_, messenger_, replication_, replicas, workers_, solutions_, objects_, phase_values_,
             keys_),
      thief_(context_, messenger_, workers_),
      victim_(context_, messenger_, tasks_, workers_, thief_),
      termination_(context_, messenger_, membership_.get_detector(), membership_.get_coordinator(),
                   replication_, tasks_, solutions_, objects_, values_, phase_values_,
                   *dependencies.application),
      deleter_(context_, messenger_, membership_.get_coordinator(), replication_, tasks_),
      bound_tracker_(context_, messenger_, replication_, *dependencies.object_gateway,
                     dependencies.application->find_progress_reporter(), [this] { return find_phase(); }),
      timeline_(context_, messenger_, tasks_, workers_, bound_tracker_, dependencies.timeline_observer) {
  messenger_.register_handler(this, &MemberStack::on_leave_command);
  membership_.start();
}

Neighborhood MemberStack::on_view() {
  const View& view = context_.get_view();
  const TreePosition tree = get_tree_position(view, context_.get_self());
  WatchedNodes watched_nodes = get_watched_nodes(view, context_.get_self(), tree);
  // The view's values are opened before a replica that holds them can be deleted.
  values_.on_view(tree.parent);
  phase_values_.on_view();
  result_handover_.on_view(tree.parent, watched_nodes);
  replication_.on_view();
  size_reporter_.on_view();
  splitter_.on_view();
  storage_server_.on_view();
  storage_.on_view();
  snapshots_.on_view(tree);
  loader_.on_view();
  objects_.on_view(tree);
  keys_.on_view();
  tasks_.on_view();
  thief_.on_view();
  victim_.on_view();
  if (std::exchange(phase_index_, view.phase.index) != view.phase.index) {
    thief_.await_share(application_.has_single_task(view.phase.index));
    victim_.begin_scatter();
  }
  termination_.on_view(tree);
  deleter_.on_view(tree);
  share_balancer_.on_view(tree);
  timeline_.on_view(tree);
  bound_tracker_.on_view(tree, timeline_.is_initiator());
  return {.tree_root = get_tree_root(view),
          .tree_parent = tree.parent,
          .tree_children = tree.children,
          .watched_nodes = std::move(watched_nodes)};
}

void MemberStack::on_message(const Address& source, BytesView message) {
  context_.update_time();
  if (const std::optional<ValueRequest> request = try_read_message<ValueRequest>(message)) {
    values_.on_request(source, *request);
    return;
  }
  if (objects_.on_client_message(source, message)) {
    return;
  }
  membership_.on_message(source, message);
  membership_.deliver_queued_messages();
}

void MemberStack::on_connection_closed(const Address& address) {
  context_.update_time();
  membership_.on_connection_closed(address);
}

void MemberStack::on_connection_lost(const Address& address) {
  context_.update_time();
  objects_.on_connection_lost(address);
  membership_.on_connection_lost(address);
}

void MemberStack::on_connection_refused(const Address& address) {
  context_.update_time();
  membership_.on_connection_refused(address);
}

void MemberStack::begin_leave(Time finish_deadline) {
  finish_deadline_ = finish_deadline;
  context_.update_time();
  tasks_.stop_workers(finish_deadline);
  leave_report_time_ = context_.get_time() + final_checkpoint_timeout;
}

void MemberStack::ping_contacts(const std::vector<Address>& contacts) {
  const Member* self = context_.get_view().find_member(context_.get_self());
  for (const Address& address : contacts) {
    if (self != nullptr && address != self->process.address) {
      context_.trace_branch("contact_pinged");
      messenger_.reply(Sender{.address = address}, Ping{.send_time = context_.get_time()});
    }
  }
}

void MemberStack::command_leave(NodeId id) {
  messenger_.send(id, LeaveCommand{});
}

void MemberStack::on_leave_command(const Sender& /*sender*/, const LeaveCommand& /*command*/) {
  has_leave_command_ = true;
}

Time MemberStack::poll(const Report& requests) {
  context_.update_time();
  const Time now = context_.get_time();
  for (int pass = 0; pass < max_pass_count; ++pass) {
    membership_.deliver_queued_messages();
    if (membership_.is_removed()) {
      break;
    }
    context_.take_wake_time();
    poll_layers(requests);
    const Time wake_time = context_.take_wake_time();
    if (wake_time > now && !messenger_.has_local_messages()) {
      return wake_time;
    }
  }
  return now;
}

void MemberStack::poll_layers(Report report) {
  storage_server_.poll();
  storage_.poll();
  if (context_.get_view().has_ended()) {
    membership_.poll({});
    values_.poll();
    result_handover_.poll(objects_.get_home().has_held_replies() ? storage_.get_writer() : NodeId::none);
    objects_.release_last_replies(result_handover_.has_final_result());
    return;
  }
  replication_.process_commits();
  phase_values_.poll();
  const std::vector<Supply> supplies = tasks_.poll(report);
  poll_suspension();
  victim_.serve_thieves_from([this](ShardId thief) { return keys_.release_surplus(thief); });
  victim_.poll();
  if (tasks_.is_working()) {
    thief_.poll(supplies, victim_.find_unserved_hop_count());
    if (thief_.has_given_up()) {
      tasks_.release_entries();  // The waves that end a phase wait for them.
    }
  }
  keys_.poll(report);
  solutions_.poll(report);
  flusher_.poll();
  workers_.set_pause_cause(find_pause_cause(context_.get_view(), solutions_,
                                            tasks_.poll_update_backlog() || flusher_.is_backlogged(), keys_));
  objects_.set_speculating(tasks_.is_speculating());
  objects_.poll(report, [this] { return workers_.get_load().is_saturated; });
  splitter_.poll();
  replication_.poll();
  report.sealed_shards = replication_.get_sealed_shards();
  report.ready_shards = replication_.get_pending_shards();
  report.promotions = replication_.get_promotions();
  size_reporter_.poll(report);
  loader_.poll(report);
  const RecoveryState& decided_recovery = context_.get_view().recovery;
  RecoveryState recovery = decided_recovery;
  recovery.merge(report.recovery.value_or(RecoveryState{}));
  if (objects_.get_home().needs_snapshot()) {
    snapshots_.request_early_snapshot();
  }
  snapshots_.poll(recovery, [this] { return bound_tracker_.poll_final_report(); });
  report.recovery = recovery == decided_recovery ? std::nullopt : std::optional(std::move(recovery));
  poll_speed(report);
  report_leave(report);
  membership_.poll(std::move(report));
  termination_.poll();
  deleter_.poll();
  bound_tracker_.poll();
  share_balancer_.poll();
  timeline_.poll();
  values_.poll();
}

void MemberStack::declare_straggler(std::string cause) {
  context_.trace_branch("straggler_detected");
  context_.get_environment().log_event("slow", cause);
  const NodeId self = context_.get_self();
  straggler_ = {
      .id = self, .process = context_.get_view().find_member(self)->process, .cause = std::move(cause)};
  tasks_.stop_workers(never);
}

void MemberStack::poll_speed(Report& report) {
  if (const std::optional<SpeedSample> sample = straggler_detector_.poll()) {
    share_balancer_.add_sample(*sample);
  }
  if (const std::optional<std::string>& cause = straggler_detector_.get_cause(); cause && !straggler_) {
    declare_straggler(*cause);
  }
  if (straggler_) {
    report.stragglers.push_back(*straggler_);
  }
}

/// R34: a suspension stops the workers as a leave does. A checkpoint that stays pending for the leave timeout
/// delays it no further.
void MemberStack::poll_suspension() {
  const bool has_stopped_workers = suspension_time_ != never;
  if (snapshots_.needs_worker_stop() && !has_stopped_workers) {
    suspension_time_ = context_.get_time();
    tasks_.stop_workers(suspension_time_ + suspension_task_timeout);
  } else if (!snapshots_.needs_worker_stop() && has_stopped_workers) {
    suspension_time_ = never;
    if (leave_report_time_ == never && !straggler_) {
      context_.trace_branch("workers_restarted");
      tasks_.restart_workers();
      context_.wake_at(context_.get_time());
    }
  }
  snapshots_.set_stop_complete(
      suspension_time_ != never &&
      (tasks_.is_final_checkpoint_appended() ||
       context_.is_due(suspension_time_ + suspension_task_timeout +
                       context_.get_view().find_member(context_.get_self())->process.leave_timeout)));
}

/// A leaver with a long task first reports that it is finishing, which moves its other replicas and its vote.
/// So if it is killed before `finish_deadline_`, it loses only its running tasks. So does one whose final
/// checkpoint is large or waits for key records, since its rollback would repeat seconds of its work and of
/// its thieves'.
void MemberStack::report_leave(Report& report) {
  const Member& self = *context_.get_view().find_member(context_.get_self());
  if (leave_report_time_ == never || self.has_stopped()) {
    return;
  }
  if (tasks_.is_final_checkpoint_committed()) {
    leave_report_time_ = finish_deadline_ = {};
  }
  if (!context_.is_due(leave_report_time_)) {
    return;
  }
  if (!self.is_leaving && !tasks_.is_final_checkpoint_in_progress() && !keys_.has_unacknowledged_records()) {
    finish_deadline_ = {};
  }
  if (context_.is_due(finish_deadline_)) {
    report.leaves.push_back(self.id);
  } else if (!self.is_leaving) {
    context_.trace_branch("leaver_finishes_tasks");
    report.finishing_leaves.push_back(self.id);
  }
}

NodeStatus MemberStack::get_status() const {
  return {.id = context_.get_self(),
          .is_coordinator = membership_.get_coordinator().is_active(),
          .task_count = tasks_.get_own_statistics().task_count,
          .own_statistics = tasks_.get_own_statistics(),
          .shard_statistics = tasks_.get_committed_statistics(),
          .rejected_message_count = messenger_.get_rejected_message_count(),
          .object_count = objects_.get_home().get_object_count(),
          .incumbent_value = objects_.get_home().get_display_value(),
          .search_report = bound_tracker_.get_report(),
          .steal_request_count = victim_.get_request_count(),
          .sent_transfer_count = victim_.get_transfer_count(),
          .received_transfer_count = tasks_.get_received_transfer_count(),
          .load = workers_.get_load(),
          .oldest_task_age = workers_.get_oldest_task_age(),
          .unpublished_worker_ns = tasks_.get_unpublished_worker_ns(),
          .snapshot_age = get_snapshot_age()};
}

}  // namespace lifeline::detail
