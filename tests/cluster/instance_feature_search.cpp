// Counts the tasks of a complete binary tree whose leaves use one feature of the library.
#include <filesystem>
#include <lifeline/lifeline.hpp>
#include <thread>

namespace {

/// Returns true only for the first `leaf_index` of the job. The chunk of a fixed leaf could wait behind
/// others that never end.
bool claim_finish(std::uint64_t leaf_index) {
  std::error_code error;
  std::filesystem::create_symlink(std::to_string(leaf_index), "finishing-leaf", error);
  return std::filesystem::read_symlink("finishing-leaf") == std::to_string(leaf_index);
}

struct FeatureSearch {
  struct Task {
    int depth = 0;
    std::uint64_t index = 0;
  };

  struct Result {
    lifeline::Sum<std::uint64_t> task_count;
    lifeline::Maximum<int> cached_bound;
  };

  int depth = 0;
  int proposed_value = 0;
  std::string feature;
  lifeline::InputFile input;
  lifeline::GlobalRef<lifeline::MaximumRecord<int>> record{"record"};

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("depth", "The depth of the leaves", depth, 0, 60);
    arguments.add("--feature", "finish, leave, memory, record, read, accumulator, cache or key", feature);
    arguments.add("--instances", "The value to propose, under the name of an option of the runtime",
                  proposed_value);
    arguments.add("--input", "An unused file", input);
  }

  static Task make_root() { return {}; }

  void execute(const Task& task, lifeline::Context<FeatureSearch>& context) const {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
    context.get_result().task_count.add(1);
    if (feature == "leave" && std::filesystem::remove("wait-for-notice")) {
      while (!context.is_leaving()) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
      throw std::runtime_error("the solver was interrupted");
    }
    if (feature == "memory" && std::filesystem::remove("exhaust-memory")) {
      throw std::bad_alloc();
    }
    if (task.depth < depth) {
      context.spawn({task.depth + 1, (2 * task.index) + 1});
      context.spawn({task.depth + 1, 2 * task.index});
    } else if (feature == "finish" && task.index % 512 == 500 && claim_finish(task.index)) {
      context.finish();
    } else if (feature == "record") {
      record.propose(context, proposed_value);
      context.get_result().cached_bound.add(record.get_cached_bound(context));
    } else if (feature == "key") {
      context.spawn_unique(task.index, task);
    } else if (feature == "accumulator") {
      lifeline::GlobalRef<lifeline::Accumulator<int>>("sum").add(context, 1);
    } else {
      use_feature_and_ignore_errors(context);
    }
  }

  void use_feature_and_ignore_errors(lifeline::Context<FeatureSearch>& context) const try {
    if (feature == "read") {
      std::ignore = lifeline::GlobalRef<lifeline::Register<int>>("register").read(context);
    } else if (feature == "cache") {
      lifeline::Cache<int, int>("cache").insert(context, 1, 1);
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): that must not hide the refusal.
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<FeatureSearch>(argc, argv);
}
