#include "objects/client_journal.hpp"

#include <gtest/gtest.h>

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
      journal_->record_operation(*store_, operation, snapshot_, execute);
    } else {
      execute();
    }
  }

  void wait_for_call(const Call& /*call*/) override {}
  CallExecutor& get_executor() { return *this; }
  void start_snapshot() { ++snapshot_; }

 private:
  ObjectStore* store_;
  ClientJournal* journal_;
  SnapshotId snapshot_ = 0;
};

class ClientJournalTest : public testing::Test {
 protected:
  void save_snapshot() {
    restored_.emplace();
    for (const auto capture = store_.capture_state();
         const std::optional<Bytes> piece = capture->read_piece();) {
      restored_->restore_piece(*piece);
    }
    client_.start_snapshot();
    ++snapshot_;
  }

  static std::vector<Bytes> read_pieces(const ClientJournal& journal, ObjectStore* store = nullptr) {
    std::vector<Bytes> pieces;
    for (const auto capture = journal.capture_steps(store);
         std::optional<Bytes> piece = capture->read_piece();) {
      pieces.push_back(std::move(*piece));
    }
    return pieces;
  }

  bool replay_journal() {
    return ClientJournal::replay_steps({.first_snapshot = snapshot_, .pieces = read_pieces(journal_)},
                                       restored_.value());
  }

  ObjectStore store_;
  std::optional<ObjectStore> restored_{std::in_place};
  ClientJournal journal_;
  SnapshotId snapshot_ = 0;
  StoreCaller client_{store_, &journal_};
  StoreCaller task_{store_};
  StoreCaller reader_{restored_.value()};
  GlobalRef<Register<std::int64_t>> integer_{"integer"};
  GlobalRef<Accumulator<std::int64_t>> sum_{"sum"};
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

TEST_F(ClientJournalTest, ReportsAReadOfAnUnsavedUpdateOfATask) {
  sum_.add(client_, 1);
  sum_.add(task_, 10);
  EXPECT_EQ(sum_.read(client_), 11);
  sum_.add(client_, 1);
  EXPECT_FALSE(replay_journal());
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

TEST_F(ClientJournalTest, RestoresNoValueThatDependsOnATask) {
  integer_.create(client_, 1);
  integer_.update_max(task_, 50);
  integer_.fetch_add(client_, 2);
  EXPECT_FALSE(replay_journal());
  EXPECT_EQ(integer_.read(reader_), 1);
}

TEST_F(ClientJournalTest, RestoresAWriteOverTheValueOfATask) {
  integer_.create(client_, 1);
  integer_.update_max(task_, 50);
  integer_.write(client_, 5);
  integer_.fetch_add(client_, 2);
  EXPECT_TRUE(replay_journal());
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
