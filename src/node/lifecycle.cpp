// R56: The evicted replica of a shard that has lost all replicas joins again at once, also with a notice or
// as a straggler. Without it, it exits or waits with the last copy.
#include "node/lifecycle.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <stdexcept>

#include "object_store/object_names.hpp"
#include "topology/copy_order.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t rejoin_contact_count = 16;

/// How long a process that is told to leave still waits for an admission that no member seems to be deciding.
constexpr Duration admission_timeout = std::chrono::seconds(1);

constexpr Duration preferred_handover_time = std::chrono::seconds(5);

/// The time that a leaver reserves for its exit, in round trips.
constexpr int exit_round_trip_count = 64;

constexpr const char* leave_snapshot_cause = "every node has left";
constexpr const char* incomplete_handover_cause = "the handover was incomplete at the leave timeout";

RecoveryState make_leave_snapshot_request() {
  RecoveryState request;
  request.suspension = Suspension{.cause = leave_snapshot_cause, .kind = Suspension::Kind::departure};
  return request;
}

}  // namespace

Node::Lifecycle::Lifecycle(NodeOptions options, NodeDependencies dependencies)
    : options_(std::move(options)),
      dependencies_(std::move(dependencies)),
      environment_(*dependencies_.environment),
      random_(options_.random_seed),
      values_{.downloader = ValueDownloader(environment_, options_.random_seed)},
      rejoin_policy_(environment_) {
  options_.process.leave_timeout = options_.leave_timeout;
  if (!dependencies_.object_gateway) {
    dependencies_.object_gateway = std::make_shared<ObjectGateway>();
  }
}

Joiner* Node::Lifecycle::find_joiner() const {
  const auto* joining = std::get_if<Joining>(&state_);
  return joining != nullptr ? joining->joiner.get() : nullptr;
}

MemberStack* Node::Lifecycle::find_member() const {
  const auto* serving = std::get_if<Serving>(&state_);
  return serving != nullptr ? serving->member.get() : nullptr;
}

void Node::Lifecycle::start_joiner(std::vector<Address> contacts, Duration delay, bool is_evicted_replica) {
  check_invariant(!exit_ && find_joiner() == nullptr && find_member() == nullptr,
                  "a process that starts a join has not exited, and is neither a joiner nor a member");
  const JoinRequest request{.fingerprints = options_.fingerprints,
                            .process = options_.process,
                            .lacks_search = dependencies_.poll_search_construction && !job_};
  const RunId run_id = last_view_ ? last_view_->run_id : RunId::none;
  auto joiner =
      std::make_unique<Joiner>(environment_, request, run_id, last_id_, random_(), get_time() + delay);
  joiner->set_contacts(std::move(contacts));
  state_ = Joining{.joiner = std::move(joiner),
                   .deadline = get_time() + delay + options_.join_timeout,
                   .is_evicted_replica = is_evicted_replica};
}

void Node::Lifecycle::found_run(RunId run_id, JobDefinition job, RestoredState state) {
  check_invariant(find_member() == nullptr, "a member founds no run");
  const Planner planner(job.settings.replica_count, job.settings.object_shard_count);
  const Value problem = values_.store->add_value(job.problem);
  job.problem_id = problem.get_handle().id;
  load_job(std::move(job));
  state_ = Idle{};
  View view = planner.make_first_view(run_id, options_.process,
                                      {.shards = std::move(state.shards),
                                       .next_shard_id = state.next_shard_id,
                                       .deleted_totals = state.deleted_totals,
                                       .snapshot = state.snapshot});
  view.starting_shard = state.starting_shard;
  view.phase = state.phase;
  view.recovery.crashed_processes = std::move(state.crashed_processes);
  start_member(dependencies_.view_factory->adopt_view(std::move(view)));
}

void Node::Lifecycle::load_job(JobDefinition job) {
  if (!job_) {
    job_ = std::move(job);
    set_served_key_version(job_->settings.key_version);
    problem_ = values_.store->open_value({.inline_bytes = job_->problem, .id = job_->problem_id});
    // A process that arrives after the end of the run downloads no problem.
    if (const std::optional<SharedBytes> problem = problem_.find_bytes()) {
      job_->problem = *problem;
      dependencies_.application->load_problem(problem->get_view());
    }
  }
}

