#include "workers/thread_set.hpp"

#include <algorithm>
#include <utility>

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t max_spare_count_per_worker = 15;
constexpr std::uint32_t max_spare_process_count_per_worker = 3;
constexpr std::uint32_t max_spare_count = 320;
constexpr std::size_t min_ended_batch_size = 4;
constexpr auto retry_interval = std::chrono::milliseconds(250);
constexpr auto excess_retry_interval = std::chrono::seconds(10);

}  // namespace

ThreadSet::ThreadSet(std::uint32_t worker_count, bool has_processes)
    : worker_count_(worker_count),
      thread_count_(worker_count),
      states_(worker_count +
                  std::min((has_processes ? max_spare_process_count_per_worker : max_spare_count_per_worker) *
                               worker_count,
                           max_spare_count),
              State::unused) {
  for (std::uint32_t index = worker_count; index > 0; --index) {
    states_[index - 1] = State::starting;
    make_idle(index - 1);
  }
}

void ThreadSet::make_idle(std::uint32_t index) {
  check_invariant(states_[index] == State::busy || states_[index] == State::starting,
                  "only a busy or starting thread becomes idle");
  states_[index] = State::idle;
  idle_threads_.push_back(index);
}

void ThreadSet::mark_starving(std::uint32_t index) {
  if (states_[index] == State::idle) {
    states_[index] = State::starving;
    ++starving_count_;
  }
}

std::uint32_t ThreadSet::take_idle_thread() {
  check_invariant(!idle_threads_.empty(), "a chunk goes to an idle thread");
  const std::uint32_t index = idle_threads_.back();
  remove_idle_thread(index, State::busy);
  return index;
}

SpareSlot ThreadSet::reserve_slot() {
  check_invariant(thread_count_ < get_capacity(), "a new thread has an unused index");
  const auto index = static_cast<std::uint32_t>(std::ranges::find(states_, State::unused) - states_.begin());
  std::erase(ended_threads_, index);
  states_[index] = State::starting;
  ++thread_count_;
  return {.thread_index = index, .spare_count = thread_count_ - worker_count_};
}

void ThreadSet::finish_start(std::uint32_t index, bool has_started, WorkerClock::time_point now) {
  if (has_started) {
    make_idle(index);
    mark_starving(index);
  } else {
    states_[index] = State::unused;
    --thread_count_;
    retry_time_ = std::max(retry_time_.value_or(now), now + retry_interval);
  }
}

void ThreadSet::update_time(WorkerClock::time_point now) {
  if (retry_time_ && now >= *retry_time_) {
    retry_time_.reset();
  }
}

bool ThreadSet::end_spare_thread(std::uint32_t index) {
  if ((states_[index] != State::idle && states_[index] != State::starving) || !has_spare_thread()) {
    return false;
  }
  remove_idle_thread(index, State::unused);
  --thread_count_;
  retry_time_.reset();  // Its replacement must be able to start, since a permit may be free.
  ended_threads_.push_back(index);
  return true;
}

void ThreadSet::end_excess_thread(std::uint32_t index, WorkerClock::time_point now) {
  check_invariant(end_spare_thread(index), "only an idle spare thread is in excess");
  retry_time_ = now + excess_retry_interval;
}

bool ThreadSet::has_ended_batch() const {
  return ended_threads_.size() >= min_ended_batch_size;
}

std::vector<std::uint32_t> ThreadSet::take_ended_threads() {
  return std::exchange(ended_threads_, {});
}

void ThreadSet::remove_idle_thread(std::uint32_t index, State new_state) {
  std::erase(idle_threads_, index);
  starving_count_ -= states_[index] == State::starving ? 1 : 0;
  states_[index] = new_state;
}

}  // namespace lifeline::detail
