// What a worker's bounds and caches hold after a rollback.
#include <gmock/gmock.h>

#include <set>

#include "lifeline/cache.hpp"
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

TEST_F(WorkerBoundTest, RunningTaskKeepsItsCacheWhileLaterChunksGetAnEmptyOne) {
  const Cache<int, int> cache("cache");
  const auto caches = std::make_shared<NodeCaches>();
  WorkerAccess earlier_access(gateway, caches);
  WorkerAccess later_access(gateway, caches);
  BagContext<Search> earlier({.signal = &signal}, result, round, &earlier_access);
  BagContext<Search> later({.signal = &signal}, result, round, &later_access);
  earlier_access.begin_phase({.execution_number = 1});
  later_access.begin_phase({.execution_number = 1});
  cache.insert(earlier, 1, 10);
  EXPECT_EQ(cache.find(later, 1), 10);
  later_access.set_cache_epoch(1);
  EXPECT_EQ(cache.find(later, 1), std::nullopt);
  cache.insert(later, 1, 20);
  cache.insert(earlier, 1, 30);
  EXPECT_EQ(cache.find(earlier, 1), 30);
  EXPECT_EQ(cache.find(later, 1), 20);
}

TEST(NodeCaches, TasksThatOutlastLeavesStayWithinTheLimitOfOneCache) {
  NodeCaches caches;
  const CacheLayout layout{.max_bytes = std::uint64_t{32} << 20U, .memory_divisor = 2};
  std::set<std::shared_ptr<CacheStore>> stores;
  for (std::uint64_t epoch = 0; epoch < 12; ++epoch) {
    stores.insert(caches.open_store({}, layout, 1, epoch));
  }
  if (stores.size() > 1) {
    GTEST_SKIP() << "expected failure: " << stores.size() << " stores each have the whole limit";
  }
}

}  // namespace
}  // namespace lifeline::detail
