#include "objects/client_journal.hpp"

#include <gtest/gtest.h>

#include "../known_issue.hpp"
#include "lifeline/global_ref.hpp"

namespace lifeline::detail {
namespace {

/// Runs the operations of typed references on a store. With a journal it stands for a client.
class StoreCaller final : public CallExecutor {
 public:
  explicit StoreCaller(ObjectStore& store, ClientJournal* journal = nullptr)
      : store_(&store), journal_(journal) {}

  void start_call(const CallPointer& call, bool /*is_set_up*/) override {
    const Operation operation = make_operation(*call);
    const auto execute = [&] {
      const OperationResult result = store_->execute_operation(operation);
      complete_call(*call, result.status, result.bytes);
      return result.status;
    };
    if (journal_ != nullptr) {
      journal_->record_operation(*store_, operation, position_, execute);
    } else {
      if (const CallStatus status = execute(); job_journal_ != nullptr) {
        job_journal_->record_job_operation(operation, status, position_);
      }
    }
  }

  void wait_for_call(const Call& /*call*/) override {}
  CallExecutor& get_executor() { return *this; }
  /// Makes this caller stand for a task.
  void set_job_journal(ClientJournal& journal) { job_journal_ = &journal; }
  void start_snapshot() { ++position_.snapshot; }
  void set_phase_index(std::uint64_t phase_index) { position_.phase_index = phase_index; }

 private:
  ObjectStore* store_;
  ClientJournal* journal_;
  ClientJournal* job_journal_ = nullptr;
  JournalPosition position_;
};

struct CountedSum {
  static inline int combine_count = 0;
  std::int64_t value = 0;

  void combine(const CountedSum& other) {
    ++combine_count;
    value += other.value;
  }
};

struct FloatingPointSum {
  double value = 0;

  void combine(const FloatingPointSum& other) { value += other.value; }
};

template <typename Count>
std::map<int, Count> make_histogram(int key_count, Count count) {
  std::map<int, Count> histogram;
  for (int key = 0; key < key_count; ++key) {
    histogram[key] = count;
  }
  return histogram;
}

class ClientJournalTest : public testing::Test {
 protected:
  ClientJournalTest() { task_.set_job_journal(journal_); }

  void save_snapshot() {
    restored_.emplace();
    for (const auto capture = store_.capture_state();
         const std::optional<Bytes> piece = capture->read_piece();) {
      restored_->restore_piece(*piece);
    }
    client_.start_snapshot();
    task_.start_snapshot();
    ++snapshot_;
    saved_phase_index_ = phase_index_;
  }

  void begin_phase(std::uint64_t phase_index) {
    phase_index_ = phase_index;
    client_.set_phase_index(phase_index);
    task_.set_phase_index(phase_index);
  }

  static std::vector<Bytes> read_pieces(const ClientJournal& journal, ObjectStore* store = nullptr) {
    std::vector<Bytes> pieces;
    for (const auto capture = journal.capture_steps(store);
         std::optional<Bytes> piece = capture->read_piece();) {
      pieces.push_back(std::move(*piece));
    }
    return pieces;
  }

  /// Runs a step of the set-up code of `phase_index` on the object `name`, and begins the next phase.
  template <typename Kind>
  void run_set_up_step(std::string_view name, Opcode opcode, std::int64_t value,
                       std::uint64_t phase_index = 0) {
    const Bytes argument = encode(value);
    const Operation operation{{.key = {.address = make_address(name)},
                               .type = get_type_id<Kind>(),
                               .set_up_step = 1,
                               .opcode = opcode},
                              argument};
    journal_.record_job_operation(operation, store_.execute_operation(operation).status,
                                  {snapshot_, phase_index});
    begin_phase(phase_index + 1);
  }

  /// Lets tasks create objects in every bucket of the journal.
  template <typename Kind>
  void create_objects() {
    for (int index = 0; index < 5000; ++index) {
      GlobalRef<Kind>("other", index).create(task_, 1);
    }
  }

  /// Runs the `bind` with which a task or set-up code chooses the home of `name`.
  void bind_home(std::string_view name, std::uint32_t home_index) {
    const Bytes argument = encode(home_index);
    const Operation operation{{.key = {.address = make_address(name)}, .opcode = Opcode::bind}, argument};
    journal_.record_job_operation(operation, store_.execute_operation(operation).status,
                                  {snapshot_, phase_index_});
  }

