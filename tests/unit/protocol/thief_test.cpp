#include "balancer/thief.hpp"

#include <gmock/gmock.h>

#include "recording_member.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

/// Has a load, and no tasks.
class StaticWorkers final : public Workers {
 public:
  void reset(std::uint64_t /*chunk_origin*/) override {}
  void begin_phase(const Phase& /*phase*/) override {}
  void add_chunks(std::vector<Chunk> /*chunks*/) override {}
  void request_publication() override {}
  void request_chunks(std::uint32_t /*thief_worker_count*/) override {}
  [[nodiscard]] std::uint64_t get_pending_size() const override { return pending_size; }
  void set_low_watermark(std::uint64_t size) override { watermark = size; }
  std::vector<Chunk> withdraw_chunks(const ChunkQuota& /*quota*/) override { return {}; }
  std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t /*priority*/) override { return {}; }
  [[nodiscard]] std::uint64_t get_latest_priority() const override { return 0; }
  Progress collect_progress() override { return {}; }
  void stop() override {}
  [[nodiscard]] WorkerLoad get_load() const override {
    return {.busy_worker_count = pending_size == 0 ? 0U : 2U, .needs_work = pending_size == 0};
  }

  std::uint64_t pending_size = 0;
  std::uint64_t watermark = 0;
};

/// Node 1 of four, whose lifelines are nodes 2 and 3.
class ThiefTest : public RecordingMember {
 protected:
  struct SentRequest {
    NodeId victim = NodeId::none;
    StealRequest message;
  };

  ThiefTest() {
    advance_time(1s);
    change_view([](View& view) {
      for (Member& member : view.members) {
        member.process.worker_count = 2;
        view.slots.push_back(member.id);
      }
    });
    thief.on_view();
  }

  /// Polls with a load of `pending_size`, and returns the requests that were sent.
  std::vector<SentRequest> poll_thief(std::uint64_t pending_size, const std::vector<Supply>& supplies = {}) {
    workers.pending_size = pending_size;
    thief.poll(supplies, std::nullopt);
    std::vector<SentRequest> requests;
    for (const NodeId victim : {NodeId{2}, NodeId{3}, NodeId{4}}) {
      for (const StealRequest& request : take_messages<StealRequest>(victim)) {
        requests.push_back({.victim = victim, .message = request});
      }
    }
    return requests;
  }

  /// Makes the mean of the victims' loads about `load`.
  void supply_work(std::uint64_t load) {
    EXPECT_THAT(poll_thief(load, std::vector(200, Supply{.sender = NodeId{2}, .sender_load = load})),
                IsEmpty());
  }

  /// Refuses each request until the thief sends none, and returns the victims.
  std::vector<NodeId> refuse_all_requests(std::uint64_t pending_size, std::uint64_t victim_load) {
    std::vector<NodeId> victims;
    for (auto requests = poll_thief(pending_size); !requests.empty() && !requests.front().message.is_lifeline;
         requests = poll_thief(pending_size)) {
      advance_time(1ms);
      for (const SentRequest& request : requests) {
        victims.push_back(request.victim);
        receive_message(request.victim, StealRefusal{.victim_load = victim_load});
      }
    }
    return victims;
  }

  template <typename State>
  bool is_in_state() {
    return std::holds_alternative<State>(thief.get_state());
  }

  StaticWorkers workers;
  Thief thief{get_context(), get_messenger(), workers};
};

TEST_F(ThiefTest, JoinerRegistersOnAllLifelinesAndLaterAsksRandomVictims) {
  const std::vector<SentRequest> requests = poll_thief(0);
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_TRUE(requests[0].message.is_lifeline && requests[1].message.is_lifeline);
  EXPECT_TRUE(is_in_state<Thief::Waiting>());
  advance_time(250ms);
  poll_thief(0);
  EXPECT_FALSE(poll_thief(0).at(0).message.is_lifeline);
}

TEST_F(ThiefTest, BusyNodeAsksOneVictimBelowTheWatermark) {
  supply_work(900);
  EXPECT_TRUE(is_in_state<Thief::Supplied>());
  const std::uint64_t watermark = workers.watermark;
  EXPECT_NEAR(watermark, 300, 1);
  EXPECT_THAT(poll_thief(watermark), IsEmpty());
  const std::vector<SentRequest> requests = poll_thief(watermark - 1);
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].message.thief_load, watermark - 1);
  EXPECT_NEAR(requests[0].message.min_victim_load, 900, 1);
  EXPECT_TRUE(is_in_state<Thief::Stealing>());
  EXPECT_THAT(poll_thief(watermark - 1), IsEmpty());
}

TEST_F(ThiefTest, HugeVictimLoadCausesNoEarlyRequest) {
  supply_work(1'000'000'000);
  EXPECT_THAT(poll_thief(1'000'000), IsEmpty());
}

TEST_F(ThiefTest, IdleNodeAsksTwoDistinctVictimsAtOnce) {
  supply_work(900);
  const std::vector<SentRequest> requests = poll_thief(0);
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_NE(requests[0].victim, requests[1].victim);
  EXPECT_FALSE(thief.has_given_up());
}

TEST_F(ThiefTest, OnlyAnIdleNodeRegistersAndOnOneLifelineAtATime) {
  supply_work(900);
  EXPECT_THAT(refuse_all_requests(1, 900), SizeIs(2));
  EXPECT_TRUE(is_in_state<Thief::RunningDown>());
  EXPECT_THAT(poll_thief(1), IsEmpty());
  refuse_all_requests(0, 900);
  EXPECT_TRUE(thief.has_given_up());
  EXPECT_THAT(poll_thief(0), IsEmpty());
  advance_time(thief.get_steal_latency());
  EXPECT_TRUE(poll_thief(0).at(0).message.is_lifeline);
  advance_time(thief.get_steal_latency());
  EXPECT_THAT(poll_thief(0), IsEmpty());
}

TEST_F(ThiefTest, RefusalsLowerTheWatermark) {
  supply_work(900);
  refuse_all_requests(1, 0);
  poll_thief(900);
  EXPECT_LT(workers.watermark, 270);
}

TEST_F(ThiefTest, SuccessEarnsAFurtherAttempt) {
  supply_work(900);
  const NodeId victim = poll_thief(1).at(0).victim;
  poll_thief(900, {{.sender = victim}});
  EXPECT_THAT(refuse_all_requests(1, 900), SizeIs(3));
}

TEST_F(ThiefTest, SilentVictimIsReplacedAfterTheTimeout) {
  supply_work(900);
  const NodeId victim = poll_thief(1).at(0).victim;
  advance_time(40ms);
  EXPECT_THAT(poll_thief(1), IsEmpty());
  advance_time(20ms);
  EXPECT_NE(poll_thief(1).at(0).victim, victim);
}

}  // namespace
}  // namespace lifeline::detail