void Node::Lifecycle::start_member(ViewPointer view) {
  check_invariant(std::holds_alternative<Idle>(state_) && job_, "a new member has its job, and no joiner");
  last_view_ = std::move(view);
  if (last_view_->has_ended()) {
    finish_run(ExitReason::run_ended, {});
    return;
  }
  last_id_ = last_view_->find_process(options_.process.nonce)->id;
  const auto is_in_sync = [this](ShardId id) {
    const ShardConfig* shard = last_view_->find_shard(id);
    return shard != nullptr && shard->has_replica(last_id_);
  };
  if (last_view_->epoch > 1 && std::ranges::any_of(std::views::keys(replicas_), is_in_sync)) {
    environment_.trace_branch("frozen_replica_resumed");
  }
  state_ = Serving{.member = std::make_unique<MemberStack>(dependencies_, *job_, replicas_, values_, last_id_,
                                                           std::move(last_view_), random_())};
  MemberStack& member = *std::get<Serving>(state_).member;
  join_values_.clear();
  environment_.log_event("joined", {});
  rejoin_policy_.on_join(member);
  if (leave_) {
    member.begin_leave(get_finish_deadline(*leave_));
  }
}

void Node::Lifecycle::begin_leave() {
  if (leave_ || exit_) {
    return;
  }
  const Leave leave = leave_.emplace(Leave{.start_time = get_time()});
  environment_.log_event("leaving", {});
  if (MemberStack* member = find_member()) {
    member->begin_leave(get_finish_deadline(leave));
  }
}

void Node::Lifecycle::add_recovery_request(const RecoveryState& request) {
  RecoveryState merged = requests_.recovery.value_or(RecoveryState{});
  merged.merge(request);
  requests_.recovery = std::move(merged);
}

/// The rest of the leave timeout is for the task shard's handover, or for the final snapshot.
Time Node::Lifecycle::get_finish_deadline(const Leave& leave) const {
  const Duration timeout = options_.leave_timeout;
  return leave.start_time + timeout - std::clamp(preferred_handover_time, timeout / 4, timeout / 2);
}

/// The rest of the leave timeout is for the exit.
Time Node::Lifecycle::get_leave_end_time(const Leave& leave) const {
  return leave.start_time + options_.leave_timeout * 19 / 20;
}

/// Until then, a process with a notice waits for its admission. One that exits before a pending admission is
/// a crashed member for the run, so it waits as long as it could still leave in order.
Time Node::Lifecycle::get_admission_deadline(const Joining& joining) const {
  if (!leave_) {
    return never;
  }
  if (joining.is_evicted_replica) {
    return get_leave_end_time(*leave_);
  }
  const Time deadline = leave_->start_time + std::min(admission_timeout, options_.leave_timeout);
  return joining.joiner->awaits_decision() ? std::max(deadline, get_finish_deadline(*leave_)) : deadline;
}

Time Node::Lifecycle::poll() {
  if (exit_) {
    return never;
  }
  if (auto* serving = std::get_if<Serving>(&state_)) {
    return poll_member(*serving);
  }
  if (auto* joining = std::get_if<Joining>(&state_)) {
    return poll_joiner(*joining);
  }
  if (leave_) {
    finish_run(ExitReason::left, {});
  }
  return never;
}

void Node::Lifecycle::on_admission(JoinAcceptance acceptance,
                                   const std::vector<MessageBuffer::Entry>& early_messages) {
  state_ = Idle{};
  load_job(std::move(acceptance.job));
  start_member(dependencies_.view_factory->adopt_view(std::move(acceptance.view)));
  if (MemberStack* member = find_member()) {
    member->get_membership().get_coordinator().get_recovery_timer().set_remaining_timeouts(
        acceptance.recovery_timeouts);
    for (const MessageBuffer::Entry& entry : early_messages) {
      member->on_message(entry.source, entry.message.get_view());
    }
  }
}

Time Node::Lifecycle::poll_joiner(Joining& joining) {
  Joiner& joiner = *joining.joiner;
  if (std::optional<JoinAcceptance> acceptance = joiner.take_join_acceptance()) {
    on_admission(std::move(*acceptance), joiner.take_early_messages());
    return get_time();
  }
  if (leave_) {
    joiner.announce_notice();
  }
  const Time now = get_time();
  const Time download_time = poll_join_values(joining);
  const Time leave_deadline = get_admission_deadline(joining);
  if (const std::optional<std::string>& refusal = joiner.get_refusal()) {
    finish_run(ExitReason::join_refused, *refusal);
  } else if (joining.is_evicted_replica && now >= leave_deadline) {
    finish_run(ExitReason::leave_timeout,
               "this node was evicted with a shard's last replicas, and was not admitted again before the "
               "leave timeout");
  } else if (!joining.is_evicted_replica && leave_ && (!joiner.may_be_admitted() || now >= leave_deadline)) {
    finish_run(ExitReason::left, {});
  } else if (now >= joining.deadline) {
    finish_run(ExitReason::join_timeout,
               fmt::format("no member admitted this node within the join timeout; contacts: {}",
                           fmt::join(joiner.get_contacts(), ", ")));
  } else {
    return std::min({joiner.poll(), download_time, joining.deadline, leave_deadline});
  }
  return never;
}

