// Rules R81 to R83: the bytes of replies and of sessions are bounded, and operations still take effect once
// and in order.
#include "object_loopback.hpp"
#include "objects/update_combiner.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;
constexpr std::size_t value_size = 700'000;

struct Log {
  static constexpr std::string_view name = "log";
  std::uint64_t count = 0;
};

/// Returns the previous count, and `size` further bytes.
struct Increment {
  static constexpr std::string_view name = "increment";
  std::uint64_t size = 0;
  std::pair<std::uint64_t, Bytes> apply(Log& log) const { return {log.count++, Bytes(size, 'x')}; }
};

struct Inspect {
  static constexpr std::string_view name = "inspect";
  std::uint64_t size = 0;
  [[nodiscard]] std::pair<std::uint64_t, Bytes> apply(const Log& log) const {
    return {log.count, Bytes(size, 'x')};
  }
};

/// Cannot allocate its memory if it finds `failing_count`.
struct Allocate {
  static constexpr std::string_view name = "allocate";
  std::uint64_t failing_count = 0;
  std::pair<std::uint64_t, Bytes> apply(Log& log) const {
    if (log.count++ == failing_count) {
      throw std::bad_alloc();
    }
    return {log.count - 1, {}};
  }
};

struct Total {
  std::int64_t value = 0;
  void combine(const Total& other) { value += other.value >= 0 ? other.value : throw std::bad_alloc(); }
};

template <typename Operation>
CallPointer make_log_call(const Operation& operation) {
  require_operations<Log, Log, Operation>();
  CallPointer call = make_named_call("log", get_type_id<Log>(), get_opcode<Operation>(), encode(operation));
  call->is_read_only = ReadOnlyOperation<Operation, Log>;
  return call;
}

std::uint64_t get_count(const CallPointer& call) {
  return Decoder(get_call_result(*call)).read<std::uint64_t>();
}

class LargeReplies : public ObjectLoopback {
 protected:
  /// Starts calls whose requests fill many batches, and expects the results of their order.
  static void expect_ordered_results(Sender& sender, bool is_set_up) {
    constexpr std::uint64_t call_count = 6000;
    std::vector<CallPointer> calls;
    for (std::uint64_t index = 0; index < call_count; ++index) {
      const std::uint64_t size = index % 151 == 0 ? value_size : 0;
      calls.push_back(index % 2 == 0 ? make_log_call(Inspect{size}) : make_log_call(Increment{size}));
      calls.back()->set_up_step = is_set_up ? index + 1 : 0;
      sender.start_call(calls.back());
    }
    for (std::uint64_t index = 0; index < call_count; ++index) {
      ASSERT_EQ(get_count(sender.wait_for_call(calls[index])), index / 2);
    }
  }

  /// Returns a client whose call has reached the shard, and that has not got the result.
  Sender& add_unanswered_client(const CallPointer& call) {
    Sender& client = add_sender();
    client.loses_results = true;
    client.start_call(call);
    client.exchange_messages();
    client.exchange_messages();
    client.loses_results = false;
    return client;
  }
};

TEST_F(LargeReplies, CallsOfAClientKeepTheirOrderDespiteLosses) {
  Sender& client = add_sender();
  client.loss_probability = 0.2;
  expect_ordered_results(client, false);
  EXPECT_LT(largest_reply_size, 3 * mebibyte);
  EXPECT_LT(peak_kept_bytes, 9 * mebibyte);
}

TEST_F(LargeReplies, StepsOfSetUpCodeKeepTheirOrderAlsoWhenRepeated) {
  for (int execution = 0; execution < 2; ++execution) {
    Sender& node = add_sender({});
    node.loss_probability = 0.2;
    expect_ordered_results(node, true);
  }
  EXPECT_LT(largest_reply_size, 3 * mebibyte);
}

TEST_F(LargeReplies, ReadDoesNotSeeALaterWrite) {
  Sender& client = add_sender();
  client.start_call(make_named_call("x", bytes_type, Opcode::create, Bytes(value_size, 'a')));
  std::vector<CallPointer> reads;
  for (char letter = 'a'; letter < 'k'; ++letter) {
    for (int count = 0; count < 5; ++count) {
      reads.push_back(client.start_call(make_named_call("x", bytes_type, Opcode::read)));
    }
    client.start_call(
        make_named_call("x", bytes_type, Opcode::write, Bytes(value_size, static_cast<char>(letter + 1))));
  }
  for (std::size_t index = 0; index < reads.size(); ++index) {
    EXPECT_EQ(client.wait_for_call(reads[index])->result.at(0), 'a' + (index / 5));
  }
}

