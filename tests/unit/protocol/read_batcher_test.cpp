#include "objects/read_batcher.hpp"

#include "object_store/operation.hpp"
#include "recording_member.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

class ReadBatches : public RecordingMember {
 protected:
  ReadBatches() {
    change_view([](View& view) { view.members.front().process.worker_count = 4; });
  }

  void add_calls(int count, Opcode opcode = Opcode::read) {
    for (; count > 0; --count) {
      batcher_.add_call(make_call({.address = make_address("x")}, 0, opcode));
    }
  }

  /// Polls every millisecond until calls are submitted, completes them after `latency`, and returns the wait.
  Duration complete_calls(Duration latency, bool has_other_work = true) {
    Duration wait{};
    for (; batcher_.poll([&] { return has_other_work; }), calls_.empty(); wait += 1ms) {
      advance_time(1ms);
    }
    advance_time(latency);
    for (const CallPointer& call : std::exchange(calls_, {})) {
      complete_call(*call, CallStatus::ok);
    }
    return wait;
  }

  void learn_latency(Duration latency) {
    for (int index = 0; index < 30; ++index) {
      add_calls(10);
      complete_calls(latency);
    }
  }

 private:
  std::vector<CallPointer> calls_;
  ReadBatcher batcher_{get_context(), [this](CallPointer call) { calls_.push_back(std::move(call)); }};
};

TEST_F(ReadBatches, FastNetworkDelaysNothingAlsoAfterAStall) {
  learn_latency(200us);
  add_calls(10);
  EXPECT_EQ(complete_calls(2s), 0ms);
  add_calls(10);
  EXPECT_EQ(complete_calls(200us), 0ms);
}

TEST_F(ReadBatches, SlowNetworkDelaysOnlyReadsAndOnlyWhileNoCoreIsIdle) {
  learn_latency(2ms);
  add_calls(10);
  EXPECT_EQ(complete_calls(2ms), 128ms);
  add_calls(10);
  EXPECT_EQ(complete_calls(2ms, false), 2ms);
  add_calls(32);
  EXPECT_EQ(complete_calls(2ms), 0ms);
  add_calls(10, Opcode::get_or_insert);
  EXPECT_EQ(complete_calls(2ms), 0ms);
}

TEST_F(ReadBatches, ReadsUnderALockAreRarelyDelayed) {
  learn_latency(2ms);
  Duration wait{};
  for (int index = 0; index < 10'000; ++index) {
    add_calls(1);
    wait += complete_calls(2ms);
  }
  EXPECT_LT(wait, 10'000 * 2ms * 15 / 100);
}

}  // namespace
}  // namespace lifeline::detail
