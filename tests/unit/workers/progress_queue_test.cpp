#include "workers/progress_queue.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "workers/chunk_pool.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr std::uint64_t own_origin = 7;
constexpr ChunkId received_id{.origin = 1, .sequence = 10};

class ProgressQueueTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  ProgressQueueTest() {
    pool.reset(own_origin);
    pool.add_chunks({{.id = received_id}});
    pool.take_chunk(0);
  }

  /// The worker holds one new chunk and releases another. The parameter is their priority.
  void publish_and_queue(const Bytes& delta, Time release_time) {
    const Chunk chunk{.priority = GetParam()};
    pool.publish(0, {.held_chunk = chunk, .released_chunks = {chunk}, .result_delta = delta});
    queue.add_progress(pool.collect_progress(), make_ready_value(std::vector{"late " + delta}), release_time);
  }

  std::vector<ChunkId> withdraw_all() {
    return list_ids(pool.withdraw_chunks({100, 100}, queue.get_released_sequence()));
  }

  ChunkPool pool{1};
  ProgressQueue queue;
};

TEST_P(ProgressQueueTest, HeldProgressAndItsChunksStayInTheNode) {
  publish_and_queue("first", 1s);
  publish_and_queue("second", 2s);
  EXPECT_EQ(queue.get_next_release_time(), 1s);
  EXPECT_THAT(withdraw_all(), IsEmpty());
  EXPECT_THAT(pool.withdraw_earlier_chunks(UINT64_MAX, queue.get_released_sequence()), IsEmpty());
  EXPECT_THAT(queue.take_progress().result_deltas, IsEmpty());
  EXPECT_FALSE(queue.take_pending_deltas());

  queue.release_next();
  EXPECT_THAT(withdraw_all(), ElementsAre(ChunkId{own_origin, 12}));
  EXPECT_THAT(queue.take_progress().result_deltas, ElementsAre("first"));
  EXPECT_THAT(queue.take_pending_deltas()().value(), ElementsAre("late first"));
  EXPECT_EQ(queue.get_next_release_time(), 2s);
}

TEST_P(ProgressQueueTest, ChunkThatIsCreatedAndConsumedAppearsInNeitherList) {
  publish_and_queue("first", 1s);
  publish_and_queue("second", 2s);
  queue.release_next();
  queue.release_next();
  const Progress progress = queue.take_progress();
  EXPECT_THAT(progress.removed_chunks, ElementsAre(received_id));
  const auto has_sequence = [](std::uint64_t sequence) {
    return Field(&Chunk::id, ChunkId{own_origin, sequence});
  };
  EXPECT_THAT(progress.added_chunks, ElementsAre(has_sequence(12), has_sequence(13), has_sequence(14)));
  EXPECT_EQ(queue.take_pending_deltas()().value().size(), 2);
}

TEST_P(ProgressQueueTest, TimeWithoutPublicationsIsNotHeld) {
  queue.add_progress({.statistics = {.granted_worker_ns = 5}}, {}, 1s);
  EXPECT_EQ(queue.get_next_release_time(), never);
  EXPECT_EQ(queue.take_progress().statistics.granted_worker_ns, 5);
}

INSTANTIATE_TEST_SUITE_P(Priorities, ProgressQueueTest, testing::Values(0, 3));

}  // namespace
}  // namespace lifeline::detail
