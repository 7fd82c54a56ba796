// The model search. The tasks of a phase are the integers below its task count, and a bag is a range of them.
// The result of a range has a closed form, so a simulation costs the same for 10^3 and for 10^12 tasks, and a
// checker can tell exactly what any set of chunks is worth.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/event_queue.hpp"
#include "lifeline/detail/application.hpp"

namespace lifeline::detail::simulator {

struct TaskRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] std::uint64_t get_size() const { return end - begin; }
};

/// The result of a multiset of tasks. Arithmetic is modulo 2^64. Two different multisets have equal sums with
/// probability 2^-64.
struct TaskSum {
  std::uint64_t count = 0;
  std::uint64_t checksum = 0;

  TaskSum& operator+=(const TaskSum& other) {
    count += other.count;
    checksum += other.checksum;
    return *this;
  }
  friend bool operator==(const TaskSum&, const TaskSum&) = default;
};

TaskSum compute_task_sum(TaskRange range);

/// Empty bytes encode the sum of no tasks.
TaskSum decode_task_sum(BytesView bytes);

/// Returns the result in a chunk. The model's `bag_and_result` differs from `bag_and_sized_result` only in
/// its kind.
TaskSum read_chunk_result(BytesView chunk);

struct Workload {
  static constexpr std::uint64_t first_keyed_task = 1'000'000'000;

  std::vector<std::uint64_t> phase_task_counts{100'000};
  Duration task_duration = 276us;
  /// Every task whose index plus one is a multiple of this lasts `long_task_duration`. 0 means none.
  std::uint64_t long_task_period = 0;
  Duration long_task_duration = 10s;
  bool has_chunks_of_release_04 = false;  ///< Chunks with a result have the kind `bag_and_result`.
  /// How many real workers one model worker stands for. `task_duration` is the real one divided by this.
  std::uint32_t group_size = 1;
  /// A chunk has its first task as its priority, and each requested publication releases chunks.
  bool is_ordered = false;
  /// The value of a task is its index, and a lower one is better. See BoundChecker. Excludes keys.
  bool has_bounds = false;
  bool uses_objects = false;  ///< See ModelObjects.
  /// Bytes added to each chunk and result delta. With any, encodings and outcomes also take several polls.
  std::size_t padding_size = 0;
  SharedBytes problem_padding;         ///< Enlarges what each joiner receives.
  std::size_t input_padding_size = 0;  ///< Bytes added to the input of each later phase.
  /// If false, only a node with a chunk gets the input of a phase, and the result is that of the last phase.
  bool shares_inputs = true;
  bool has_set_up_phases = false;  ///< Only the phases with an even index are known to have a single task.
  std::size_t result_padding_size = 0;  ///< Spaces added to the final result.
  /// Every task whose index is a multiple of this emits a line. 0 means none.
  std::uint64_t solution_period = 0;

  /// This task of the last phase calls `finish`. Excludes objects, solutions and bounds.
  std::optional<std::uint64_t> finishing_task;

  /// Each phase also runs the tasks of this many keys. See model_keys.hpp.
  std::uint64_t key_count = 0;
  std::uint64_t tasks_per_key = 1;
  std::uint64_t key_fanout = 2;         ///< With 1, the closure is long and thin.
  std::size_t record_padding_size = 0;  ///< With any, a record stands for the bytes of many real ones.

  [[nodiscard]] TaskRange get_key_range(std::uint64_t key) const {
    return {first_keyed_task + (key * tasks_per_key), first_keyed_task + ((key + 1) * tasks_per_key)};
  }
  [[nodiscard]] TaskRange get_keyed_tasks() const {
    return {first_keyed_task, get_key_range(key_count).begin};
  }
  [[nodiscard]] bool is_keyed(TaskRange range) const {
    return key_count > 0 && range.begin >= first_keyed_task;
  }

  /// Of all phases, with their keys.
  [[nodiscard]] std::uint64_t count_tasks() const {
    return get_all_tasks().get_size() + (phase_task_counts.size() * get_keyed_tasks().get_size());
  }

  [[nodiscard]] Bytes emit_solutions(TaskRange range) const;

  [[nodiscard]] Bytes add_padding(const Bytes& bytes) const { return bytes + Bytes(padding_size, '\0'); }

  [[nodiscard]] Duration get_response_time() const { return task_duration * group_size; }

  /// Phases have disjoint ranges, so a task that is counted in the wrong phase changes the checksum.
  [[nodiscard]] TaskRange get_phase_range(std::uint64_t phase_index) const;

  /// Without those of keys.
  [[nodiscard]] TaskRange get_all_tasks() const {
    return {0, get_phase_range(phase_task_counts.size() - 1).end};
  }

  [[nodiscard]] Bytes encode_chunk(TaskRange range) const;

  /// Returns the time that one worker needs for `range`.
  [[nodiscard]] Duration get_duration(TaskRange range) const;

  /// Returns the first task of `range` that is incomplete after `elapsed`, or `range.end`.
  [[nodiscard]] std::uint64_t find_running_task(TaskRange range, Duration elapsed) const;

  /// Returns the text of the result that a sequential run gives.
  [[nodiscard]] std::string get_expected_result() const;

  /// Returns the text of the result if the last phase completes only the tasks of `last_phase_sum`.
  [[nodiscard]] std::string get_expected_result(TaskSum last_phase_sum) const;
};

/// Each phase's input is the sum of all earlier phases, so the final result depends on every phase.
class ModelApplication final : public Application {
 public:
  void load_problem(BytesView problem) override;
  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override;
  [[nodiscard]] bool is_input_shared(std::uint64_t /*phase_index*/) const override { return shares_inputs_; }
  [[nodiscard]] bool has_single_task(std::uint64_t phase_index) const override {
    return phase_task_counts_.at(phase_index) == 1 && !has_keys_ &&
           (!has_set_up_phases_ || phase_index % 2 == 0);
  }
  [[nodiscard]] std::shared_ptr<const ProgressReporter> find_progress_reporter() const override {
    return reporter_;
  }
  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override;
  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override;

 private:
  std::vector<std::uint64_t> phase_task_counts_;
  std::shared_ptr<const ProgressReporter> reporter_;
  bool has_keys_ = false;
  bool has_set_up_phases_ = false;
  std::size_t padding_size_ = 0;
  std::size_t input_padding_size_ = 0;
  std::size_t result_padding_size_ = 0;
  bool shares_inputs_ = true;
};

}  // namespace lifeline::detail::simulator