Time Node::Lifecycle::poll_join_values(Joining& joining) {
  Joiner& joiner = *joining.joiner;
  if (const std::set<ValueId>& required = joiner.get_required_values(); !required.empty()) {
    std::vector<Value> values;
    for (const ValueId& id : required) {
      values.push_back(values_.store->open_value({.id = id}));
    }
    join_values_ = std::move(values);
  }
  std::set<ValueId> held_values;
  Time wake_time = never;
  const auto poll_value = [&](const Value& value) {
    if (const std::optional<ValueId> id = value.get_handle().id; id && value.is_complete()) {
      held_values.insert(*id);
    } else if (id && joiner.get_required_values().contains(*id)) {
      wake_time = std::min(wake_time, values_.downloader.poll_download(value, {joiner.get_value_source()}));
    }
  };
  poll_value(problem_);
  std::ranges::for_each(join_values_, poll_value);
  joiner.set_held_values(std::move(held_values));
  poll_search_construction(joiner);
  joining.deadline = std::max(joining.deadline, get_join_progress_time() + options_.join_timeout);
  return wake_time;
}

void Node::Lifecycle::poll_search_construction(Joiner& joiner) {
  if (!joiner.get_problem()) {
    return;
  }
  problem_ = values_.store->open_value(*joiner.get_problem());
  if (const std::optional<SharedBytes> problem = problem_.find_bytes()) {
    dependencies_.application->load_problem(problem->get_view());
    construction_poll_time_ = get_time();
    if (dependencies_.poll_search_construction()) {
      joiner.on_search_constructed(dependencies_.application->get_search_fingerprint());
    }
  }
}

/// A download that advances may take any time, and so may `make_search`.
Time Node::Lifecycle::get_join_progress_time() const {
  return std::max(values_.downloader.get_progress_time(), construction_poll_time_);
}

Time Node::Lifecycle::poll_member(Serving& serving) {
  MemberStack& member = *serving.member;
  const Time wake_time = member.poll(requests_);
  Membership& membership = member.get_membership();
  const View& view = member.get_context().get_view();
  const Time now = get_time();
  if (view.has_ended()) {
    // The node stays until its neighbors know the outcome, since they may have no other source.
    serving.linger_deadline =
        std::min(serving.linger_deadline, now + member.get_context().get_settings().lease);
    const bool are_neighbors_informed =
        now >= serving.linger_deadline || membership.get_detector().have_neighbors_reached(view.epoch);
    if (membership.is_removed() || (are_neighbors_informed && member.get_result_handover().is_complete())) {
      finish_run(ExitReason::run_ended, {});
    }
    return now < serving.linger_deadline ? std::min(wake_time, serving.linger_deadline) : wake_time;
  }
  if (membership.is_removed()) {
    on_removed(member);
    return now;
  }
  if (membership.get_detector().is_quorum_lost()) {
    finish_run(ExitReason::quorum_lost, "quorum_lost: no majority of the voters is reachable");
    return never;
  }
  if (!view.is_vacating && requests_.recovery) {
    requests_.recovery->withdraw_leaver_suspension();  // A straggler would repeat it after its next join.
  }
  if (member.is_straggler() && view.are_all_leaving() &&
      !(requests_.recovery && requests_.recovery->suspension)) {
    // No member is left to take its shards. It resumes the job in a new run.
    add_recovery_request(make_leave_snapshot_request());
    return now;
  }
  if (member.has_leave_command() && !leave_) {
    begin_leave();
    return now;
  }
  if (!leave_) {
    return wake_time;
  }
  const Time leave_wake_time = poll_leave(member, *leave_);
  return std::min({wake_time, leave_wake_time, member.take_wake_time()});
}

