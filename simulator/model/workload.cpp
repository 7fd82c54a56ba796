#include "model/workload.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "core/check.hpp"
#include "lifeline/detail/key_record.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail::simulator {
namespace {

/// The checksum of all tasks below `index`, plus a constant.
std::uint64_t get_prefix_checksum(std::uint64_t index) {
  return hash_pair(index, 0);
}

std::string format_result(const TaskSum& sum) {
  return fmt::format(R"({{"task_count":{},"checksum":"{:016x}"}})", sum.count, sum.checksum);
}

/// Returns the time that one worker needs for all tasks below `index`.
Duration get_prefix_duration(const Workload& workload, std::uint64_t index) {
  const std::uint64_t long_count = workload.long_task_period == 0 ? 0 : index / workload.long_task_period;
  return static_cast<std::int64_t>(index - long_count) * workload.task_duration +
         static_cast<std::int64_t>(long_count) * workload.long_task_duration;
}

template <typename Value>
PendingValue<Value> make_delayed_value(Value value, bool is_delayed) {
  return [value = std::move(value), remaining_poll_count = is_delayed ? 8 : 0]() mutable {
    remaining_poll_count = std::max(remaining_poll_count - 1, 0);
    return remaining_poll_count == 0 ? std::optional(value) : std::nullopt;
  };
}

class SumAccumulator final : public ResultAccumulator {
 public:
  explicit SumAccumulator(std::size_t padding_size) : padding_size_(padding_size) {}

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    return make_delayed_value(SharedBytes(encode_result() + Bytes(padding_size_, '\0')), padding_size_ > 0);
  }

  void merge(BytesView partial_result) override { sum_ += decode_task_sum(partial_result); }
  [[nodiscard]] Bytes encode_result() const override { return encode(sum_); }

 private:
  std::size_t padding_size_;
  TaskSum sum_;
};

/// Reports the least pending task as the bound, and the number of completed tasks as the value.
class ModelReporter final : public ProgressReporter {
 public:
  explicit ModelReporter(Workload workload) : workload_(std::move(workload)) {}

  [[nodiscard]] Bytes abridge_results(const std::vector<SharedBytes>& results, BytesView /*incumbent*/,
                                      std::size_t /*max_size*/) const override {
    TaskSum sum;
    for (const SharedBytes& result : results) {
      sum += decode_task_sum(result.get_view());
    }
    return encode(sum);
  }

  [[nodiscard]] SearchProgress report_progress(const Phase& phase, BytesView result,
                                               ProgressBounds bounds) const override {
    const TaskRange range = workload_.get_phase_range(phase.index);
    return {.bound = std::clamp(bounds.pending_bound, BoundRank{range.begin}, BoundRank{range.end}),
            .value = std::to_string(range.begin + decode_task_sum(result).count)};
  }

 private:
  Workload workload_;
};

}  // namespace

TaskSum compute_task_sum(TaskRange range) {
  return {range.get_size(), get_prefix_checksum(range.end) - get_prefix_checksum(range.begin)};
}

TaskSum decode_task_sum(BytesView bytes) {
  return bytes.empty() ? TaskSum() : Decoder(bytes).read<TaskSum>();
}

TaskSum read_chunk_result(BytesView chunk) {
  Bytes sized_chunk;
  if (chunk.starts_with(static_cast<char>(ChunkKind::bag_and_result))) {
    chunk = sized_chunk = encode(ChunkKind::bag_and_sized_result).append(chunk.substr(1));
  }
  return decode_task_sum(take_chunk_result(chunk));
}

Bytes Workload::emit_solutions(TaskRange range) const {
  Bytes lines;
  if (solution_period > 0 && !is_keyed(range)) {
    const std::uint64_t first_task = (range.begin + solution_period - 1) / solution_period * solution_period;
    for (std::uint64_t task = first_task; task < range.end; task += solution_period) {
      lines += std::to_string(task) + '\n';
    }
  }
  return lines;
}

TaskRange Workload::get_phase_range(std::uint64_t phase_index) const {
  const std::uint64_t begin =
      std::accumulate(phase_task_counts.begin(),
                      phase_task_counts.begin() + static_cast<std::ptrdiff_t>(phase_index), std::uint64_t{0});
  return {begin, begin + phase_task_counts.at(phase_index)};
}

Bytes Workload::encode_chunk(TaskRange range) const {
  return add_padding(
      encode(has_bounds ? ChunkKind::bounded_bag : ChunkKind::bag, range));  // `begin` is the bound.
}

Duration Workload::get_duration(TaskRange range) const {
  return get_prefix_duration(*this, range.end) - get_prefix_duration(*this, range.begin);
}

std::uint64_t Workload::find_running_task(TaskRange range, Duration elapsed) const {
  const Duration prefix = get_prefix_duration(*this, range.begin) + elapsed;
  if (long_task_period == 0) {
    return std::min<std::uint64_t>(range.end, prefix / task_duration);
  }
  const Duration period_duration = get_prefix_duration(*this, long_task_period);
  const auto index_in_period =
      std::min<std::uint64_t>(prefix % period_duration / task_duration, long_task_period - 1);
  return std::min<std::uint64_t>(range.end, prefix / period_duration * long_task_period + index_in_period);
}

std::string Workload::get_expected_result() const {
  TaskSum sum = compute_task_sum(get_phase_range(phase_task_counts.size() - 1));
  return get_expected_result(sum += compute_task_sum(get_keyed_tasks()));
}

std::string Workload::get_expected_result(TaskSum last_phase_sum) const {
  TaskSum sum = last_phase_sum;
  for (std::size_t index = 0; shares_inputs && index + 1 < phase_task_counts.size(); ++index) {
    sum += compute_task_sum(get_phase_range(index));
    sum += compute_task_sum(get_keyed_tasks());
  }
  return format_result(sum) + std::string(result_padding_size, ' ');
}

void ModelApplication::load_problem(BytesView problem) {
  const auto workload = decode<Workload>(problem);
  phase_task_counts_ = workload.phase_task_counts;
  reporter_ = workload.has_bounds ? std::make_shared<ModelReporter>(workload) : nullptr;
  has_set_up_phases_ = workload.has_set_up_phases;
  has_keys_ = workload.key_count > 0;
  padding_size_ = workload.padding_size;
  input_padding_size_ = workload.input_padding_size;
  result_padding_size_ = workload.result_padding_size;
  shares_inputs_ = workload.shares_inputs;
}

std::unique_ptr<ResultAccumulator> ModelApplication::make_accumulator() const {
  check_property(!phase_task_counts_.empty(), "application interface",
                 "make_accumulator precedes load_problem");
  return std::make_unique<SumAccumulator>(padding_size_);
}

PhaseOutcome ModelApplication::finish_phase(const Phase& phase, BytesView result) const {
  TaskSum total = decode_task_sum(phase.input.get_view());
  total += decode_task_sum(result);
  const bool is_final = phase.index + 1 == phase_task_counts_.size();
  return {is_final, SharedBytes(is_final ? format_result(total) + std::string(result_padding_size_, ' ')
                                         : encode(total) + Bytes(input_padding_size_, '\0'))};
}

PendingValue<PhaseOutcome> ModelApplication::start_finishing_phase(const Phase& phase,
                                                                   const SharedBytes& result) const {
  return make_delayed_value(finish_phase(phase, result.get_view()), padding_size_ > 0);
}

}  // namespace lifeline::detail::simulator
