#include "model/tree_workers.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "lifeline/detail/codec.hpp"
#include "model/task_stack.hpp"
#include "workers/chunk_reserve.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration publication_cost = 3us;
constexpr Duration call_poll_interval = 20us;
constexpr std::size_t task_size = sizeof(std::uint32_t);

Chunk encode_stack(const std::vector<std::uint32_t>& stack) {
  Bytes bytes(stack.size() * task_size, '\0');
  std::memcpy(bytes.data(), stack.data(), bytes.size());
  return {.bytes = SharedBytes(std::move(bytes))};
}

std::vector<std::uint32_t> decode_stack(BytesView bytes) {
  if (bytes.empty()) {
    return {0};  // The root.
  }
  std::vector<std::uint32_t> stack(bytes.size() / task_size);
  std::memcpy(stack.data(), bytes.data(), bytes.size());
  return stack;
}

}  // namespace

TreeWorkers::TreeWorkers(WorkContext& context, Search search, std::uint32_t worker_count,
                         std::function<Duration()> get_message_time)
    : context_(&context),
      search_(std::move(search)),
      get_message_time_(std::move(get_message_time)),
      chunk_pool_(worker_count),
      workers_(worker_count) {}

void TreeWorkers::reset(std::uint64_t chunk_origin) {
  const Time pause_time = pause_time_;
  *this = TreeWorkers(*context_, search_, workers_.size(), get_message_time_);
  pause_time_ = pause_time;
  chunk_pool_.reset(chunk_origin);
}

void TreeWorkers::begin_phase(const Phase& phase) {
  if (auto* rounds = std::get_if<RoundSearch>(&search_)) {
    rounds->begin_phase(phase);
  }
}

void TreeWorkers::add_chunks(std::vector<Chunk> chunks) {
  catch_up();
  chunk_pool_.add_chunks(std::move(chunks));
  assign_chunks(get_time() + thread_wakeup_delay);
  notified_load_ = get_load();
  schedule_next_event();
}

void TreeWorkers::request_publication() {
  for (Worker& worker : workers_) {
    if (!worker.stack.empty() && !worker.must_publish) {
      worker.must_publish = true;
      ++unpublished_worker_count_;
      notified_load_.has_published = false;
    }
  }
  schedule_next_event();
}

void TreeWorkers::request_chunks(std::uint32_t thief_worker_count) {
  thief_worker_count_ = thief_worker_count;
  schedule_next_event();
}

std::uint64_t TreeWorkers::get_pending_size() const {
  return (held_task_count_ * task_size) + chunk_pool_.get_available_size();
}

void TreeWorkers::set_low_watermark(std::uint64_t size) {
  low_watermark_ = size;
  schedule_next_event();
}

std::vector<Chunk> TreeWorkers::withdraw_chunks(const ChunkQuota& quota) {
  std::vector<Chunk> chunks = chunk_pool_.withdraw_chunks(quota);
  notified_load_.available_chunk_count = chunk_pool_.get_available_count();
  schedule_next_event();
  return chunks;
}

void TreeWorkers::stop() {
  is_stopped_ = true;
  request_publication();
}

void TreeWorkers::restart() {
  is_stopped_ = false;
  add_chunks({});
}

WorkerLoad TreeWorkers::get_load() const {
  WorkerLoad load{.busy_worker_count = chunk_pool_.get_held_count(),
                  .running_worker_count = chunk_pool_.get_held_count(),
                  .available_chunk_count = chunk_pool_.get_available_count(),
                  .has_published = unpublished_worker_count_ == 0,
                  .core_count = static_cast<std::uint32_t>(
                      std::lround(context_->cores_per_worker * static_cast<double>(workers_.size())))};
  const auto is_starving = [starvation_time = get_time() - get_starvation_timeout()](const Worker& worker) {
    return worker.stack.empty() && worker.idle_start_time <= starvation_time;
  };
  load.needs_work = !is_stopped_ && load.available_chunk_count == 0 &&
                    load.busy_worker_count < workers_.size() &&
                    (load.is_idle() || std::ranges::any_of(workers_, is_starving));
  return load;
}

