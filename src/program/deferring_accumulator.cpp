#include <utility>

#include "lifeline/detail/search_accumulator.hpp"

namespace lifeline::detail {
namespace {

/// Beyond this many bytes, a merge waits for `make_search`.
constexpr std::size_t max_deferred_size = std::size_t{1} << 20U;

class DeferringAccumulator final : public ResultAccumulator {
 public:
  DeferringAccumulator(std::unique_ptr<ResultAccumulator> accumulator, SearchConstruction construction)
      : accumulator_(std::move(accumulator)), construction_(std::move(construction)) {}

  void merge(BytesView partial_result) override {
    if (partial_result.empty() || partial_result.starts_with(static_cast<char>(ResultKind::set_up))) {
      accumulator_->merge(partial_result);  // Runs no user code.
    } else if (!can_defer(partial_result.size())) {
      get_complete_accumulator().merge(partial_result);
    } else if (is_result_list(partial_result)) {
      deferred_results_ += partial_result.substr(1);
    } else {
      Encoder(deferred_results_).write(partial_result);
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
  [[nodiscard]] bool can_defer(std::size_t size) const {
    return !construction_.has_search() && deferred_results_.size() + size <= max_deferred_size;
  }

  /// Waits for the search, and merges the deferred results.
  [[nodiscard]] ResultAccumulator& get_complete_accumulator() const {
    if (!construction_.has_search()) {
      construction_.construct_search();
    }
    if (!deferred_results_.empty()) {
      accumulator_->merge(encode(ResultKind::list) + deferred_results_);
      Bytes().swap(deferred_results_);  // After an exception, the next encoding fails too.
    }
    return *accumulator_;
  }

  std::unique_ptr<ResultAccumulator> accumulator_;
  SearchConstruction construction_;
  mutable Bytes deferred_results_;  ///< A ResultKind::list without its first byte.
};

}  // namespace

std::unique_ptr<ResultAccumulator> make_deferring_accumulator(std::unique_ptr<ResultAccumulator> accumulator,
                                                              SearchConstruction construction) {
  return std::make_unique<DeferringAccumulator>(std::move(accumulator), std::move(construction));
}

}  // namespace lifeline::detail
