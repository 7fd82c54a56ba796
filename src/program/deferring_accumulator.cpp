#include <atomic>
#include <chrono>
#include <deque>
#include <future>
#include <utility>

#include "lifeline/detail/search_accumulator.hpp"
#include "os/thread_pool.hpp"
#include "program/pending_future.hpp"

namespace lifeline::detail {
namespace {

/// Beyond this many bytes, a merge starts `make_search`, since the node may have no worker that does.
constexpr std::size_t construction_threshold_size = std::size_t{1} << 20U;

constexpr auto step_duration = std::chrono::milliseconds(100);
constexpr std::size_t min_backlog_decrease = 2;

class DeferringAccumulator final : public ResultAccumulator {
 public:
  DeferringAccumulator(std::unique_ptr<ResultAccumulator> accumulator, SearchConstruction construction)
      : accumulator_(std::move(accumulator)), construction_(std::move(construction)) {}

  void merge(BytesView partial_result) override {
    if (can_merge_directly()) {
      return accumulator_->merge(partial_result);
    }
    defer_result(partial_result);
    process_backlog(1);
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    if (can_merge_directly()) {
      accumulator_->merge_fragments(std::move(fragments));
    } else {
      ResultAccumulator::merge_fragments(std::move(fragments));
    }
  }

  void merge_batch(std::vector<std::vector<SharedBytes>> batch) override {
    if (can_merge_directly()) {
      return accumulator_->merge_batch(std::move(batch));
    }
    for (std::vector<SharedBytes>& fragments : batch) {
      defer_result(join_fragments(std::move(fragments)).get_view());
    }
    process_backlog(batch.size());
  }

  [[nodiscard]] Bytes encode_result() const override {
    if (construction_.has_search()) {
      merge_deferred_results(1);
    }
    if (deferred_results_.empty()) {
      return accumulator_->encode_result();
    }
    Bytes list = encode(ResultKind::list);
    if (const Bytes merged_result = accumulator_->encode_result(); !merged_result.empty()) {
      Encoder(list).write(BytesView(merged_result));
    }
    for (const BytesView result : deferred_results_) {
      Encoder(list).write(result);
    }
    return list;
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    return deferred_results_.empty() ? accumulator_->start_encoding() : ResultAccumulator::start_encoding();
  }

 private:
  [[nodiscard]] bool can_merge_directly() const {
    return deferred_results_.empty() && construction_.has_search();
  }

  void defer_result(BytesView partial_result) {
    if (partial_result.empty() || partial_result.starts_with(static_cast<char>(ResultKind::set_up))) {
      accumulator_->merge(partial_result);  // Runs no user code.
    } else if (is_result_list(partial_result)) {
      for (Decoder decoder(partial_result.substr(1)); !decoder.get_remainder().empty();) {
        defer_result(decoder.read<BytesView>());
      }
    } else {
      deferred_results_.emplace_back(partial_result);
      total_deferred_size_ += partial_result.size();
    }
  }

  /// Never waits for `make_search`, because the encoding for a snapshot would queue behind that wait.
  void process_backlog(std::size_t operation_count) {
    if (construction_.has_search()) {
      merge_deferred_results(operation_count);
    } else if (!construction_future_.valid()) {
      if (total_deferred_size_ > construction_threshold_size) {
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

  /// R169: merges for `step_duration`, since a snapshot may be waiting, but more results than
  /// `operation_count` operations add. Requires the search.
  void merge_deferred_results(std::size_t operation_count) const {
    const auto deadline = std::chrono::steady_clock::now() + step_duration;
    for (std::size_t count = 0;
         !deferred_results_.empty() &&
         (count < operation_count + min_backlog_decrease || std::chrono::steady_clock::now() < deadline);
         ++count) {
      accumulator_->merge(deferred_results_.front());
      deferred_results_.pop_front();  // After an exception, the next encoding fails too.
    }
  }

  std::unique_ptr<ResultAccumulator> accumulator_;
  SearchConstruction construction_;
  std::shared_future<void> construction_future_;
  mutable std::deque<Bytes> deferred_results_;
  std::size_t total_deferred_size_ = 0;
};

}  // namespace

std::unique_ptr<ResultAccumulator> make_deferring_accumulator(std::unique_ptr<ResultAccumulator> accumulator,
                                                              SearchConstruction construction) {
  return std::make_unique<DeferringAccumulator>(std::move(accumulator), std::move(construction));
}

}  // namespace lifeline::detail