  /// Returns false if the loader would print a warning.
  bool replay_journal(HashRange range = {}) {
    ReplayCounts counts;
    ClientJournal::replay_steps(
        {.range = range, .first_snapshot = snapshot_, .pieces = read_pieces(journal_)}, saved_phase_index_,
        restored_.value(), counts);
    return counts.skipped_count == 0 && counts.early_count == 0;
  }

  ObjectStore store_;
  std::optional<ObjectStore> restored_{std::in_place};
  ClientJournal journal_;
  SnapshotId snapshot_ = 0;
  std::uint64_t phase_index_ = 0;
  std::uint64_t saved_phase_index_ = 0;
  StoreCaller client_{store_, &journal_};
  StoreCaller task_{store_};
  StoreCaller reader_{restored_.value()};
  GlobalRef<Register<std::int64_t>> integer_{"integer"};
  GlobalRef<Accumulator<std::int64_t>> sum_{"sum"};
  GlobalRef<Accumulator<std::map<int, int>>> histogram_{"histogram"};
};

TEST_F(ClientJournalTest, RestoresTheAddsOfClientsAndNotThoseOfTasks) {
  sum_.add(client_, 1);
  sum_.add(task_, 10);
  save_snapshot();
  for (int count = 0; count < 100'000; ++count) {
    sum_.add(client_, 100);
    sum_.add(task_, 7);
  }
  EXPECT_LT(journal_.get_memory_bytes(), 10'000);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(sum_.read(reader_), 10'000'011);
}

TEST_F(ClientJournalTest, KeepsOneWitnessOfARecord) {
  const GlobalRef<MaximumRecord<std::int64_t, std::string>> record("record");
  const std::string witness(piece_bytes, 'x');
  for (std::int64_t value = 1; value <= 10; ++value) {
    record.update(client_, value, witness);
    record.update(client_, value, "equal");
  }
  record.update(client_, 0, "worse");
  EXPECT_LT(journal_.get_memory_bytes(), 2 * witness.size());
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(record.read(reader_).value, 10);
  EXPECT_TRUE(record.read(reader_).witness == witness);
}

TEST_F(ClientJournalTest, CombinesLargeWitnessesThatImproveNoRecord) {
  const GlobalRef<MaximumRecord<std::int64_t, std::string>> record("record");
  const std::string witness(piece_bytes, 'x');
  record.update(client_, 100, "best");
  for (std::int64_t value = 1; value <= 30; ++value) {
    record.update(client_, value, witness);
  }
  EXPECT_LT(journal_.get_memory_bytes(), 2 * witness.size());
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(record.read(reader_).value, 100);
  EXPECT_TRUE(record.read(reader_).witness == "best");
}

TEST_F(ClientJournalTest, OperandsOfSmallObjectsTakeLittleMemory) {
  const GlobalRef<Accumulator<double>> number("number");
  const GlobalRef<Accumulator<CountedSum>> total("total");
  const GlobalRef<MinimumRecord<std::int64_t, std::string>> record("record");
  for (std::int64_t count = 1; count <= 10'000; ++count) {
    number.add(client_, 1.0);
    total.add(client_, CountedSum{1});
    record.update(client_, count, std::to_string(count));
  }
  EXPECT_LT(journal_.get_memory_bytes(), 12'000);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(number.read(reader_), 10'000);
  EXPECT_EQ(total.read(reader_).value, 10'000);
  EXPECT_EQ(record.read(reader_).witness, "1");
}

TEST_F(ClientJournalTest, RestoresNoFloatingPointAddOfATask) {
  const GlobalRef<Accumulator<double>> preceded("preceded");
  const GlobalRef<Accumulator<double>> interleaved("interleaved");
  preceded.add(task_, 10.0);
  preceded.add(client_, 1.0);
  interleaved.add(client_, 1.0);
  interleaved.add(task_, 10.0);
  interleaved.add(client_, 1.0);
  interleaved.add(client_, 1.0);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(preceded.read(reader_), 1);
  EXPECT_EQ(interleaved.read(reader_), 3);
}

TEST_F(ClientJournalTest, RepeatsTheReadOfAFloatingPointField) {
  const GlobalRef<Accumulator<FloatingPointSum>> total("total");
  total.add(client_, FloatingPointSum{1e6});
  save_snapshot();
  for (int count = 0; count < 5000; ++count) {
    total.add(client_, FloatingPointSum{0.1});
  }
  const double expected_value = total.read(client_).value;
  ASSERT_TRUE(replay_journal());
  EXPECT_EQ(total.read(reader_).value, expected_value);
}

TEST_F(ClientJournalTest, RepeatsTheReadOfALargeFloatingPointHistogram) {
  using Weights = std::map<int, double>;
  const GlobalRef<Accumulator<Weights>> weights("weights");
  weights.add(client_, make_histogram(1000, 1e6));
  save_snapshot();
  for (int count = 0; count < 5000; ++count) {
    weights.add(client_, make_histogram(1, 0.1));
  }
  const double expected_value = weights.read(client_).at(0);
  ASSERT_TRUE(replay_journal());
  ASSERT_NEAR(weights.read(reader_).at(0), expected_value, 1e-6);
  expect_known_issue(weights.read(reader_).at(0) != expected_value, "combined operands round differently");
}

TEST_F(ClientJournalTest, RestoresAHistogramThatBecomesLarge) {
  for (const int key_count : {1, 2, 1000, 1}) {
    histogram_.add(client_, make_histogram(key_count, 1));
  }
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(histogram_.read(reader_).at(0), 4);
  EXPECT_EQ(histogram_.read(reader_).at(999), 1);
}

TEST_F(ClientJournalTest, CountsTheResultingStateUntilASnapshotIsSaved) {
  histogram_.add(task_, make_histogram(200, 1));
  histogram_.add(client_, make_histogram(1, 1));
  EXPECT_GT(journal_.get_step_bytes(), encode(histogram_.read(client_)).size());
  journal_.discard_steps_before(1);
  EXPECT_EQ(journal_.get_step_bytes(), 0);
}

TEST_F(ClientJournalTest, CombinesLargeOperandsWithEqualKeys) {
  const auto operand = make_histogram(40'000, 1);
  const std::size_t operand_size = encode(operand).size();
  ASSERT_GT(operand_size, piece_bytes);
  for (int count = 0; count < 8; ++count) {
    histogram_.add(client_, operand);
    histogram_.add(client_, make_histogram(1, 1));
  }
  EXPECT_LT(journal_.get_memory_bytes(), 2 * operand_size);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(histogram_.read(reader_).at(0), 16);
  EXPECT_EQ(histogram_.read(reader_).at(1), 8);
}

TEST_F(ClientJournalTest, RestoresNewAccumulatorsBesideThoseThatTasksHaveCreated) {
  create_objects<Accumulator<std::int64_t>>();
  sum_.add(client_, 5);
  sum_.add(client_, 5);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(sum_.read(reader_), 10);
}

TEST_F(ClientJournalTest, RestoresAnAddBesideRegistersThatTasksHaveCreated) {
  create_objects<Register<std::int64_t>>();
  sum_.add(task_, 100);
  sum_.add(client_, 5);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(sum_.read(reader_), 5);
}

TEST_F(ClientJournalTest, RestoresAnAccumulatorThatATaskOfTheSnapshotsRoundHasCreated) {
  begin_phase(1);
  save_snapshot();
  sum_.create(task_, 100);
  sum_.add(task_, 10);
  sum_.add(client_, 5);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(sum_.read(reader_), 105);
}

TEST_F(ClientJournalTest, RestoresAddsBesideAnAccumulatorThatATaskHasCreated) {
  sum_.create(task_, 100);
  constexpr int sum_count = 2000;
  for (int index = 0; index < sum_count; ++index) {
    const GlobalRef<Accumulator<std::int64_t>> other("other", index);
    other.add(task_, 1);
    other.add(client_, 5);
  }
  ASSERT_TRUE(replay_journal());
  for (int index = 0; index < sum_count; ++index) {
    EXPECT_EQ(GlobalRef<Accumulator<std::int64_t>>("other", index).read(reader_), 5);
  }
}

TEST_F(ClientJournalTest, RestoresTheLastOfManyAccumulatorsThatTasksHaveCreated) {
  create_objects<Accumulator<std::int64_t>>();
  sum_.create(task_, 100);
  sum_.add(client_, 5);
  const bool is_complete = replay_journal();
  ASSERT_EQ(sum_.read(reader_), is_complete ? 105 : 0);
  expect_known_issue(!is_complete, "a journal keeps few initial states");
}

TEST_F(ClientJournalTest, RestoresNoInitialStateThatSetUpCodeHasDestroyed) {
  sum_.create(task_, 100);
  run_set_up_step<Accumulator<std::int64_t>>("sum", Opcode::destroy, 0, 2);
  sum_.add(client_, 5);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(sum_.read(reader_), 5);
}

TEST_F(ClientJournalTest, RestoresNoAccumulatorThatATaskOfALaterRoundHasCreated) {
  begin_phase(3);
  sum_.create(task_, 100);
  EXPECT_EQ(sum_.read(client_), 100);
  EXPECT_TRUE(replay_journal());
  sum_.add(client_, 5);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(restored_->get_object_count(), 0);
}

TEST_F(ClientJournalTest, RestoresTheHomesThatTasksHaveChosen) {
  begin_phase(1);
  bind_home("saved", 70);
  save_snapshot();
  for (int index = 0; index < 1000; ++index) {
    bind_home(std::to_string(index), 70);
  }
  for (const std::string_view name : {"saved", "0", "999"}) {
    const Operation read{{.key = {.address = make_address(name)}, .opcode = Opcode::read}, {}};
    journal_.record_operation(store_, read, {snapshot_, phase_index_},
                              [&] { return store_.execute_operation(read).status; });
    EXPECT_TRUE(replay_journal());
    const OperationResult state = restored_->execute_operation(read);
    ASSERT_EQ(state.status, CallStatus::has_home);
    EXPECT_EQ(decode<std::uint32_t>(state.bytes), 70U);
  }
}

TEST_F(ClientJournalTest, OneAddCombinesFewEarlierOperands) {
  const GlobalRef<Accumulator<CountedSum>> total("total");
  for (int count = 0; count < 2000; ++count) {
    CountedSum::combine_count = 0;
    total.add(client_, CountedSum{1});
    ASSERT_LE(CountedSum::combine_count, 32);
  }
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(total.read(reader_).value, 2000);
}

TEST_F(ClientJournalTest, RestoresTheAddsAroundAReadOfAnUnsavedUpdateOfATask) {
  sum_.add(client_, 1);
  sum_.add(task_, 10);
  EXPECT_EQ(sum_.read(client_), 11);
  sum_.add(client_, 1);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(sum_.read(reader_), 2);
}

TEST_F(ClientJournalTest, RestoresTheValueOfAClientThatATaskHasReplaced) {
  integer_.create(task_, 1);
  save_snapshot();
  integer_.fetch_add(client_, 2);
  EXPECT_EQ(integer_.read(client_), 3);
  integer_.update_max(task_, 50);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 3);
}

TEST_F(ClientJournalTest, RestoresAValueThatDependsOnATaskOfTheSnapshotsRound) {
  integer_.create(client_, 1);
  integer_.update_max(task_, 50);
  integer_.fetch_add(client_, 2);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 52);
}

TEST_F(ClientJournalTest, RestoresNoValueThatDependsOnUnfinishedSetUpCode) {
  integer_.create(client_, 1);
  begin_phase(2);
  save_snapshot();
  const Bytes argument = encode(std::int64_t{10});
  store_.execute_set_up_step({{.key = {.address = make_address("integer")},
                               .type = get_type_id<Register<std::int64_t>>(),
                               .set_up_step = 1,
                               .opcode = Opcode::fetch_add},
                              argument},
                             2);
  EXPECT_EQ(integer_.fetch_add(client_, 2), 11);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 1);
}

TEST_F(ClientJournalTest, RestoresAMaximumThatAnUnsavedUpdateOfATaskHasExceeded) {
  integer_.create(client_, 1);
  integer_.update_max(task_, 50);
  integer_.update_max(client_, 20);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 20);
}

TEST_F(ClientJournalTest, RestoresAnAddAfterAReadOfSetUpCode) {
  run_set_up_step<Accumulator<std::int64_t>>("sum", Opcode::read, 0);
  sum_.add(client_, 5);
  replay_journal();
  EXPECT_EQ(sum_.read(reader_), 5);
}

TEST_F(ClientJournalTest, RepeatsNoWriteThatHasFailed) {
  integer_.create(task_, 1);
  save_snapshot();
  integer_.update_max(task_, 50);
  const Bytes argument = encode(std::int64_t{7});
  const Operation write{{.key = {.address = make_address("integer")},
                         .type = get_type_id<Register<std::int64_t>>(),
                         .opcode = Opcode::write},
                        argument};
  journal_.record_operation(store_, write, {snapshot_}, [] { return CallStatus::operation_failed; });
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 1);
}

