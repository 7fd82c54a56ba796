#include "workers/chunk_pool.hpp"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "../known_issue.hpp"
#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/key_record.hpp"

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
ChunkPool make_busy_pool() {
  ChunkPool pool(2);
  pool.reset(7);
  pool.add_chunks({make_chunk("root")});
  pool.take_chunk(0);
  return pool;
}

TEST(ChunkPool, OmitsChunksThatAreConsumedBeforeTheCollection) {
  ChunkPool pool = make_busy_pool();
  pool.publish(0, {.held_chunk = make_chunk("a"), .released_chunks = {make_chunk("b")}, .result_delta = "1"});
  pool.publish(0, {.result_delta = "2", .deferred_updates = "u"});
  const Progress progress = pool.collect_progress();
  EXPECT_THAT(progress.removed_chunks, ElementsAre(make_chunk("root").id));
  ASSERT_THAT(progress.added_chunks, SizeIs(1));
  EXPECT_EQ(progress.added_chunks[0].bytes.get_view(), "b");
  EXPECT_EQ(progress.added_chunks[0].id.origin, 7);
  EXPECT_THAT(progress.result_deltas, ElementsAre("1", "2"));
  EXPECT_THAT(progress.deferred_updates, ElementsAre("u"));
  EXPECT_THAT(pool.collect_progress().added_chunks, IsEmpty());
}

TEST(ChunkPool, OwnerTakesTheNewestChunkAndThiefTheOldest) {
  ChunkPool pool = make_busy_pool();
  pool.publish(0, {.released_chunks = {make_chunk("old"), make_chunk("middle"), make_chunk("new")}});
  EXPECT_EQ(pool.take_chunk(0).bytes.get_view(), "new");
  EXPECT_EQ(pool.take_chunk(1).bytes.get_view(), "old");
}

/// The sequences are 0 to 999 in a mixed order, and each chunk contains its sequence as text.
ChunkPool make_pool_with_backlog() {
  std::vector<Chunk> chunks;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    const std::uint64_t sequence = index * 7 % 1000;
    chunks.push_back(
        {.id = {.origin = index % 3, .sequence = sequence}, .bytes = SharedBytes(std::to_string(sequence))});
  }
  ChunkPool pool(2);
  pool.reset(7);
  pool.add_chunks(chunks);
  return pool;
}

TEST(ChunkPool, BacklogIsMergedInCreationOrder) {
  ChunkPool pool = make_pool_with_backlog();
  pool.take_chunk(0);
  const std::vector<SharedBytes> chunks = pool.take_chunks_to_merge(0);
  ASSERT_THAT(chunks, SizeIs(999));
  EXPECT_EQ(chunks.front().get_view(), "0");
  EXPECT_EQ(chunks.back().get_view(), "998");
  EXPECT_EQ(pool.get_available_count(), 0);
  pool.publish(0, {});
  EXPECT_THAT(pool.collect_progress().removed_chunks, SizeIs(1000));
}

TEST(ChunkPool, NewestChunkOfABacklogIsTakenFirst) {
  ChunkPool pool = make_pool_with_backlog();
  EXPECT_EQ(pool.take_chunk(0).id.sequence, 999);
  pool.add_chunks({{.id = {.origin = 4, .sequence = 2000}}});
  EXPECT_EQ(pool.take_chunk(1).id.sequence, 2000);
  const std::vector<ChunkId> ids = list_ids(pool.withdraw_chunks({2, 2}));
  ASSERT_THAT(ids, SizeIs(500));
  EXPECT_EQ(ids.back().sequence, 499);
  pool.publish(0, {.released_chunks = {make_chunk("child")}});
  EXPECT_EQ(pool.take_chunk(0).id.sequence, 2001);
}

/// A node that searches a binary tree whose tasks all block, so that each thread parks after one task. A
/// chunk holds the height of one subtree.
class BlockingNode {
 public:
  static constexpr std::uint32_t worker_count = 3;

  BlockingNode(std::uint32_t thread_count, std::uint64_t chunk_origin) : thread_count_(thread_count) {
    chunk_pool_.reset(chunk_origin);
  }

  void add_chunks(const std::vector<Chunk>& chunks) {
    store_chunks(chunks);
    chunk_pool_.add_chunks(chunks);
  }

