// A job that hosts objects until its stop file exists. With a history directory, its tasks operate on the
// integers of object_history.hpp while the start file exists.
#include <filesystem>
#include <lifeline/lifeline.hpp>
#include <thread>

#include "object_history.hpp"

namespace {

struct ObjectHost {
  std::string stop_file;
  std::string start_file;
  std::string history_directory;
  std::uint32_t object_count = 1;
  std::size_t batch_size = 64;
  bool calls_update_min = false;

  struct Task {
    bool is_root = true;
  };
  using Result = std::uint64_t;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--stop-file", "The job ends once this file exists", stop_file);
    arguments.add("--start-file", "Tasks operate on the integers while this file exists", start_file);
    arguments.add("--history", "The directory for the tasks' histories", history_directory);
    arguments.add("--objects", "The number of integers", object_count, 1);
    arguments.add("--batch-size", "The number of concurrent operations of a task", batch_size, 1);
    arguments.add_flag("--update-min", "Tasks also lower the integers that clients write", calls_update_min);
  }

  static Task make_root() { return {}; }

  /// No repetition of a task has the same operands. So after a rollback, an `update_min` would block the
  /// later writes of its object (R220).
  std::vector<object_history::Entry> draw_entries(object_history::Recorder& recorder) const {
    using Kind = object_history::Entry::Kind;
    std::vector<object_history::Entry> entries = recorder.draw_entries(batch_size, {Kind::update_max});
    for (object_history::Entry& entry : entries) {
      entry.kind = entry.kind == Kind::update_min && !calls_update_min ? Kind::read : entry.kind;
    }
    return entries;
  }

  void execute(const Task& task, lifeline::Context<ObjectHost>& context) const {
    if (task.is_root) {
      context.add(1);
      const lifeline::GlobalRef<lifeline::MaximumRecord<int, std::vector<int>>> incumbent("incumbent");
      incumbent.propose(context, 7, {1, 2});
      for (int count = 0; count < 64; ++count) {
        context.spawn({.is_root = false});
      }
    } else if (!std::filesystem::exists(stop_file)) {
      if (std::filesystem::exists(start_file)) {
        thread_local object_history::Recorder recorder(history_directory, object_count);
        auto batch = recorder.start_batch(context, draw_entries(recorder));
        recorder.finish_batch(batch);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      context.spawn(task);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ObjectHost>(argc, argv);
}