Time Node::Lifecycle::poll_leave(MemberStack& member, Leave& leave) {
  const Time now = get_time();
  const View& view = member.get_context().get_view();
  // Until then, a leaver waits for the leave snapshot, and the last nodes wait for a replacement.
  const Time handover_time = leave.start_time + options_.leave_timeout * 3 / 4;
  const Time end_time = get_leave_end_time(leave);
  const Time deadline = leave.start_time + options_.leave_timeout;
  const Time overdue_time = leave.start_time + options_.leave_timeout / 5;
  const Duration min_margin = deadline - end_time;
  FailureDetector& detector = member.get_membership().get_detector();
  // R58: a silent node may be delaying the handover, and must be evicted well within the notice.
  if (now >= overdue_time) {
    detector.announce_overdue_leave(std::max(options_.leave_timeout / 3, JobSettings().lease));
  }
  if (now >= handover_time && leave.early_exit_time == never) {
    environment_.log_event("leave_delayed", describe_duties(view, member.get_context().get_self()));
    // Long round trips show a lack of CPU time or bandwidth, which delays the probes and the exit too.
    const Duration margin = exit_round_trip_count * detector.get_round_trip(member.get_context().get_self());
    leave.early_exit_time = deadline - std::clamp(margin, min_margin, 3 * min_margin);
  }
  const Time probe_time = leave.early_exit_time - min_margin;
  // R52: the staying replicas complete the remaining copies. An exit is detected at once, and a kill may not
  // be.
  if (now >= probe_time &&
      can_remove_node(view, member.get_context().get_self(),
                      [&](NodeId id) { return detector.confirm_node(id, probe_time); }) &&
      now >= leave.early_exit_time) {
    environment_.trace_branch("left_before_last_copy");
    finish_run(ExitReason::left, {});
    return never;
  }
  if (now >= deadline) {
    finish_run(ExitReason::leave_timeout, incomplete_handover_cause);
    return never;
  }
  // R93: later notices leave the others time for the final snapshot.
  if (now >= end_time && view.are_all_leaving() && !view.has_final_snapshot() &&
      member.get_membership().get_coordinator().get_notices().can_outlast_leaver(
          view, *view.find_member(member.get_context().get_self()))) {
    environment_.trace_branch("left_before_final_snapshot");
    finish_run(ExitReason::leave_timeout, incomplete_handover_cause);
    return never;
  }
  if (now < handover_time) {
    return now < overdue_time ? overdue_time : handover_time;
  }
  const Report previous_requests = requests_;
  add_recovery_request({.overdue_snapshot = view.is_saving_leave_snapshot() ? view.leave_snapshot : 0});
  if (view.are_all_leaving()) {
    add_recovery_request(make_leave_snapshot_request());
  }
  // R79: a replacement that has not taken over by now resumes the job from the final snapshot.
  if (now >= end_time && !requests_.end &&
      (view.are_all_leaving() || (view.is_vacating && view.has_final_snapshot()))) {
    requests_.end = EndRequest{.state = RunState::suspended,
                               .cause = view.has_final_snapshot()
                                            ? leave_snapshot_cause
                                            : "every node has left before a final snapshot was saved",
                               .may_continue = true};
  }
  if (requests_ != previous_requests) {
    return now;
  }
  if (now < leave.early_exit_time) {
    return now < probe_time ? probe_time : leave.early_exit_time;
  }
  return now < end_time ? end_time : deadline;
}

// R5: only a decided view fences a node. Its replicas stay frozen until it knows that they are not needed
// (R12).
void Node::Lifecycle::on_removed(MemberStack& member) {
  const bool is_evicted_replica = member.get_membership().is_evicted_replica();
  if (leave_ && !is_evicted_replica) {
    finish_run(ExitReason::left, {});
    return;
  }
  // A process that resumes reads its removal before its next poll. The log should still show the stall.
  member.get_membership().get_detector().discount_own_stall();
  environment_.log_event("fenced", {});
  last_view_ = member.get_context().get_view_pointer();
  std::vector<Address> contacts;
  if (const Address& source = member.get_membership().get_removal_source(); !source.empty()) {
    contacts.push_back(source);
  }
  const auto addresses =
      last_view_->members |
      std::views::transform([](const Member& other) -> const Address& { return other.process.address; });
  std::ranges::sample(addresses, std::back_inserter(contacts), rejoin_contact_count, random_);

  const Duration delay = rejoin_policy_.on_removal(member, is_evicted_replica);
  earlier_rejected_message_count_ += member.get_status().rejected_message_count;
  join_values_ = {values_.store->open_value(last_view_->phase.input)};
  std::get<Serving>(state_).member.reset();
  start_joiner(std::move(contacts), delay, is_evicted_replica);
}

void Node::Lifecycle::finish_run(ExitReason reason, std::string message) {
  exit_ = NodeExit{.reason = reason, .message = std::move(message)};
  if (MemberStack* member = find_member()) {
    member->get_membership().notify_removed_leavers();
    environment_.log_event("traffic", member->get_membership().describe_traffic());
  }
  if (reason == ExitReason::left) {
    environment_.log_event("left", {});
  }
}

}  // namespace lifeline::detail