TEST_F(ClientJournalTest, RestoresNoValueThatDependsOnATaskOfALaterRound) {
  integer_.create(client_, 1);
  begin_phase(2);
  integer_.update_max(task_, 50);
  integer_.fetch_add(client_, 2);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 1);
}

TEST_F(ClientJournalTest, ReportsAWriteThatARepeatedTaskOfAnEarlierRoundWouldReplace) {
  integer_.create(client_, 1);
  integer_.update_max(task_, 50);
  begin_phase(2);
  integer_.write(client_, 5);
  integer_.fetch_add(client_, 2);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 7);
}

TEST_F(ClientJournalTest, ReportsAnUpdateAfterATaskOfAnEarlierRoundThatChangedNothing) {
  integer_.create(client_, 10);
  integer_.update_max(task_, 8);
  save_snapshot();
  begin_phase(2);
  integer_.fetch_add(client_, -10);
  EXPECT_FALSE(replay_journal());
}

TEST_F(ClientJournalTest, ReportsAndRestoresTheObjectsThatTheFirstSetUpCodeHasCreated) {
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::create, 1);
  run_set_up_step<Accumulator<std::int64_t>>("sum", Opcode::create, 100);
  integer_.fetch_add(client_, 2);
  sum_.add(client_, 5);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 3);
  EXPECT_EQ(sum_.read(reader_), 105);
}

