#include "objects/update_retrier.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {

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
  const std::optional<WaitingCall> retry = std::exchange(queue.retry, std::nullopt);
  if (!retry) {
    queue.refused_calls.push_back({call, poll_time_});
  } else if (poll_time_ - retry->start_time < timeout_) {
    queue.refused_calls.push_front(*retry);
  } else {
    queue.retry_time = poll_time_;
    complete_call(*call, CallStatus::uncommitted_update);
  }
  if (is_new) {
    send_resumption(address);
  }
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
  const bool has_failed = resumption.status != CallStatus::ok;
  // Calls that are sent together start a new wait if they are refused. So behind a call that has waited long,
  // they are sent one by one, and consecutive timeouts do not add up.
  if (queue.retry && poll_time_ - queue.retry->start_time >= timeout_ / 2) {
    queue.retry.reset();
    queue.retry_time = poll_time_;
  }
  if (has_failed || queue.retry || (queue.refused_calls.empty() && queue.unsent_calls.empty())) {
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
    std::deque<WaitingCall>& calls = queue.refused_calls.empty() ? queue.unsent_calls : queue.refused_calls;
    queue.retry = std::move(calls.front());
    calls.pop_front();
    queue.retry_time = now + retry_interval;
    queue.is_resuming = true;
    send_call_(queue.retry->call);
    send_resumption(address);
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
