#include "lifeline/detail/program.hpp"
#include "object_access/worker_access.hpp"
#include "program/local_keys.hpp"
#include "program/sequential_progress.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {

SequentialOutcome run_sequential(const Program& program, WorkerService* service,
                                 const std::function<void(Bytes)>& write_solutions) {
  // Solutions and key records are buffered for one batch.
  constexpr std::uint64_t tasks_per_batch = 4096;
  const std::unique_ptr<WorkerService> own_service = service == nullptr ? make_sequential_access() : nullptr;
  service = service == nullptr ? own_service.get() : service;
  const std::atomic<std::uint32_t> signal = 0;
  std::mutex inspection_mutex;
  SequentialProgress* const progress = SequentialProgress::find_thread_instance();
  YieldCondition condition{
      .signal = &signal, .task_limit = tasks_per_batch, .inspection_mutex = &inspection_mutex};
  static thread_local TaskOrigin origin;
  origin = {};
  const UserCodeScope scope(origin);
  std::uint64_t task_count = 0;
  for (Phase phase;; ++phase.index) {
    service->begin_phase(phase);
    const std::unique_ptr<WorkerBag> bag = program.make_bag(phase, service);
    LocalKeys keys;
    for (std::optional<Bytes> chunk(std::in_place); chunk && !bag->has_finished_round();
         chunk = keys.take_chunk()) {
      bag->load_chunk(*chunk);
      while (!bag->is_empty() && !bag->has_finished_round()) {
        if (progress != nullptr) {
          progress->prepare_batch(condition);
        }
        origin.running_bag = bag.get();
        task_count += bag->process_tasks(condition);
        origin.running_bag = nullptr;
        if (write_solutions && bag->get_solution_size() > 0) {
          write_solutions(bag->take_solutions());
        }
        keys.insert_blocks(bag->take_key_records());
        if (progress != nullptr) {
          progress->answer_request(phase, *bag, task_count);
        }
      }
    }
    const PhaseOutcome outcome =
        program.finish_phase(phase, progress != nullptr ? progress->take_result(*bag) : bag->take_result());
    if (outcome.is_final) {
      if (own_service) {
        own_service->begin_phase(phase);  // Reports a failure of the last deferred updates.
      }
      return {.result_json = std::string(outcome.output.get_view()), .task_count = task_count};
    }
    phase.input = outcome.output;
  }
}

}  // namespace lifeline::detail
