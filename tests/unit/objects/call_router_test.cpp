#include "objects/call_router.hpp"

#include <gtest/gtest.h>

#include "lifeline/detail/callers.hpp"

namespace lifeline::detail {
namespace {

RoutingTable make_one_shard_table() {
  return make_routing_table(
      {.shards = {{.id = ShardId{1}, .kind = ShardKind::objects, .term = 1, .replicas = {NodeId{1}}}}}, 1);
}

class DepartedHome : public testing::Test, public RequestSender {
 public:
  void send_request(const Route& /*route*/, const ObjectRequest& /*request*/) override { ++request_count_; }
  void on_stall(const Route& /*route*/) override {}

 protected:
  /// Returns a `create` call whose chosen home has left before it could serve.
  CallPointer create_object(bool is_client, std::uint64_t set_up_step = 0) {
    CallRouter router({.is_client = is_client, .lease = std::chrono::seconds(2)}, *this);
    router.set_routes(make_one_shard_table());
    CallPointer call = make_call({.address = make_address("object")}, 2, Opcode::create);
    call->home_node_id = 7;
    call->set_up_step = set_up_step;
    router.submit_call(call);
    router.reject_home(NodeId{7});
    router.poll(Time{1});
    return call;
  }

  int request_count_ = 0;
};

TEST_F(DepartedHome, FailsTheCallOfAClient) {
  EXPECT_EQ(create_object(true)->status, CallStatus::unknown_node);
  EXPECT_EQ(request_count_, 0);
}

TEST_F(DepartedHome, SendsTheCallOfSetUpCodeToThePool) {
  EXPECT_EQ(create_object(false, 1)->is_done, 0);
  EXPECT_EQ(request_count_, 1);
}

TEST_F(DepartedHome, SendsTheCallOfATaskToThePool) {
  EXPECT_EQ(create_object(false)->is_done, 0);
  EXPECT_EQ(request_count_, 1);
}

class UnansweredRequest : public testing::Test, public RequestSender {
 public:
  void send_request(const Route& /*route*/, const ObjectRequest& request) override {
    (request.kind == ObjectRequest::Kind::probe ? probes_ : batches_).push_back(request);
  }
  void on_stall(const Route& /*route*/) override {}

 protected:
  UnansweredRequest() {
    router_.set_routes(make_one_shard_table());
    submit_read();
  }

  void submit_read() {
    CallPointer call = make_call({.address = make_address("object")}, 2, Opcode::read);
    call->is_read_only = true;
    router_.submit_call(call);
    router_.poll(now_);
  }

  void run_for(Duration duration) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      now_ = router_.poll(now_);
    }
  }

  Time now_{1};
  std::vector<ObjectRequest> probes_;
  std::vector<ObjectRequest> batches_;
  CallRouter router_{{.lease = std::chrono::seconds(2)}, *this};
};

TEST_F(UnansweredRequest, IsProbedButNotRepeated) {
  run_for(std::chrono::seconds(60));
  EXPECT_EQ(batches_.size(), 1);
  EXPECT_GE(probes_.size(), 60);
}

TEST_F(UnansweredRequest, IsRepeatedOnceWhenTheRepliesToLaterProbesArrive) {
  run_for(std::chrono::seconds(5));
  const std::vector<ObjectRequest> earlier_probes = probes_;
  submit_read();
  for (const ObjectRequest& probe : earlier_probes) {
    router_.on_reply({.request_id = probe.request_id, .is_probe = true});
    router_.poll(now_);
  }
  ASSERT_EQ(batches_.size(), 3);
  EXPECT_EQ(batches_[2].request_id, batches_[0].request_id);
}

TEST_F(UnansweredRequest, IsRepeatedToANewPrimary) {
  router_.set_routes({.routes = {{.shard = ShardId{1}, .term = 2, .primary = NodeId{2}}}});
  router_.poll(now_);
  EXPECT_EQ(batches_.size(), 2);
}

}  // namespace
}  // namespace lifeline::detail