TEST_F(ClientJournalTest, RestoresTheHomeThatTheFirstSetUpCodeHasChosen) {
  bind_home("integer", 70);
  bind_home("integer", 71);
  const Operation read{{.key = {.address = make_address("integer")}, .opcode = Opcode::read}, {}};
  journal_.record_operation(store_, read, {snapshot_}, [&] { return store_.execute_operation(read).status; });
  replay_journal();
  const OperationResult state = restored_->execute_operation(read);
  ASSERT_EQ(state.status, CallStatus::has_home);
  EXPECT_EQ(decode<std::uint32_t>(state.bytes), 70U);
}

TEST_F(ClientJournalTest, ChosenHomesDisplaceNoCreationOfTheFirstSetUpCode) {
  for (int index = 0; index < 1000; ++index) {
    bind_home("name-" + std::to_string(index), 70);
  }
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::create, 0);
  integer_.fetch_add(client_, 7);
  replay_journal();
  EXPECT_EQ(integer_.read(reader_), 7);
}

TEST_F(ClientJournalTest, RestoresNoHomeForANameThatWasInUse) {
  integer_.create(task_, 0);
  bind_home("integer", 70);
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::destroy, 0);
  integer_.create(client_, 7);
  replay_journal();
  EXPECT_EQ(integer_.read(reader_), 7);
}

