// How the results of a node's workers become the deltas of a checkpoint (journal/large-results.md).
//
// A small result is encoded at each publication. Many entries of maps and sets go to the node's tables. The
// other leaves of a large result are combined in memory, so a checkpoint encodes them once for all workers.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "lifeline/detail/flat_result.hpp"
#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

template <typename T>
concept HasCopyableMembers = requires { requires T::has_copyable_members; };

/// Whether the assignment of a T compiles. A class with its own encoding may hide a container of move-only
/// elements, for which std::is_copy_assignable is true nevertheless.
template <typename T>
inline constexpr bool is_known_copyable = !contains_type<T>([]<typename Part>() {
  return !std::is_copy_assignable_v<Part> ||
         (is_user_encoding(get_encoding<Part>()) && !HasCopyableMembers<Part>);
});

/// Supplies a node with results in the identity state. It reuses their memory, since the page faults of a new
/// large one cost several times as much as resetting an old one. Thread-safe.
template <typename Result>
class ResultPool {
 public:
  ResultPool() : encoded_identity_(encode(ResultKind::search, *identity_)) {
    if (encoded_identity_.size() >= min_large_result_size) {
      large_identity_size_ = std::exchange(encoded_identity_, {}).size();
    }
  }

  /// Empty if the identity is large.
  [[nodiscard]] const Bytes& get_encoded_identity() const { return encoded_identity_; }
  /// 0 unless the identity is large.
  [[nodiscard]] std::size_t get_large_identity_size() const { return large_identity_size_; }

  std::unique_ptr<Result> take_result() {
    std::unique_lock lock(mutex_);
    if (spare_results_.empty()) {
      lock.unlock();
      return std::make_unique<Result>();
    }
    std::unique_ptr<Result> result = std::move(spare_results_.back());
    spare_results_.pop_back();
    return result;
  }

  void return_result(std::unique_ptr<Result> result) {
    reset_result(*result);
    const std::scoped_lock lock(mutex_);
    spare_results_.push_back(std::move(result));
  }

  void reset_result(Result& result) const {
    if constexpr (is_known_copyable<Result>) {
      result = *identity_;
    } else {
      reconstruct_value(result);
    }
  }

  /// Unlike an assignment of `Result{}`, this needs no Result on the call stack.
  static void reconstruct_value(Result& result) {
    std::destroy_at(&result);
    std::construct_at(&result);
  }

 private:
  std::unique_ptr<const Result> identity_ = std::make_unique<Result>();
  Bytes encoded_identity_;
  std::size_t large_identity_size_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Result>> spare_results_;
};

/// What the workers of a node have detached from their results between two checkpoints. Several threads may
/// add to it at once.
template <typename Result>
class NodeResult final : public ResultTable {
 public:
  explicit NodeResult(std::shared_ptr<ResultPool<Result>> pool) : pool_(std::move(pool)) {}

  void merge_moved_containers(ContainersOf<Result>& containers) {
    containers_.merge_moved_containers(containers);
  }

  /// Adds all of `result`, and resets it. No thread waits for another's `combine`: each takes the partial sum
  /// that it finds, and one that finds none starts its own.
  void merge_moved_result(Result& result) {
    containers_.merge_moved_containers(tie_containers(result));
    PartialSum sum = take_sum();
    const bool is_new = !sum.value;
    if (is_new) {
      sum.value = pool_->take_result();
    }
    if (!is_new || !try_swap(*sum.value, result)) {
      lifeline::combine(*sum.value, std::move(result));
      pool_->reset_result(result);
    }
    ++sum.term_count;
    for (PartialSum other = store_or_take_sum(sum); other.value; other = store_or_take_sum(sum)) {
      if (sum.term_count < other.term_count) {  // Otherwise a long list could be appended repeatedly.
        std::swap(sum, other);
      }
      lifeline::combine(*sum.value, std::move(*other.value));
      sum.term_count += other.term_count;
      pool_->return_result(std::move(other.value));
    }
  }

  std::vector<Bytes> take_deltas() override {
    std::vector<Bytes> deltas = containers_.take_container_deltas();
    if (PartialSum sum = take_sum(); sum.value) {
      deltas.push_back(compress_result(encode(ResultKind::search, *sum.value)));
      pool_->return_result(std::move(sum.value));
    }
    return deltas;
  }

