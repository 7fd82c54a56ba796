#include "tasks/solution_service.hpp"

#include <fmt/format.h>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

/// Workers pause while this many bytes wait for a range. A range is therefore about as large at most, and
/// must hold what a node emits during one synchronous write.
constexpr std::uint64_t max_waiting_size = std::uint64_t{6} << 20U;

/// At low rates, the nodes together start one write in this time, which bounds the load on the file server
/// and on the root shard.
constexpr Duration job_write_interval = std::chrono::milliseconds(2);

constexpr Duration retry_interval = std::chrono::milliseconds(250);

/// A file system that is full for this long suspends the job, whose paused workers would hold their machines.
constexpr int max_retry_lease_count = 300;
constexpr Duration max_retry_gap = std::chrono::minutes(1);

const SolutionLog& get_solutions(const Primary& primary) {
  return get_task_machine(primary).get_solutions();
}

ShardTerm get_shard_term(const Primary& primary) {
  return {.shard = primary.get_config().id, .term = primary.get_config().term};
}

}  // namespace

void SolutionService::poll(Report& report) {
  if (store_ == nullptr) {
    return;
  }
  if (operation_ && !store_->is_busy()) {
    complete_operation(*operation_, store_->get_completion());
    operation_.reset();
  }
  if (Primary* root = replication_.find_serving_primary(root_shard)) {
    poll_root(*root);
  }
  std::uint64_t waiting_size = 0;
  std::uint64_t uncommitted_size = 0;
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    if (primary->is_serving()) {
      poll_shard(*primary);
    }
    const Replica& replica = primary->get_replica();
    const std::uint64_t size = get_solutions(*primary).get_waiting_size();
    waiting_size += size;
    uncommitted_size +=
        std::min(size, replica.count_bytes_between(replica.get_commit_index(), replica.get_last_index()));
  }
  // Uncommitted lines are also in the logs and in the send queues, so they cost several times as much memory.
  is_backlogged_ = waiting_size >= max_waiting_size || uncommitted_size >= max_solution_backlog_size;
  if (error_ && !report.end) {
    report.end = EndRequest{.state = RunState::failed, .cause = *error_};
  }
  const Duration max_retry_duration = max_retry_lease_count * context_.get_settings().lease;
  if (first_retry_time_ != never && retry_time_ - first_retry_time_ >= max_retry_duration &&
      !context_.get_view().recovery.suspension) {
    RecoveryState request = report.recovery.value_or(RecoveryState{});
    request.merge({.suspension = Suspension{
                       .cause = fmt::format("--solutions: the file system has been full for {:.0f} s",
                                            to_seconds(max_retry_duration))}});
    report.recovery = std::move(request);
  }
}

bool SolutionService::is_drained(const Primary& primary) const {
  const SolutionLog& solutions = get_solutions(primary);
  const bool lacks_file = store_ != nullptr && primary.get_config().id == root_shard &&
                          (opened_file_.term != primary.get_config().term ||
                           solutions.get_layout().run_number != context_.get_job().run_number);
  return solutions.is_drained() && !lacks_file;
}

bool SolutionService::poll_publication(const SolutionDigest& digest) {
  if (store_ != nullptr && !is_published_ && can_start_operation()) {
    operation_ = {.kind = Operation::Kind::publication};
    store_->start_publication(context_.get_job(), digest);
  }
  return store_ == nullptr || is_published_;
}

bool SolutionService::can_start_operation() {
  return !operation_ && !error_ && !store_->is_busy() && context_.is_due(retry_time_);
}

void SolutionService::complete_operation(const Operation& operation,
                                         const SolutionStore::Completion& completion) {
  if (completion.needs_retry) {
    // After a gap, another node has taken over the earlier operation.
    const bool has_gap = context_.get_time() - retry_time_ > max_retry_gap;
    first_retry_time_ = has_gap ? context_.get_time() : std::min(first_retry_time_, context_.get_time());
    retry_time_ = context_.schedule_after(retry_interval);
    return;
  }
  first_retry_time_ = never;
  if (operation.kind == Operation::Kind::publication) {
    error_ = completion.error;
    is_published_ = !error_;
    is_file_verified_ = completion.digest.has_value();
    return;
  }
  Primary* primary = replication_.find_serving_primary(operation.primary.shard);
  if (primary == nullptr || primary->get_config().term != operation.primary.term) {
    return;  // The next primary repeats the operation.
  }
  error_ = completion.error;
  if (!completion.digest) {
    return;
  }
  if (operation.kind == Operation::Kind::opening) {
    opened_file_ = {.term = operation.primary.term, .digest = *completion.digest};
  } else {
    submit_request(*primary, {.receipt = SolutionReceipt{context_.get_job().run_number, *completion.digest},
                              .size = choose_request_size(*primary)});
  }
}

void SolutionService::poll_root(Primary& root) {
  const SolutionLayout& layout = get_solutions(root).get_layout();
  const std::uint32_t run_number = context_.get_job().run_number;
  // A write beyond the ranges of a final snapshot would be taken back. If the exit of its process interrupted
  // it, the next run would have to move the whole file (R26).
  if (context_.get_view().has_started_final_snapshot()) {
    return;
  }
  if (opened_file_.term == root.get_config().term) {
    if (layout.run_number != run_number || !layout.requests.empty()) {
      if (layout.run_number != run_number && !layout.open_ranges.empty()) {
        context_.trace_branch("solution_range_renewed");
      }
      submit_command(
          root, {.answer = SolutionAnswer{.run_number = run_number, .opened_digest = opened_file_.digest}});
    }
  } else if (can_start_operation()) {
    operation_ = {.kind = Operation::Kind::opening, .primary = get_shard_term(root)};
    store_->start_opening(context_.get_job(), layout.describe_file());
  }
}

void SolutionService::poll_shard(Primary& primary) {
  const SolutionLog& solutions = get_solutions(primary);
  if (solutions.is_idle()) {
    if (const std::uint64_t size = choose_request_size(primary); size > 0) {
      submit_request(primary, {.size = size});
    }
  } else if (can_start_operation()) {
    if (std::optional<SolutionWrite> write = solutions.find_write(context_.get_job().run_number)) {
      operation_ = {.kind = Operation::Kind::write, .primary = get_shard_term(primary)};
      store_->start_write(context_.get_job(), std::move(*write));
    }
  }
}

std::uint64_t SolutionService::choose_request_size(const Primary& primary) {
  const std::uint64_t size = get_solutions(primary).get_waiting_size();
  const bool may_wait =
      size > 0 && size < max_waiting_size / 2 && !get_task_machine(primary).get_chunks().empty();
  return may_wait && !context_.is_due(next_request_time_) ? 0 : size;
}

void SolutionService::submit_request(Primary& primary, const SolutionRequest& request) {
  if (request.size > 0) {
    next_request_time_ = context_.get_time() + job_write_interval * context_.get_view().slots.size();
  }
  submit_command(primary, {.request = request});
}

void SolutionService::submit_command(Primary& primary, const SolutionCommand& command) {
  primary.submit_command(encode(Checkpoint{.solution_command = command}), Urgency::immediate);
}

}  // namespace lifeline::detail
