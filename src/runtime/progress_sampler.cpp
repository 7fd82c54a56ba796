#include "runtime/progress_sampler.hpp"

#include <algorithm>

#include "object_access/worker_access.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "program/batch_scope.hpp"
#include "program/tree_sampler.hpp"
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
/// After so long a time without a request, an incomplete sample is outdated.
constexpr Duration request_timeout = 60s;
constexpr double max_time_share = std::chrono::duration<double>(burst_duration) / sample_interval;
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

/// A sampled task cannot be interrupted, so the mean task must fit into the budget.
bool has_short_tasks(const WorkStatistics& statistics) {
  return statistics.task_count > 0 &&
         Duration(statistics.busy_worker_ns / statistics.task_count) <= burst_duration;
}

std::vector<SharedBytes> list_task_chunks(const Node& node, ShardId shard) {
  std::vector<SharedBytes> chunks;
  for (const auto& [id, chunk] :
       static_cast<const TaskMachine&>(node.get_replicas().at(shard)->get_machine()).get_chunks()) {
    if (!is_record_chunk(chunk)) {
      chunks.push_back(chunk.bytes);
    }
  }
  return chunks;
}

}  // namespace

struct ProgressSampler::Sample {
  Estimate estimate;
  Phase phase;
  std::vector<SharedBytes> chunks;
  std::optional<ReadOnlyAccess> access;
  std::optional<TreeSampler> sampler;  ///< The first time slice constructs it.
  Duration used_time{};
};

ProgressSampler::ProgressSampler(const Program& program, std::shared_ptr<ObjectGateway> gateway,
                                 WorkerPool* workers, std::uint32_t worker_count)
    : program_(&program),
      gateway_(std::move(gateway)),
      workers_(workers),
      time_share_(std::min(time_share_per_worker * std::max(worker_count, 1U), max_time_share)),
      random_generator_(generate_random_number()),
      population_size_(min_population_size) {}

ProgressSampler::~ProgressSampler() = default;

std::optional<double> ProgressSampler::request_estimate(const Node& node) {
  const ViewPointer view = node.get_view();
  const Member& self = *view->find_member(node.get_id());
  const NodeStatus status = node.get_status();
  const Estimate current{self.process.nonce, self.id, view->phase.index,
                         static_cast<double>(status.task_count)};
  const std::lock_guard lock(mutex_);
  const Time now = get_monotonic_time();
  const bool is_sample_outdated = now - std::exchange(request_time_, now) > request_timeout;
  if (const std::optional<Phase> phase = node.find_phase(); phase && !has_posted_job_ && has_budget() &&
                                                            has_short_tasks(status.own_statistics) &&
                                                            node.get_replicas().contains(self.task_shard)) {
    if (!sample_ || is_sample_outdated || !sample_->estimate.has_same_origin(current)) {
      if (sample_) {  // It may hold decoded constants, whose destructors are user code.
        get_thread_pool().dispose_value(std::shared_ptr<Sample>(std::move(sample_)));
      }
      sample_ = std::make_unique<Sample>();
      sample_->estimate = current;
      sample_->phase = *phase;
      sample_->chunks = list_task_chunks(node, self.task_shard);
    }
    has_posted_job_ = true;
    workers_->post_job([this] { run_time_slice(); });
  }
  if (!estimate_ || !estimate_->has_same_origin(current)) {
    return std::nullopt;
  }
  return estimate_->final_task_count - current.final_task_count;
}

void ProgressSampler::run_time_slice() {
  charge_time_ = get_monotonic_time();
  try {
    if (!sample_->sampler) {
      sample_->access.emplace(gateway_).begin_phase(sample_->phase);
      sample_->sampler.emplace(*program_,
                               TreeSample{.phase = sample_->phase,
                                          .chunks = std::move(sample_->chunks),
                                          .service = &*sample_->access,
                                          .population_size = static_cast<std::size_t>(population_size_)},
                               random_generator_);
    }
    const auto should_continue = [this] {
      charge_budget();
      return has_budget() && !workers_->is_stopped();
    };
    if (sample_->sampler->run_tasks(should_continue)) {
      finish_sample(sample_->sampler->get_task_count());
    }
  } catch (...) {
    finish_sample(std::nullopt);  // If the task itself threw, the worker that reaches it reports that.
  }
  const std::lock_guard lock(mutex_);
  has_posted_job_ = false;
}

void ProgressSampler::finish_sample(std::optional<double> task_count) {
  charge_budget();
  const std::unique_ptr<Sample> sample = std::move(sample_);
  const double budget_s = to_seconds(sample_interval) * time_share_;
  population_size_ =
      std::clamp(population_size_ * std::min(budget_s / (to_seconds(sample->used_time) + 1e-9), 4.0),
                 min_population_size, max_population_size);
  sample->estimate.final_task_count += task_count.value_or(0);
  const std::lock_guard lock(mutex_);
  estimate_ = task_count ? std::optional(sample->estimate) : std::nullopt;
}

void ProgressSampler::charge_budget() {
  const Time now = get_monotonic_time();
  const Duration duration = now - std::exchange(charge_time_, now);
  sample_->used_time += duration;
  // If each sampled task pauses all workers, its duration is that of each worker.
  const double time_share = is_counting_batches() ? time_share_per_worker : time_share_;
  budget_refill_time_ = std::max(budget_refill_time_, now) + scale_duration(duration, 1 / time_share);
}

bool ProgressSampler::has_budget() const {
  return budget_refill_time_ - scale_duration(burst_duration, 1 / time_share_) <= get_monotonic_time();
}

}  // namespace lifeline::detail
