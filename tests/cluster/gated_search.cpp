// A search of two rounds and five steps, whose tasks and set-up code update the objects that clients use.
// Step S runs once a client has raised the register `gate` above S. Its task adds 1 to the accumulator
// `done`, so a client that reads `done` > S knows that the task has committed. Until then, each attempt adds
// 1 to `attempts`.
//
// `gated-search add JOB_DIRECTORY` is a client that updates the accumulators `weights` and `account/INDEX`.
// With `increment`, it applies an Increment to `counter`.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <lifeline/client.hpp>
#include <lifeline/lifeline.hpp>
#include <map>
#include <numeric>
#include <optional>
#include <string_view>
#include <thread>
#include <vector>

namespace {

using Register = lifeline::GlobalRef<lifeline::Register<std::int64_t>>;
using Total = lifeline::GlobalRef<lifeline::Accumulator<std::int64_t>>;
using WeightMap = std::map<int, double>;
using Weights = lifeline::GlobalRef<lifeline::Accumulator<WeightMap>>;

constexpr int account_count = 16000;  // 250 for each of 64 object shards.
constexpr int last_step = 4;

struct Counter {
  static constexpr std::string_view name = "counter";
  int value = 0;
};

/// The environment stands for a change of the code between two runs.
struct Increment {
  static constexpr std::string_view name = "increment";
  int step = 1;

  int apply(Counter& counter) const {
    counter.value += ::secure_getenv("GATED_SEARCH_DOUBLES_STEP") == nullptr ? step : 2 * step;
    return counter.value;
  }
};

std::vector<int> list_indices(int count) {
  std::vector<int> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

struct GatedSearch {
  using Task = int;
  using Result = std::uint64_t;
  struct Round {
    int index = 0;
  };
  struct Report {
    std::uint64_t step_sum;
    std::int64_t done;
    std::int64_t set_up_count;
  };

  static Round set_up(lifeline::SetupContext& context) {
    WeightMap weights;
    for (const int key : list_indices(1000)) {
      weights[key] = 1e6;
    }
    Weights("weights").add(context, weights);
    for (const char* name : {"limit/0", "limit/1"}) {
      Register(name).create(context, 1000);
    }
    for (const char* name : {"peak", "budget", "set_up_count", "gate"}) {
      Register(name).create(context, 0);
    }
    return {};
  }

  static std::optional<Round> set_up_next_round(const Round& round, const Result& /*result*/,
                                                lifeline::SetupContext& context) {
    if (round.index == 1) {
      return std::nullopt;
    }
    Register("budget").fetch_add(context, 1000);
    Register("set_up_count").fetch_add(context, 1);
    return Round{1};
  }

  static Task make_root(const Round& round) { return round.index; }

  static void execute(const Task& step, lifeline::Context<GatedSearch>& context) {
    if (Register("gate").read(context) <= step) {
      Total("attempts").add(context, 1);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      return context.spawn(step);
    }
    if (step == 0) {
      Register("limit/0").update_min(context, 3);
    } else if (step == 1) {
      Register("peak").update_max(context, 500);
    } else if (step == 2) {
      Register("limit/1").update_min(context, 2);
      while (Register("pause").create(context, 0).read(context) != 0) {
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
    } else if (step == 3) {
      lifeline::run_batch(list_indices(account_count),
                          [&](int index) { return Total("account", index).create_async(context, 100); });
    }
    Total("done").add(context, 1);
    context.add(std::uint64_t{1} << (8U * static_cast<unsigned>(step)));
    if (step != 0 && step != last_step) {
      context.spawn(step + 1);
    }
  }

  static Report report(const Result& result, lifeline::SetupContext& context) {
    return {result, Total("done").read(context), Register("set_up_count").read(context)};
  }
};

void update_accumulators(const char* job_directory) {
  lifeline::Client client({.job_directory = job_directory});
  std::vector<lifeline::Future<void>> futures;
  for (const int index : list_indices(1000)) {
    futures.push_back(Weights("weights").add_async(client, WeightMap{{0, 0.1}}));
    futures.push_back(Total("account", account_count - 1 - index).add_async(client, 5));
  }
  for (auto& future : futures) {
    future.get_result();
  }
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an exception of the client fails the test.
int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == "add") {
    update_accumulators(argv[2]);
    return 0;
  }
  if (argc == 3 && std::string_view(argv[1]) == "increment") {
    lifeline::Client client({.job_directory = argv[2]});
    return lifeline::GlobalRef<Counter>("counter").apply(client, Increment{}) > 0 ? 0 : 1;
  }
  return lifeline::run_main<GatedSearch>(argc, argv);
}
