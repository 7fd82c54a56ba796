// R56: The evicted replica of a shard that has lost all replicas joins again at once, also with a notice or
// as a straggler. Without it, it exits or waits with the last copy.
//
// R96: A node that is evicted four times in a row, with the same peer silent and no outage of its own, is a
// straggler. Without it, each return behind a broken link stalls its neighbors, without end.
//
// R124: An eviction that a node learns of within half a lease, and at most 1 s, of the previous one does not
// count toward a straggler verdict. Without it, delayed admissions and evictions arrive together, and make a
// healthy joiner a straggler.
#include "node/lifecycle.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <stdexcept>

#include "object_store/object_names.hpp"

#include "topology/copy_order.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t rejoin_contact_count = 16;

/// How long a process that is told to leave still waits for an admission that no member seems to be deciding.
constexpr Duration admission_timeout = std::chrono::seconds(1);

/// Each return of a straggler slows the job for about two leases, so it stays away much longer than that.
constexpr Duration min_straggler_delay = std::chrono::minutes(1);
constexpr Duration max_straggler_delay = std::chrono::minutes(16);

/// Fewer could be unrelated faults.
constexpr std::uint32_t max_short_membership_count = 3;
constexpr std::uint32_t max_link_eviction_count = 4;

constexpr Duration preferred_handover_time = std::chrono::seconds(5);

constexpr const char* leave_snapshot_cause = "every node has left";
constexpr const char* incomplete_handover_cause = "the handover was incomplete at the leave timeout";

RecoveryState make_leave_snapshot_request() {
  RecoveryState request;
  request.suspension = Suspension{.cause = leave_snapshot_cause, .may_continue = true};
  return request;
}

}  // namespace

Node::Lifecycle::Lifecycle(NodeOptions options, NodeDependencies dependencies)
    : options_(std::move(options)),
      dependencies_(std::move(dependencies)),
      environment_(*dependencies_.environment),
      random_(options_.random_seed),
      values_{.downloader = ValueDownloader(environment_, options_.random_seed)} {
  options_.process.leave_timeout = options_.leave_timeout;
  if (!dependencies_.object_gateway) {
    dependencies_.object_gateway = std::make_shared<ObjectGateway>();
  }
}

void Node::Lifecycle::start_joiner(std::vector<Address> contacts, Duration delay) {
  const JoinRequest request{.fingerprints = options_.fingerprints,
                            .process = options_.process,
                            .lacks_search = dependencies_.poll_search_construction && !job_};
  const RunId run_id = last_view_ ? last_view_->run_id : RunId::none;
  joiner_ = std::make_unique<Joiner>(environment_, request, run_id, last_id_, random_(), get_time() + delay);
  joiner_->set_contacts(std::move(contacts));
  join_deadline_ = get_time() + delay + options_.join_timeout;
}

void Node::Lifecycle::found_run(RunId run_id, JobDefinition job, RestoredState state) {
  const Planner planner(job.settings.replica_count, job.settings.object_shard_count);
  const Value problem = values_.store->add_value(job.problem);
  job.problem_id = problem.get_handle().id;
  load_job(std::move(job));
  joiner_.reset();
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
  member_ = std::make_unique<MemberStack>(dependencies_, *job_, replicas_, values_, last_id_,
                                          std::move(last_view_), random_());
  join_values_.clear();
  if (suspects_broken_link_) {
    member_->get_membership().get_detector().disable_first_contact_allowance();
  }
  environment_.log_event("joined", {});
  join_time_ = get_time();
  const bool is_in_backoff = get_time() < straggler_return_time_;
  if (is_in_backoff) {
    environment_.trace_branch("straggler_admitted_in_backoff");
  }
  if (std::exchange(must_report_straggler_, false) || is_in_backoff) {
    member_->declare_straggler(straggler_cause_);
  }
  if (leave_start_time_ != never) {
    member_->begin_leave(get_finish_deadline());
  }
}

void Node::Lifecycle::begin_leave() {
  if (leave_start_time_ != never || exit_) {
    return;
  }
  leave_start_time_ = get_time();
  environment_.log_event("leaving", {});
  if (member_) {
    member_->begin_leave(get_finish_deadline());
  }
}