TEST_F(ClientJournalTest, ReportsAnAddThatWouldPreemptALaterCreationBySetUpCode) {
  run_set_up_step<Accumulator<std::int64_t>>("sum", Opcode::create, 100, 2);
  sum_.add(client_, 5);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(restored_->get_object_count(), 0);
}

TEST_F(ClientJournalTest, ReportsAnUpdateThatRepeatedSetUpCodeWouldOverwrite) {
  integer_.create(task_, 0);
  save_snapshot();
  integer_.fetch_add(client_, 1);
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::write, 1, 2);
  EXPECT_TRUE(replay_journal());
  save_snapshot();
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::write, 1, 4);
  ClientJournal learner_journal;
  for (const Bytes& piece : read_pieces(journal_, &store_)) {
    learner_journal.restore_piece(piece, store_);
  }
  journal_ = learner_journal;
  integer_.fetch_add(client_, 1);
  EXPECT_FALSE(replay_journal());
  save_snapshot();
  integer_.fetch_add(client_, 1);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 3);
}

TEST_F(ClientJournalTest, ReportsAnUpdateThatRepeatedSetUpCodeWouldRead) {
  integer_.create(client_, 0);
  save_snapshot();
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::read, 0, 2);
  integer_.write(client_, 7);
  EXPECT_FALSE(replay_journal());
}

