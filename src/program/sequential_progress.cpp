#include "program/sequential_progress.hpp"

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

thread_local SequentialProgress* thread_instance = nullptr;

}  // namespace

SequentialProgress::SequentialProgress(std::shared_ptr<const ProgressReporter> reporter)
    : reporter_(std::move(reporter)) {
  thread_instance = this;
}

SequentialProgress::~SequentialProgress() {
  thread_instance = nullptr;
}

SequentialProgress* SequentialProgress::find_thread_instance() {
  return thread_instance;
}

SequentialProgress::Sample SequentialProgress::request_sample(Duration timeout) {
  const std::uint32_t request_count = ++request_count_;
  std::unique_lock lock(mutex_);
  has_answered_.wait_for(lock, timeout, [&] { return answer_count_ == request_count; });
  return sample_;
}

void SequentialProgress::prepare_batch(YieldCondition& condition) const {
  condition.signal = &request_count_;
  condition.expected_signal = answer_count_;
}

void SequentialProgress::answer_request(const Phase& phase, WorkerBag& bag, std::uint64_t task_count) {
  const std::uint32_t request_count = request_count_;
  if (request_count == answer_count_) {
    return;
  }
  const Time start_time = get_monotonic_time();
  SearchProgress progress = sample_.progress;
  if (reporter_ && !bag.is_set_up()) {
    taken_result_ = SharedBytes(take_result(bag));
    progress = reporter_->report_progress(phase, reporter_->abridge_results({taken_result_}, {}, SIZE_MAX),
                                          {bag.compute_bound(), progress.bound});
  }
  const std::scoped_lock lock(mutex_);
  sample_ = {task_count, std::move(progress), get_monotonic_time() - start_time};
  answer_count_ = request_count;
  has_answered_.notify_all();
}

Bytes SequentialProgress::take_result(WorkerBag& bag) {
  if (taken_result_.empty()) {
    return bag.take_result();
  }
  return reporter_->abridge_results({std::exchange(taken_result_, {}), SharedBytes(bag.take_result())}, {},
                                    SIZE_MAX);
}

}  // namespace lifeline::detail
