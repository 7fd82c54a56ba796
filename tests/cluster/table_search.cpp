// Rounds whose tasks read random entries of a Table, and fail on a wrong one. Each table is filled in one
// round, read in the next two, and then destroyed, so that the next has other values under the same keys.
//
// With --control, each reading task repeats itself until that file exists.
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <numeric>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

template <bool IsThreadSafe>
struct TableSearch {
  static constexpr bool is_thread_safe = IsThreadSafe;
  using Context = lifeline::Context<TableSearch>;
  using Result = lifeline::Sum<>;
  static constexpr std::uint64_t rounds_per_table = 3;
  static constexpr std::uint64_t keys_per_task = 64;

  struct Task {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };
  struct Round {
    std::uint64_t index = 0;
    std::uint64_t key_count = 0;  ///< Of the earlier rounds.
  };

  std::uint64_t key_count = 20'000;
  std::uint64_t value_size = 0;
  std::uint64_t table_count = 1;
  std::uint64_t sleep_us = 0;
  bool is_batched = false;
  std::string control_path;
  lifeline::GlobalRef<lifeline::Table<std::uint64_t, std::string>> table{"table"};

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--key-count", "Entries of a table, and reads of a round", key_count, 1);
    arguments.add("--value-size", "Further bytes of an entry", value_size);
    arguments.add("--table-count", "Number of tables", table_count, 1);
    arguments.add("--sleep-us", "Duration of a reading task", sleep_us);
    arguments.add_flag("--batch-reads", "A task starts all its reads before it waits for one", is_batched);
    arguments.add("--control", "The file that ends the repetition of the reading tasks", control_path);
  }

  [[nodiscard]] Task make_root() const { return {0, key_count}; }

  [[nodiscard]] std::string make_value(std::uint64_t key, const Context& context) const {
    return std::to_string(context.get_round().index / rounds_per_table) + std::string(value_size + 1, ' ') +
           std::to_string(key);
  }

  void execute(const Task& task, Context& context) const {
    if (task.end - task.begin > keys_per_task) {
      const std::uint64_t middle = std::midpoint(task.begin, task.end);
      context.spawn({task.begin, middle});
      context.spawn({middle, task.end});
      return;
    }
    std::vector<std::uint64_t> keys(task.end - task.begin);
    std::iota(keys.begin(), keys.end(), task.begin);
    if (context.get_round().index % rounds_per_table == 0) {
      const std::vector<std::string> entries = lifeline::run_batch(keys, [&](std::uint64_t key) {
        return table.get_or_insert_async(context, key, make_value(key, context));
      });
      check_entry(keys.back(), entries.back(), context);
    } else if (!read_entries(keys, context)) {
      return context.spawn(task);
    }
    context.add({keys.size()});
  }

  /// Returns false if the task must be repeated.
  bool read_entries(const std::vector<std::uint64_t>& indices, Context& context) const {
    const auto salt = static_cast<std::uint64_t>(std::chrono::steady_clock::now().time_since_epoch().count());
    const auto get_key = [&](std::uint64_t index) {
      return ((index + salt) * 0x9E3779B97F4A7C15U >> 20U) % key_count;
    };
    if (is_batched) {
      const auto entries = lifeline::run_batch(
          indices, [&](std::uint64_t index) { return table.find_async(context, get_key(index)); });
      for (std::size_t offset = 0; offset < indices.size(); ++offset) {
        check_entry(get_key(indices[offset]), entries[offset], context);
      }
    } else {
      for (const std::uint64_t index : indices) {
        const std::uint64_t key = get_key(index);
        check_entry(key,
                    index % 2 == 0 ? table.find(context, key) : table.find_async(context, key).get_result(),
                    context);
      }
    }
    std::this_thread::sleep_for(std::chrono::microseconds(sleep_us));
    return control_path.empty() || std::filesystem::exists(control_path);
  }

  void check_entry(std::uint64_t key, const std::optional<std::string>& entry, const Context& context) const {
    if (entry != make_value(key, context)) {
      throw std::runtime_error("key " + std::to_string(key) + " has the entry " + entry.value_or("(none)"));
    }
  }

  std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                         lifeline::SetupContext& context) const {
    const Round next{round.index + 1, round.key_count + result.value};
    if (next.index % rounds_per_table == 0) {
      table.destroy(context);
    }
    return next.index < table_count * rounds_per_table ? std::optional(next) : std::nullopt;
  }

  [[nodiscard]] static std::uint64_t report(const Round& round, const Result& result) {
    return round.key_count + result.value;
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (std::getenv("LIFELINE_TEST_WORKER_PROCESSES") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
    return lifeline::run_main<TableSearch<false>>(argc, argv);
  }
  return lifeline::run_main<TableSearch<true>>(argc, argv);
}
