#include <gtest/gtest.h>

#include "../known_issue.hpp"
#include "lifeline/global_ref.hpp"
#include "object_store/journal_replay.hpp"
#include "object_store/object_state.hpp"

namespace lifeline::detail {
namespace {

using Kind = ObjectRequest::Kind;

/// One object shard, with its snapshots and its log.
struct LoggedShard {
  std::unique_ptr<ObjectState> state = std::make_unique<ObjectState>();
  LogContext context;
  std::vector<ClientLogRecord> records;
  std::map<SnapshotId, std::unique_ptr<StateCapture>> snapshots;
};

/// Sends each operation of a typed reference to a shard, in one session.
class SessionCaller final : public CallExecutor {
 public:
  SessionCaller(LoggedShard& shard, bool is_client) : shard_(&shard), is_client_(is_client) {}

  void start_call(const CallPointer& call, bool /*is_set_up*/) override {
    Bytes batch;
    append_operation(batch, make_operation(*call), call->argument);
    const SharedBytes results = send_batch(std::move(batch)).reply.value().results;
    const auto result = decode<OperationResult>(results.get_view());
    complete_call(*call, result.status, result.bytes);
  }

  void wait_for_call(const Call& /*call*/) override {}
  CallExecutor& get_executor() { return *this; }

  SessionId open_session() {
    const Execution opening =
        send_request({.kind = Kind::open_session, .operations = SharedBytes(encode(SessionOpening{}))});
    last_request = {.kind = Kind::in_session,
                    .session = decode<SessionId>(opening.reply.value().results.get_view())};
    return last_request.session;
  }

  Execution send_batch(Bytes batch) {
    if (last_request.session == 0) {
      open_session();
    }
    last_request.lowest_outstanding = ++last_request.sequence;
    last_request.operations = SharedBytes(std::move(batch));
    return send_request(last_request);
  }

  Execution send_request(ObjectRequest request) {
    request.client = is_client_ ? std::optional(shard_->context) : std::nullopt;
    Execution execution = shard_->state->execute_request(request);
    if (execution.record) {
      shard_->records.push_back(*execution.record);
    }
    required_snapshot = execution.required_snapshot;
    return execution;
  }

  /// Asks for the results of `last_request`, as a client does in a later run.
  ObjectReply resolve_last_batch() {
    ObjectRequest request = last_request;
    request.range_depth = earlier_run_depth;
    request.operations = {};
    return send_request(request).reply.value();
  }

  ObjectRequest last_request;
  SnapshotId required_snapshot = 0;  ///< Of the latest reply.

 private:
  LoggedShard* shard_;
  bool is_client_;
};

struct Ticket {
  static constexpr std::string_view name = "ticket";
  int number = 0;
};

/// Its result depends on the process.
struct DrawTicket {
  static constexpr std::string_view name = "draw_ticket";
  static inline int draw_count = 0;

  static int apply(Ticket& ticket) { return ticket.number = ++draw_count; }
};

void restore_pieces(const StateCapture& capture, ObjectState& state) {
  for (const auto reader = capture.clone(); const std::optional<SplicedBytes> piece = reader->read_piece();) {
    state.restore_piece(join_splices(*piece).get_view());
  }
}

/// Snapshot 1 holds `integer_` with the value 0.
class ShardLogTest : public testing::Test {
 protected:
  ShardLogTest() {
    integer_.create(job_, 0);
    save_snapshot();
  }

  SnapshotId save_snapshot() {
    const SnapshotId snapshot = shard_.context.next_snapshot;
    ++shard_.context.next_snapshot;
    shard_.state->apply_capture(snapshot);
    shard_.snapshots[snapshot] = shard_.state->capture_state();
    return snapshot;
  }

  /// Returns the count of the records whose replay reports a mismatch.
  std::ptrdiff_t restart_from(SnapshotId snapshot) {
    shard_.state = std::make_unique<ObjectState>();
    shard_.context = {};
    job_.last_request = {};
    restore_pieces(*shard_.snapshots.at(snapshot), *shard_.state);
    return std::ranges::count_if(std::exchange(shard_.records, {}), [&](const ClientLogRecord& record) {
      return !shard_.state->replay_record(record, snapshot);
    });
  }

  void replace_by_learner() {
    auto learner = std::make_unique<ObjectState>();
    for (const auto capture = shard_.state->capture_copy();
         const std::optional<SplicedBytes> piece = capture->read_piece();) {
      learner->restore_copy_piece(join_splices(*piece).get_view());
    }
    shard_.state = std::move(learner);
  }

