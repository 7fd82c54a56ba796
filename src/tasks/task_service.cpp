#include "tasks/task_service.hpp"

#include "lifeline/detail/codec.hpp"
#include "objects/update_combiner.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// How long a checkpoint waits for the workers' running tasks (R8).
constexpr Duration publication_timeout = std::chrono::milliseconds(20);

/// The time for the publication of a task that returns at the deadline which it was given.
constexpr Duration publication_margin = std::chrono::milliseconds(100);

/// The end of a task wakes the network thread only if it makes the node idle.
constexpr Duration finishing_poll_interval = std::chrono::milliseconds(10);

/// Limits the checkpoints of a search that improves its bound in every task.
constexpr Duration min_confirmation_interval = std::chrono::milliseconds(20);
/// Improvements come in bursts, which may use the checkpoints of this much earlier time.
constexpr Duration confirmation_burst_duration = std::chrono::seconds(1);

/// A node with this many pending checkpoints serves no thief.
constexpr std::size_t max_pending_checkpoint_count = 256;

}  // namespace

TaskService::TaskService(MemberContext& context, Messenger& messenger, Replication& replication,
                         ReplicaStore& replicas, Workers& workers, const SolutionService& solutions,
                         const ObjectService& objects, PhaseValues& phase_values, SpawnTracker& spawns)
    : context_(context),
      messenger_(messenger),
      replication_(replication),
      replicas_(replicas),
      workers_(workers),
      solutions_(solutions),
      objects_(objects),
      phase_values_(phase_values),
      spawns_(spawns),
      record_keeper_(context, spawns),
      drainer_(context, replication),
      finisher_(context, replication, workers, phase_values),
      speculation_(context) {
  messenger.register_handler(this, &TaskService::on_speculative_transfer);
  workers_.reset(context_.draw_number());
}

TaskService::~TaskService() {
  deactivate_shard();
}

void TaskService::on_view() {
  const View& view = context_.get_view();
  const ShardId own_shard = view.find_member(context_.get_self())->task_shard;
  const Term own_term = own_shard == ShardId::none ? 0 : view.get_shard(own_shard).term;
  if (own_shard != own_shard_ || own_term != own_term_ || view.has_ended()) {
    deactivate_shard();
  }
  own_term_ = own_term;
  speculation_.on_view();
  finisher_.on_view();
  clear_caches_after_rollback(view);
  own_shard_ = view.has_ended() ? ShardId::none : own_shard;
  if (active_ != nullptr && phase_index_ != view.phase.index) {
    begin_worker_phase(phase_values_.find_phase());
  }
  if (phase_index_ != view.phase.index) {
    phase_index_ = view.phase.index;
    has_transfer_in_phase_ = has_staged_checkpoint_ = false;
    dropped_proposals_.clear();
  }
}

// R36: a task that prunes by an entry can commit, although the task that stored the entry is rolled back.
// That one must then repeat all of its work, on whichever node it runs.
void TaskService::clear_caches_after_rollback(const View& view) {
  std::vector<std::pair<ShardId, Term>> terms;
  for (const Member& member : view.members) {
    if (member.task_shard != ShardId::none) {
      terms.emplace_back(member.task_shard, view.get_shard(member.task_shard).term);
    }
  }
  std::ranges::sort(terms);
  const bool has_skipped_view = view.epoch > std::exchange(epoch_, view.epoch) + 1;
  if (is_phase_begun_ && (has_skipped_view || !std::ranges::includes(terms, worker_terms_))) {
    workers_.clear_caches();
  }
  worker_terms_ = std::move(terms);
}

void TaskService::activate_shard(Primary& primary) {
  active_ = &primary;
  TaskMachine& machine = get_task_machine(primary);
  machine.set_arrival_recording(true);
  committed_statistics_ = machine.get_summary().totals.statistics;
}

/// Without `phase`, whose input is still in transit, the chunks of the shard wait.
void TaskService::begin_worker_phase(const std::optional<Phase>& phase) {
  is_phase_begun_ = phase.has_value();
  if (!phase) {
    return;
  }
  TaskMachine& machine = get_task_machine(*active_);
  machine.take_arrivals();
  workers_.begin_phase(*phase);
  const auto all_chunks = std::views::values(machine.get_chunks());
  std::vector<Chunk> chunks(all_chunks.begin(), all_chunks.end());
  record_keeper_.adopt_record_chunks(chunks);
  if (!chunks.empty()) {
    workers_.add_chunks(std::move(chunks));
  }
}