  void run_one_task_per_thread() {
    const std::uint32_t task_count = std::min(thread_count_, chunk_pool_.get_available_count());
    std::vector<int> heights(task_count);
    for (std::uint32_t index = 0; index < task_count; ++index) {
      heights[index] = decode<int>(chunk_pool_.take_chunk(index).bytes.get_view());
    }
    for (std::uint32_t index = 0; index < task_count; ++index) {
      const std::vector<Chunk> children(heights[index] > 0 ? 2 : 0, make_chunk(encode(heights[index] - 1)));
      chunk_pool_.publish(index, {.released_chunks = children});
    }
    const Progress progress = chunk_pool_.collect_progress();
    for (const ChunkId id : progress.removed_chunks) {
      shard_.erase(id);
    }
    store_chunks(progress.added_chunks);
  }

  std::vector<Chunk> withdraw_chunks() {
    std::vector<Chunk> chunks;
    // The threads hold no chunk between two steps, so they are counted as waiting.
    for (const ChunkId id :
         list_ids(chunk_pool_.withdraw_chunks({worker_count, worker_count + thread_count_}))) {
      chunks.push_back(std::move(shard_.extract(id).mapped()));
    }
    return chunks;
  }

  [[nodiscard]] std::vector<Chunk> get_chunks() const {
    const auto chunks = std::views::values(shard_);
    return {chunks.begin(), chunks.end()};
  }

  [[nodiscard]] std::size_t get_chunk_count() const { return shard_.size(); }

 private:
  void store_chunks(const std::vector<Chunk>& chunks) {
    for (const Chunk& chunk : chunks) {
      shard_.emplace(chunk.id, chunk);
    }
  }

  std::uint32_t thread_count_;
  ChunkPool chunk_pool_{thread_count_};
  std::map<ChunkId, Chunk> shard_;
};

constexpr int tree_height = 27;
constexpr std::size_t node_count = 8;

/// Returns the count of pending chunks after `replacement_count` nodes of a binary tree search were replaced.
std::size_t count_chunks_after_churn(std::uint32_t thread_count, int replacement_count,
                                     int steps_per_replacement) {
  std::mt19937_64 generator(1);
  std::deque<BlockingNode> nodes;
  while (nodes.size() < node_count) {
    nodes.emplace_back(thread_count, generator());
  }
  nodes.front().add_chunks({{.bytes = SharedBytes(encode(tree_height))}});
  for (int step = 1; step <= replacement_count * steps_per_replacement; ++step) {
    for (BlockingNode& node : nodes) {
      if (node.get_chunk_count() == 0) {
        node.add_chunks(nodes[generator() % node_count].withdraw_chunks());
      }
      node.run_one_task_per_thread();
    }
    if (step % steps_per_replacement == 0) {
      const std::size_t index = generator() % node_count;
      nodes[(index + 1) % node_count].add_chunks(nodes[index].get_chunks());
      nodes[index] = BlockingNode(thread_count, generator());
    }
  }
  std::size_t chunk_count = 0;
  for (const BlockingNode& node : nodes) {
    chunk_count += node.get_chunk_count();
  }
  return chunk_count;
}

TEST(ChunkPool, PendingChunksStayBoundedWhileNodesAreReplaced) {
  constexpr std::uint32_t thread_count = 48;
  // Without replacements, a thread has at most one chunk per level.
  EXPECT_LE(count_chunks_after_churn(thread_count, 300, 8), 2 * node_count * thread_count * tree_height);
}

TEST(ChunkPool, PendingChunksStayBoundedIfNodesRunFewTasks) {
  const std::size_t early_count = count_chunks_after_churn(BlockingNode::worker_count, 200, 2);
  const std::size_t late_count = count_chunks_after_churn(BlockingNode::worker_count, 800, 2);
  expect_known_issue(late_count > 2 * early_count, "the pending chunks grow with the replacements");
}

TEST(ChunkPool, LowestPriorityValueRunsFirst) {
  ChunkPool pool = make_busy_pool();
  pool.publish(0, {.released_chunks = {make_chunk("second", 5), make_chunk("third", 9)}});
  pool.add_chunks({make_chunk("first", 2)});
  EXPECT_EQ(pool.take_chunk(0).bytes.get_view(), "first");
  EXPECT_EQ(pool.take_chunk(1).bytes.get_view(), "second");
}

