#include "model/blocking_workers.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lifeline/detail/codec.hpp"
#include "model/task_stack.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration starvation_timeout = 1ms;
/// Of the monitor thread, which releases the permits that blocked threads have kept.
constexpr Duration monitor_interval = 5ms;

Chunk encode_stack(const std::vector<TaskRange>& stack) {
  return {.bytes = SharedBytes(encode(stack))};
}

/// Like SearchBag::isolate_next_task.
void isolate_top(std::vector<TaskRange>& stack, std::vector<Chunk>& output) {
  const auto first_chunk_index = std::ssize(output);
  const TaskRange top = stack.back();
  stack.pop_back();
  for (std::ptrdiff_t size = 1; !stack.empty(); size *= 2) {
    const auto first = stack.end() - std::min(size, std::ssize(stack));
    output.insert(output.begin() + first_chunk_index, encode_stack({first, stack.end()}));
    stack.erase(first, stack.end());
  }
  stack.push_back(top);
}

}  // namespace

BlockingWorkers::BlockingWorkers(WorkContext& context, const CallSettings& settings,
                                 std::shared_ptr<ObjectGateway> gateway, std::uint32_t worker_count,
                                 std::function<Duration()> get_message_time)
    : context_(&context),
      settings_(&settings),
      gateway_(std::move(gateway)),
      get_message_time_(std::move(get_message_time)),
      scheduler_(worker_count, get_clock_time()) {
  while (threads_.size() < worker_count) {
    add_thread();
  }
}

void BlockingWorkers::add_thread() {
  threads_.push_back({.index = static_cast<std::uint32_t>(threads_.size()),
                      .search = std::make_unique<CallSearch>(*settings_, *context_->workload, gateway_)});
}

void BlockingWorkers::reset(std::uint64_t chunk_origin) {
  scheduler_.reset(chunk_origin);
  dispatch_grants();
}

void BlockingWorkers::add_chunks(std::vector<Chunk> chunks) {
  scheduler_.get_chunk_pool().add_chunks(std::move(chunks));
  dispatch_grants();
}

void BlockingWorkers::request_chunks(std::uint32_t thief_worker_count) {
  scheduler_.request_chunks(thief_worker_count);
  dispatch_grants();
}

std::vector<Chunk> BlockingWorkers::withdraw_chunks(const ChunkQuota& quota) {
  std::vector<Chunk> chunks = scheduler_.get_chunk_pool().withdraw_chunks(quota);
  dispatch_grants();
  return chunks;
}

void BlockingWorkers::restart() {
  scheduler_.restart();
  dispatch_grants();
}

WorkerLoad BlockingWorkers::get_load() const {
  WorkerLoad load = scheduler_.get_load();
  load.core_count =
      static_cast<std::uint32_t>(std::lround(context_->cores_per_worker * scheduler_.get_worker_count()));
  return load;
}

void BlockingWorkers::resume() {
  const Duration pause_duration = get_time() - std::exchange(pause_time_, never);
  for (Thread& thread : threads_) {
    thread.event_time += thread.event_time == never ? 0s : pause_duration;
  }
}

void BlockingWorkers::dispatch_grants() {
  while (true) {
    scheduler_.advance_time(get_clock_time());
    const Grants grants = scheduler_.dispatch(get_clock_time());
    for (const Grant& grant : grants) {
      Thread& thread = threads_[grant.thread_index];
      grant.assignment ? start_chunk(thread, *grant.assignment) : continue_task(thread);
    }
    if (scheduler_.needs_thread()) {
      scheduler_.get_threads().finish_start(scheduler_.reserve_slot().thread_index, true, get_clock_time());
      add_thread();
    } else if (grants.empty()) {
      return;
    }
  }
}

void BlockingWorkers::start_chunk(Thread& thread, const Assignment& assignment) {
  if (std::exchange(thread.phase, assignment.phase) != assignment.phase) {
    thread.search->begin_phase(*assignment.phase);
    thread.unpublished_result = {};
  }
  thread.stack = assignment.chunk.empty() ? std::vector{thread.search->get_tasks()}
                                          : decode<std::vector<TaskRange>>(assignment.chunk.get_view());
  thread.state = State::starting;
  thread.event_time = get_time() + thread_wakeup_delay;
}

Time BlockingWorkers::get_next_event_time() const {
  Time time = never;
  for (const Thread& thread : threads_) {
    const bool has_results = thread.state == State::blocked && !thread.search->poll_calls();
    time = std::min(time, has_results ? get_time() : thread.event_time);
  }
  return time;
}

bool BlockingWorkers::advance_tasks() {
  const WorkerLoad previous = get_load();
  for (std::size_t index = 0; index < threads_.size(); ++index) {  // NOLINT(*-loop-convert): it can grow.
    Thread& thread = threads_[index];
    if (thread.event_time <= get_time() || (thread.state == State::blocked && !thread.search->poll_calls())) {
      advance_thread(thread);
      dispatch_grants();
    }
  }
  const WorkerLoad load = get_load();
  return requests_->claim_low_watermark(0) || load.needs_work != previous.needs_work ||
         load.is_idle() != previous.is_idle() || (load.has_published && !previous.has_published) ||
         (scheduler_.has_waiting_thief() && load.available_chunk_count > previous.available_chunk_count);
}

