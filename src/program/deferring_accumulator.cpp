#include <atomic>
#include <future>
#include <utility>

#include "lifeline/detail/search_accumulator.hpp"
#include "os/thread_pool.hpp"
#include "program/pending_future.hpp"

namespace lifeline::detail {
namespace {

/// Beyond this many bytes, a merge starts `make_search`, since the node may have no worker that does.
constexpr std::size_t construction_threshold_size = std::size_t{1} << 20U;

class DeferringAccumulator final : public ResultAccumulator {
 public:
  DeferringAccumulator(std::unique_ptr<ResultAccumulator> accumulator, SearchConstruction construction)
      : accumulator_(std::move(accumulator)), construction_(std::move(construction)) {}

  void merge(BytesView partial_result) override {
    if (partial_result.empty() || partial_result.starts_with(static_cast<char>(ResultKind::set_up))) {
      accumulator_->merge(partial_result);  // Runs no user code.
    } else if (construction_.has_search()) {
      get_complete_accumulator().merge(partial_result);
    } else {
      defer_result(partial_result);
    }
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    if (construction_.has_search()) {
      get_complete_accumulator().merge_fragments(std::move(fragments));
    } else {
      ResultAccumulator::merge_fragments(std::move(fragments));
    }
  }

  void merge_batch(std::vector<std::vector<SharedBytes>> batch) override {
    if (construction_.has_search()) {
      get_complete_accumulator().merge_batch(std::move(batch));
    } else {
      ResultAccumulator::merge_batch(std::move(batch));
    }
  }

  [[nodiscard]] Bytes encode_result() const override {
    if (construction_.has_search()) {
      return get_complete_accumulator().encode_result();
    }
    return deferred_results_.empty() ? accumulator_->encode_result()
                                     : encode(ResultKind::list) + deferred_results_;
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    return deferred_results_.empty() ? accumulator_->start_encoding() : ResultAccumulator::start_encoding();
  }

 private:
  /// Never waits for `make_search`, because the encoding for a snapshot would queue behind that wait.
  void defer_result(BytesView partial_result) {
    if (is_result_list(partial_result)) {
      deferred_results_ += partial_result.substr(1);
    } else {
      Encoder(deferred_results_).write(partial_result);
    }
    if (!construction_future_.valid()) {
      if (deferred_results_.size() > construction_threshold_size) {
        start_construction();
      }
    } else if (construction_future_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      construction_future_.get();  // Rethrows an exception of `make_search`.
    }
  }

  /// Does nothing during the job of another accumulator, so that `make_search` blocks only one pool thread.
  void start_construction() {
    static std::atomic<bool> has_running_job = false;
    if (has_running_job.exchange(true)) {
      return;
    }
    auto [job, future] = package_job(construction_.construct_search);
    construction_future_ = future.share();
    get_thread_pool().post_job([job = std::move(job)] {
      job();
      has_running_job = false;
    });
  }

  /// Merges the deferred results. Requires the search.
  [[nodiscard]] ResultAccumulator& get_complete_accumulator() const {
    if (!deferred_results_.empty()) {
      accumulator_->merge(encode(ResultKind::list) + deferred_results_);
      Bytes().swap(deferred_results_);  // After an exception, the next encoding fails too.
    }
    return *accumulator_;
  }

  std::unique_ptr<ResultAccumulator> accumulator_;
  SearchConstruction construction_;
  std::shared_future<void> construction_future_;
  mutable Bytes deferred_results_;  ///< A ResultKind::list without its first byte.
};

}  // namespace

std::unique_ptr<ResultAccumulator> make_deferring_accumulator(std::unique_ptr<ResultAccumulator> accumulator,
                                                              SearchConstruction construction) {
  return std::make_unique<DeferringAccumulator>(std::move(accumulator), std::move(construction));
}

}  // namespace lifeline::detail
