// Neither a large result nor a slow `make_search` of a running instance delays the lines of other instances.
#include "instances/instance_report.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "instances/dispatching_program.hpp"
#include "lifeline/skeletons.hpp"

namespace lifeline::detail {
namespace {

using testing::HasSubstr;

constexpr std::size_t max_report_size = std::size_t{4} << 20U;

std::atomic<int> construction_count = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

/// No report combines its results, so they can be any bytes.
struct Counters {
  using Task = int;
  using Result = std::uint64_t;

  static Task make_root() { return 0; }
  static void execute(Task /*task*/, Context<Counters>& /*context*/) {}
};

struct SlowSpace {
  using Value = int;
  using State = int;
  static constexpr Goal goal = Goal::minimize;

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }
  [[nodiscard]] auto make_search() const {
    ++construction_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    return BranchAndBound(*this);
  }
  static State make_root() { return 0; }
  static bool make_next_child(State& /*parent*/, State& /*child*/) { return false; }
  static Value get_bound(State /*state*/) { return 0; }
  static std::optional<Value> get_value(State /*state*/) { return 0; }
  static int get_witness(State /*state*/) { return 0; }
};

template <typename Problem>
std::shared_ptr<const ProgressReporter> make_reporter(InstanceIndex instance_count) {
  InstanceList list;
  for (InstanceIndex index = 0; index < instance_count; ++index) {
    list.add_problem(encode(Problem{}));
  }
  const std::shared_ptr<Program> program = add_instance_support(make_program<Problem>());
  program->load_problem(list.encode_list());
  return program->find_progress_reporter();
}

InstanceResult make_result(std::size_t size, bool has_ended) {
  InstanceResult result{.results = {.parts = {Bytes(size, 'x')}}};
  if (has_ended) {
    result.ledger.subtract_token(root_ledger_entry);
  }
  return result;
}

InstanceReport abridge_report(const ProgressReporter& reporter, const InstanceResults& results,
                              const Bytes& feedback) {
  const Bytes node_report = reporter.abridge_results(
      {SharedBytes(results.encode_results()), SharedBytes(feedback)}, {}, max_report_size);
  return InstanceReport::decode_report(
      reporter.abridge_results({SharedBytes(node_report), SharedBytes(feedback)}, {}, max_report_size));
}

TEST(InstanceReport, HasALargeResultOnlyOnceItsInstanceHasEnded) {
  const std::shared_ptr<const ProgressReporter> reporter = make_reporter<Counters>(4);
  const std::string line = R"({"index":3})";
  const InstanceResults results{.instances = {{0, make_result(3 << 20, false)},
                                              {1, make_result(1 << 20, false)},
                                              {2, make_result(5 << 20, true)},
                                              {3, {.line = line}}}};
  const Bytes first_report = abridge_report(*reporter, results, {}).encode_report();
  EXPECT_LT(first_report.size(), 1000U);
  const SearchProgress progress = reporter->report_progress({}, first_report, {});
  EXPECT_EQ(progress.ended_instances, "[" + line + "]");
  EXPECT_THAT(progress.instances, HasSubstr(R"("ended_count":2)"));

  const InstanceReport second_report = abridge_report(
      *reporter, results, encode_report_feedback({false, false, false, true}, progress.instances));
  EXPECT_THAT(second_report.omitted_sizes, testing::ElementsAre(testing::Key(0), testing::Key(1)));
  EXPECT_EQ(second_report.results.instances.at(2).results.parts.at(0).size(), 5U << 20U);
  EXPECT_FALSE(second_report.results.instances.contains(3));
}

TEST(InstanceReport, SlowSearchIsNotConstructedForEachRunningInstance) {
  constexpr InstanceIndex instance_count = 20;
  InstanceResults results;
  for (InstanceIndex index = 0; index < instance_count; ++index) {
    results.instances[index].task_count = 1;
  }
  const std::shared_ptr<const ProgressReporter> reporter = make_reporter<SlowSpace>(instance_count);
  construction_count = 0;
  EXPECT_THAT(reporter->report_progress({}, results.encode_results(), {}).instances,
              HasSubstr(R"({"index":19,"task_count":1})"));
  EXPECT_GE(construction_count, 1);
  EXPECT_LE(construction_count, 5);
}

}  // namespace
}  // namespace lifeline::detail
