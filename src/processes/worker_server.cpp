#include "processes/worker_server.hpp"

#include <algorithm>

#include "os/descendants.hpp"
#include "os/heap_blocks.hpp"
#include "os/import_redirection.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "processes/remote_access.hpp"
#include "program/single_thread.hpp"

namespace lifeline::detail {
namespace {

class WorkerServer {
 public:
  WorkerServer(const Program& program, NodeConnection& connection, const SharedSignals& signals,
               OwnedDescriptor bound_cells, std::uint32_t worker_count)
      : program_(&program),
        connection_(&connection),
        signals_(&signals),
        access_(connection, std::move(bound_cells), worker_count) {}

  /// Throws ChannelClosed at the end.
  void serve_requests(std::optional<std::uint64_t> search_fingerprint, std::atomic<bool>& is_busy) {
    const UserCodeScope scope(origin_);
    const bool is_interpreted = !program_->get_template_command().empty();
    while (true) {
      is_busy = false;
      const auto request = connection_->get_channel().receive_message<WorkerRequest>();
      is_busy = true;
      reap_orphans(get_monotonic_time());
      if (is_interpreted) {
        redirect_signal_functions();
      }
      ChildMessage::Content reply;
      bool is_loading = true;
      try {
        require_search(search_fingerprint);
        is_loading = false;
        if (!std::holds_alternative<MakeDeferredRoot>(request) && program_->has_deferred_root()) {
          program_->make_deferred_root();
        }
        std::visit([&](const auto& content) { reply = serve_request(content); }, request);
      } catch (...) {
        connection_->send_current_exception(&origin_, is_loading);
        origin_.running_bag = nullptr;
        continue;
      }
      connection_->send_message(std::move(reply));
    }
  }

 private:
  void require_search(std::optional<std::uint64_t> search_fingerprint) const {
    program_->construct_search();
    if (program_->get_search_fingerprint() != search_fingerprint) {
      throw std::runtime_error(
          "`make_search` has derived other data in a worker process than at the start of its node");
    }
  }

  BagReply serve_request(const MakeBag& request) {
    bag_.reset();
    // Without an execution number, the bag sees no cache entry of an earlier one.
    phase_ = {.index = request.phase_index, .input = request.phase_input.value_or(phase_.input)};
    access_.begin_phase(phase_);
    bag_ = program_->make_bag(phase_, request.has_service ? &access_ : nullptr);
    return add_status({});
  }

  BagReply serve_request(const LoadChunk& request) {
    origin_.may_end_process = request.may_end_process;
    access_.set_cache_epoch(request.cache_epoch);
    bag_->load_chunk(request.chunk.get_view());
    return add_status({});
  }

  BagReply serve_request(const ProcessTasks& request) {
    const std::atomic<std::uint32_t> constant_signal = 0;
    const YieldCondition condition{
        .signal = request.expected_signal ? &signals_->signal : &constant_signal,
        .expected_signal = request.expected_signal.value_or(0),
        .task_limit = request.task_limit,
        .inspection_mutex = &inspection_mutex_,
        .task_signals = request.expected_signal ? &signals_->task_signals : nullptr,
        .execution_number = request.execution_number,
        .start_time = WorkerClock::time_point(request.start_time),
        .split_time = WorkerClock::time_point(request.split_time)};
    origin_.may_end_process = request.may_end_process;
    origin_.running_bag = bag_.get();
    const std::uint64_t task_count = bag_->process_tasks(condition);
    origin_.running_bag = nullptr;
    return add_status({.task_count = task_count});
  }

  BagReply serve_request(const SplitShares& request) {
    BagReply reply;
    bag_->split_shares(request.share_count, reply.released_bags);
    return add_status(std::move(reply));
  }

  BagReply serve_request(BagOperation operation) {
    BagReply reply;
    switch (operation) {
      case BagOperation::isolate_next_task:
        bag_->isolate_next_task(reply.released_bags);
        break;
      case BagOperation::release_all_tasks:
        bag_->release_all_tasks(reply.released_bags);
        break;
      case BagOperation::spill_and_encode:  // A publication follows, so this saves a round trip.
        reply.held_bag = bag_->spill_and_encode(reply.released_bags);
        [[fallthrough]];
      case BagOperation::take_output:
        connection_->verify_state();
        reply.output = {.result = bag_->take_result(),  // A split can change it without a task.
                        .solutions = bag_->take_solutions(),
                        .key_records = bag_->take_key_records(),
                        .deferred_updates = access_.take_deferred_updates()};
        connection_->flush_output(false);
        break;
    }
    return add_status(std::move(reply));
  }

  Bytes serve_request(const MakeDeferredRoot& /*request*/) const {
    const std::optional<StaticVariables> values = StaticVariables::record_values_or_sections();
    program_->make_deferred_root();
    return encode(!values || has_sanitizer() || values->find_changed_variable());
  }

  Bytes serve_request(const DescribeNextTask& /*request*/) const { return bag_->describe_next_task(); }

  PhaseOutcome serve_request(const FinishPhase& request) const {
    PhaseOutcome outcome = program_->finish_phase(request.phase, request.result.get_view());
    connection_->flush_output(false);
    return outcome;
  }

  Bytes serve_request(const AbridgeResults& request) const {
    return program_->find_progress_reporter()->abridge_results(request.results, request.incumbent,
                                                               request.max_size);
  }

  SearchProgress serve_request(const ReportProgress& request) const {
    return program_->find_progress_reporter()->report_progress(request.phase, request.result, request.bounds);
  }

  Proposal serve_request(const EvaluateProposal& request) const {
    return program_->find_progress_reporter()->evaluate_proposal(request.json_text);
  }

  [[nodiscard]] BagReply add_status(BagReply reply) const {
    reply.status = {.encoded_size = bag_->estimate_encoded_size(),
                    .result_entry_count = bag_->count_result_entries(),
                    .solution_size = bag_->get_solution_size(),
                    .key_record_size = bag_->get_key_record_size(),
                    .order_request = bag_->get_order_request(),
                    .is_empty = bag_->is_empty(),
                    .is_ordered = bag_->is_ordered(),
                    .is_plain_stack = bag_->is_plain_stack(),
                    .is_set_up = bag_->is_set_up(),
                    .has_finished_round = bag_->has_finished_round()};
    return reply;
  }

  const Program* program_;
  NodeConnection* connection_;
  const SharedSignals* signals_;
  RemoteAccess access_;
  Phase phase_;
  std::unique_ptr<WorkerBag> bag_;
  TaskOrigin origin_;
  std::mutex inspection_mutex_;  ///< No other thread takes it.
};

}  // namespace

void serve_worker(const Program& program, const ForkWorker& settings, NodeConnection& connection,
                  const SharedSignals& signals, OwnedDescriptor bound_cells, std::atomic<bool>& is_busy) {
  try {
    WorkerServer(program, connection, signals, std::move(bound_cells), settings.worker_count)
        .serve_requests(settings.search_fingerprint, is_busy);
  } catch (const ChannelClosed&) {  // NOLINT(bugprone-empty-catch): the node no longer needs this process.
  }
  is_busy = false;
  destroy_thread_workers();
}

}  // namespace lifeline::detail