void TaskService::deactivate_shard() {
  if (std::exchange(active_, nullptr) == nullptr) {
    return;
  }
  is_phase_begun_ = false;
  for (QueuedCheckpoint& dropped : std::exchange(pending_checkpoints_, {})) {
    std::ranges::move(dropped.proposals, std::back_inserter(dropped_proposals_));
  }
  speculation_.clear();
  record_keeper_.clear();
  unpublished_worker_ns_ = 0;
  if (const auto entry = replicas_.find(own_shard_); entry != replicas_.end()) {
    static_cast<TaskMachine&>(entry->second->get_machine()).set_arrival_recording(false);
  }
  workers_.reset(context_.draw_number());
}

std::vector<Supply> TaskService::poll(Report& report) {
  if (active_ == nullptr && !is_stopping_) {
    if (Primary* primary = replication_.find_serving_primary(own_shard_)) {
      activate_shard(*primary);
    }
  }
  start_phase();
  finisher_.poll(report);
  if (active_ != nullptr && !is_phase_begun_ && !is_stopping_ && !context_.get_view().is_round_finished &&
      !get_task_machine(*active_).has_finished_round(phase_index_)) {
    const bool has_chunks = !get_task_machine(*active_).get_chunks().empty();
    begin_worker_phase(has_chunks ? phase_values_.poll_phase() : phase_values_.find_phase());
  }
  if (is_phase_begun_) {
    receive_arrivals();
    record_keeper_.remove_acknowledged_chunks(*active_);
    append_pending_checkpoints();
    if (!has_pending_checkpoint()) {
      poll_checkpoint();
    }
    // R97: a new term would delay a final snapshot, during which no task starts anyway.
    if (speculation_.poll_rollback() ||
        (!is_stopping_ && !context_.get_view().has_started_final_snapshot() && workers_.needs_rollback())) {
      context_.trace_branch("rollback_requested");
      report.rollbacks[own_shard_] = own_term_;
    }
    if (is_stopping_) {
      release_entries();
      context_.wake_at(has_final_checkpoint_ ? never : context_.get_time() + finishing_poll_interval);
    }
  }
  drainer_.poll(is_working() ? active_ : nullptr);
  return std::exchange(supplies_, {});
}

void TaskService::on_speculative_transfer(const Sender& sender, SpeculativeTransfer transfer) {
  if (!is_working()) {
    return;
  }
  const Supply supply{.sender = sender.id, .sender_load = transfer.sender_load};
  if (std::vector<Chunk> chunks =
          speculation_.accept_transfer(sender.id, std::move(transfer), active_->get_replica().get_channels());
      !chunks.empty()) {
    has_transfer_in_phase_ = true;
    supplies_.push_back(supply);
    workers_.add_chunks(std::move(chunks));
  }
}

void TaskService::receive_arrivals() {
  for (Arrival& arrival : get_task_machine(*active_).take_arrivals()) {
    has_transfer_in_phase_ |= arrival.source != ShardId::none;
    received_transfer_count_ += arrival.source != ShardId::none ? 1 : 0;
    speculation_.confirm_chunks(arrival.chunks);
    record_keeper_.adopt_record_chunks(arrival.chunks);
    if (!arrival.chunks.empty()) {
      const ShardConfig* source = context_.get_view().find_shard(arrival.source);
      supplies_.push_back({.sender = source == nullptr ? NodeId::none : source->owner});
      workers_.add_chunks(std::move(arrival.chunks));
    }
  }
}

bool TaskService::must_add_root_chunk(const Primary& primary) const {
  return primary.get_config().id == context_.get_view().starting_shard &&
         get_task_machine(primary).get_summary().started_phase_count <= phase_index_;
}

void TaskService::start_phase() {
  Primary* primary = replication_.find_serving_primary(context_.get_view().starting_shard);
  if (primary != nullptr && must_add_root_chunk(*primary)) {
    primary->submit_command(encode(Checkpoint{.phase_index = phase_index_, .adds_root_chunk = true}),
                            Urgency::deferred);
  }
}