  /// Returns the snapshot for which a new client waits after `operate`.
  SnapshotId find_awaited_snapshot(const std::function<void(SessionCaller&)>& operate) {
    SessionCaller client(shard_, true);
    operate(client);
    return client.required_snapshot;
  }

  template <typename Reference>
  SnapshotId find_snapshot_of_read(const Reference& reference) {
    return find_awaited_snapshot([&](SessionCaller& client) { std::ignore = reference.read_async(client); });
  }

  LoggedShard shard_;
  SessionCaller client_{shard_, true};
  SessionCaller job_{shard_, false};  ///< Tasks and set-up code.
  GlobalRef<Register<std::int64_t>> integer_{"integer"};
  GlobalRef<Accumulator<std::int64_t>> sum_{"sum"};
};

TEST_F(ShardLogTest, ReplyAwaitsOnlyTheSnapshotWithTheJobsLatestChangeOfItsObject) {
  integer_.fetch_add(client_, 1);
  sum_.add(job_, 1);
  EXPECT_EQ(integer_.read(job_), 1);
  integer_.write(job_, 1);
  EXPECT_EQ(find_snapshot_of_read(integer_), 1);
  integer_.write(job_, 2);
  EXPECT_EQ(find_snapshot_of_read(integer_), 2);
  save_snapshot();
  save_snapshot();
  EXPECT_EQ(find_snapshot_of_read(integer_), 2);
}

TEST_F(ShardLogTest, AddAndRecordUpdateAwaitOnlyTheCreationOfTheirObject) {
  const GlobalRef<MaximumRecord<std::int64_t, std::string>> record("record");
  for (std::int64_t value = 1; value <= 3; ++value) {
    sum_.add(job_, value);
    record.update(job_, value, "task");
    EXPECT_EQ(find_awaited_snapshot([&](SessionCaller& client) { sum_.add(client, 1); }), 2);
    EXPECT_EQ(find_awaited_snapshot([&](SessionCaller& client) { record.update(client, 0, "client"); }), 2);
    const SnapshotId read_snapshot = find_snapshot_of_read(sum_);
    EXPECT_EQ(find_snapshot_of_read(record), read_snapshot);
    EXPECT_EQ(save_snapshot(), read_snapshot);
  }
}

TEST_F(ShardLogTest, StampsOutliveObjectsAndTables) {
  const GlobalRef<Table<int, int>> table("table");
  EXPECT_EQ(table.get_or_insert(job_, 1, 1), 1);
  const auto find_entry = [&](SessionCaller& client) { std::ignore = table.find(client, 1); };
  EXPECT_EQ(find_awaited_snapshot(find_entry), 2);
  save_snapshot();
  job_.start_call(
      make_call({.address = make_address("integer")}, get_type_id<Register<std::int64_t>>(), Opcode::destroy),
      false);
  job_.start_call(make_call(make_entry_key(make_address("table"), {}), get_type_id<Table<int, int>>(),
                            Opcode::destroy_group),
                  false);
  EXPECT_EQ(find_snapshot_of_read(integer_), 3);
  EXPECT_EQ(find_awaited_snapshot(find_entry), 3);
}

TEST_F(ShardLogTest, UpdatesAwaitASnapshotOfTheRoundAndReadsDoNot) {
  shard_.context.round_snapshot = 2;
  EXPECT_EQ(find_snapshot_of_read(integer_), 1);
  EXPECT_EQ(find_awaited_snapshot([&](SessionCaller& client) { sum_.add(client, 1); }), 2);
  EXPECT_EQ(find_awaited_snapshot([&](SessionCaller& client) { integer_.write(client, 1); }), 2);
}

TEST_F(ShardLogTest, LargeAccumulatorIsStampedByTheAddsOfTasksAndNotByItsEncoding) {
  using Histogram = std::map<int, std::int64_t>;
  const GlobalRef<Accumulator<Histogram>> histogram("histogram");
  Histogram counts;
  for (int key = 0; key < 1000; ++key) {
    counts[key] = 1;
  }
  histogram.add(client_, counts);
  histogram.add(client_, Histogram{{0, 1}});
  save_snapshot();
  EXPECT_EQ(find_snapshot_of_read(histogram), 1);
  histogram.add(job_, Histogram{{0, 1}});
  EXPECT_EQ(find_snapshot_of_read(histogram), 3);
}

TEST_F(ShardLogTest, StepThatDestroysATableStampsItOnAShardWithoutEntries) {
  const CallPointer destruction = make_call(make_entry_key(make_address("table"), {}),
                                            get_type_id<Table<int, int>>(), Opcode::destroy_group);
  destruction->set_up_step = 1;
  job_.start_call(destruction, true);
  const GlobalRef<Table<int, int>> table("table");
  EXPECT_EQ(
      find_awaited_snapshot([&](SessionCaller& client) { std::ignore = table.get_or_insert(client, 1, 1); }),
      2);
}

TEST_F(ShardLogTest, ValueOfAnAbandonedTaskStaysProvisionalUntilATaskConfirmsIt) {
  using Best = MaximumRecord<std::int64_t>;
  const GlobalRef<Best> best("best");
  const auto execute = [&](Opcode opcode, BytesView argument) {
    const OperationResult result = shard_.state->get_store().execute_operation(
        {{.key = {.address = make_address("best")}, .type = get_type_id<Best>(), .opcode = opcode},
         argument});
    return std::pair(result.status, Bytes(result.bytes));
  };
  const auto expect_bound = [&](std::int64_t expected_value) {
    EXPECT_EQ(decode<Best>(execute(Opcode::watch, encode(Best{})).second).value, expected_value);
    EXPECT_EQ(
        execute(Opcode::read, {}),
        std::pair(expected_value == 100 ? CallStatus::ok : CallStatus::still_provisional, encode(Best{100})));
    EXPECT_FALSE(shard_.state->get_store().has_marks());
  };
  best.update(job_, 10);
  execute(Opcode::provisional_update,
          encode(ProvisionalUpdate{{.run_number = 1}, Opcode::combine, encode(Best{100})}));
  shard_.state->execute_request({.kind = Kind::erase_marks});
  expect_bound(10);
  for (const std::int64_t value : {50, 100}) {
    best.update(job_, value);
    expect_bound(value);
  }
}

TEST_F(ShardLogTest, ReadOfTheValueOfAnAbandonedTaskFailsOnlyARoundWithoutFinish) {
  using Best = MaximumRecord<std::int64_t>;
  GlobalRef<Best>("best").update(job_, 10);
  ObjectStore& store = shard_.state->get_store();
  const auto execute = [&](Opcode opcode, BytesView argument) {
    store.execute_operation(
        {{.key = {.address = make_address("best")}, .type = get_type_id<Best>(), .opcode = opcode},
         argument});
  };
  execute(Opcode::provisional_update,
          encode(ProvisionalUpdate{{.run_number = 1}, Opcode::combine, encode(Best{100})}));
  shard_.state->execute_request({.kind = Kind::erase_marks});
  const Bytes read = encode(ProvisionalRead{get_value_key(get_type_id<Best>(), encode(Best{100})), "best"});
  execute(Opcode::note_provisional_read, read);  // A task of the finished round has committed late.
  ASSERT_TRUE(store.has_marks());
  shard_.state->execute_request({.kind = Kind::erase_marks});
  EXPECT_FALSE(store.describe_provisional_read());

  execute(Opcode::note_provisional_read, read);
  EXPECT_TRUE(store.describe_provisional_read().value_or("").starts_with("rolled_back_update_read"));
  GlobalRef<Best>("best").update(job_, 100);
  EXPECT_FALSE(store.describe_provisional_read());
}

TEST_F(ShardLogTest, ReplayHasTheAddsOfClientsAndNotThoseOfTasks) {
  sum_.add(client_, 1);
  sum_.add(job_, 10);
  save_snapshot();
  sum_.add(client_, 100);
  sum_.add(job_, 1000);
  EXPECT_EQ(sum_.read(client_), 1111);  // Its reply waits for snapshot 3.
  sum_.add(client_, 100);
  EXPECT_EQ(restart_from(2), 0);
  EXPECT_EQ(sum_.read(client_), 211);
}

TEST_F(ShardLogTest, ReplayRestoresAnAddThatFitsOnlyAfterTheAddOfATask) {
  sum_.add(client_, INT64_MAX - 50);
  save_snapshot();
  sum_.add(job_, -100);
  sum_.add(client_, 100);
  expect_known_issue(client_.required_snapshot <= 2 && restart_from(2) == 1,
                     "the replay of a client's add overflows without the unsaved add of a task");
}

TEST_F(ShardLogTest, ReplayRepeatsTheReadOfALargeFloatingPointHistogram) {
  using Weights = std::map<int, double>;
  const GlobalRef<Accumulator<Weights>> weights("weights");
  Weights initial_weights;
  for (int key = 0; key < 1000; ++key) {
    initial_weights[key] = 1e6;
  }
  weights.add(client_, initial_weights);
  save_snapshot();
  for (int count = 0; count < 5000; ++count) {
    weights.add(client_, Weights{{0, 0.1}});
  }
  const double expected_value = weights.read(client_).at(0);
  EXPECT_EQ(restart_from(2), 0);
  EXPECT_EQ(weights.read(client_).at(0), expected_value);
}

TEST_F(ShardLogTest, ReplayRestoresTheLastOfManyAccumulatorsThatTasksHaveCreated) {
  for (int index = 0; index < 5000; ++index) {
    GlobalRef<Accumulator<std::int64_t>>("other", index).create(job_, 1);
  }
  sum_.create(job_, 100);
  sum_.add(client_, 5);
  EXPECT_EQ(save_snapshot(), client_.required_snapshot);
  sum_.add(client_, 5);
  EXPECT_EQ(restart_from(client_.required_snapshot), 0);
  EXPECT_EQ(sum_.read(client_), 110);
}

TEST_F(ShardLogTest, ReplaySkipsDuplicatesAndStopsAtAGap) {
  for (const std::int64_t addend : {1, 10, 100, 1000}) {
    integer_.fetch_add(client_, addend);
  }
  shard_.records.at(3) = shard_.records.at(2);  // The first record opens the session.
  EXPECT_EQ(restart_from(1), 0);
  EXPECT_EQ(integer_.read(job_), 11);
}

TEST_F(ShardLogTest, ReplayReportsAGapInTheRecordsThatWereDurable) {
  for (int count = 0; count < 3; ++count) {
    integer_.fetch_add(client_, 1);
    shard_.context.durable_number = shard_.records.back().number;
  }
  shard_.records.erase(shard_.records.end() - 2);
  EXPECT_EQ(restart_from(1), 1);
}

/// Its description is far larger than its encoding.
struct Expansion {
  static constexpr std::string_view name = "expansion";
  std::uint64_t size = 0;

