// A search with much state. Its three rounds fill a table, work, and verify every entry.
// tests/cluster/state_search.py controls the second round through files in a directory.
//
//   working        Created by the tasks of the second round.
//   accelerate     Once it exists, those tasks no longer sleep or update.
//   acknowledged   Each value that a task has stored in the register "clock", after the acknowledgement.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <ranges>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

using Integer = std::uint64_t;

constexpr Integer batch_bytes = Integer{256} << 10U;
constexpr Integer max_batch_entry_count = 1000;
constexpr Integer tasks_per_control_check = 16;

std::atomic<bool> is_accelerated = false;

struct StateSearch {
  enum class Round : std::uint8_t { fill, work, verify };

  struct Task {
    Integer begin = 0;
    Integer end = 0;
  };

  struct Result {
    lifeline::Sum<> index_sum;
    lifeline::Sum<> intact_entry_count;
  };

  std::string control_directory;
  Integer entry_count = 1;
  Integer value_size = 2;
  Integer task_count = 1;
  Integer insertions_per_task = 0;
  bool updates_clock = false;

  lifeline::GlobalRef<lifeline::Table<Integer, std::string>> entries{"entries"};
  lifeline::GlobalRef<lifeline::Register<std::int64_t>> clock{"clock"};
  lifeline::GlobalRef<lifeline::Register<std::int64_t>> work_sum{"work_sum"};

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--control-directory", "The directory of the control files", control_directory);
    arguments.add("--entries", "The number of entries that the first round inserts", entry_count, 1);
    arguments.add("--value-size", "The bytes of each entry's value", value_size);
    arguments.add("--task-count", "The number of tasks of 1 ms in the second round", task_count, 1);
    arguments.add("--insertions-per-task", "Further entries that each of those inserts", insertions_per_task);
    arguments.add_flag("--update-clock", "Each of those also stores the time in a register", updates_clock);
  }

  Round set_up(lifeline::SetupContext& context) const {
    static_cast<void>(clock.create(context, 0));
    return Round::fill;
  }

  [[nodiscard]] Task make_root(Round round) const {
    return {0, round == Round::work ? task_count : entry_count};
  }

  [[nodiscard]] std::string make_value(Integer key) const {
    return std::string(value_size,
                       static_cast<char>(key % 251));  // NOLINT(modernize-return-braced-init-list)
  }

  void insert_entries(Integer begin, Integer end, lifeline::Context<StateSearch>& context) const {
    static_cast<void>(lifeline::run_batch(std::views::iota(begin, end), [&](Integer key) {
      return entries.get_or_insert_async(context, key, make_value(key));
    }));
  }

  void execute(const Task& task, lifeline::Context<StateSearch>& context) const {
    const Round round = context.get_round();
    const Integer batch_size = std::clamp<Integer>(batch_bytes / (value_size + 1), 1, max_batch_entry_count);
    if (task.end - task.begin > (round == Round::work ? 1 : batch_size)) {
      const Integer middle = task.begin + ((task.end - task.begin) / 2);
      context.spawn({task.begin, middle});
      context.spawn({middle, task.end});
    } else if (round == Round::fill) {
      insert_entries(task.begin, task.end, context);
    } else if (round == Round::work) {
      run_work_task(task.begin, context);
    } else {
      Integer key = task.begin;
      for (const auto& value : entries.find_all(context, std::views::iota(task.begin, task.end))) {
        context.add({{0}, {value == make_value(key++) ? Integer{1} : Integer{0}}});
      }
    }
  }

  void run_work_task(Integer index, lifeline::Context<StateSearch>& context) const {
    context.add({{index}, {0}});
    if (is_accelerated) {
      return;
    }
    const std::filesystem::path directory(control_directory);
    thread_local Integer executed_count = 0;
    if (executed_count++ % tasks_per_control_check == 0) {
      std::ofstream(directory / "working", std::ios::app).close();
      is_accelerated = std::filesystem::exists(directory / "accelerate");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    const Integer first_key = entry_count + (index * insertions_per_task);
    insert_entries(first_key, first_key + insertions_per_task, context);
    if (updates_clock) {
      const std::int64_t time_ns = std::chrono::steady_clock::now().time_since_epoch().count();
      clock.update_max(context, time_ns);
      std::ofstream(directory / "acknowledged", std::ios::app) << std::to_string(time_ns) + '\n';
    }
  }

  std::optional<Round> set_up_next_round(Round round, const Result& result,
                                         lifeline::SetupContext& context) const {
    if (round == Round::work) {
      static_cast<void>(work_sum.create(context, static_cast<std::int64_t>(result.index_sum.value)));
    }
    return round == Round::verify ? std::nullopt
                                  : std::optional(round == Round::fill ? Round::work : Round::verify);
  }

  [[nodiscard]] std::vector<Integer> report(Round /*round*/, const Result& result,
                                            lifeline::SetupContext& context) const {
    return {static_cast<Integer>(work_sum.read(context)), result.intact_entry_count.value};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<StateSearch>(argc, argv);
}