bool TreeWorkers::advance_tasks() {
  catch_up();
  const WorkerLoad load = get_load();
  const WorkerLoad previous = std::exchange(notified_load_, load);
  const bool is_low = get_pending_size() < low_watermark_;
  low_watermark_ = is_low ? 0 : low_watermark_;
  schedule_next_event();
  return is_low || load.needs_work != previous.needs_work ||
         load.needs_work_for_core() != previous.needs_work_for_core() ||
         load.is_idle() != previous.is_idle() || (load.has_published && !previous.has_published) ||
         (thief_worker_count_ > 0 && load.available_chunk_count > previous.available_chunk_count);
}

void TreeWorkers::catch_up() {
  while (!workers_.empty()) {
    Worker& worker = *std::ranges::min_element(workers_, {}, &Worker::task_end_time);
    if (worker.task_end_time > get_time()) {
      return;
    }
    finish_task(worker);
  }
}

void TreeWorkers::pause() {
  catch_up();
  pause_time_ = get_time();
}

void TreeWorkers::resume() {
  const Duration pause_duration = context_->events->get_time() - std::exchange(pause_time_, never);
  for (Worker& worker : workers_) {
    worker.task_end_time += worker.stack.empty() ? 0s : pause_duration;
  }
  schedule_next_event();
}

Duration TreeWorkers::get_remaining_work() const {
  return context_->workload->task_duration * static_cast<std::int64_t>(held_task_count_);
}

std::uint32_t TreeWorkers::count_missing_chunks() const {
  const std::uint32_t reserve_count =
      get_reserve_count(workers_.size(), context_->workload->task_duration, false);
  const auto target_count = static_cast<std::uint32_t>(workers_.size() - chunk_pool_.get_held_count() +
                                                       thief_worker_count_ + reserve_count);
  return target_count - std::min(target_count, chunk_pool_.get_available_count());
}

Duration TreeWorkers::get_starvation_timeout() const {
  return std::clamp<Duration>(2 * context_->workload->task_duration, 50us, 1ms);
}

Duration TreeWorkers::get_task_duration() const {
  const auto* rounds = std::get_if<RoundSearch>(&search_);
  return rounds != nullptr ? rounds->get_task_duration() : context_->workload->task_duration;
}

void TreeWorkers::execute_task(Worker& worker) {
  held_task_count_ -= worker.stack.size();
  const std::uint32_t task = worker.stack.back();
  worker.stack.pop_back();
  std::uint64_t task_index = task;
  if (auto* rounds = std::get_if<RoundSearch>(&search_)) {
    task_index += rounds->get_first_task();
    worker.has_proposal = rounds->execute_task(task, worker.stack);
  } else {
    const TaskRange children = std::get<const TaskTree*>(search_)->get_children(task);
    for (std::uint64_t child = children.begin; child < children.end; ++child) {
      worker.stack.push_back(static_cast<std::uint32_t>(child));
    }
  }
  held_task_count_ += worker.stack.size();
  worker.unpublished_result += compute_task_sum({task_index, task_index + 1});
}

void TreeWorkers::finish_task(Worker& worker) {
  const Time time = worker.task_end_time;
  if (auto* rounds = std::get_if<RoundSearch>(&search_); rounds != nullptr && rounds->poll_set_up()) {
    worker.task_end_time += call_poll_interval;
    return;
  }
  execute_task(worker);
  ++context_->executed_task_count;
  context_->last_task_time = std::max(context_->last_task_time, time);
  if (worker.stack.empty() || is_stopped_) {
    std::vector<Chunk> released_chunks;
    if (!worker.stack.empty()) {
      held_task_count_ -= worker.stack.size();
      released_chunks.push_back(encode_stack(std::exchange(worker.stack, {})));
    }
    publish_bag(worker, std::move(released_chunks));
    worker.task_end_time = never;
    worker.idle_start_time = time;
    assign_chunks(time + publication_cost);
  } else {
    continue_bag(worker, time);
    assign_chunks(time + thread_wakeup_delay);
  }
}

