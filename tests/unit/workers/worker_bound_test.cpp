// What a worker's bounds and caches hold after a rollback.
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "lifeline/cache.hpp"
#include "lifeline/global_ref.hpp"
#include "object_access/worker_access.hpp"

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

TEST_F(WorkerBoundTest, ProposalEndsATaskOfAnEarlierGeneration) {
  record.propose(context, 5, 7);
  gateway->begin_generation(0);
  EXPECT_THAT([&] { record.propose(context, 4, 7); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("cancelled")));
}

TEST_F(WorkerBoundTest, BoundOfARolledBackTaskImprovesAfterTheNodeHasJoinedAgain) {
  record.propose(context, 5, 7);
  const TypeId type = gateway->take_calls().front()->type;
  for (const int value : {4, 3}) {
    gateway->begin_generation(0);
    gateway->begin_generation(1);
    gateway->merge_bound({.address = make_address("record"),
                          .type = type,
                          .record = encode(Record<int, int, false>{value, 7})});
    EXPECT_EQ(record.get_cached_bound(context), value);
  }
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

TEST_F(WorkerBoundTest, CachedRecordOmitsTheProvisionalValueOfAnotherWorker) {
  WorkerAccess other_access(gateway);
  other_access.begin_phase({});
  BagContext<Search> other({.signal = &signal}, result, round, &other_access);
  record.propose(other, 5, 7);
  EXPECT_EQ(record.get_cached_record(other).value, 5);
  EXPECT_EQ(record.get_cached_record(context).value, std::nullopt);
  EXPECT_EQ(record.get_provisional_record(context).witness, 7);
}

/// Each of 12 workers outlasts 11 epochs, and each partition is reused many times.
TEST_F(WorkerBoundTest, WorkersOfManyEpochsSeeOnlyTheirOwnEntries) {
  constexpr int worker_count = 12;
  const Cache<int, int> word_cache("words");
  const Cache<std::string, int> byte_cache("bytes");
  const auto caches = std::make_shared<NodeCaches>();
  std::deque<WorkerAccess> workers;
  for (int index = 0; index < worker_count; ++index) {
    workers.emplace_back(gateway, caches).begin_phase({.execution_number = 1});
  }
  for (int epoch = 0; epoch < 1000; ++epoch) {
    WorkerAccess& worker = workers[epoch % worker_count];
    BagContext<Search> task({.signal = &signal}, result, round, &worker);
    if (const int previous_epoch = epoch - worker_count; previous_epoch >= 0) {
      ASSERT_EQ(word_cache.find(task, 1).value_or(previous_epoch), previous_epoch);
      ASSERT_EQ(byte_cache.find(task, "key"), previous_epoch);
    }
    worker.set_cache_epoch(epoch);
    ASSERT_EQ(word_cache.find(task, 1), std::nullopt);
    ASSERT_EQ(byte_cache.find(task, "key"), std::nullopt);
    word_cache.insert(task, 1, epoch);
    byte_cache.insert(task, "key", epoch);
    ASSERT_EQ(word_cache.find(task, 1), epoch);
  }
}

TEST(NodeCaches, TasksThatOutlastLeavesStayWithinTheLimitOfOneCache) {
  NodeCaches caches;
  const CacheLayout layout{.max_bytes = std::uint64_t{32} << 20U, .memory_divisor = 2};
  std::vector<std::shared_ptr<const CachePartition>> held_partitions(12);
  std::set<std::shared_ptr<CacheStore>> stores;
  for (std::uint64_t epoch = 0; epoch < 1000; ++epoch) {
    auto& partition = held_partitions[epoch % held_partitions.size()];
    partition = caches.open_partition({}, layout, 1, epoch);
    stores.insert(partition->store);
  }
  EXPECT_EQ(stores.size(), 1U);
}

}  // namespace
}  // namespace lifeline::detail
