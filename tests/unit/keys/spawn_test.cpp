#include <gmock/gmock.h>

#include <lifeline/lifeline.hpp>
#include <random>
#include <thread>

#include "program/repeating_program.hpp"
#include "program/tree_sampler.hpp"

namespace lifeline::detail {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// One search type for all tests, which keeps the compile time short. The root task is -1.
struct ScriptedSearch {
  using Task = std::int64_t;
  using Result = std::uint64_t;
  using Script = std::function<void(Task, Context<ScriptedSearch>&)>;

  static inline Script script;  // NOLINT(*-avoid-non-const-global-variables)

  static Task make_root() { return -1; }
  static void execute(Task task, Context<ScriptedSearch>& context) { script(task, context); }
};

std::shared_ptr<Program> load_script(ScriptedSearch::Script script) {
  ScriptedSearch::script = std::move(script);
  std::shared_ptr<Program> program = make_program<ScriptedSearch>();
  program->load_problem(encode(ScriptedSearch{}));
  return program;
}

/// Returns the tasks that run if the root task calls `spawn_tasks`.
std::multiset<std::int64_t> run_spawned_tasks(
    const std::function<void(Context<ScriptedSearch>&)>& spawn_tasks) {
  std::multiset<std::int64_t> tasks;
  run_sequential(*load_script([&](std::int64_t task, auto& context) {
    if (task < 0) {
      spawn_tasks(context);
    } else {
      tasks.insert(task);
    }
  }));
  return tasks;
}

TEST(SpawnUnique, RunsEachStateOfACyclicGraphOnce) {
  const auto program = load_script([](std::int64_t task, auto& context) {
    context.add(task < 0 ? 0 : task);
    for (const std::int64_t next : {task + 1, 3 * (task + 1), task / 2}) {
      context.spawn_unique(next % 100'000, next % 100'000);
    }
  });
  EXPECT_EQ(run_sequential(*program).result_json, "4999950000");
  for (const RollbackScope scope : {RollbackScope::task, RollbackScope::round}) {
    EXPECT_EQ(run_sequential(RepeatingProgram(*program, scope)).result_json, "4999950000");
  }
}

TEST(SpawnUnique, TreatsEqualValuesAsOneKey) {
  EXPECT_THAT(run_spawned_tasks([](auto& context) {
                context.spawn_unique(-5, 1);
                context.spawn_unique(std::int64_t{-5}, 1);
                context.spawn_unique("a key of some length", 2);
                context.spawn_unique(std::string("a key of some length"), 2);
                context.spawn_unique(std::pair(0.0, 1), 3);
                context.spawn_unique(std::pair(-0.0, 1), 3);
                context.spawn_unique(4U, 4);
                context.spawn_unique(std::uint8_t{4}, 4);
                context.spawn_unique(std::array<std::int64_t, 2>{5, 0}, 5);
                context.spawn_unique(std::array<std::int64_t, 2>{5, 1}, 5);
              }),
              testing::ElementsAre(1, 2, 3, 4, 5, 5));
}

TEST(SpawnIfBetter, RunsOnlyTasksThatLowerTheCost) {
  EXPECT_THAT(run_spawned_tasks([](auto& context) {
                context.spawn_if_better(7, 5, 1);
                context.spawn_if_better(7, 5.0, 2);
                context.spawn_if_better(7, 6U, 3);
                context.spawn_if_better(7, -4.5, 4);
                context.spawn_unique(7, 5);
              }),
              testing::ElementsAre(1, 4, 5));
}

TEST(SpawnUnique, RefusesNan) {
  EXPECT_THAT([] { run_spawned_tasks([](auto& context) { context.spawn_unique(std::nan(""), 0); }); },
              ThrowsMessage<std::domain_error>(HasSubstr("the key of spawn_unique")));
}

TEST(RepeatedSpawns, MustHaveTheSameKeysCostsAndTasks) {
  for (const std::string part : {"key", "cost", "task"}) {
    int execution_count = 0;
    const auto program = load_script([&](std::int64_t task, auto& context) {
      if (task < 0) {
        ++execution_count;
        const auto choose_value = [&](const char* name) { return part == name ? execution_count : 0; };
        context.spawn_if_better(choose_value("key"), choose_value("cost"), choose_value("task"));
      }
    });
    EXPECT_THAT([&] { run_sequential(RepeatingProgram(*program, RollbackScope::task)); },
                ThrowsMessage<std::runtime_error>(HasSubstr("with another " + part)));
  }
}

constexpr std::int64_t plain_state_count = 200;

/// Each plain state spawns the next two, and a keyed task that counts 1.
void expand_state(std::int64_t state, std::int64_t key, Context<ScriptedSearch>& context) {
  if (state == plain_state_count) {
    return context.add(1);
  }
  context.spawn_unique(key, plain_state_count);
  for (std::int64_t next = state + 1; next < std::min(state + 3, plain_state_count); ++next) {
    context.spawn(next);
  }
}

TEST(RepeatedSpawns, MayFollowTasksThatACachePrunes) {
  const auto program = load_script([](std::int64_t task, auto& context) {
    if (task == plain_state_count || Cache<std::int64_t, int>("visited").update_min(context, task, 0)) {
      expand_state(task, task, context);
    }
  });
  EXPECT_EQ(run_sequential(RepeatingProgram(*program, RollbackScope::task)).result_json, "201");
}

TEST(RepeatedSpawns, MayFollowTasksThatATablePrunes) {
  constexpr std::int64_t parent_count = 100;
  // The child of a parent adds nothing to the result, and from the 20th parent on a table records that.
  const auto program = load_script([](std::int64_t task, auto& context) {
    const GlobalRef<Table<std::int64_t, int>> subtree_results("subtree_results");
    if (task < 0) {
      for (std::int64_t parent = parent_count - 1; parent >= 0; --parent) {
        context.spawn(parent);
      }
    } else if (task < parent_count) {
      context.spawn_unique(task, 2 * parent_count);
      if (!subtree_results.find(context, task)) {
        context.spawn(parent_count + task);
      }
    } else if (task == 2 * parent_count) {
      context.add(1);
    } else if (task >= parent_count + 20) {
      subtree_results.get_or_insert(context, task - parent_count, 0);
    }
  });
  EXPECT_EQ(run_sequential(RepeatingProgram(*program, RollbackScope::task)).result_json, "100");
}

TEST(RepeatedSpawns, MustHaveTheSameKeysInASearchWithACache) {
  std::int64_t varying_key = plain_state_count;
  const auto program = load_script([&](std::int64_t task, auto& context) {
    if (Cache<std::int64_t, int>("visited").update_min(context, task, 0)) {
      expand_state(task, task % 50 == 20 || task % 50 == 21 ? ++varying_key : task, context);
    }
  });
  EXPECT_THAT([&] { run_sequential(RepeatingProgram(*program, RollbackScope::task)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("with another key")));
}

/// As in a skeleton, its proposals outlive a rollback.
struct CopiedWitness {
  using CopiedBeforePruning = void;
};
using Incumbent = GlobalRef<MaximumRecord<int, CopiedWitness>>;

TEST(RepeatedSpawns, MustHaveTheSameKeysInATaskThatImprovesAnIncumbent) {
  int execution_count = 0;
  const auto program = load_script([&](std::int64_t task, auto& context) {
    if (task < 0) {
      Incumbent("best").propose(context, 1);
      context.spawn_unique(++execution_count, 0);
    }
  });
  EXPECT_THAT([&] { run_sequential(RepeatingProgram(*program, RollbackScope::task)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("with another key")));
}

TEST(RepeatedSpawns, MayFollowTasksThatAnIncumbentPrunes) {
  // The chain of the states below 100 ends with a proposal that prunes them. State 100 is next in the bag.
  const auto program = load_script([](std::int64_t task, auto& context) {
    const Incumbent best("best");
    if (task < 0) {
      context.spawn(100);
      context.spawn(0);
    } else if (task == 99) {
      best.propose(context, 1);
    } else if (task < plain_state_count && (task >= 100 || best.get_cached_bound(context) < 1)) {
      context.add(task >= 100 ? 1 : 0);
      context.spawn_unique(task, plain_state_count);
      context.spawn(task + 1);
    }
  });
  for (const RollbackScope scope : {RollbackScope::task, RollbackScope::single_task}) {
    EXPECT_EQ(run_sequential(RepeatingProgram(*program, scope)).result_json, "100");
  }
}

TEST(RepeatedSpawns, MayOmitRecordsWhichThenStillRun) {
  int execution_count = 0;
  const auto program = load_script([&](std::int64_t task, auto& context) {
    context.add(1);
    if (task < 0) {
      context.spawn_unique(1, 1);
      if (++execution_count == 1) {
        context.spawn_unique(2, 2);
      }
    }
  });
  EXPECT_EQ(run_sequential(RepeatingProgram(*program, RollbackScope::task)).result_json, "3");
}

TEST(RepeatedRound, EndsIfItsTasksWaitToReadTheirAdds) {
  const auto program = load_script([](std::int64_t /*task*/, auto& context) {
    const GlobalRef<Accumulator<std::uint64_t>> sample_count("sample_count");
    if (sample_count.read(context) > 0) {
      return context.add(1);
    }
    sample_count.add(context, 1);
    context.spawn(0);
  });
  EXPECT_EQ(run_sequential(RepeatingProgram(*program, RollbackScope::round)).result_json, "1");
}

TEST(RepeatedRound, IsCompleteIfItsAddingTasksAreSlow) {
  constexpr std::int64_t chain_length = 10'000;
  const auto program = load_script([](std::int64_t task, auto& context) {
    const GlobalRef<Table<int, bool>> solved_marks("solved");
    if (task < 0) {
      if (solved_marks.find(context, 0)) {
        return context.add(1);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(5100));
    }
    GlobalRef<Accumulator<std::uint64_t>>("task_count").add(context, 1);
    if (task < chain_length) {
      context.spawn(task + 1);
    } else {
      solved_marks.get_or_insert(context, 0, true);
    }
  });
  const RollbackBudget budget([](std::uint64_t /*phase_index*/) { return chain_length + 2; });
  EXPECT_EQ(
      run_sequential(RepeatingProgram(*program, RollbackScope::round, std::nullopt, budget)).result_json,
      "1");
}

TEST(RepeatedRound, HasASeparateBudgetForEachPhase) {
  RollbackBudget budget([](std::uint64_t phase_index) { return phase_index == 0 ? 100 : 1000; });
  budget.add_tasks(0, 200);
  EXPECT_TRUE(budget.is_exhausted(0));
  budget.add_tasks(1, 1999);
  EXPECT_FALSE(budget.is_exhausted(1));
  budget.add_tasks(1, 1);
  EXPECT_TRUE(budget.is_exhausted(1));
}

TEST(TreeSampler, GivesNoEstimateForAClosure) {
  const auto program = load_script([](std::int64_t /*task*/, auto& context) { context.spawn_unique(0, 0); });
  std::mt19937_64 random;
  TreeSampler sampler(*program, {.chunks = {SharedBytes()}, .population_size = 8}, random);
  EXPECT_TRUE(sampler.run_tasks([] { return true; }));
  EXPECT_EQ(sampler.get_task_count(), std::nullopt);
}

}  // namespace
}  // namespace lifeline::detail
