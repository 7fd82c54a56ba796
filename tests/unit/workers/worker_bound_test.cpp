// The cached bound and record of a worker whose proposals reach nobody.
#include <gmock/gmock.h>

#include "lifeline/global_ref.hpp"
#include "objects/worker_access.hpp"

namespace lifeline::detail {
namespace {

class WorkerBoundTest : public testing::Test {
 protected:
  WorkerBoundTest() {
    gateway->set_proposer({.run_number = 1, .term = 1});
    access.begin_phase({});
  }

  std::shared_ptr<ObjectGateway> gateway = std::make_shared<ObjectGateway>();
  WorkerAccess access{gateway};
  const std::atomic<std::uint32_t> signal = 0;
  struct Search {
    using Result = int;
  };
  int result = 0;
  RoundOf<Search> round{};
  BagContext<Search> context{{.signal = &signal}, result, round, &access};
  const GlobalRef<MinimumRecord<int, int>> record{"record"};
};

TEST_F(WorkerBoundTest, ProposalOfARolledBackTaskIsInItsCachedRecord) {
  gateway->set_proposer({.run_number = 1, .term = 2});
  record.propose(context, 5, 7);
  EXPECT_EQ(record.get_cached_bound(context), 5);
  EXPECT_EQ(record.get_cached_record(context).witness, 7);
}

TEST_F(WorkerBoundTest, ProposalEndsATaskWhoseBoundCannotImprove) {
  record.propose(context, 5, 7);
  gateway->begin_generation(0);
  EXPECT_THAT([&] { record.propose(context, 4, 7); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("cancelled")));
}

}  // namespace
}  // namespace lifeline::detail
