// The best solutions of the whole job, by whose last value a list prunes (journal/best-solutions.md).
#pragma once

#include <atomic>
#include <chrono>

#include "lifeline/objects/record.hpp"
#include "lifeline/skeletons/solutions.hpp"

namespace lifeline::detail {

/// A larger witness fits no object.
inline constexpr std::size_t max_shared_witness_size = max_object_size - 1024;

/// Set in a process that rolls back and repeats its tasks, and compares their keyed spawns.
inline std::atomic<bool> repeats_tasks = false;  // NOLINT(*-avoid-non-const-global-variables)

/// One worker's copy of the list. Workers exchange their copies through a record that keeps the highest
/// version. A worker merges each version that it sees, and proposes a further one if it has solutions that
/// the version lacks. So all copies converge, whichever of several concurrent proposals wins.
///
/// R240: each solution of the copy has been added to this worker's results before the copy prunes.
template <typename Value, typename Witness, Goal SearchGoal>
class SharedSolutionList {
 public:
  using List = BestSolutions<Value, Witness, SearchGoal>;

  /// If `is_eager`, each change is exchanged at once, so that a repeated task prunes like its first
  /// execution.
  SharedSolutionList(List empty_list, bool is_eager) : list_(std::move(empty_list)), is_eager_(is_eager) {}

  /// Returns the value of the last solution if the list is full.
  [[nodiscard]] std::optional<Value> get_last_value() const {
    return list_.solutions.size() == list_.capacity ? std::optional(list_.solutions.rbegin()->value)
                                                    : std::nullopt;
  }

  /// Requires that the worker's result has received `solution`.
  void add_solution(const Solution<Value, Witness>& solution) { has_change_ |= list_.add_solution(solution); }

  /// Calls `adopt_solution` for the solutions of other workers, which must call add_solution() in turn.
  void exchange_solutions(auto& context, const auto& adopt_solution) {
    const bool has_new_version = record_.get_cached_bound(context) > version_;
    if ((!has_new_version && !should_propose()) || (!is_eager_ && Clock::now() < next_exchange_time_)) {
      return;
    }
    const Clock::time_point start_time = Clock::now();
    if (has_new_version) {
      merge_record(record_.get_cached_record(context), adopt_solution);
    }
    const std::size_t sent_size = should_propose() ? propose_list(context) : 0;
    next_exchange_time_ =
        start_time + std::max<Clock::duration>({min_interval, time_per_byte * sent_size,
                                                period_ratio * (Clock::now() - start_time)});
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct Copy {
    using CopiedBeforePruning = void;  ///< See is_copied_before_pruning.

    std::vector<Solution<Value, Witness>> solutions;
  };

  // A worker spends at most 1% of its time on exchanges, and proposes at most 1 MB/s.
  static constexpr int period_ratio = 100;
  static constexpr std::chrono::microseconds time_per_byte{1};
  static constexpr std::chrono::milliseconds min_interval{1};
  /// The list of a window is rarely full, and is worth sending only from this fraction of its capacity on.
  static constexpr std::uint64_t min_fill_divisor = 16;

  [[nodiscard]] bool should_propose() const {
    return has_change_ && (is_eager_ || list_.solutions.size() >= list_.capacity / min_fill_divisor);
  }

  void merge_record(const MaximumRecord<std::uint64_t, Copy>& record, const auto& adopt_solution) {
    version_ = record.value.value();
    std::size_t common_count = 0;
    for (const auto& solution : record.witness.solutions) {
      if (!list_.solutions.contains(solution)) {
        adopt_solution(solution);
      }
      common_count += list_.solutions.count(solution);
    }
    has_change_ = common_count < list_.solutions.size();
  }

  /// Returns the encoded size. The low half of a version is a hash, so that concurrent proposals differ.
  std::size_t propose_list(auto& context) {
    Copy copy{{list_.solutions.begin(), list_.solutions.end()}};
    const Bytes encoding = encode(copy);
    has_change_ = false;
    if (encoding.size() <= max_shared_witness_size) {
      version_ = (version_ | UINT32_MAX) + 1 + (std::hash<Bytes>()(encoding) & UINT32_MAX);
      record_.propose(context, version_, std::move(copy));
    }
    return encoding.size();
  }

  List list_;
  bool is_eager_;
  bool has_change_ = false;  ///< `list_` has a solution that `version_` lacks.
  std::uint64_t version_ = 0;
  Clock::time_point next_exchange_time_;
  GlobalRef<MaximumRecord<std::uint64_t, Copy>> record_{"lifeline.best_solutions"};
};

}  // namespace lifeline::detail