TEST_F(LargeReplies, EveryOperationThatReturnsAValueEndsAFullReply) {
  const Bytes value = encode(Bytes(value_size, 'v'));
  require_operations<Register<Bytes>, Bytes, DescribeOperation<Bytes>>();
  add_sender().run_call(make_named_call("x", bytes_type, Opcode::create, value));
  for (const bool is_client : {false, true}) {
    for (const Opcode opcode :
         {Opcode::read, Opcode::describe, Opcode::get_or_insert, Opcode::compare_exchange}) {
      Sender& sender = add_sender({.is_client = is_client});
      std::vector<CallPointer> calls;
      for (int count = 0; count < 20; ++count) {
        const Bytes argument = opcode == Opcode::describe ? Bytes() : encode(encode(Bytes()));
        calls.push_back(sender.start_call(make_named_call("x", bytes_type, opcode, argument)));
      }
      for (const CallPointer& call : calls) {
        EXPECT_GT(get_call_result(*sender.wait_for_call(call)).size(), value_size);
      }
    }
  }
  EXPECT_LT(largest_reply_size, 3 * mebibyte);
}

TEST_F(LargeReplies, ReadsOfAMonitorKeepTheirOrder) {
  Sender& writer = add_sender();
  Sender& monitor = add_sender({.is_client = true, .is_monitor = true});
  std::vector<CallPointer> reads;
  for (int index = 0; index < 4000; ++index) {
    reads.push_back(monitor.start_call(make_log_call(Inspect{index < 20 ? value_size : 0})));
  }
  for (int count = 0; count < 50; ++count) {
    monitor.exchange_messages();
    writer.run_call(make_log_call(Increment{}));
  }
  ASSERT_TRUE(monitor.router.is_idle());
  EXPECT_TRUE(std::ranges::is_sorted(reads, {}, get_count));
}

TEST_F(LargeReplies, ReadsOfAMonitorKeepTheirOrderIfRequestsAreLost) {
  Sender& writer = add_sender();
  Sender& monitor = add_sender({.is_client = true, .is_monitor = true});
  monitor.loss_probability = 0.2;
  std::vector<CallPointer> reads;
  for (int count = 0; count < 500; ++count) {
    reads.push_back(monitor.start_call(make_log_call(Inspect{0})));
    monitor.exchange_messages();
    writer.run_call(make_log_call(Increment{}));
  }
  monitor.wait_for_call(reads.back());
  EXPECT_TRUE(std::ranges::is_sorted(reads, {}, get_count));
}

TEST_F(LargeReplies, IdleClientLeavesNoLargeReplyInItsSession) {
  for (std::uint64_t count = 0; count < 10; ++count) {
    Sender& client = add_sender();
    EXPECT_EQ(get_count(client.run_call(make_log_call(Increment{value_size}))), count);
    client.exchange_messages();
    EXPECT_EQ(get_shard().get_reply_bytes(), 0U);
  }
}

TEST_F(LargeReplies, UnansweredReadersFillOnlyTheBudgetAndGetTheirResultsLater) {
  std::vector<std::pair<Sender*, CallPointer>> readers;
  for (int count = 0; count < 100; ++count) {
    const CallPointer call = make_log_call(Inspect{value_size});
    readers.emplace_back(&add_unanswered_client(call), call);
  }
  Sender& client = add_sender();
  EXPECT_EQ(get_count(client.run_call(make_log_call(Increment{}))), 0U);
  EXPECT_EQ(get_count(client.run_call(make_log_call(Inspect{value_size}))), 1U);
  copy_shard(0);
  for (const auto& [reader, call] : std::views::reverse(readers)) {
    EXPECT_GT(get_call_result(*reader->wait_for_call(call)).size(), value_size);
  }
  EXPECT_LT(peak_kept_bytes, 34 * mebibyte);
}

TEST_F(LargeReplies, UnansweredReadersDelayNoUpdate) {
  for (const std::size_t size : {40 * mebibyte, value_size, large_reply_size / 2}) {
    for (int count = 0; count < (size > value_size ? 1 : 60); ++count) {
      Sender& reader = add_sender();
      reader.loses_results = true;
      for (std::size_t byte_count = 0; byte_count < mebibyte; byte_count += size) {
        reader.start_call(make_log_call(Inspect{size}));
      }
      reader.exchange_messages();
      reader.exchange_messages();
    }
  }
  Sender& client = add_sender();
  for (std::uint64_t count = 0; count < 3; ++count) {
    EXPECT_EQ(get_count(client.run_call(make_log_call(Increment{value_size}))), count);
  }
}

TEST_F(LargeReplies, UpdatesWithLargeResultsWaitForTheBudgetAndApplyOnce) {
  std::vector<std::pair<Sender*, CallPointer>> writers;
  for (int count = 0; count < 100; ++count) {
    const CallPointer call = make_log_call(Increment{value_size});
    writers.emplace_back(&add_unanswered_client(call), call);
  }
  copy_shard(0);
  std::uint64_t expected_count = 0;
  for (const auto& [writer, call] : writers) {
    EXPECT_EQ(get_count(writer->wait_for_call(call)), expected_count++);
    writer->exchange_messages();
  }
  EXPECT_LT(peak_kept_bytes, 34 * mebibyte);
}