void TaskService::poll_checkpoint() {
  if (get_task_machine(*active_).get_chunks().size() == record_keeper_.get_chunk_count()) {
    publication_time_ = checkpoint_deadline_ = never;
    has_final_checkpoint_ = is_stopping_ && !speculation_.has_unconfirmed_chunks();
    return;
  }
  const WorkerLoad load = workers_.get_load();
  if (load.is_idle()) {
    // A phase that never left this node has ended, and its wave waits for this checkpoint.
    submit_checkpoint({}, has_transfer_in_phase_ ? Urgency::deferred : Urgency::immediate);
    context_.wake_at(context_.get_time());
  } else if (load.needs_checkpoint) {
    submit_checkpoint({}, Urgency::immediate);
    context_.wake_at(context_.get_time());
  } else if (checkpoint_deadline_ != never) {
    if (load.has_published || context_.is_due(checkpoint_deadline_)) {
      if (!load.has_published) {
        context_.trace_branch("checkpoint_without_running_task");
      }
      checkpoint_deadline_ = never;
      if (is_stopping_) {
        submit_stopping_checkpoint({});
      } else {
        submit_checkpoint({}, Urgency::immediate);
      }
    }
  } else if (is_stopping_ && !has_final_checkpoint_) {
    poll_finishing_workers(load);
  } else if (const bool confirms_record = is_confirmation_due();
             confirms_record || context_.is_due(publication_time_)) {
    if (confirms_record) {
      objects_.get_gateway().clear_checkpoint_request();
      confirmation_time_ = std::max(confirmation_time_, context_.get_time() - confirmation_burst_duration) +
                           min_confirmation_interval;
    }
    workers_.request_publication();
    publication_time_ = context_.schedule_after(context_.get_settings().checkpoint_interval);
    checkpoint_deadline_ = context_.schedule_after(publication_timeout);
  } else if (publication_time_ == never) {
    publication_time_ = context_.schedule_after(context_.get_settings().checkpoint_interval);
  }
}

void TaskService::poll_finishing_workers(const WorkerLoad& load) {
  constexpr std::uint32_t all_chunks_weight = UINT32_MAX;
  const View& view = context_.get_view();
  std::vector<Transfer> transfers;
  if (load.available_chunk_count > 0 && view.find_member(context_.get_self())->is_leaving &&
      !view.slots.empty()) {
    if (std::vector<ChunkId> chunks =
            list_ids(workers_.withdraw_chunks({all_chunks_weight, all_chunks_weight}));
        !chunks.empty()) {
      context_.trace_branch("finishing_leaver_drained");
      transfers.push_back({.target = drainer_.choose_target(nullptr), .chunks = std::move(chunks)});
    }
  }
  if (!transfers.empty() || load.busy_worker_count != finishing_worker_count_ ||
      !(awaits_running_task() || workers_.has_held_progress()) || context_.is_due(publication_time_)) {
    submit_stopping_checkpoint(std::move(transfers));
  }
}

bool TaskService::awaits_running_task() {
  return workers_.has_task_to_finish() && !context_.is_due(finish_deadline_);
}

// R8: the checkpoint waits for no task. It is the final one only if none was awaited before the collection.
void TaskService::submit_stopping_checkpoint(std::vector<Transfer> transfers) {
  const bool has_awaited_task = awaits_running_task();
  finishing_worker_count_ = workers_.get_load().busy_worker_count;
  publication_time_ = context_.get_time() + context_.get_settings().checkpoint_interval;
  submit_checkpoint(std::move(transfers), Urgency::immediate);
  has_final_checkpoint_ = !has_awaited_task && !workers_.has_held_progress();
}

// R27: until a provisional record is confirmed, other workers cannot prune by it.
bool TaskService::is_confirmation_due() {
  return objects_.get_gateway().has_checkpoint_request() && context_.is_due(confirmation_time_);
}

void TaskService::submit_checkpoint(std::vector<Transfer> transfers, Urgency urgency) {
  check_invariant(!has_pending_checkpoint(), "only steals queue behind a pending checkpoint");
  collect_checkpoint(std::move(transfers), urgency);
  append_pending_checkpoints();
}

bool TaskService::can_send_chunks() const {
  return is_working() && pending_checkpoints_.size() < max_pending_checkpoint_count &&
         context_.get_time() < speculation_.get_relay_deadline();
}

void TaskService::send_chunks(std::vector<StolenChunks> transfers, std::uint64_t load) {
  std::vector<Transfer> committed_transfers;
  committed_transfers.reserve(transfers.size());
  for (const StolenChunks& transfer : transfers) {
    committed_transfers.push_back({.target = transfer.target, .chunks = list_ids(transfer.chunks)});
  }
  collect_checkpoint(std::move(committed_transfers), Urgency::immediate).is_sent_speculatively = true;
  std::uint64_t byte_count = 0;
  for (const QueuedCheckpoint& pending : pending_checkpoints_) {
    byte_count += pending.checkpoint.get_byte_count();
  }
  speculation_.record_checkpoint(byte_count);
  for (StolenChunks& transfer : transfers) {
    messenger_.send(context_.get_view().get_shard(transfer.target).owner,
                    SpeculativeTransfer{
                        .source = {.shard = own_shard_, .term = own_term_},
                        .sent_count = active_->get_replica().get_channels().get_sent_count(transfer.target),
                        .relay_duration = speculation_.get_relay_deadline() - context_.get_time(),
                        .sender_load = load,
                        .chunks = std::move(transfer.chunks)});
  }
  append_pending_checkpoints();
}