 private:
  struct PartialSum {
    std::unique_ptr<Result> value;  ///< Its maps and sets are empty.
    std::size_t term_count = 0;
  };

  /// Returns false for a type whose swap would copy its data.
  static bool try_swap(Result& left, Result& right) {
    constexpr bool is_swappable = sizeof(Result) <= 4096 && std::swappable<Result>;
    if constexpr (is_swappable) {
      std::ranges::swap(left, right);
    }
    return is_swappable;
  }

  PartialSum take_sum() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(sum_, {});
  }

  /// Removes and returns the stored sum. If there is none, stores `sum` instead.
  PartialSum store_or_take_sum(PartialSum& sum) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(sum_, sum_.value ? PartialSum() : std::move(sum));
  }

  std::shared_ptr<ResultPool<Result>> pool_;
  FlatResult<Result> containers_;
  std::mutex mutex_;
  PartialSum sum_;
};

/// The result of the tasks that one worker has not published. WorkerBag describes the functions.
template <typename Result>
class WorkerResult {
 public:
  explicit WorkerResult(std::shared_ptr<ResultPool<Result>> pool)
      : pool_(std::move(pool)), is_large_(pool_->get_large_identity_size() > 0) {
    record_size(pool_->get_large_identity_size());
  }

  /// The address never changes.
  Result& begin_change() {
    has_changed_ = true;
    return *result_;
  }
  [[nodiscard]] const Result& get_value() const { return *result_; }

  Bytes take_encoding() { return reset_after_encoding(encode(ResultKind::search, *result_)); }

  /// Returns nothing if the result is large, or has been.
  std::optional<Bytes> encode_unless_large() {
    Bytes bytes = is_large_ ? Bytes() : encode(ResultKind::search, *result_);
    record_size(bytes == pool_->get_encoded_identity() ? 0 : bytes.size());
    is_large_ |= bytes.size() >= min_large_result_size;
    return is_large_ ? std::nullopt : std::optional(std::move(bytes));
  }

  ResultDelta take_delta() {
    // Fewer entries are cheaper in the delta than in the tables.
    constexpr std::size_t min_detached_entry_count = 1024;
    if (!std::exchange(has_changed_, false)) {
      return {};
    }
    const std::size_t entry_count = count_container_entries(*result_);
    if (entry_count >= min_detached_entry_count) {
      swap_containers(*result_, detached_containers_);
    }
    std::optional<Bytes> bytes = encode_unless_large();
    if (!bytes) {
      return make_large_delta();
    }
    return {.bytes = reset_after_encoding(std::move(*bytes)),
            .detached_entry_count = entry_count >= min_detached_entry_count ? entry_count : 0};
  }

  [[nodiscard]] ResultDelta make_large_delta() const {
    return {.detached_entry_count = min_large_result_size, .is_large = true, .fixed_size = min_size_};
  }

  [[nodiscard]] std::unique_ptr<ResultTable> make_table() const {
    return std::make_unique<NodeResult<Result>>(pool_);
  }

  void insert_detached_part(ResultTable& table) {
    auto& node_result = static_cast<NodeResult<Result>&>(table);
    node_result.merge_moved_containers(detached_containers_);
    if (is_large_) {
      node_result.merge_moved_result(*result_);
    } else if (count_container_entries(*result_) == 0) {
      swap_containers(*result_, detached_containers_);  // Hash tables keep their buckets.
    }
  }

 private:
  void record_size(std::size_t size) {
    min_size_ = min_size_ == 0 || size == 0 ? min_size_ + size : std::min(min_size_, size);
  }

  Bytes reset_after_encoding(Bytes bytes) {
    if (bytes == pool_->get_encoded_identity()) {
      return {};
    }
    ResultPool<Result>::reconstruct_value(*result_);
    return bytes;
  }

  std::shared_ptr<ResultPool<Result>> pool_;
  std::unique_ptr<Result> result_ = pool_->take_result();
  ContainersOf<Result> detached_containers_;
  bool is_large_;
  bool has_changed_ = false;
  std::size_t min_size_ = 0;  ///< Of the encodings other than a small identity. 0 before the first.
};

}  // namespace lifeline::detail
