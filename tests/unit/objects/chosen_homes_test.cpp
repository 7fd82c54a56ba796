// Rule R86: every reference to a name reaches the same object, in order.
#include "object_loopback.hpp"

namespace lifeline::detail {
namespace {

CallPointer make_counter_call(Opcode opcode, std::int64_t operand = 0, std::uint32_t home_node_id = 0) {
  require_operations<Register<std::int64_t>, std::int64_t, DescribeOperation<std::int64_t>>();
  const bool has_operand = opcode == Opcode::create || opcode == Opcode::write;
  CallPointer call = make_named_call("x", counter_type, opcode, has_operand ? encode(operand) : Bytes());
  call->home_node_id = home_node_id;
  return call;
}

/// The call of a reference that set-up code has got from `create`.
CallPointer add_home_index(CallPointer call, std::uint32_t home_index) {
  call->key.address.home_index = home_index;
  return call;
}

class ChosenHomes : public ObjectLoopback {
 protected:
  void create_counter(std::int64_t value, std::uint32_t home_node_id) {
    ASSERT_EQ(add_sender().run_call(make_counter_call(Opcode::create, value, home_node_id))->status,
              CallStatus::ok);
    ASSERT_EQ(get_shard(home_node_id - 1).get_store().get_object_count(), 1U);
  }

  std::int64_t read_counter() {
    return decode_call_result<std::int64_t>(*add_sender().run_call(make_counter_call(Opcode::read)));
  }
};

TEST_F(ChosenHomes, NewRunKeepsARedirectedCallBeforeALaterOne) {
  create_counter(0, 2);
  Sender& client = add_sender();
  client.start_call(make_counter_call(Opcode::write, 1));
  client.exchange_messages();  // It opens the session.
  client.is_downloading = true;
  client.exchange_messages();
  const CallPointer later_write = client.start_call(make_counter_call(Opcode::write, 2));
  client.router.on_reply(client.delayed_replies.at(0));
  client.is_downloading = false;
  client.router.begin_run(client.router.get_routes());
  client.wait_for_call(later_write);
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(ChosenHomes, CallsKeepTheirOrderWhileTheFirstRoutesArrive) {
  for (const bool has_pool : {true, false}) {
    restart_shards();
    create_counter(0, 2);
    Sender& client = add_sender();
    const RoutingTable table = client.router.get_routes();
    client.router.set_routes({});
    client.start_call(make_counter_call(Opcode::write, 1));
    client.router.begin_run(has_pool ? table : RoutingTable());
    const CallPointer read = client.start_call(make_counter_call(Opcode::read));
    client.router.set_routes(table);
    client.wait_for_call(client.start_call(make_counter_call(Opcode::write, 2)));
    EXPECT_EQ(decode_call_result<std::int64_t>(*client.wait_for_call(read)), 1);
    EXPECT_EQ(read_counter(), 2);
  }
}

TEST_F(ChosenHomes, EqualReferencesKeepTheOrderOfAClientAndOfSetUpCode) {
  create_counter(0, 2);
  for (const bool is_client : {true, false}) {
    Sender& sender = add_sender({.is_client = is_client});
    sender.loss_probability = 0.2;
    std::vector<CallPointer> calls;
    for (std::uint32_t index = 0; index < 3000; ++index) {
      const CallPointer call =
          index % 3 == 2 ? make_counter_call(Opcode::read) : make_counter_call(Opcode::write, index);
      call->set_up_step = is_client ? 0 : index + 1;
      calls.push_back(sender.start_call(add_home_index(call, index % 2)));
      if (index % 500 == 499) {
        sender.exchange_messages();
      }
    }
    for (std::uint32_t index = 2; index < calls.size(); index += 3) {
      ASSERT_EQ(decode_call_result<std::int64_t>(*sender.wait_for_call(calls[index])), index - 1);
    }
  }
}

TEST_F(ChosenHomes, ReferenceFromALostRunMeansItsName) {
  const CallPointer creation = add_sender().run_call(make_counter_call(Opcode::create, 0, 2));
  EXPECT_EQ(creation->key.address.home_index, 0U);
  for (const std::uint32_t home_index : {1U, shard_count + 1}) {
    restart_shards();
    Sender& client = add_sender();
    EXPECT_EQ(client.run_call(add_home_index(make_counter_call(Opcode::read), home_index))->status,
              CallStatus::not_found);
    client.run_call(add_home_index(make_counter_call(Opcode::create, 5), home_index));
    EXPECT_EQ(read_counter(), 5);
  }
}

TEST_F(ChosenHomes, MonitorReadsAnyNumberOfTimes) {
  create_counter(7, 3);
  Sender& monitor = add_sender({.is_client = true, .is_monitor = true});
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(monitor.run_call(make_counter_call(Opcode::read))->result, encode(std::int64_t{7}));
  }
  EXPECT_TRUE(monitor.router.is_idle());
}

TEST_F(ChosenHomes, RepeatedSetUpCodeFindsTheStepsFromBeforeTheBinding) {
  add_sender().run_call(make_counter_call(Opcode::create, 64));
  for (const std::uint32_t own_node : {2U, 3U}) {
    Sender& node = add_sender({});
    const std::array calls{make_counter_call(Opcode::create, 0, own_node),
                           make_counter_call(Opcode::read),
                           make_counter_call(Opcode::destroy),
                           make_counter_call(Opcode::create, 1, own_node),
                           make_counter_call(Opcode::read),
                           make_counter_call(Opcode::write, 2)};
    for (std::uint64_t step = 0; const CallPointer& call : calls) {
      call->set_up_step = ++step;
      node.run_call(call);
    }
    EXPECT_EQ(calls[0]->status, CallStatus::already_exists);
    EXPECT_EQ(decode_call_result<std::int64_t>(*calls[1]), 64);
    EXPECT_EQ(calls[3]->key.address.home_index, 1U);
    EXPECT_EQ(decode_call_result<std::int64_t>(*calls[4]), 1);
    EXPECT_EQ(read_counter(), 2);
  }
}

}  // namespace
}  // namespace lifeline::detail
