// Tasks that build a large state in shared objects, for tests and benchmarks of the object layer. Set-up code
// then reads all of it, and throws unless it holds each task's updates exactly once.
#include <algorithm>
#include <chrono>
#include <cmath>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <numeric>
#include <stdexcept>
#include <thread>

namespace {

using Integer = std::uint64_t;
using lifeline::Accumulator;
using lifeline::GlobalRef;

/// Its `combine` uses `cpu_ms` of processor time.
struct SlowSum {
  Integer count = 0;
  Integer cpu_ms = 0;

  void add(Integer addend, Integer combine_ms) {
    count += addend;
    cpu_ms = combine_ms;
  }

  void combine(const SlowSum& other) {
    count += other.count;
    const auto get_cpu_ms = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return static_cast<Integer>((time.tv_sec * 1000) + (time.tv_nsec / 1'000'000));
    };
    for (const Integer end_ms = get_cpu_ms() + other.cpu_ms; get_cpu_ms() < end_ms;) {
    }
  }
};

struct ObjectWorkloadSearch {
  static constexpr Integer updates_per_task = 1000;

  std::string workload = "table";
  Integer key_count = 1'000'000;
  Integer pass_count = 1;
  Integer object_count = 1;
  Integer value_size = 0;
  Integer combine_ms = 0;
  bool is_zipf = false;
  std::string release_file;

  struct Round {
    bool is_filled = false;
  };
  /// The updates of the tasks from `begin` up to `end`.
  struct Task {
    Integer begin = 0;
    Integer end = 0;
  };
  using Result = Integer;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--workload", "histogram, accumulators, table, values or slow-combine", workload);
    arguments.add("--keys", "The number of keys, a multiple of 1000", key_count, updates_per_task);
    arguments.add("--passes", "The number of updates for each key", pass_count, 1);
    arguments.add("--objects", "The number of histograms, over which the keys are divided", object_count, 1);
    arguments.add("--value-size", "The size of an entry of the workload `values`", value_size);
    arguments.add("--combine-ms", "The CPU time of a combine of the workload `slow-combine`", combine_ms);
    arguments.add_flag("--zipf", "Draws the keys from a Zipf distribution", is_zipf);
    arguments.add("--release-file", "After the updates, creates FILE.waiting and waits for this file",
                  release_file);
  }

  [[nodiscard]] Integer get_update_count() const { return key_count * pass_count; }

  /// With a log-uniform draw, the frequency of a key is inversely proportional to it.
  [[nodiscard]] Integer get_key(Integer index) const {
    const double fraction = std::ldexp(static_cast<double>(index * 0x9E3779B97F4A7C15U), -64);
    return (is_zipf ? static_cast<Integer>(std::pow(static_cast<double>(key_count), fraction)) : index) %
           key_count;
  }

  static auto get_histogram(Integer index) {
    return GlobalRef<Accumulator<lifeline::Histogram<Integer>>>("histogram", index);
  }
  static auto get_counter(Integer key) { return GlobalRef<Accumulator<Integer>>("counter", key); }
  static auto get_table() { return GlobalRef<lifeline::Table<Integer, Integer>>("table"); }
  static auto get_values() { return GlobalRef<lifeline::Table<Integer, std::string>>("values"); }
  static auto get_slow_sum() { return GlobalRef<Accumulator<SlowSum>>("slow_sum"); }

  [[nodiscard]] Task make_root(const Round& round) const {
    return round.is_filled ? Task{} : Task{0, get_update_count() / updates_per_task};
  }

  void execute(const Task& task, lifeline::Context<ObjectWorkloadSearch>& context) const {
    if (task.begin == task.end) {
      if (!release_file.empty() && !std::filesystem::exists(release_file)) {
        const std::ofstream marker(release_file + ".waiting");
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
        context.spawn(task);
      }
    } else if (task.end - task.begin > 1) {
      context.spawn({task.begin, std::midpoint(task.begin, task.end)});
      context.spawn({std::midpoint(task.begin, task.end), task.end});
    } else {
      update_objects(task.begin, context);
    }
  }

  void update_objects(Integer task_index, lifeline::Context<ObjectWorkloadSearch>& context) const {
    std::vector<lifeline::Future<Integer>> entries;
    for (Integer index = task_index * updates_per_task; index < (task_index + 1) * updates_per_task;
         ++index) {
      const Integer key = get_key(index);
      if (workload == "histogram") {
        get_histogram(key % object_count).add(context, key);
      } else if (workload == "accumulators") {
        get_counter(key).add(context, 1);
      } else if (workload == "table") {
        entries.push_back(get_table().get_or_insert_async(context, key, ~key));
      }
    }
    for (auto& entry : entries) {
      entry.get_result();
    }
    if (workload == "values") {
      get_values().get_or_insert(context, task_index, std::string(value_size, 'v'));
    } else if (workload == "slow-combine") {
      get_slow_sum().add(context, updates_per_task, combine_ms);
    }
  }

  /// Reads about 1,000 keys of a workload with many objects.
  [[nodiscard]] bool is_state_exact(lifeline::SetupContext& context) const {
    if (workload == "slow-combine") {
      return get_slow_sum().read(context).count == get_update_count();
    }
    if (workload == "values") {
      for (Integer index = 0; index < get_update_count() / updates_per_task; ++index) {
        if (get_values().find(context, index) != std::string(value_size, 'v')) {
          return false;
        }
      }
      return true;
    }
    std::vector<Integer> counts(key_count);
    for (Integer index = 0; index < get_update_count(); ++index) {
      ++counts[get_key(index)];
    }
    if (workload == "histogram") {
      for (Integer index = 0; index < object_count; ++index) {
        for (const auto& [key, count] : get_histogram(index).read(context).counts) {
          counts.at(key) -= count;
        }
      }
      return std::ranges::count(counts, 0) == std::ssize(counts);
    }
    for (Integer key = 0; key < key_count; key += (key_count / 1000) | 1U) {
      if (workload == "table"
              ? get_table().find(context, key) != (counts[key] > 0 ? std::optional(~key) : std::nullopt)
              : get_counter(key).read(context) != counts[key]) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] std::optional<Round> set_up_next_round(const Round& round, const Result& /*result*/,
                                                       lifeline::SetupContext& context) const {
    if (round.is_filled && !is_state_exact(context)) {
      throw std::runtime_error("the objects do not hold each update exactly once");
    }
    return round.is_filled ? std::nullopt : std::optional(Round{.is_filled = true});
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ObjectWorkloadSearch>(argc, argv);
}
