#include <deque>
#include <future>
#include <mutex>
#include <utility>

#include "lifeline/detail/search_program.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_background_size = std::size_t{256} << 10U;
constexpr std::size_t max_backlog_size = std::size_t{512} << 20U;

class BackgroundAccumulator final : public ResultAccumulator {
 public:
  explicit BackgroundAccumulator(std::unique_ptr<ResultAccumulator> accumulator)
      : accumulator_(std::move(accumulator)) {}

  BackgroundAccumulator(const BackgroundAccumulator&) = delete;
  BackgroundAccumulator& operator=(const BackgroundAccumulator&) = delete;

  ~BackgroundAccumulator() override {
    const std::scoped_lock lock(mutex_);
    backlog_.clear();
  }

  void merge(BytesView partial_result) override {
    std::unique_lock lock(mutex_);
    if (is_merging_ && backlog_size_ < max_backlog_size) {
      append_to_backlog(partial_result);
      return;
    }
    lock.unlock();
    wait_for_backlog();
    if (partial_result.size() < min_background_size) {
      accumulator_->merge(partial_result);
      return;
    }
    append_to_backlog(partial_result);
    is_merging_ = true;
    merger_ = std::async(std::launch::async, [this] { merge_backlog(); });
  }

  [[nodiscard]] Bytes encode_result() const override {
    wait_for_backlog();
    return accumulator_->encode_result();
  }

 private:
  void append_to_backlog(BytesView partial_result) {
    backlog_.emplace_back(partial_result);
    backlog_size_ += partial_result.size();
  }

  /// Rethrows the exception of a failed merge, at every call.
  void wait_for_backlog() const {
    if (merger_.valid()) {
      merger_.get();
    }
  }

  void merge_backlog() {
    std::unique_lock lock(mutex_);
    while (!backlog_.empty()) {
      const Bytes partial_result = std::move(backlog_.front());
      backlog_.pop_front();
      backlog_size_ -= partial_result.size();
      lock.unlock();
      accumulator_->merge(partial_result);
      lock.lock();
    }
    is_merging_ = false;
  }

  std::unique_ptr<ResultAccumulator> accumulator_;  ///< Belongs to the background thread while that runs.
  std::mutex mutex_;
  std::deque<Bytes> backlog_;
  std::size_t backlog_size_ = 0;
  bool is_merging_ = false;
  std::shared_future<void> merger_;  ///< Last, because its destructor joins the thread.
};

}  // namespace

std::unique_ptr<ResultAccumulator> make_background_accumulator(
    std::unique_ptr<ResultAccumulator> accumulator) {
  return std::make_unique<BackgroundAccumulator>(std::move(accumulator));
}

}  // namespace lifeline::detail
