// A search with adjustable task durations, tree shape, result size and round count.
#include <unistd.h>

#include <chrono>
#include <cmath>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <thread>
#include <unordered_map>

#include "cpu_time.hpp"
#include "mix_bits.hpp"

namespace {

struct SyntheticSearch {
  std::uint64_t task_count = 1'000'000;
  std::uint64_t task_ns = 0;
  std::uint64_t long_task_period = 0;
  std::uint64_t long_task_ns = 0;
  std::uint64_t child_count = 2;
  bool is_deep = false;
  bool is_chain = false;
  bool sleeps = false;
  std::uint64_t key_count = 0;
  bool has_zipf_keys = false;
  bool has_string_keys = false;
  bool lists_indices = false;
  std::uint64_t round_count = 1;
  std::string trace_path;

  /// The task with index `first_index`, and the root of the next `size` - 1 tasks.
  struct Task {
    std::uint64_t first_index, size;
  };
  struct IndexList {
    std::vector<std::uint64_t> values;

    void combine(const IndexList& other) {
      values.insert(values.end(), other.values.begin(), other.values.end());
    }
  };
  struct Result {
    lifeline::WrappingSum<> index_sum;
    std::unordered_map<std::uint64_t, std::uint64_t> counts;
    std::map<std::string, std::uint64_t> string_counts;
    IndexList indices;
  };
  struct Report {
    std::uint64_t index_sum, key_count, total_count;
    std::vector<std::uint64_t> indices;
  };
  using Round = std::uint64_t;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--task-count", "Tasks per round", task_count, 1);
    arguments.add("--task-ns", "Duration of a task; 0 for none", task_ns);
    arguments.add("--long-task-period", "One in this many tasks is long; 0 for none", long_task_period);
    arguments.add("--long-task-ns", "Duration of a long task", long_task_ns);
    arguments.add("--child-count", "Maximum number of children of a task", child_count, 1);
    arguments.add_flag("--deep", "Draw subtree sizes as in a critical binomial tree", is_deep);
    arguments.add_flag("--chain", "Each inner task takes no time, and spawns the next and one leaf",
                       is_chain);
    arguments.add_flag("--sleep", "Short tasks sleep, so that one host can run many nodes", sleeps);
    arguments.add("--key-count", "Keys of the map in the result; 0 for none", key_count);
    arguments.add_flag("--zipf-keys", "Draw key k with a probability proportional to 1/k", has_zipf_keys);
    arguments.add_flag("--string-keys", "Use a std::map with string keys", has_string_keys);
    arguments.add_flag("--list-indices", "Report the index of every task", lists_indices);
    arguments.add("--round-count", "Number of rounds", round_count, 1);
    arguments.add("--trace-file", "Each task appends its index, the process id and the monotonic time in ns",
                  trace_path);
  }

  [[nodiscard]] Task make_root() const { return {0, task_count}; }

  void execute(const Task& task, lifeline::Context<SyntheticSearch>& context) const {
    const std::uint64_t hash = mix_bits(task.first_index + 1);
    if (!trace_path.empty()) {
      trace_task(task.first_index);
    }
    if (long_task_period > 0 && task.first_index % long_task_period == long_task_period - 1) {
      uts::spin_for(std::chrono::nanoseconds(long_task_ns));
    } else if (sleeps) {
      std::this_thread::sleep_for(std::chrono::nanoseconds(task_ns));
    } else if (task_ns > 0 && (!is_chain || task.size == 1)) {
      uts::spin_for(std::chrono::nanoseconds(task_ns));
    }
    context.get_result().index_sum.add(task.first_index);
    if (key_count > 0) {
      count_key(hash, context.get_result());
    }
    if (lists_indices) {
      context.get_result().indices.values.push_back(task.first_index);
    }
    Task rest{task.first_index + 1, task.size - 1};
    for (std::uint64_t remaining_count = child_count; rest.size > 0; --remaining_count) {
      const std::uint64_t size = draw_subtree_size(rest.size, remaining_count, hash);
      context.spawn({rest.first_index, size});
      rest = {rest.first_index + size, rest.size - size};
    }
  }

  [[gnu::noinline]] void count_key(std::uint64_t hash, Result& result) const {
    const double uniform = static_cast<double>(hash >> 11U) * 0x1p-53;
    const std::uint64_t key =
        has_zipf_keys ? static_cast<std::uint64_t>(std::pow(key_count, uniform)) : hash % key_count;
    if (has_string_keys) {
      ++result.string_counts["configuration-" + std::to_string(key)];
    } else {
      ++result.counts[key];
    }
  }

  [[gnu::noinline]] void trace_task(std::uint64_t index) const {
    const std::chrono::nanoseconds time = std::chrono::steady_clock::now().time_since_epoch();
    std::ofstream(trace_path, std::ios::app) << index << ' ' << getpid() << ' ' << time.count() << '\n';
  }

  [[nodiscard]] std::uint64_t draw_subtree_size(std::uint64_t total_size, std::uint64_t subtree_count,
                                                std::uint64_t hash) const {
    if (is_chain && subtree_count > 1) {
      return std::max<std::uint64_t>(total_size - 1, 1);
    }
    if (!is_deep || subtree_count == 1) {
      return (total_size + subtree_count - 1) / subtree_count;
    }
    // A size exceeds n with probability n^(-1/2).
    const double uniform = static_cast<double>((hash >> 40U) + 1) / static_cast<double>(1U << 24U);
    const std::uint64_t size =
        std::min(static_cast<std::uint64_t>(1 / (uniform * uniform)), (total_size + 1) / 2);
    return hash % 2 == 0 ? size : std::max<std::uint64_t>(total_size - size, 1);
  }

  std::optional<Round> set_up_next_round(Round round, const Result& /*result*/,
                                         lifeline::SetupContext& /*context*/) const {
    return round + 1 < round_count ? std::optional(round + 1) : std::nullopt;
  }

  static Report report(const Result& result) {
    Report summary{result.index_sum.value, result.counts.size() + result.string_counts.size(), 0,
                   result.indices.values};
    for (const auto& [key, count] : result.counts) {
      summary.total_count += count;
    }
    for (const auto& [key, count] : result.string_counts) {
      summary.total_count += count;
    }
    std::ranges::sort(summary.indices);
    return summary;
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<SyntheticSearch>(argc, argv);
}