TaskService::QueuedCheckpoint& TaskService::collect_checkpoint(std::vector<Transfer> transfers,
                                                               Urgency urgency) {
  for (const Transfer& transfer : transfers) {
    check_invariant(!context_.get_view().get_shard(transfer.target).is_retiring(),
                    "no transfer to a retiring shard starts");
  }
  has_transfer_in_phase_ |= !transfers.empty();
  Checkpoint checkpoint{.phase_index = phase_index_,
                        .progress = workers_.collect_progress(),
                        .transfers = std::move(transfers)};
  std::vector<Bytes> proposals = std::exchange(dropped_proposals_, {});
  if (Bytes batch = objects_.get_gateway().take_proposals(); !batch.empty()) {
    proposals.push_back(std::move(batch));
  }
  std::ranges::copy(proposals, std::back_inserter(checkpoint.progress.deferred_updates));
  std::size_t update_bytes = 0;
  for (const Bytes& batch : checkpoint.progress.deferred_updates) {
    update_bytes += batch.size();
  }
  auto pending_updates = start_compaction(context_.get_environment().get_executor(),
                                          std::exchange(checkpoint.progress.deferred_updates, {}));
  own_statistics_.merge(checkpoint.progress.statistics);
  checkpoint.progress.statistics.merge(std::exchange(idle_statistics_, {}));
  const SpawnTracker::Ticket spawn_ticket = spawns_.collect_records();
  checkpoint.has_spawned_keys = std::exchange(spawn_ticket_, spawn_ticket) != spawn_ticket;
  return pending_checkpoints_.emplace_back(
      QueuedCheckpoint{.checkpoint = {std::move(checkpoint), urgency, workers_.take_pending_deltas(),
                                      std::move(pending_updates)},
                       .collection_time = context_.get_time(),
                       .spawn_ticket = spawn_ticket,
                       .speculation_ticket = speculation_.get_ticket(),
                       .proposals = std::move(proposals),
                       .has_large_updates = update_bytes >= piece_bytes});
}

bool TaskService::poll_update_backlog() {
  return std::ranges::any_of(pending_checkpoints_, [this](const QueuedCheckpoint& pending) {
    return pending.has_large_updates &&
           context_.is_due(pending.collection_time + context_.get_settings().checkpoint_interval);
  });
}

std::vector<ShardId> TaskService::list_pending_targets() const {
  std::vector<ShardId> targets;
  for (const QueuedCheckpoint& pending : pending_checkpoints_) {
    std::ranges::transform(pending.checkpoint.get_transfers(), std::back_inserter(targets),
                           &Transfer::target);
  }
  return targets;
}

void TaskService::append_pending_checkpoints() {
  while (has_pending_checkpoint() && append_checkpoint(pending_checkpoints_.front())) {
    pending_checkpoints_.pop_front();
  }
}

bool TaskService::append_checkpoint(QueuedCheckpoint& pending) {
  if (!speculation_.is_confirmed(pending.speculation_ticket)) {  // R38
    context_.trace_branch("checkpoint_awaits_delivery");
    return false;
  }
  if (!record_keeper_.secure_records(*active_, pending.spawn_ticket, pending.collection_time) ||
      !pending.checkpoint.append_entries(context_, *active_)) {
    return false;
  }
  has_staged_checkpoint_ |= pending.checkpoint.is_staged();
  if (pending.checkpoint.is_staged() && publication_time_ != never) {
    // A crash repeats the work of an interval plus that of the next commit, so a slow one shortens the
    // interval.
    const Duration interval = context_.get_settings().checkpoint_interval;
    const Duration staging_duration = context_.get_time() - pending.collection_time;
    publication_time_ = std::min(
        publication_time_, pending.collection_time + std::max(interval - staging_duration, interval / 2));
  }
  active_->call_after_commit([this, statistics = get_task_machine(*active_).get_summary().totals.statistics,
                              unpublished_ns = own_statistics_.get_remainder_ns(),
                              is_sent_speculatively = pending.is_sent_speculatively] {
    committed_statistics_ = statistics;
    unpublished_worker_ns_ = active_ == nullptr ? 0 : unpublished_ns;
    if (is_sent_speculatively && active_ != nullptr) {
      speculation_.record_commit();
    }
  });
  return true;
}

