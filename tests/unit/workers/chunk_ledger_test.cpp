#include "workers/chunk_ledger.hpp"

#include <gmock/gmock.h>

namespace lifeline::detail {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

Chunk make_chunk(Bytes bytes, std::uint64_t priority = 0) {
  return {.id = {.origin = 99, .sequence = std::hash<Bytes>()(bytes)},
          .bytes = SharedBytes(std::move(bytes)),
          .priority = priority};
}

/// Worker 0 holds the chunk "root".
ChunkLedger make_busy_ledger() {
  ChunkLedger ledger(2);
  ledger.reset(7);
  ledger.add_chunks({make_chunk("root")});
  ledger.take_chunk(0);
  return ledger;
}

TEST(ChunkLedger, OmitsChunksThatAreConsumedBeforeTheCollection) {
  ChunkLedger ledger = make_busy_ledger();
  ledger.publish(0,
                 {.held_chunk = make_chunk("a"), .released_chunks = {make_chunk("b")}, .result_delta = "1"});
  ledger.publish(0, {.result_delta = "2", .deferred_updates = "u"});
  const Progress progress = ledger.collect_progress();
  EXPECT_THAT(progress.removed_chunks, ElementsAre(make_chunk("root").id));
  ASSERT_THAT(progress.added_chunks, SizeIs(1));
  EXPECT_EQ(progress.added_chunks[0].bytes.get_view(), "b");
  EXPECT_EQ(progress.added_chunks[0].id.origin, 7);
  EXPECT_THAT(progress.result_deltas, ElementsAre("1", "2"));
  EXPECT_THAT(progress.deferred_updates, ElementsAre("u"));
  EXPECT_THAT(ledger.collect_progress().added_chunks, IsEmpty());
}

TEST(ChunkLedger, OwnerTakesTheNewestChunkAndThiefTheOldest) {
  ChunkLedger ledger = make_busy_ledger();
  ledger.publish(0, {.released_chunks = {make_chunk("old"), make_chunk("middle"), make_chunk("new")}});
  EXPECT_EQ(ledger.take_chunk(0).bytes.get_view(), "new");
  EXPECT_EQ(ledger.take_chunk(1).bytes.get_view(), "old");
}

TEST(ChunkLedger, LowestPriorityValueRunsFirst) {
  ChunkLedger ledger = make_busy_ledger();
  ledger.publish(0, {.released_chunks = {make_chunk("second", 5), make_chunk("third", 9)}});
  ledger.add_chunks({make_chunk("first", 2)});
  EXPECT_EQ(ledger.take_chunk(0).bytes.get_view(), "first");
  EXPECT_EQ(ledger.take_chunk(1).bytes.get_view(), "second");
}

TEST(ChunkLedger, EverySecondEarlierChunkIsWithdrawn) {
  ChunkLedger ledger = make_busy_ledger();
  EXPECT_FALSE(ledger.is_ordered());
  ledger.add_chunks(
      {make_chunk("a", 1), make_chunk("b", 2), make_chunk("c", 3), make_chunk("d", 4), make_chunk("e", 5)});
  EXPECT_TRUE(ledger.is_ordered());
  EXPECT_THAT(ledger.withdraw_earlier_chunks(1), IsEmpty());
  EXPECT_THAT(ledger.withdraw_earlier_chunks(5), ElementsAre(make_chunk("a").id, make_chunk("c").id));
  EXPECT_EQ(ledger.get_available_count(), 3);
  EXPECT_EQ(ledger.get_latest_priority(), 0);
  ledger.take_chunk(1);
  EXPECT_EQ(ledger.get_latest_priority(), 2);
}

TEST(ChunkLedger, WithdrawnChunkIsAddedAndNeverRemoved) {
  ChunkLedger ledger = make_busy_ledger();
  ledger.collect_progress();
  ledger.publish(0, {.held_chunk = make_chunk("a"), .released_chunks = {make_chunk("b")}});
  const std::vector<ChunkId> ids = ledger.withdraw_chunks(1, 100);
  const Progress progress = ledger.collect_progress();
  ASSERT_THAT(progress.added_chunks, SizeIs(2));
  EXPECT_THAT(ids, ElementsAre(progress.added_chunks[1].id));
  EXPECT_THAT(progress.removed_chunks, SizeIs(1));
  EXPECT_THAT(ledger.withdraw_chunks(1, 1), IsEmpty());
}

TEST(ChunkLedger, ThievesGetSharesByWorkerCount) {
  ChunkLedger ledger = make_busy_ledger();
  ledger.add_chunks(std::vector<Chunk>(79, make_chunk("x")));
  EXPECT_THAT(ledger.withdraw_chunks(4, 7), SizeIs(40));
  EXPECT_THAT(ledger.withdraw_chunks(2, 3), SizeIs(20));
  EXPECT_THAT(ledger.withdraw_chunks(1, 1), SizeIs(10));
  EXPECT_EQ(ledger.get_available_count(), 9);
}

TEST(ChunkLedger, CombinedResultAppliesOnlyBeforeTheNextCollection) {
  ChunkLedger ledger = make_busy_ledger();
  const std::uint64_t collection_count = ledger.get_collection_count();
  const auto publish_result = [&](const Bytes& delta, const Bytes& combination) {
    ledger.publish(0, {.held_chunk = make_chunk("a"),
                       .result_delta = delta,
                       .combined_result = CombinedResult{combination, collection_count}});
  };
  publish_result("1", "1");
  publish_result("2", "1+2");
  EXPECT_THAT(ledger.collect_progress().result_deltas, ElementsAre("1+2"));
  publish_result("3", "1+2+3");
  EXPECT_THAT(ledger.collect_progress().result_deltas, ElementsAre("3"));
}

}  // namespace
}  // namespace lifeline::detail
