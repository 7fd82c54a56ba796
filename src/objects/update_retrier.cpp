#include "objects/update_retrier.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// Bounds the requests of a pass that follows a refusal, and will probably be refused again.
constexpr std::size_t max_probe_call_count = 64;

}  // namespace

void UpdateRetrier::submit_call(CallPointer call) {
  if (const auto entry = queues_.find(remove_home(call->key.address)); entry != queues_.end()) {
    entry->second.unsent_calls.push_back({std::move(call), poll_time_});
  } else {
    send_call_(std::move(call));
  }
}

void UpdateRetrier::on_refusal(const CallPointer& call) {
  const ObjectAddress address = remove_home(call->key.address);
  const auto [entry, is_new] = queues_.try_emplace(address);
  Queue& queue = entry->second;
  std::deque<WaitingCall>& retried_calls = queue.retried_calls;
  retried_calls.erase(retried_calls.begin(), std::ranges::find(retried_calls, call, &WaitingCall::call));
  const Time start_time = retried_calls.empty() ? poll_time_ : retried_calls.front().start_time;
  // The home refuses the later calls of a pass only to keep their order.
  if (!std::exchange(queue.has_refusal, true) && poll_time_ - start_time >= timeout_) {
    queue.retry_time = poll_time_;
    complete_call(*call, CallStatus::uncommitted_update);
  } else {
    queue.refused_calls.push_back({call, start_time});
  }
  if (is_new) {
    send_resumption(address);
  }
}

void UpdateRetrier::start_pass(const ObjectAddress& address, Queue& queue) {
  const std::size_t waiting_count = queue.unsent_calls.size();
  const std::size_t call_count =
      std::exchange(queue.has_refusal, false) ? std::min(waiting_count, max_probe_call_count) : waiting_count;
  queue.is_resuming = true;
  queue.is_complete_pass = call_count == waiting_count;
  for (std::size_t index = 0; index < call_count; ++index) {
    queue.retried_calls.push_back(std::move(queue.unsent_calls.front()));
    queue.unsent_calls.pop_front();
    send_call_(queue.retried_calls.back().call);
  }
  send_resumption(address);
}

void UpdateRetrier::send_resumption(const ObjectAddress& address) {
  CallPointer call = make_call({.address = address}, 0, Opcode::resume_calls);
  call->on_done = [this, address](const Call& resumption) { on_resumption(address, resumption); };
  send_call_(std::move(call));
}

void UpdateRetrier::on_resumption(const ObjectAddress& address, const Call& resumption) {
  const auto entry = queues_.find(address);
  if (entry == queues_.end()) {
    return;
  }
  Queue& queue = entry->second;
  queue.is_resuming = false;
  queue.retried_calls.clear();
  for (; !queue.refused_calls.empty(); queue.refused_calls.pop_back()) {
    queue.unsent_calls.push_front(std::move(queue.refused_calls.back()));
  }
  queue.retry_time = queue.has_refusal ? queue.retry_time : poll_time_;
  const bool has_failed = resumption.status != CallStatus::ok;
  // A call that leaves the queue forgets its start time, so only those do that arrived during the last pass.
  if (has_failed || queue.unsent_calls.empty() || (queue.is_complete_pass && !queue.has_refusal)) {
    for (WaitingCall& waiting : take_calls(address)) {
      has_failed ? complete_call(*waiting.call, resumption.status, resumption.result)
                 : send_call_(std::move(waiting.call));
    }
  }
}

std::deque<UpdateRetrier::WaitingCall> UpdateRetrier::take_calls(const ObjectAddress& address) {
  Queue queue = std::move(queues_.extract(address).mapped());
  std::ranges::move(queue.unsent_calls, std::back_inserter(queue.refused_calls));
  return std::move(queue.refused_calls);
}

Time UpdateRetrier::poll(Time now, Duration retry_interval) {
  poll_time_ = now;
  Time wake_time = never;
  for (auto& [address, queue] : queues_) {
    if (queue.is_resuming) {
      continue;
    }
    if (now < queue.retry_time) {
      wake_time = std::min(wake_time, queue.retry_time);
      continue;
    }
    queue.retry_time = now + retry_interval;
    start_pass(address, queue);
  }
  return wake_time;
}

void UpdateRetrier::fail_calls(CallStatus status, BytesView detail) {
  while (!queues_.empty()) {
    for (const WaitingCall& waiting : take_calls(ObjectAddress(queues_.begin()->first))) {
      complete_call(*waiting.call, status, detail);
    }
  }
}

}  // namespace lifeline::detail
