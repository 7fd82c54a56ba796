// Leaves with values at the limits of their types. `--fault` adds one that must fail the job.
#include <chrono>
#include <cmath>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

using lifeline::Accumulator;
using lifeline::GlobalRef;

struct ExactSearch {
  int leaf_count = 0;
  std::string fault;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("leaf_count", "Each leaf takes 5 ms", leaf_count, 1);
    arguments.add("--fault", "sum, map, accumulator or nan", fault);
  }

  struct Task {
    int begin = 0;
    int end = 0;
  };

  struct Result {
    lifeline::Sum128 wide_sum;
    lifeline::Sum<long double> huge_sum;
    lifeline::Maximum<long double> large_value;
    lifeline::Minimum<double> infinite_value;
    lifeline::Sum<> sum;
    lifeline::Histogram<int> counts;
  };

  struct Report {
    Result result;
    lifeline::Minimum<int> least;
    lifeline::Maximum<int> greatest;
  };

  using Least = GlobalRef<Accumulator<lifeline::Minimum<int>>>;
  using Greatest = GlobalRef<Accumulator<lifeline::Maximum<int>>>;

  [[nodiscard]] Task make_root() const { return {0, leaf_count}; }

  void execute(const Task& task, lifeline::Context<ExactSearch>& context) const {
    if (const int middle = (task.begin + task.end) / 2; middle > task.begin) {
      context.spawn({task.begin, middle});
      return context.spawn({middle, task.end});
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    Result& result = context.get_result();
    result.wide_sum.add(UINT64_MAX);
    result.huge_sum.add(std::exp(1000.0L) / (task.begin + 1));
    result.large_value.add((std::int64_t{1} << 60U) + 1);
    result.infinite_value.add(fault == "nan" && task.begin == 7 ? NAN : INFINITY);
    Least("least").add(context, task.begin);
    Greatest("greatest").add(context, task.begin);
    GlobalRef<lifeline::MaximumRecord<std::int64_t>>("incumbent").propose(context, INT64_MAX - 2);

    // Only the total of all leaves overflows, so no worker of a cluster sees it.
    const std::uint64_t share = (UINT64_MAX / static_cast<std::uint64_t>(leaf_count)) + 1;
    result.sum.add(fault == "sum" ? share : 1);
    result.counts.add(0, fault == "map" ? share : 1);
    GlobalRef<Accumulator<std::uint64_t>>("total").add(context, fault == "accumulator" ? share : 1);
  }

  static Report report(const Result& result, lifeline::SetupContext& context) {
    return {result, Least("least").read(context), Greatest("greatest").read(context)};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ExactSearch>(argc, argv);
}
