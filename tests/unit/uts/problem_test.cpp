#include "problem.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "cpu_time.hpp"
#include "lifeline/lifeline.hpp"

namespace uts {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

lifeline::detail::SequentialOutcome run_search(const std::string& flags) {
  const auto program = lifeline::detail::make_program<Problem>();
  const auto descriptions = program->describe_arguments();
  lifeline::detail::ArgumentValues values(descriptions.size());
  std::istringstream words(flags);
  for (std::string name, value; words >> name >> value;) {
    values.at(std::ranges::find(descriptions, name, &lifeline::detail::ArgumentDescription::name) -
              descriptions.begin()) = value;
  }
  program->load_problem(program->parse_problem(values));
  return lifeline::detail::run_sequential(*program);
}

struct TreeCase {
  std::string name;
  std::string flags;
  TreeReport expected;
};

void PrintTo(const TreeCase& tree_case, std::ostream* stream) {
  *stream << tree_case.name;
}

// The results are those of the reference benchmark's generator. deep_chain's is from Python's hashlib.
const std::vector<TreeCase> tree_cases = {
    {"T1", "--tree T1", {4130071, 3305118, 10, "1b0607dd20722ac1"}},
    {"T2", "--tree T2", {4117769, 2342762, 81, "0553baba3a48f456"}},
    {"T3", "--tree T3", {4112897, 3599034, 1572, "30cc16e1abec82e3"}},
    {"T4", "--tree T4", {4132453, 3108986, 134, "31735de120b0350a"}},
    {"T5", "--tree T5", {4147582, 2181318, 20, "90bffdeedc162e78"}},
    {"defaults", "-r 0", {1732, 1050, 6, "c1875b96cf736198"}},
    {"power_law", "-a 1 -d 12 -b 5 -r 19", {65633, 33244, 36, "832e4776d597415f"}},
    {"power_law_depth_1", "-a 1 -d 1 -b 30 -r 19", {1390, 1352, 2, "8bb65aa91f3a73d2"}},
    {"linear_depth_0", "-a 0 -d 0 -b 30 -r 19", {38, 37, 1, "9f6c1d0e47573dca"}},
    {"cyclic_depth_0", "-a 2 -d 0 -b 30 -r 19", {38, 37, 1, "9f6c1d0e47573dca"}},
    {"cyclic", "-a 2 -d 5 -b 3.5 -r 19", {535, 314, 26, "64f47f169c118b6b"}},
    {"geometric_child_limit", "-a 3 -d 2 -b 500 -r 19", {9203, 9102, 2, "891185bbd3993513"}},
    {"critical_geometric", "-a 3 -d 200 -b 1 -r 19", {128, 67, 21, "5d4304db873c0c4b"}},
    {"more_depths_than_tables", "-a 0 -d 40000 -b 1 -r 19", {128, 67, 21, "5d4304db873c0c4b"}},
    {"hybrid_fractional_depth", "-t 2 -a 3 -d 7 -b 4 -r 19 -f 0.7", {50231, 37915, 78, "ad22676160a1aec4"}},
    {"hybrid_binomial_at_depth_limit",
     "-t 2 -a 3 -d 5 -b 4 -r 19 -f 1",
     {50231, 37915, 78, "ad22676160a1aec4"}},
    {"hybrid_never_binomial", "-t 2 -a 0 -d 9 -b 4 -r 19 -f 2", {6256, 3531, 9, "f5de0e5398b32bda"}},
    {"hybrid_binomial_root", "-t 2 -f 0 -q 0.8 -m 1 -r 19", {2, 1, 1, "f64b9dc73cf161b0"}},
    {"binomial_child_limit", "-t 0 -b 300.9 -q 0.009 -m 150 -r 5", {14201, 14061, 21, "cd4bd4d2449a7dee"}},
    {"negative_seed_and_repeats",
     "-t 0 -b 500 -q 0.49 -m 2 -r -7 -g 3",
     {13389, 6944, 101, "e6a114abe371d0c1"}},
    {"parallel_chains", "-t 0 -b 500 -q 0.999 -m 1 -r 1", {495275, 500, 6993, "ff29bdbd164192f2"}},
    {"binomial_without_children", "-t 0 -b 50 -q 1 -m 0", {51, 50, 1, "6dbfd7c979fda8cd"}},
    {"single_task", "-t 0 -b 0", {1, 1, 0, "6768033e21646824"}},
    {"wide_balanced", "-t 3 -b 150.5 -d 2", {22651, 22500, 2, "b3d3d1b2ab19c16d"}},
    {"balanced_depth_0", "-t 3 -b 3 -d 0", {1, 1, 0, "6768033e21646824"}},
    {"binary_balanced", "-t 3 -b 2 -d 14", {32767, 16384, 14, "fb44fc7042a9db17"}},
    {"wide_root", "-t 0 -b 2000000 -q 0", {2000001, 2000000, 1, "9e8be15fedb6ee4f"}},
    {"deep_chain", "-t 3 -b 1 -d 2000000", {2000001, 1, 2000000, "dd792d5951f58de3"}},
};

class ExactResultTest : public testing::TestWithParam<TreeCase> {
 protected:
  static void expect_exact_result(const std::string& additional_flags) {
    const TreeReport& expected = GetParam().expected;
    const auto outcome = run_search(GetParam().flags + " " + additional_flags);
    EXPECT_EQ(nlohmann::json::parse(outcome.result_json), nlohmann::json({{"task_count", expected.task_count},
                                                                          {"leaf_count", expected.leaf_count},
                                                                          {"max_depth", expected.max_depth},
                                                                          {"checksum", expected.checksum}}));
    EXPECT_EQ(outcome.task_count, expected.task_count);
  }