TEST_F(LargeReplies, KilledWritersDelayUpdatesForAtMostTenLeases) {
  Sender& idle_client = add_sender();
  idle_client.run_call(make_log_call(Inspect{}));
  constexpr std::uint64_t writer_count = 32;
  for (std::uint64_t count = 0; count < writer_count; ++count) {
    add_unanswered_client(make_log_call(Increment{mebibyte}));
  }
  for (int lease_count = 0; lease_count < 10; lease_count += expiry_interval_lease_count) {
    EXPECT_GE(get_shard().get_reply_bytes(), writer_count * mebibyte);
    get_shard().execute_request({.kind = ObjectRequest::Kind::expire_sessions});
  }
  EXPECT_EQ(get_count(idle_client.run_call(make_log_call(Increment{value_size}))), writer_count);
}

TEST_F(LargeReplies, BusyWritersStarveNoUpdate) {
  std::vector<Sender*> busy_writers;
  for (int count = 0; count < 32; ++count) {
    busy_writers.emplace_back(&add_sender())->run_call(make_log_call(Increment{mebibyte}));
  }
  Sender& late_writer = add_sender();
  const CallPointer call = late_writer.start_call(make_log_call(Increment{mebibyte}));
  constexpr std::size_t update_count = 320;
  for (std::size_t index = 0; index < update_count; ++index) {
    busy_writers[index % busy_writers.size()]->run_call(make_log_call(Increment{mebibyte}));
    late_writer.exchange_messages();
    late_writer.exchange_messages();  // It acknowledges a result in the next exchange.
  }
  ASSERT_NE(call->is_done, 0U);
  EXPECT_LE(get_count(call), busy_writers.size() + 8);
  EXPECT_LT(peak_kept_bytes, 34 * mebibyte);
}

TEST_F(LargeReplies, KilledWaitingWriterStarvesNoLaterUpdate) {
  Sender& busy_writer = add_sender();
  busy_writer.run_call(make_log_call(Increment{32 * mebibyte}));
  add_unanswered_client(make_log_call(Increment{mebibyte}));
  const CallPointer call = make_log_call(Increment{mebibyte});
  Sender& late_writer = add_unanswered_client(call);
  for (int expiry_count = 0; expiry_count < 2; ++expiry_count) {
    for (int count = 0; count < 50; ++count) {
      late_writer.exchange_messages();
    }
    get_shard().execute_request({.kind = ObjectRequest::Kind::expire_sessions});
  }
  busy_writer.run_call(make_log_call(Increment{32 * mebibyte}));
  copy_shard(0);
  EXPECT_EQ(get_count(late_writer.wait_for_call(call)), 2U);
}

TEST_F(LargeReplies, RestoredSessionsExpireAndTheirUpdatesAreNotRepeated) {
  constexpr std::uint64_t writer_count = 32;
  std::vector<std::pair<Sender*, CallPointer>> writers;
  for (std::uint64_t count = 0; count < writer_count; ++count) {
    const CallPointer call = make_log_call(Increment{mebibyte});
    writers.emplace_back(&add_unanswered_client(call), call);
  }
  copy_shard(0);
  Sender& client = add_sender();
  const CallPointer waiting_call = make_log_call(Increment{value_size});
  client.start_call(waiting_call);
  for (int lease_count = 0; lease_count < 10; lease_count += expiry_interval_lease_count) {
    client.exchange_messages();
    client.exchange_messages();
    EXPECT_EQ(waiting_call->is_done, 0U);
    get_shard().execute_request({.kind = ObjectRequest::Kind::expire_sessions});
  }
  ASSERT_LT(get_shard().get_reply_bytes(), mebibyte);
  EXPECT_EQ(get_count(client.wait_for_call(waiting_call)), writer_count);
  for (const auto& [writer, call] : writers) {
    EXPECT_EQ(writer->wait_for_call(call)->status, CallStatus::unknown_session);
  }
  EXPECT_EQ(get_count(client.run_call(make_log_call(Inspect{}))), writer_count + 1);
}