TEST(ChunkPool, EarlierChunksAreWithdrawnUpToTheSizeLimit) {
  ChunkPool pool = make_busy_pool();
  pool.add_chunks({make_chunk("a", 1), make_chunk("b", 2), make_chunk("c", 3)});
  EXPECT_THAT(list_ids(pool.withdraw_earlier_chunks(5, UINT64_MAX, 1)), ElementsAre(make_chunk("a").id));
}

TEST(ChunkPool, EverySecondEarlierChunkIsWithdrawn) {
  ChunkPool pool = make_busy_pool();
  EXPECT_FALSE(pool.is_ordered());
  pool.add_chunks(
      {make_chunk("a", 1), make_chunk("b", 2), make_chunk("c", 3), make_chunk("d", 4), make_chunk("e", 5)});
  EXPECT_TRUE(pool.is_ordered());
  EXPECT_THAT(pool.withdraw_earlier_chunks(1), IsEmpty());
  EXPECT_THAT(list_ids(pool.withdraw_earlier_chunks(5)), ElementsAre(make_chunk("a").id, make_chunk("c").id));
  EXPECT_EQ(pool.get_available_count(), 3);
  EXPECT_EQ(pool.get_latest_priority(), 0);
  pool.take_chunk(1);
  EXPECT_EQ(pool.get_latest_priority(), 2);
}

TEST(ChunkPool, WithdrawnChunkIsAddedAndNeverRemoved) {
  ChunkPool pool = make_busy_pool();
  pool.collect_progress();
  pool.publish(0, {.held_chunk = make_chunk("a"), .released_chunks = {make_chunk("b")}});
  const std::vector<ChunkId> ids = list_ids(pool.withdraw_chunks({1, 100}));
  const Progress progress = pool.collect_progress();
  ASSERT_THAT(progress.added_chunks, SizeIs(2));
  EXPECT_THAT(ids, ElementsAre(progress.added_chunks[1].id));
  EXPECT_THAT(progress.removed_chunks, SizeIs(1));
  EXPECT_THAT(pool.withdraw_chunks({1, 1}), IsEmpty());
}

TEST(ChunkPool, ShareEndsNearItsTargetSizeAndIsNeverEmpty) {
  ChunkPool pool = make_busy_pool();
  pool.add_chunks(std::vector<Chunk>(79, make_chunk("0123456789")));
  EXPECT_THAT(pool.withdraw_chunks({.target_size = 34}), SizeIs(3));
  EXPECT_THAT(pool.withdraw_chunks({.target_size = 36}), SizeIs(4));
  EXPECT_THAT(pool.withdraw_chunks({.target_size = 0}), SizeIs(1));
  EXPECT_EQ(pool.get_available_size(), 710);
}

TEST(ChunkPool, ThievesGetSharesByWorkerCount) {
  ChunkPool pool = make_busy_pool();
  pool.add_chunks(std::vector<Chunk>(79, make_chunk("x")));
  EXPECT_THAT(pool.withdraw_chunks({4, 7}), SizeIs(40));
  EXPECT_THAT(pool.withdraw_chunks({2, 3}), SizeIs(20));
  EXPECT_THAT(pool.withdraw_chunks({1, 1}), SizeIs(10));
  EXPECT_EQ(pool.get_available_count(), 9);
}

TEST(ChunkPool, CombinedResultAppliesOnlyBeforeTheNextCollection) {
  ChunkPool pool = make_busy_pool();
  const std::uint64_t collection_count = pool.get_collection_count();
  const auto publish_result = [&](const Bytes& delta, const Bytes& combination) {
    pool.publish(0, {.held_chunk = make_chunk("a"),
                     .result_delta = delta,
                     .combined_result = CombinedResult{combination, collection_count}});
  };
  publish_result("1", "1");
  publish_result("2", "1+2");
  EXPECT_THAT(pool.collect_progress().result_deltas, ElementsAre("1+2"));
  publish_result("3", "1+2+3");
  EXPECT_THAT(pool.collect_progress().result_deltas, ElementsAre("3"));
}

}  // namespace
}  // namespace lifeline::detail