TEST_F(ClientJournalTest, ReportsACreationThatSetUpCodeHasNotFound) {
  run_set_up_step<Register<std::int64_t>>("integer", Opcode::read, 0, 2);
  integer_.create(client_, 7);
  EXPECT_FALSE(replay_journal());
}

TEST_F(ClientJournalTest, ReportsNoEntryIfTheSnapshotFollowsAllSetUpCode) {
  const GlobalRef<Table<int, int>> table("table");
  begin_phase(3);
  save_snapshot();
  static_cast<void>(table.get_or_insert(client_, 1, 1));
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(table.get_or_insert(reader_, 1, 2), 1);
}

TEST_F(ClientJournalTest, ReportsAnEntryThatRepeatedSetUpCodeMayDestroy) {
  begin_phase(3);
  static_cast<void>(GlobalRef<Table<int, int>>("table").get_or_insert(client_, 1, 1));
  EXPECT_FALSE(replay_journal());
}

TEST_F(ClientJournalTest, KeepsTheUpdatesAndItsSizeAmidManyOtherOperations) {
  integer_.create(client_, 1);
  for (int index = 0; index < 20'000; ++index) {
    run_set_up_step<Register<std::int64_t>>(std::to_string(index), Opcode::create, 1);
    EXPECT_EQ(GlobalRef<Accumulator<std::int64_t>>("absent", index).read(client_), 0);
    ASSERT_LE(journal_.get_memory_bytes(), 600'000);
  }
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 1);
}

TEST_F(ClientJournalTest, RepeatsTheReadOfALongFloatingPointSum) {
  const GlobalRef<Accumulator<double>> total("total");
  total.add(client_, 12345.678);
  save_snapshot();
  for (int count = 0; count < 2000; ++count) {
    total.add(client_, 0.1);
  }
  const double value = total.read(client_);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(total.read(reader_), value);
}

TEST_F(ClientJournalTest, ReplaysAPieceWithoutPhases) {
  integer_.create(task_, 1);
  save_snapshot();
  const std::optional<std::uint64_t> absent;
  const Bytes piece = encode(JournalPieceHeader{.tag = UINT64_MAX - 1}) +
                      encode(ObjectKey{.address = make_address("integer")}) + encode(snapshot_) +
                      encode(Opcode::write) + encode(get_type_id<Register<std::int64_t>>()) + encode(absent) +
                      encode(std::uint64_t{0}) + encode(true) + encode(false) + encode(false) +
                      encode(absent) + encode(encode(std::int64_t{7}));
  ReplayCounts counts;
  ClientJournal::replay_steps({.first_snapshot = snapshot_, .pieces = {piece}}, 0, restored_.value(), counts);
  EXPECT_EQ(counts.skipped_count, 0);
  EXPECT_EQ(integer_.read(reader_), 7);
}

TEST_F(ClientJournalTest, CopyForALearnerDoesNotRepeatTheStates) {
  GlobalRef<Register<std::string>>("text").create(client_, std::string(100'000, 'x'));
  ClientJournal copy;
  for (const Bytes& piece : read_pieces(journal_, &store_)) {
    EXPECT_LT(piece.size(), 1000);
    EXPECT_TRUE(copy.restore_piece(piece, store_));
  }
  EXPECT_EQ(read_pieces(copy), read_pieces(journal_));
}

TEST_F(ClientJournalTest, BeginsAgainWithTheNextSnapshotAfterAnOverflow) {
  for (int index = 0; index < 40'000; ++index) {
    GlobalRef<Register<std::int64_t>>("integer", index).create(client_, 1);
    journal_.limit_memory(snapshot_);
  }
  EXPECT_EQ(journal_.get_memory_bytes(), 0);
  EXPECT_EQ(decode<JournalPieceHeader>(read_pieces(journal_).at(0)).first_snapshot, 1);
  save_snapshot();
  integer_.create(client_, 4);
  EXPECT_TRUE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 4);
}

}  // namespace
}  // namespace lifeline::detail