void Node::Lifecycle::add_recovery_request(const RecoveryState& request) {
  RecoveryState merged = requests_.recovery.value_or(RecoveryState{});
  merged.merge(request);
  requests_.recovery = std::move(merged);
}

/// The rest of the leave timeout is for the task shard's handover, or for the final snapshot.
Time Node::Lifecycle::get_finish_deadline() const {
  const Duration timeout = options_.leave_timeout;
  return leave_start_time_ + timeout - std::clamp(preferred_handover_time, timeout / 4, timeout / 2);
}

/// The rest of the leave timeout is for the exit.
Time Node::Lifecycle::get_leave_end_time() const {
  return leave_start_time_ + options_.leave_timeout * 19 / 20;
}

/// Until then, a process with a notice waits for its admission. One that exits before a pending admission is
/// a crashed member for the run, so it waits as long as it could still leave in order.
Time Node::Lifecycle::get_admission_deadline(const Joiner& joiner) const {
  if (leave_start_time_ == never) {
    return never;
  }
  if (is_evicted_replica_) {
    return get_leave_end_time();
  }
  const Time deadline = leave_start_time_ + std::min(admission_timeout, options_.leave_timeout);
  return joiner.awaits_decision() ? std::max(deadline, get_finish_deadline()) : deadline;
}

Time Node::Lifecycle::poll_joiner(Joiner& joiner) {
  if (std::optional<JoinAcceptance> acceptance = joiner.take_join_acceptance()) {
    const std::vector<MessageBuffer::Entry> early_messages = joiner.take_early_messages();
    joiner_.reset();
    load_job(std::move(acceptance->job));
    start_member(dependencies_.view_factory->adopt_view(std::move(acceptance->view)));
    if (member_) {
      member_->get_membership().get_coordinator().get_recovery_timer().set_remaining_timeouts(
          acceptance->recovery_timeouts);
    }
    for (const MessageBuffer::Entry& entry : early_messages) {
      if (member_) {
        member_->on_message(entry.source, entry.message.get_view());
      }
    }
    return get_time();
  }
  if (leave_start_time_ != never) {
    joiner.announce_notice();
  }
  const Time now = get_time();
  const Time download_time = poll_join_values(joiner);
  const Time leave_deadline = get_admission_deadline(joiner);
  if (const std::optional<std::string>& refusal = joiner.get_refusal()) {
    finish_run(ExitReason::join_refused, *refusal);
  } else if (is_evicted_replica_ && now >= leave_deadline) {
    finish_run(ExitReason::leave_timeout,
               "this node was evicted with a shard's last replicas, and was not admitted again before the "
               "leave timeout");
  } else if (!is_evicted_replica_ && leave_start_time_ != never &&
             (!joiner.may_be_admitted() || now >= leave_deadline)) {
    finish_run(ExitReason::left, {});
  } else if (now >= join_deadline_) {
    finish_run(ExitReason::join_timeout,
               fmt::format("no member admitted this node within the join timeout; contacts: {}",
                           fmt::join(joiner.get_contacts(), ", ")));
  } else {
    return std::min({joiner.poll(), download_time, join_deadline_, leave_deadline});
  }
  return never;
}