void TaskService::stop_workers(Time finish_deadline) {
  is_stopping_ = true;
  if (finish_deadline < finish_deadline_) {
    finish_deadline_ = finish_deadline;
    workers_.set_leave_deadline(finish_deadline - publication_margin);
  }
  workers_.stop();
  checkpoint_deadline_ = context_.schedule_after(publication_timeout);
}

void TaskService::restart_workers() {
  is_stopping_ = has_final_checkpoint_ = false;
  finish_deadline_ = never;
  workers_.set_leave_deadline(never);
  workers_.restart();
}

bool TaskService::is_final_checkpoint_appended() const {
  return !is_phase_begun_ || (has_final_checkpoint_ && !has_pending_checkpoint());
}

bool TaskService::is_final_checkpoint_committed() const {
  return !is_phase_begun_ || (is_final_checkpoint_appended() && active_->is_fully_committed());
}

// Speculative chunks arrive within two commits, which take long only if the job's checkpoints are large.
bool TaskService::is_final_checkpoint_in_progress() const {
  return !is_final_checkpoint_appended() &&
         (workers_.has_task_to_finish() || !is_speculating() || has_staged_checkpoint_);
}

bool TaskService::is_shard_idle(const Primary& primary) const {
  const TaskMachine& machine = get_task_machine(primary);
  if (&primary == active_ && (has_pending_checkpoint() || speculation_.has_unconfirmed_chunks())) {
    return false;
  }
  // R9: before its root chunk is added, a phase only looks complete.
  return machine.get_chunks().empty() && primary.has_committed_effects() &&
         primary.get_replica().get_channels().outboxes.empty() && !must_add_root_chunk(primary) &&
         machine.get_deferred_updates().is_empty() && solutions_.is_drained(primary) &&
         !drainer_.must_move_result(primary) && finisher_.is_settled(primary);
}

bool TaskService::is_shard_empty(const Primary& primary) const {
  // R243: the shard may be the only one that has the finish.
  return !context_.get_view().is_round_finished && is_shard_idle(primary) && primary.is_fully_committed() &&
         !get_task_machine(primary).get_result().has_value(phase_index_);
}

std::optional<IdleSummary> TaskService::count_transfers_if_idle() const {
  const std::vector<Primary*>& primaries = replication_.get_primaries(ShardKind::tasks);
  const auto is_idle = [this](const Primary* primary) { return is_shard_idle(*primary); };
  if (objects_.blocks_completion() || !std::ranges::all_of(primaries, is_idle) || !spawns_.is_idle()) {
    return std::nullopt;
  }
  IdleSummary summary{.shard_count = primaries.size(), .counters = spawns_.sum_counters()};
  for (const Primary* primary : primaries) {
    summary.counters.merge(get_task_machine(*primary).get_summary().totals.counters);
  }
  return summary;
}

std::optional<IdleSummary> TaskService::summarize_if_idle(bool includes_results) {
  std::optional<IdleSummary> idle_summary = count_transfers_if_idle();
  if (!idle_summary) {
    return std::nullopt;
  }
  if (active_ != nullptr) {
    const Progress progress = workers_.collect_progress();
    check_invariant(progress.added_chunks.empty() && progress.statistics.task_count == 0,
                    "workers make no progress while their shard has no chunk");
    idle_statistics_.merge(progress.statistics);
    own_statistics_.merge(progress.statistics);
  }
  IdleSummary summary = std::move(*idle_summary);
  summary.statistics = idle_statistics_;
  summary.provisional_read = objects_.get_home().describe_provisional_read();
  summary.has_clients = objects_.get_home().has_logged_requests();
  for (const Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    TaskMachine& machine = get_task_machine(*primary);
    summary.statistics.merge(machine.get_summary().totals.statistics);
    summary.solutions.merge(machine.get_solutions().get_layout().digest.value_or(SolutionDigest{}));
    if (includes_results) {
      std::optional<SharedBytes> result =
          context_.retry_unless_ready(machine.poll_encoded_result(phase_index_));
      if (!result) {
        return std::nullopt;
      }
      summary.results.push_back(std::move(*result));
    }
  }
  return summary;
}

std::vector<std::pair<ShardId, WorkStatistics>> TaskService::get_committed_statistics() const {
  std::vector<std::pair<ShardId, WorkStatistics>> statistics;
  for (const Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    statistics.emplace_back(primary->get_config().id,
                            primary == active_ ? committed_statistics_
                                               : get_task_machine(*primary).get_summary().totals.statistics);
  }
  return statistics;
}

}  // namespace lifeline::detail