void BlockingWorkers::advance_thread(Thread& thread) {
  thread.event_time = never;
  RunPermits& permits = scheduler_.get_permits();
  if (thread.state == State::idle) {
    scheduler_.get_threads().mark_starving(thread.index);
  } else if (thread.state == State::starting) {
    run_bag(thread);
  } else if (thread.state == State::running) {
    thread.unpublished_result += compute_task_sum(thread.stack.back());
    thread.stack.pop_back();
    ++context_->executed_task_count;
    context_->last_task_time = thread.search->is_set_up() ? context_->last_task_time : get_time();
    run_bag(thread);
  } else if (thread.search->poll_calls()) {
    thread.event_time = permits.has_pending_release() ? get_time() + monitor_interval : never;
  } else if (!thread.search->is_set_up() && permits.end_blocking(thread.index)) {
    thread.state = State::queued;
  } else {
    continue_task(thread);
  }
}

// Like Worker::run_bag. A task that only halves its range takes no time.
void BlockingWorkers::run_bag(Thread& thread) {
  std::vector<TaskRange>& stack = thread.stack;
  if (requests_->is_stale(thread.index) || stack.empty()) {
    return publish_bag(thread, NextStep::wait_for_chunk);
  }
  if (requests_->is_halted() || requests_->claim_surplus()) {
    return publish_bag(thread, NextStep::park, {encode_stack(stack)});
  }
  serve_requests(thread);
  while (stack.back().get_size() > 1) {
    const TaskRange range = stack.back();
    stack.back().end = std::midpoint(range.begin, range.end);
    stack.push_back({stack.back().end, range.end});
    serve_requests(thread);
  }
  requests_->record_bag_size(thread.index, stack.size() * sizeof(TaskRange));
  thread.search->start_task(stack.back().begin);
  continue_task(thread);
}

void BlockingWorkers::serve_requests(Thread& thread) {
  std::vector<Chunk> released_chunks;
  const std::uint32_t share_count = requests_->claim_shares();
  divide_stack(thread.stack, share_count, released_chunks, encode_stack);
  requests_->release_shares(share_count);
  // The rate limit of these releases lets a thread with short tasks release once for each wait.
  if (requests_->is_stalled(get_clock_time()) && settings_->kind == CallSettings::Kind::table) {
    isolate_top(thread.stack, released_chunks);
  }
  if (!released_chunks.empty() || requests_->has_publication_request(thread.index) ||
      thread.search->has_confirmations()) {
    publish_bag(thread, NextStep::continue_chunk, std::move(released_chunks));
    dispatch_grants();
  }
}

void BlockingWorkers::continue_task(Thread& thread) {
  CallSearch& search = *thread.search;
  while (!search.poll_calls() && search.start_next_call()) {
  }
  if (search.poll_calls()) {
    thread.state = State::blocked;
    thread.event_time = get_time() + monitor_interval;
    if (!search.is_set_up()) {
      scheduler_.enable_reserve();
      scheduler_.get_permits().begin_blocking(thread.index, get_clock_time(), {});
    }
    return;
  }
  // The messages since the previous task have delayed it, unless the core was idle.
  const Duration message_time = get_message_time_();
  const Duration uncharged_time = message_time - std::exchange(charged_message_time_, message_time);
  const bool is_computing = settings_->kind == CallSettings::Kind::accumulators &&
                            scheduler_.get_permits().get_free_count() == 0 && thread.state == State::running;
  thread.state = State::running;
  thread.event_time =
      get_time() + search.get_task_duration() +
      (is_computing ? std::chrono::round<Duration>(uncharged_time / context_->cores_per_worker) : 0ns);
}

void BlockingWorkers::publish_bag(Thread& thread, NextStep next_step, std::vector<Chunk> released_chunks) {
  const bool is_idle = is_idle_step(next_step);
  const TaskSum result = std::exchange(thread.unpublished_result, {});
  scheduler_.publish(
      thread.index,
      {.held_chunk = is_idle ? std::nullopt : std::optional(encode_stack(thread.stack)),
       .released_chunks = std::move(released_chunks),
       .result_delta = encode(result),
       .deferred_updates = thread.search->take_deferred_updates(),
       .statistics = {.task_count = result.count,
                      .busy_worker_ns = result.count * thread.search->get_task_duration().count()}},
      next_step);
  scheduler_.get_permits().record_tasks({.task_count = 1});  // One that has halved a range.
  if (is_idle) {
    thread.stack.clear();
    thread.state = State::idle;
    thread.event_time = get_time() + starvation_timeout;
  }
}

}  // namespace lifeline::detail::simulator
