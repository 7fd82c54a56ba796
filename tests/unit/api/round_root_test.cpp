#include <gmock/gmock.h>

#include <optional>
#include <vector>

#include "lifeline/lifeline.hpp"

namespace lifeline::detail {
namespace {

using testing::ElementsAre;

/// The rounds for which `make_root` has been called.
std::vector<int>& get_root_rounds() {
  static std::vector<int> rounds;
  return rounds;
}

struct RoundSearch {
  using Task = int;
  using Result = int;
  using Round = int;

  static Task make_root(const Round& round) {
    get_root_rounds().push_back(round);
    return round;
  }
  static void execute(Task task, Context<RoundSearch>& context) { context.add(task); }
  static std::optional<Round> set_up_next_round(const Round& round, const Result& /*result*/,
                                                SetupContext& /*context*/) {
    return round + 1;
  }
};

class RoundRootTest : public testing::Test {
 protected:
  RoundRootTest() {
    get_root_rounds().clear();
    program_->load_problem(encode(RoundSearch()));
  }

  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(int round, std::uint64_t execution_number) const {
    return program_->make_bag({.index = 2 * static_cast<std::uint64_t>(round),
                               .input = SharedBytes(encode(round)),
                               .execution_number = execution_number},
                              nullptr);
  }

 private:
  std::shared_ptr<Program> program_ = make_program<RoundSearch>();
};

TEST_F(RoundRootTest, RollbackLoadsTheRootWithoutAnotherCall) {
  for (const std::uint64_t execution_number : {1U, 2U, 3U}) {
    const std::unique_ptr<WorkerBag> bag = make_bag(7, execution_number);
    bag->load_chunk({});
    EXPECT_EQ(bag->describe_next_task(), "7");
  }
  EXPECT_THAT(get_root_rounds(), ElementsAre(7));
}

TEST_F(RoundRootTest, LateBagOfAnEarlierRoundMakesNoCall) {
  std::ignore = make_bag(2, 5);
  EXPECT_TRUE(make_bag(1, 3)->is_set_up()) << "the progress estimate would run its tasks";
  EXPECT_THAT(get_root_rounds(), ElementsAre(2));
}

TEST_F(RoundRootTest, RestartInAnEarlierRoundMakesACall) {
  std::ignore = make_bag(2, 5);
  std::ignore = make_bag(1, 6);
  EXPECT_THAT(get_root_rounds(), ElementsAre(2, 1));
}

}  // namespace
}  // namespace lifeline::detail
