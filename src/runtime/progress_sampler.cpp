#include "runtime/progress_sampler.hpp"

#include <algorithm>
#include <thread>

#include "objects/worker_access.hpp"
#include "os/system.hpp"
#include "tasks/record_keeper.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr double time_share_per_worker = 0.01;
/// The time that the sampler may use in advance, so that the first estimate is quick.
constexpr Duration burst_duration = 300ms;
/// A sample should use the budget of about this time.
constexpr Duration sample_interval = 1s;
constexpr Duration request_timeout = 60s;
constexpr double min_population_size = 48;
constexpr double max_population_size = 16384;

/// Lets copies of tasks read bounds and constants. Their proposals are private, their deferred updates are
/// discarded, and any other operation ends the sample.
class ReadOnlyAccess final : public WorkerAccess {
 public:
  using WorkerAccess::WorkerAccess;

  void start_call(const CallPointer& call, bool is_set_up) override {
    if (call->opcode != Opcode::read_constant) {
      throw std::runtime_error("a sampled task cannot operate on a remote object");
    }
    WorkerAccess::start_call(call, is_set_up);
  }

  void propose_record(ObjectAddress address, TypeId /*type*/, BytesView record) override {
    add_own_record(address, record);
  }
};

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

ProgressSampler::ProgressSampler(const Program& program, std::shared_ptr<ObjectGateway> gateway,
                                 std::uint32_t worker_count)
    : program_(&program),
      gateway_(std::move(gateway)),
      time_share_(std::min(time_share_per_worker * std::max(worker_count, 1U), 0.5)),
      random_generator_(generate_random_number()),
      population_size_(min_population_size) {}

std::optional<double> ProgressSampler::request_estimate(const Node& node) {
  const ViewPointer view = node.get_view();
  const Member& self = *view->find_member(node.get_id());
  const auto task_count = static_cast<double>(node.get_status().task_count);
  const std::lock_guard lock(mutex_);
  request_time_ = get_monotonic_time();
  const auto replica = node.get_replicas().find(self.task_shard);
  if (const std::optional<Phase> phase = node.find_phase();
      phase && !is_running_ && replica != node.get_replicas().end()) {
    TreeSample sample{.phase = *phase};
    for (const auto& [id, chunk] :
         static_cast<const TaskMachine&>(replica->second->get_machine()).get_chunks()) {
      if (!is_record_chunk(chunk)) {
        sample.chunks.push_back(chunk.bytes);
      }
    }
    const Estimate estimate{self.process.nonce, self.id, view->phase.index, task_count};
    is_running_ = thread_.post_operation(
        [this, sample = std::move(sample), estimate]() mutable { run_sample(std::move(sample), estimate); });
  }
  if (!estimate_ || estimate_->nonce != self.process.nonce || estimate_->node_id != self.id ||
      estimate_->phase_index != view->phase.index) {
    return std::nullopt;
  }
  return estimate_->final_task_count - task_count;
}

void ProgressSampler::run_sample(TreeSample sample, Estimate estimate) {
  sample.population_size = static_cast<std::size_t>(population_size_);
  const Duration start_cpu_time = get_thread_cpu_time();
  std::optional<double> task_count;
  ReadOnlyAccess access(gateway_);
  sample.service = &access;
  try {
    access.begin_phase(sample.phase);
    task_count =
        estimate_task_count(*program_, sample, random_generator_, [this] { return wait_for_budget(); });
  } catch (...) {
    task_count.reset();  // If the task itself threw, the worker that reaches it reports that.
  }
  const Duration used_time = get_thread_cpu_time() - start_cpu_time;
  const double budget_s = to_seconds(sample_interval) * time_share_;
  population_size_ = std::clamp(population_size_ * std::min(budget_s / (to_seconds(used_time) + 1e-9), 4.0),
                                min_population_size, max_population_size);
  estimate.final_task_count += task_count.value_or(0);
  const std::lock_guard lock(mutex_);
  estimate_ = task_count ? std::optional(estimate) : std::nullopt;
  is_running_ = false;
}

bool ProgressSampler::wait_for_budget() {
  const Time now = get_monotonic_time();
  const Duration cpu_time = get_thread_cpu_time();
  const Duration duration = cpu_time - std::exchange(charged_cpu_time_, cpu_time);
  budget_refill_time_ = std::max(budget_refill_time_, now) + scale_duration(duration, 1 / time_share_);
  if (const Time wake_time = budget_refill_time_ - scale_duration(burst_duration, 1 / time_share_);
      wake_time > now) {
    std::this_thread::sleep_for(std::max<Duration>(wake_time - now, 50ms));
  }
  const std::lock_guard lock(mutex_);
  return now - request_time_ < request_timeout;
}

}  // namespace lifeline::detail
