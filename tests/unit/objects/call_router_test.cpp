#include "objects/call_router.hpp"

#include <gtest/gtest.h>

#include "lifeline/detail/callers.hpp"

namespace lifeline::detail {
namespace {

class DepartedHome : public testing::Test, public RequestSender {
 public:
  void send_request(const Route& /*route*/, const ObjectRequest& /*request*/) override { ++request_count_; }
  void on_stall(const Route& /*route*/) override {}

 protected:
  /// Returns a `create` call whose chosen home has left before it could serve.
  CallPointer create_object(std::uint64_t set_up_step) {
    router_.set_routes({.routes = {{.shard = ShardId{1}, .term = 1, .primary = NodeId{1}}}});
    CallPointer call = make_call({.address = make_address("object")}, 2, Opcode::create);
    call->home_node_id = 7;
    call->set_up_step = set_up_step;
    router_.submit_call(call);
    router_.reject_home(NodeId{7});
    router_.poll(Time{1});
    return call;
  }

  int request_count_ = 0;
  CallRouter router_{{.lease = std::chrono::seconds(2)}, *this};
};

TEST_F(DepartedHome, FailsTheCallOfAClient) {
  EXPECT_EQ(create_object(0)->status, CallStatus::unknown_node);
  EXPECT_EQ(request_count_, 0);
}

TEST_F(DepartedHome, SendsTheCallOfSetUpCodeToThePool) {
  EXPECT_EQ(create_object(1)->is_done, 0);
  EXPECT_EQ(request_count_, 1);
}

}  // namespace
}  // namespace lifeline::detail
