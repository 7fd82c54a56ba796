// How the results of a node's workers become the deltas of a checkpoint (journal/large-results.md).
//
// A small result is encoded at each publication. Many entries of maps and sets go to the node's tables. The
// other leaves of a large result are combined in memory, so a checkpoint encodes them once for all workers.
#pragma once

#include <algorithm>
#include <atomic>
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

/// What the results of a node's workers share. Thread-safe.
template <typename Result>
class ResultIdentity {
 public:
  ResultIdentity() : encoding_(encode(ResultKind::search, *std::make_unique<Result>())) {
    record_result_size(encoding_.size());
    if (encoding_.size() >= min_large_result_size) {
      large_size_ = std::exchange(encoding_, {}).size();
    }
  }

  /// Empty if the identity is large.
  [[nodiscard]] const Bytes& get_encoding() const { return encoding_; }
  /// 0 unless the identity is large.
  [[nodiscard]] std::size_t get_large_size() const { return large_size_; }

  /// Keeps the memory of `result` if possible, since new pages cost several times as much as a copy.
  void reset_large_result(Result& result) const {
    if constexpr (is_known_copyable<Result>) {
      std::call_once(creation_, [this] { value_ = std::make_unique<Result>(); });
      result = *value_;
    } else {
      reconstruct_result(result);
    }
  }

  /// Unlike an assignment of `Result{}`, this needs no Result on the call stack.
  static void reconstruct_result(Result& result) {
    std::destroy_at(&result);
    std::construct_at(&result);
  }

 private:
  Bytes encoding_;
  std::size_t large_size_ = 0;
  mutable std::once_flag creation_;
  mutable std::unique_ptr<const Result> value_;
};

/// What the workers of a node have detached from their results between two checkpoints. Several threads may
/// add to it at once.
template <typename Result>
class NodeResult final : public ResultTable {
 public:
  /// Each partial sum lets one more worker combine at a time, and costs the memory of a result.
  explicit NodeResult(std::size_t worker_count) : sums_(1 + (worker_count / 8)) {}

  void merge_moved_containers(ContainersOf<Result>& containers) {
    containers_.merge_moved_containers(containers);
  }

  /// Adds all of `result`. Returns whether that is the identity afterwards; otherwise it is unspecified.
  bool merge_moved_result(Result& result) {
    containers_.merge_moved_containers(tie_containers(result));
    const auto free_sum = std::ranges::find_if(sums_, [](PartialSum& sum) { return sum.mutex.try_lock(); });
    PartialSum& sum = free_sum != sums_.end() ? *free_sum : sums_[next_awaited_index_++ % sums_.size()];
    const auto lock =
        free_sum != sums_.end() ? std::unique_lock(sum.mutex, std::adopt_lock) : std::unique_lock(sum.mutex);
    if (!sum.value) {
      sum.value = std::make_unique<Result>();
      if constexpr (sizeof(Result) <= max_swapped_size && std::swappable<Result>) {
        std::ranges::swap(*sum.value, result);
        return true;
      }
    }
    lifeline::combine(*sum.value, std::move(result));
    return false;
  }

  std::vector<Bytes> take_deltas() override {
    std::vector<Bytes> deltas = containers_.take_container_deltas();
    std::unique_ptr<Result> total;
    for (PartialSum& sum : sums_) {
      if (std::unique_ptr<Result> value = std::move(sum.value); !total) {
        total = std::move(value);
      } else if (value) {
        lifeline::combine(*total, std::move(*value));
      }
    }
    if (total) {
      Bytes bytes = encode(ResultKind::search, *total);
      total.reset();
      deltas.push_back(compress_result(std::move(bytes)));
    }
    return deltas;
  }

 private:
  /// The swap of a larger type would copy its data.
  static constexpr std::size_t max_swapped_size = 4096;

  struct PartialSum {
    std::mutex mutex;
    std::unique_ptr<Result> value;  ///< Its maps and sets are empty.
  };

  FlatResult<Result> containers_;
  std::vector<PartialSum> sums_;
  std::atomic<std::size_t> next_awaited_index_ = 0;
};

/// The result of the tasks that one worker has not published. WorkerBag describes the functions.
template <typename Result>
class WorkerResult {
 public:
  explicit WorkerResult(std::shared_ptr<const ResultIdentity<Result>> identity)
      : identity_(std::move(identity)), min_size_(identity_->get_large_size()), is_large_(min_size_ > 0) {}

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
    update_min_size(bytes == identity_->get_encoding() ? 0 : bytes.size());
    record_result_size(bytes.size());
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
    return std::make_unique<NodeResult<Result>>(count_workers());
  }

  void insert_detached_part(ResultTable& table) {
    auto& node_result = static_cast<NodeResult<Result>&>(table);
    node_result.merge_moved_containers(detached_containers_);
    if (is_large_ && !node_result.merge_moved_result(*result_)) {
      // The copy of the identity is worth its memory only if several workers share it.
      count_workers() >= 8 ? identity_->reset_large_result(*result_)
                           : ResultIdentity<Result>::reconstruct_result(*result_);
    } else if (!is_large_ && count_container_entries(*result_) == 0) {
      swap_containers(*result_, detached_containers_);  // Hash tables keep their buckets.
    }
  }

 private:
  /// Approximate: the program holds one more reference, and each spare thread another.
  [[nodiscard]] std::size_t count_workers() const {
    return static_cast<std::size_t>(identity_.use_count()) - 1;
  }

  void update_min_size(std::size_t size) {
    min_size_ = min_size_ == 0 || size == 0 ? min_size_ + size : std::min(min_size_, size);
  }

  Bytes reset_after_encoding(Bytes bytes) {
    if (bytes == identity_->get_encoding()) {
      return {};
    }
    ResultIdentity<Result>::reconstruct_result(*result_);
    return bytes;
  }

  std::shared_ptr<const ResultIdentity<Result>> identity_;
  std::unique_ptr<Result> result_ = std::make_unique<Result>();
  ContainersOf<Result> detached_containers_;
  std::size_t min_size_;  ///< Of the encodings other than a small identity. 0 before the first.
  bool is_large_;
  bool has_changed_ = false;
};

}  // namespace lifeline::detail
