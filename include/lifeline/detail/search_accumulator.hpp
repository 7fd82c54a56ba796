#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "lifeline/detail/application.hpp"
#include "lifeline/detail/flat_result.hpp"

namespace lifeline::detail {

/// Wraps `accumulator` so that large partial results are merged on the thread pool, and delay no heartbeat or
/// steal. So are all of the network thread, unless `is_builtin`. The start_encoding() of `accumulator` must
/// return a ready value.
std::unique_ptr<ResultAccumulator> make_background_accumulator(std::unique_ptr<ResultAccumulator> accumulator,
                                                               bool is_builtin = false);

template <typename T>
inline constexpr bool is_builtin_reducer = Number<T>;
template <Number T>
inline constexpr bool is_builtin_reducer<Sum<T>> = true;
template <Integer T>
inline constexpr bool is_builtin_reducer<WrappingSum<T>> = true;
template <Number T>
inline constexpr bool is_builtin_reducer<Minimum<T>> = true;
template <Number T>
inline constexpr bool is_builtin_reducer<Maximum<T>> = true;

/// Whether a T consists of the library's reducers of numbers, and has the library's encoding.
template <typename T>
consteval bool has_only_builtin_reducers() {
  if constexpr (is_user_encoding(get_encoding<T>())) {
    return false;
  } else if constexpr (!HasCombine<T> && (FixedArray<T> || get_encoding<T>() == Encoding::aggregate)) {
    return []<typename... Parts>(TypeList<Parts...>) {
      return (has_only_builtin_reducers<Parts>() && ...);
    }(list_parts<T>());
  } else {
    return is_builtin_reducer<T>;
  }
}

/// A constant expression unless a member initializer runs user code.
template <typename T>
constexpr bool construct_value() {
  [[maybe_unused]] const T value{};
  return true;
}

/// A small result whose construction, merges, encoding and destruction run no user code.
template <typename T>
concept BuiltinResult =
    sizeof(T) <= 4096 && std::is_trivially_copyable_v<T> && has_only_builtin_reducers<T>() &&
    requires { typename std::bool_constant<construct_value<T>()>; };

template <typename Result>
class SearchAccumulator final : public ResultAccumulator {
 public:
  void merge(BytesView partial_result) override {
    if (partial_result.starts_with(static_cast<char>(ResultKind::compressed))) {
      merge_fragments({SharedBytes::retain_range(partial_result)});
    } else if (partial_result.starts_with(static_cast<char>(ResultKind::set_up))) {
      set_up_result_ = SharedBytes::retain_range(partial_result);
    } else if (is_result_list(partial_result)) {
      for (Decoder decoder(partial_result.substr(1)); !decoder.get_remainder().empty();) {
        merge(decoder.read<BytesView>());
      }
    } else if (!partial_result.empty()) {
      require_result().combine_other_leaves(require_result().merge_containers(partial_result));
    }
  }

  void merge_fragments(std::vector<SharedBytes> fragments) override {
    std::unique_lock lock = lock_huge_merge(has_slow_leaf ? 0 : count_expanded_bytes(fragments));
    SharedBytes bytes = expand_result(std::move(fragments));
    if (!bytes.get_view().starts_with(static_cast<char>(ResultKind::search))) {
      lock = {};  // The elements of a list take it themselves.
      return merge(bytes.get_view());
    }
    // The bytes are released before `combine` runs.
    auto other_leaves = require_result().merge_containers(std::exchange(bytes, {}).get_view());
    require_result().combine_other_leaves(std::move(other_leaves));
  }

  /// The container deltas of one checkpoint hold different partitions, so their threads rarely need the same
  /// lock. Other results are merged one at a time, which bounds the number of decoded copies.
  void merge_batch(std::vector<std::vector<SharedBytes>> batch) override {
    constexpr std::size_t min_parallel_batch_size = 8;  // Below that, each merge has its own parallel loop.
    const auto container_deltas =
        std::ranges::partition(batch, [](const std::vector<SharedBytes>& fragments) {
          return fragments.empty() ||
                 !fragments.front().get_view().starts_with(static_cast<char>(ResultKind::containers));
        });
    if (container_deltas.size() >= min_parallel_batch_size) {
      FlatResult<Result>& result = require_result();
      run_parallel_loop(container_deltas.size(), [&](std::size_t index) {
        const SharedBytes bytes =
            join_fragments(std::move(container_deltas[static_cast<std::ptrdiff_t>(index)]));
        static_cast<void>(result.merge_containers(bytes.get_view()));
      });
      batch.erase(container_deltas.begin(), container_deltas.end());
    }
    ResultAccumulator::merge_batch(std::move(batch));
  }

  [[nodiscard]] Bytes encode_result() const override {
    return result_ ? result_->encode_result() : Bytes(set_up_result_.get_view());
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    return make_ready_value(result_ ? SharedBytes(encode_result()) : set_up_result_);
  }

 private:
  /// Such merges take too long to wait for each other. Maps and sets merge in parallel loops.
  static constexpr bool has_slow_leaf = []<typename... Leaves>(std::tuple<Leaves&...>*) {
    return ((!FlattenableContainer<Leaves> && is_slow_to_decode<Leaves>) || ...);
  }(static_cast<decltype(tie_leaves(std::declval<Result&>()))*>(nullptr));

  FlatResult<Result>& require_result() {
    if (!result_) {
      result_ = std::make_unique<FlatResult<Result>>();
    }
    return *result_;
  }

  std::unique_ptr<FlatResult<Result>> result_;
  SharedBytes set_up_result_;
};

template <typename Result>
std::unique_ptr<ResultAccumulator> make_background_accumulator(
    std::unique_ptr<SearchAccumulator<Result>> accumulator) {
  return make_background_accumulator(std::move(accumulator), BuiltinResult<Result>);
}

}  // namespace lifeline::detail
