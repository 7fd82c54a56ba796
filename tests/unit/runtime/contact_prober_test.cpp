#include "runtime/contact_prober.hpp"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// The event loop never runs, so no dial leaves the process. The tests supply the replies and the time.
class ContactProberTest : public testing::Test {
 protected:
  ContactProberTest() {
    prober_.set_seeds({first_contact_, second_contact_});
    prober_.set_contacts({});
    prober_.poll(start_time_);
    prober_.poll(start_time_ + 50ms);
  }

  /// The requests wait in their queues, so only the probes dial.
  [[nodiscard]] std::uint64_t count_probes() const { return transport_.get_counters().dial_count; }

  void reply_after(const Address& contact, Duration delay) {
    prober_.on_reply(contact, RunSummary{}, start_time_ + delay);
  }

  Address first_contact_ = "127.0.0.2:1";
  Address second_contact_ = "127.0.0.3:1";
  Time start_time_ = Time{} + 1h;
  asio::io_context io_context_;
  Transport transport_{io_context_, {.token = "secret"}, {}};
  ContactProber prober_{transport_, "127.0.0.1:1", true, [](const Address& /*member*/) {}, [] {}};
};

TEST_F(ContactProberTest, SlowReplyDelaysTheNextRequest) {
  reply_after(first_contact_, 1s);
  EXPECT_EQ(prober_.get_reply_timeout(), 2s);
  EXPECT_EQ(prober_.poll(start_time_ + 2s), start_time_ + 3s);
}

TEST_F(ContactProberTest, FastReplyKeepsTheMinimumTimeout) {
  reply_after(first_contact_, 50ms);
  EXPECT_EQ(prober_.poll(start_time_ + 200ms), start_time_ + 250ms);
}

TEST_F(ContactProberTest, TimeOfARefusedRequestIsNoReplyTime) {
  prober_.on_connection_refused(first_contact_);
  prober_.on_connection_refused(second_contact_);
  prober_.poll(start_time_ + 10s);
  reply_after(first_contact_, 10s + 1ms);
  reply_after(second_contact_, 10s + 1ms);
  EXPECT_EQ(prober_.get_reply_timeout(), 200ms);
}

TEST_F(ContactProberTest, SecondMemberProbesOnlyAfterTheReplyTimeout) {
  reply_after(first_contact_, 1s);
  reply_after(second_contact_, 1500ms);
  EXPECT_EQ(count_probes(), 1);
  reply_after(second_contact_, 3s);
  EXPECT_EQ(count_probes(), 2);
}

}  // namespace
}  // namespace lifeline::detail