TEST_F(LargeReplies, ClientThatReceivesItsResultSlowlyKeepsItsSession) {
  Sender& client = add_sender();
  client.run_call(make_log_call(Inspect{}));
  client.is_downloading = true;
  const CallPointer call = make_log_call(Increment{33 * mebibyte});
  client.start_call(call);
  for (int interval_count = 0; interval_count < 10; ++interval_count) {
    for (int count = 0; count < 100 * expiry_interval_lease_count; ++count) {
      client.exchange_messages();  // Takes a hundredth of the lease.
    }
    get_shard().execute_request({.kind = ObjectRequest::Kind::expire_sessions});
  }
  client.is_downloading = false;
  for (const ObjectReply& reply : client.delayed_replies) {
    client.router.on_reply(reply);
  }
  EXPECT_EQ(get_count(client.wait_for_call(call)), 0U);
  EXPECT_EQ(get_count(client.run_call(make_log_call(Inspect{}))), 1U);
}

TEST_F(LargeReplies, IdleClientSurvivesTheLossOfItsAcknowledgement) {
  Sender& client = add_sender();
  client.run_call(make_log_call(Increment{33 * mebibyte}));
  client.loss_probability = 1;
  client.exchange_messages();
  client.loss_probability = 0;
  ASSERT_GT(get_shard().get_reply_bytes(), 32 * mebibyte);
  for (int lease_count = 0; lease_count < 10; lease_count += expiry_interval_lease_count) {
    for (int count = 0; count < 100 * expiry_interval_lease_count; ++count) {
      client.exchange_messages();  // Takes a hundredth of the lease.
    }
    get_shard().execute_request({.kind = ObjectRequest::Kind::expire_sessions});
  }
  ASSERT_EQ(get_shard().get_session_count(), 0U);
  EXPECT_EQ(get_count(client.run_call(make_log_call(Increment{}))), 1U);
}

TEST_F(LargeReplies, OversizedResultIsAnErrorAndChangesNothing) {
  Sender& client = add_sender();
  EXPECT_EQ(client.run_call(make_log_call(Increment{max_result_size}))->status, CallStatus::too_large);
  EXPECT_EQ(get_count(client.run_call(make_log_call(Inspect{}))), 0U);
}

using FailedAllocation = ObjectLoopback;

TEST_F(FailedAllocation, FailsOnlyItsOperationAlsoIfEarlierOnesOfTheBatchCauseIt) {
  Sender& client = add_sender();
  const std::array calls{
      client.start_call(make_log_call(Increment{})), client.start_call(make_log_call(Allocate{1})),
      client.start_call(make_log_call(Allocate{0})), client.start_call(make_log_call(Inspect{}))};
  EXPECT_EQ(get_count(client.wait_for_call(calls[3])), 2U);
  EXPECT_EQ(calls[1]->status, CallStatus::operation_failed);
  EXPECT_EQ(get_count(calls[2]), 1U);
}

TEST_F(FailedAllocation, IsRecordedAsAStepOfSetUpCode) {
  for (int execution = 0; execution < 2; ++execution) {
    Sender& node = add_sender({});
    const std::array calls{make_log_call(Allocate{0}), make_log_call(Increment{})};
    for (std::uint64_t step = 0; const CallPointer& call : calls) {
      call->set_up_step = ++step;
      node.run_call(call);
    }
    EXPECT_EQ(calls[0]->status, CallStatus::operation_failed);
    EXPECT_EQ(get_count(calls[1]), 0U);
  }
}

TEST_F(FailedAllocation, OfCombineLeavesTheAccumulatorIntact) {
  require_operations<Accumulator<Total>, Total, CombineOperation<Total>>();
  Sender& client = add_sender();
  const auto run_call = [&](Opcode opcode, std::int64_t value) {
    return client.run_call(
        make_named_call("total", get_type_id<Accumulator<Total>>(), opcode, encode(value)));
  };
  run_call(Opcode::combine, 5);
  EXPECT_EQ(run_call(Opcode::combine, -1)->status, CallStatus::operation_failed);
  EXPECT_EQ(run_call(Opcode::read, 0)->result, encode(std::int64_t{5}));
}

TEST_F(FailedAllocation, OfADeferredAddFailsTheJobAndEndsNoReplica) {
  require_operations<Accumulator<Total>, Total, CombineOperation<Total>>();
  const TypeId type = get_type_id<Accumulator<Total>>();
  Bytes batch;
  while (batch.size() <= max_uncombined_bytes) {
    append_deferred_update(batch, make_address("total"), type, encode(Total{1}));
  }
  append_deferred_update(batch, make_address("total"), type, encode(Total{-1}));
  EXPECT_NO_THROW(EXPECT_EQ(combine_updates({batch}), batch));
  get_shard().get_store().apply_deferred_updates(batch);
  copy_shard(0);
  EXPECT_NE(get_shard().get_store().get_failure().find("std::bad_alloc"), std::string::npos);
  // Another replica may have applied the update, and answered a read with it.
  Bytes read;
  append_operation(read, {.key = {.address = make_address("total")}, .type = type}, {});
  EXPECT_FALSE(get_shard().execute_request({.operations = SharedBytes(std::move(read))}).reply);
}

}  // namespace
}  // namespace lifeline::detail