  static void expect_exact_result(Kernel kernel, const std::string& kernel_name) {
    if (select_kernel(kernel) != kernel) {
      GTEST_SKIP() << "this processor does not support " << kernel_name;
    }
    expect_exact_result("--kernel " + kernel_name);
  }
};

TEST_P(ExactResultTest, Avx512Kernel) {
  expect_exact_result(Kernel::avx512, "avx512");
}

TEST_P(ExactResultTest, Avx2Kernel) {
  expect_exact_result(Kernel::avx2, "avx2");
}

TEST_P(ExactResultTest, ScalarKernel) {
  expect_exact_result(Kernel::scalar, "scalar");
}

TEST_P(ExactResultTest, SimpleInterface) {
  expect_exact_result("--task-duration-us 0");
}

INSTANTIATE_TEST_SUITE_P(Uts, ExactResultTest, testing::ValuesIn(tree_cases));

TEST(UtsProblemTest, FlagsOverrideNamedTreeOfAnyLetterCase) {
  EXPECT_EQ(run_search("-d 5 --tree t1").result_json, run_search("-t 1 -a 3 -d 5 -b 4 -r 19").result_json);
}

TEST(UtsProblemTest, BadValueIsRefusedWithFlagName) {
  for (const std::string flag : {"-t 4", "-a 4", "-a -1", "-d -1", "-d 1.5", "-b nan", "-b -1", "-b 1e10",
                                 "-r 2147483648", "-q 1.1", "-m x", "-f -0.5", "-g 0", "--tree T9",
                                 "--kernel neon", "--task-duration-us -1", "--task-duration-us inf"}) {
    EXPECT_THAT([&] { run_search(flag); },
                ThrowsMessage<lifeline::InputError>(HasSubstr(flag.substr(0, flag.find(' ')))))
        << flag;
  }
}

TEST(UtsProblemTest, InfiniteTreeEndsWithError) {
  for (const std::string flags : {"-t 0 -q 1 -m 1", "-t 0 -b 100 -q 0.6 -m 2", "-t 2 -r 19 -q 0.9 -m 8",
                                  "-t 0 -b 100 -q 0.6 -m 2 --task-duration-us 0"}) {
    EXPECT_THAT([&] { run_search(flags); }, ThrowsMessage<std::runtime_error>(HasSubstr("tree is infinite")))
        << flags;
  }
}

TEST(UtsProblemTest, TasksSpendRequestedCpuTime) {
  const auto start_time = read_thread_cpu_time();
  const std::uint64_t task_count = run_search("--task-duration-us 276").task_count;
  const double ratio =
      (read_thread_cpu_time() - start_time) / (task_count * std::chrono::duration<double>(276e-6));
  EXPECT_GE(ratio, 0.999);
  EXPECT_LE(ratio, 1.1);
}

TEST(CpuTimeScopeTest, ExcessTimeShortensLaterScopes) {
  using std::chrono::milliseconds;
  const auto start_time = read_thread_cpu_time();
  {
    const CpuTimeScope scope(milliseconds(1));
    while (read_thread_cpu_time() - start_time < milliseconds(100)) {
    }
  }
  {
    const CpuTimeScope scope(milliseconds(119));
  }
  EXPECT_GE(read_thread_cpu_time() - start_time, milliseconds(119));
  EXPECT_LT(read_thread_cpu_time() - start_time, milliseconds(200));
}

}  // namespace
}  // namespace uts