Time Node::Lifecycle::poll_join_values(Joiner& joiner) {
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
  join_deadline_ = std::max(join_deadline_, get_join_progress_time() + options_.join_timeout);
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

Time Node::Lifecycle::poll_member(MemberStack& member) {
  const Time wake_time = member.poll(requests_);
  Membership& membership = member.get_membership();
  const View& view = member.get_context().get_view();
  const Time now = get_time();
  if (view.has_ended()) {
    // The node stays until its neighbors know the outcome, since they may have no other source.
    linger_deadline_ = std::min(linger_deadline_, now + member.get_context().get_settings().lease);
    const bool are_neighbors_informed =
        now >= linger_deadline_ || membership.get_detector().have_neighbors_reached(view.epoch);
    if (membership.is_removed() || (are_neighbors_informed && member.get_result_handover().is_complete())) {
      finish_run(ExitReason::run_ended, {});
    }
    return now < linger_deadline_ ? std::min(wake_time, linger_deadline_) : wake_time;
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
  if (member.has_leave_command() && leave_start_time_ == never) {
    begin_leave();
    return now;
  }
  if (leave_start_time_ == never) {
    return wake_time;
  }
  const Time leave_wake_time = poll_leave();
  return std::min({wake_time, leave_wake_time, member.take_wake_time()});
}

Time Node::Lifecycle::poll_leave() {
  const Time now = get_time();
  const View& view = member_->get_context().get_view();
  // Until then, a leaver waits for the leave snapshot, and the last nodes wait for a replacement.
  const Time handover_time = leave_start_time_ + options_.leave_timeout * 3 / 4;
  const Time end_time = get_leave_end_time();
  const Time deadline = leave_start_time_ + options_.leave_timeout;
  const Time overdue_time = leave_start_time_ + options_.leave_timeout / 5;
  const Time probe_time = leave_start_time_ + options_.leave_timeout * 9 / 10;
  FailureDetector& detector = member_->get_membership().get_detector();
  // R58: a silent node may be delaying the handover, and must be evicted well within the notice.
  if (now >= overdue_time) {
    detector.announce_overdue_leave(std::max(options_.leave_timeout / 3, JobSettings().lease));
  }
  if (now >= handover_time && !std::exchange(has_logged_leave_delay_, true)) {
    environment_.log_event("leave_delayed", describe_duties(view, member_->get_context().get_self()));
  }
  // R52: the staying replicas complete the remaining copies. An exit is detected at once, and a kill may not
  // be.
  if (now >= probe_time &&
      can_remove_node(view, member_->get_context().get_self(),
                      [&](NodeId id) { return detector.confirm_node(id, probe_time); }) &&
      now >= end_time) {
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
      member_->get_membership().get_coordinator().get_notices().can_outlast_leaver(
          view, *view.find_member(member_->get_context().get_self()))) {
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
  if (now < probe_time) {
    return probe_time;
  }
  return now < end_time ? end_time : deadline;
}

// R5: only a decided view fences a node. Its replicas stay frozen until it knows that they are not needed
// (R12).
void Node::Lifecycle::on_removed(MemberStack& member) {
  is_evicted_replica_ = member.get_membership().is_evicted_replica();
  if (leave_start_time_ != never && !is_evicted_replica_) {
    finish_run(ExitReason::left, {});
    return;
  }
  FailureDetector& detector = member.get_membership().get_detector();
  // A process that resumes reads its removal before its next poll. The log should still show the stall.
  detector.discount_own_stall();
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

  const StragglerDetector& straggler_detector = member.get_straggler_detector();
  const std::optional<std::string> eviction_cause = find_eviction_cause(member);
  must_report_straggler_ = eviction_cause && !last_view_->is_straggler(last_id_);
  straggler_cause_ = straggler_detector.get_cause().value_or(eviction_cause.value_or(straggler_cause_));
  suspects_broken_link_ = !detector.has_recent_outage() && !member.is_straggler();
  Duration delay{};
  if (is_evicted_replica_) {
    // R56: the shard waits for this process. A leaver or a straggler hands it over under its next id.
    environment_.trace_branch("evicted_replica_rejoins");
    must_report_straggler_ |= member.is_straggler();
  } else if (!must_report_straggler_) {
    delay = member.is_straggler() ? choose_straggler_delay() : choose_rejoin_delay(member);
  }
  earlier_rejected_message_count_ += member.get_status().rejected_message_count;
  join_values_ = {values_.store->open_value(last_view_->phase.input)};
  member_.reset();
  start_joiner(std::move(contacts), delay);
}

/// Returns why the eviction that has just ended `member` makes this node a straggler, if it does. A link can
/// be so slow that each membership ends before any measurement.
std::optional<std::string> Node::Lifecycle::find_eviction_cause(MemberStack& member) {
  const JobSettings& settings = member.get_context().get_settings();
  // R124: an eviction takes a lease, so one that follows another sooner was delayed with its admission.
  const Duration min_interval = std::min(settings.lease, JobSettings().lease) / 2;
  if (std::exchange(last_removal_time_, get_time()) > get_time() - min_interval && !member.is_straggler()) {
    environment_.trace_branch("delayed_eviction_not_counted");
    return std::nullopt;
  }
  const bool is_short = get_time() - join_time_ < settings.get_short_membership_duration();
  short_membership_count_ = is_short && !member.is_straggler() ? short_membership_count_ + 1 : 0;
  if (short_membership_count_ >= max_short_membership_count &&
      member.get_membership().get_detector().was_isolated(last_id_)) {
    environment_.trace_branch("eviction_makes_straggler");
    return "it was evicted soon after each of its latest joins";
  }
  if (const std::optional<Address> peer = count_link_evictions(member)) {
    environment_.trace_branch("eviction_makes_straggler");
    return fmt::format("its link to {} stays broken", *peer);
  }
  return std::nullopt;
}

/// R96: counts the eviction that has just ended `member` for each silent peer, unless this node had an
/// outage. Returns the address of a peer that has reached `max_link_eviction_count`.
std::optional<Address> Node::Lifecycle::count_link_evictions(MemberStack& member) {
  const FailureDetector& detector = member.get_membership().get_detector();
  if (get_time() - join_time_ >= member.get_context().get_settings().get_link_history_duration()) {
    link_eviction_counts_.clear();
  }
  if (member.is_straggler() || detector.has_recent_outage()) {
    return std::nullopt;
  }
  std::map<Address, std::uint32_t> counts;
  for (const Suspicion& suspicion : detector.get_suspicions()) {
    if (const Member* peer = member.get_context().get_view().find_member(suspicion.suspect)) {
      counts[peer->process.address] = link_eviction_counts_[peer->process.address];
    }
  }
  // Without a suspicion, only the other endpoint has watched the link. It is likely to be the previous one.
  if (!counts.empty()) {
    link_eviction_counts_ = std::move(counts);
  } else if (link_eviction_counts_.empty()) {
    link_eviction_counts_["another node"] = 0;
  }
  std::optional<Address> broken_peer;
  for (auto& [address, count] : link_eviction_counts_) {
    if (++count >= max_link_eviction_count) {
      broken_peer = address;
    }
  }
  return broken_peer;
}

Duration Node::Lifecycle::choose_rejoin_delay(MemberStack& member) {
  // This node was paused or cut off from the majority, and no join succeeds before that has ended.
  if (!suspects_broken_link_) {
    environment_.trace_branch("rejoin_after_outage");
    return {};
  }
  // A node that is fenced again and again behind a broken link returns less and less often.
  const JobSettings& settings = member.get_context().get_settings();
  const bool is_repeated =
      last_fence_time_ != never && get_time() - last_fence_time_ < settings.get_link_history_duration();
  rejoin_delay_ = is_repeated ? std::clamp(rejoin_delay_ * 2, settings.get_min_rejoin_delay(),
                                           settings.get_max_rejoin_delay())
                              : Duration{};
  // A node that cannot reach a peer stalls the job again when it returns, so the job first gets time to
  // finish.
  if (std::ranges::any_of(member.get_membership().get_detector().get_suspicions(),
                          &Suspicion::is_accusation)) {
    rejoin_delay_ = std::max(rejoin_delay_, settings.get_min_rejoin_delay());
  }
  last_fence_time_ = get_time();
  return rejoin_delay_;
}

Duration Node::Lifecycle::choose_straggler_delay() {
  if (get_time() < straggler_return_time_) {
    return straggler_return_time_ - get_time();
  }
  const bool is_repeated = get_time() - straggler_return_time_ < max_straggler_delay;
  straggler_delay_ =
      std::clamp(is_repeated ? straggler_delay_ * 4 : Duration{}, min_straggler_delay, max_straggler_delay);
  straggler_return_time_ = get_time() + straggler_delay_;
  environment_.log_event("rejoin_delayed", fmt::format("by {:.0f} s", to_seconds(straggler_delay_)));
  return straggler_delay_;
}

void Node::Lifecycle::finish_run(ExitReason reason, std::string message) {
  exit_ = NodeExit{.reason = reason, .message = std::move(message)};
  if (member_) {
    member_->get_membership().notify_removed_leavers();
    environment_.log_event("traffic", member_->get_membership().describe_traffic());
  }
  if (reason == ExitReason::left) {
    environment_.log_event("left", {});
  }
}

}  // namespace lifeline::detail