void TreeWorkers::continue_bag(Worker& worker, Time time) {
  const std::uint32_t donor_count = chunk_pool_.get_held_count();
  std::vector<Chunk> shares;
  if (const std::uint32_t missing_count = count_missing_chunks(); missing_count > 0) {
    held_task_count_ -= worker.stack.size();
    divide_stack(worker.stack, (missing_count + donor_count - 1) / donor_count, shares, encode_stack);
    held_task_count_ += worker.stack.size();
  }
  if (!shares.empty() || worker.must_publish || worker.has_proposal) {
    publish_bag(worker, std::move(shares));
    time += publication_cost;
  }
  const Duration message_time = get_message_time_();
  const Duration uncharged_time = message_time - std::exchange(charged_message_time_, message_time);
  const double core_count = context_->cores_per_worker * static_cast<double>(workers_.size());
  const Duration delay = donor_count >= std::lround(core_count) ? uncharged_time : 0ns;
  context_->message_delay += std::chrono::round<Duration>(delay / context_->cores_per_worker);
  const auto cpu_time = delay + (get_task_duration() * context_->cores_per_worker);
  worker.task_end_time =
      time + std::chrono::round<Duration>(cpu_time * std::max(donor_count / core_count, 1.0));
}

void TreeWorkers::publish_bag(Worker& worker, std::vector<Chunk> released_chunks) {
  const TaskSum result = std::exchange(worker.unpublished_result, {});
  unpublished_worker_count_ -= std::exchange(worker.must_publish, false) ? 1 : 0;
  auto* const rounds = std::get_if<RoundSearch>(&search_);
  const bool has_proposal = std::exchange(worker.has_proposal, false);
  chunk_pool_.publish(
      static_cast<std::uint32_t>(&worker - workers_.data()),
      {.held_chunk = worker.stack.empty() ? std::nullopt : std::optional(encode_stack(worker.stack)),
       .released_chunks = std::move(released_chunks),
       .result_delta = encode(result),
       .deferred_updates = has_proposal ? rounds->take_deferred_updates() : Bytes(),
       .statistics = {.task_count = result.count,
                      .busy_worker_ns = result.count * context_->workload->task_duration.count()}});
}

void TreeWorkers::assign_chunks(Time time) {
  while (!is_stopped_ && chunk_pool_.get_available_count() > 0 &&
         chunk_pool_.get_held_count() < workers_.size()) {
    const auto worker = std::ranges::find(workers_, never, &Worker::task_end_time);
    charged_message_time_ = get_message_time_();  // The idle core has handled the messages so far.
    worker->stack = decode_stack(
        chunk_pool_.take_chunk(static_cast<std::uint32_t>(worker - workers_.begin())).bytes.get_view());
    held_task_count_ += worker->stack.size();
    continue_bag(*worker, time);
  }
}

// A task lowers the load by at most one entry. So while the load is high, many tasks need no event, unless
// they call objects.
void TreeWorkers::schedule_next_event() {
  const WorkerLoad load = get_load();
  next_event_time_ = never;
  for (const Worker& worker : workers_) {
    const Time starvation_time = worker.idle_start_time + get_starvation_timeout();
    const bool will_starve = worker.stack.empty() && starvation_time > get_time() && !load.needs_work;
    next_event_time_ = std::min(next_event_time_, will_starve ? starvation_time : worker.task_end_time);
  }
  const std::uint64_t min_size = std::max(low_watermark_, 2 * workers_.size() * task_size);
  if (load.busy_worker_count > 0 && thief_worker_count_ == 0 && load.has_published && !load.needs_work &&
      get_pending_size() > min_size && !std::holds_alternative<RoundSearch>(search_)) {
    const std::uint64_t step_count = (get_pending_size() - min_size) / task_size / workers_.size();
    next_event_time_ += context_->workload->task_duration * static_cast<std::int64_t>(step_count);
  }
}

}  // namespace lifeline::detail::simulator