  void combine(const Expansion& other) { size += other.size; }
  [[nodiscard]] std::string report() const {
    return size == UINT32_MAX ? throw std::bad_alloc() : std::string(size, 'x');
  }
};

TEST_F(ShardLogTest, DescriptionThatIsTooLargeFailsOnlyItsCall) {
  for (const std::uint64_t size : {std::uint64_t{max_result_size}, std::uint64_t{UINT32_MAX}}) {
    const std::string name = std::to_string(size);
    GlobalRef<Accumulator<Expansion>>(name).add(client_, Expansion{size});
    Bytes batch;
    append_operation(batch, {.key = {.address = make_address(name)}, .opcode = Opcode::describe}, {});
    ObjectRequest request = client_.last_request;
    request.lowest_outstanding = ++request.sequence;
    request.operations = SharedBytes(batch);
    client_.last_request.failed_indices = shard_.state->run_trial(request);
    const SharedBytes results = client_.send_batch(batch).reply.value().results;
    client_.last_request.failed_indices.clear();
    EXPECT_EQ(decode<OperationResult>(results.get_view()).status,
              size == UINT32_MAX ? CallStatus::operation_failed : CallStatus::too_large);
  }
}

TEST_F(ShardLogTest, ReplayReportsAnOperationThatIsNotDeterministic) {
  require_operations<Ticket, Ticket, DrawTicket>();
  client_.start_call(
      make_call({.address = make_address("ticket")}, get_type_id<Ticket>(), get_opcode<DrawTicket>()), false);
  EXPECT_EQ(restart_from(1), 1);
}

TEST_F(ShardLogTest, ReplayExecutesWhatFollowedASplitThatTheSnapshotLacks) {
  const HashRange lower_half = HashRange().get_lower_half();
  shard_.state->get_store().narrow_range(
      lower_half.contains(make_address("integer").id_high) ? lower_half : HashRange().get_upper_half());
  client_.open_session();
  client_.last_request.range_depth = 1;
  integer_.fetch_add(client_, 1);
  client_.last_request.range_depth = 0;
  EXPECT_TRUE(
      client_.send_batch(Bytes(client_.last_request.operations.get_view())).reply.value().results.empty());
  EXPECT_EQ(restart_from(1), 0);
  EXPECT_EQ(integer_.read(job_), 1);
}

TEST_F(ShardLogTest, ReplayEndsABatchWhereTheRepliesKeptForTasksEndedIt) {
  const GlobalRef<Register<Bytes>> text("text");
  text.create(job_, Bytes(std::size_t{1} << 20U, 'x'));
  save_snapshot();
  std::deque<SessionCaller> tasks;
  for (int count = 0; count < 15; ++count) {
    std::ignore = text.read(tasks.emplace_back(shard_, false));
  }
  Bytes batch;
  append_operation(batch, {.key = {.address = make_address("text")}}, {});
  append_operation(batch, {.key = {.address = make_address("integer")}, .opcode = Opcode::fetch_add},
                   encode(std::int64_t{1}));
  ASSERT_TRUE(is_partial_reply(client_.send_batch(batch).reply.value().results.get_view()));
  const SharedBytes kept_results = client_.resolve_last_batch().results;
  EXPECT_EQ(restart_from(2), 0);
  EXPECT_TRUE(client_.resolve_last_batch().results == kept_results);
  EXPECT_EQ(integer_.read(job_), 0);
}

TEST_F(ShardLogTest, NextRunAnswersALoggedBatchAndRefusesALostOne) {
  integer_.fetch_add(client_, 7);
  integer_.fetch_add(client_, 1);
  SessionCaller other_client(shard_, true);
  integer_.fetch_add(other_client, 10);
  shard_.records.pop_back();
  EXPECT_EQ(restart_from(1), 0);
  EXPECT_EQ(client_.resolve_last_batch().results.get_view(),
            encode(OperationResult{CallStatus::ok, encode(std::int64_t{7})}));
  EXPECT_TRUE(other_client.resolve_last_batch().results.empty());
  EXPECT_EQ(other_client.required_snapshot, 1);
  EXPECT_EQ(integer_.read(job_), 8);
}

TEST_F(ShardLogTest, NextRunReusesNoLoggedSessionId) {
  job_.open_session();
  const SessionId session = client_.open_session();
  EXPECT_EQ(restart_from(1), 0);
  EXPECT_GT(job_.open_session(), session);
}

TEST_F(ShardLogTest, LearnerHasTheStampsAndTheRecordsThatAreNotDurable) {
  integer_.fetch_add(client_, 1);
  shard_.context.durable_number = shard_.records.back().number;
  integer_.write(job_, 5);
  integer_.fetch_add(client_, 1);
  replace_by_learner();
  ASSERT_EQ(shard_.state->get_log().get_kept_records().size(), 1U);
  EXPECT_EQ(encode(shard_.state->get_log().get_kept_records().front()), encode(shard_.records.back()));
  EXPECT_EQ(client_.send_request(client_.last_request).required_snapshot, 2);
  EXPECT_EQ(find_snapshot_of_read(integer_), 2);
  EXPECT_EQ(find_snapshot_of_read(sum_), 1);
  sum_.add(job_, 1);
  EXPECT_EQ(find_snapshot_of_read(sum_), 2);
}

// Log files hold these bytes, so a change of LoggedRequest needs a new format version.
TEST(LoggedRequest, HasAStableEncoding) {
  using namespace std::string_view_literals;
  const LoggedRequest request{.session = 1,
                              .client_id = 6,
                              .lowest_outstanding = 2,
                              .extent = BatchExtent{.result_count = 3, .is_partial = false},
                              .failed_indices = {4},
                              .reply_hash = 5,
                              .operations = SharedBytes("x")};
  EXPECT_EQ(encode(request),
            "\1\0\0\0\0\0\0\0\6\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\1\3\0\0\0\0\1\1\4\0\0\0\5\0\0\0\0\0\0\0\1x"sv);
}

TEST_F(ShardLogTest, ReplaysAJournalPieceWithoutPhases) {
  const std::optional<std::uint64_t> absent;
  const Bytes piece = encode(JournalPieceHeader{.tag = UINT64_MAX - 1}) +
                      encode(ObjectKey{.address = make_address("integer")}) + encode(SnapshotId{1}) +
                      encode(Opcode::write) + encode(get_type_id<Register<std::int64_t>>()) + encode(absent) +
                      encode(std::uint64_t{0}) + encode(true) + encode(false) + encode(false) +
                      encode(absent) + encode(encode(std::int64_t{7}));
  ReplayCounts counts;
  replay_journal({.first_snapshot = 1, .pieces = {piece}}, 0, shard_.state->get_store(), counts);
  EXPECT_EQ(counts.skipped_count, 0);
  EXPECT_EQ(integer_.read(job_), 7);
}

}  // namespace
}  // namespace lifeline::detail
