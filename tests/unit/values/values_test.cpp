#include <gtest/gtest.h>

#include <numeric>

#include "../protocol/recording_member.hpp"
#include "values/committed_values.hpp"
#include "values/value_service.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

SharedBytes make_bytes(std::size_t size, char first_byte = 0) {
  Bytes bytes(size, '\0');
  std::iota(bytes.begin(), bytes.end(), first_byte);
  return SharedBytes(std::move(bytes));
}

ValueId compute_id(const SharedBytes& bytes) {
  return ValueStore().add_value(bytes).get_buffer()->get_id();
}

TEST(ValueStore, NamesOnlyAValueAboveTheInlineLimitByItsContent) {
  ValueStore store;
  EXPECT_FALSE(store.add_value(make_bytes(max_inline_value_size)).get_handle().id);
  const Value value = store.add_value(make_bytes(max_inline_value_size + 1));
  EXPECT_TRUE(value.get_handle().inline_bytes.empty());
  EXPECT_EQ(store.open_value(value.get_handle()).find_bytes(), make_bytes(max_inline_value_size + 1));
  EXPECT_NE(store.add_value(make_bytes(max_inline_value_size + 1, 1)).get_handle(), value.get_handle());
}

TEST(ValueStore, ReleasesAValueWithItsLastUser) {
  ValueStore store;
  const ValueHandle handle = store.add_value(make_bytes(value_piece_size)).get_handle();
  EXPECT_FALSE(store.open_value(handle).is_complete());
}

TEST(ValueStore, RejectsAGapAndOtherContents) {
  const SharedBytes bytes = make_bytes(2 * value_piece_size);
  ValueBuffer buffer(compute_id(bytes));
  EXPECT_THROW(buffer.write_pieces(value_piece_size, bytes.get_view().substr(value_piece_size)),
               InvariantViolation);
  EXPECT_THROW(buffer.write_pieces(0, make_bytes(bytes.size(), 1).get_view()), InvariantViolation);
  EXPECT_FALSE(buffer.is_complete());
}

class CommittedValuesTest : public testing::Test {
 protected:
  /// Stores `size` bytes of an output of `phase_index`.
  ValueId store_output(char first_byte, std::uint64_t phase_index, std::size_t size = 2 * piece_bytes) {
    const SharedBytes bytes = make_bytes(2 * piece_bytes, first_byte);
    const ValueId id = compute_id(bytes);
    const std::uint64_t offset = values_.get_stored_size(id);
    values_.apply_command(
        {.phase_index = phase_index,
         .input = input_,
         .part = ValuePart{id, phase_index, offset, bytes.get_view().substr(offset, size)}});
    return id;
  }

  void begin_phase(std::uint64_t phase_index, ValueId input) {
    input_ = input;
    values_.apply_command({.phase_index = phase_index, .input = input});
  }

  [[nodiscard]] const CommittedValues& get_values() const { return values_; }

 private:
  CommittedValues values_{std::make_shared<ValueStore>()};
  std::optional<ValueId> input_;
};

TEST_F(CommittedValuesTest, KeepsEveryCompleteCandidateUntilAViewHasChosen) {
  const ValueId abandoned = store_output(1, 0, piece_bytes);
  const ValueId first = store_output(2, 0);
  const ValueId second = store_output(3, 0);
  EXPECT_EQ(get_values().get_stored_size(abandoned), 0);
  EXPECT_TRUE(get_values().has_output(first, 0) && get_values().has_output(second, 0));
  begin_phase(1, first);
  EXPECT_EQ(get_values().get_stored_size(first), first.size);
  EXPECT_EQ(get_values().get_stored_size(second), 0);
}

TEST_F(CommittedValuesTest, InputBecomesAnOutputWithoutASecondCopy) {
  const ValueId id = store_output(1, 0);
  begin_phase(1, id);
  EXPECT_FALSE(get_values().has_output(id, 1));
  store_output(1, 1);
  EXPECT_TRUE(get_values().has_output(id, 1));
}

TEST_F(CommittedValuesTest, CaptureOmitsLaterParts) {
  const ValueId complete = store_output(1, 0);
  const ValueId partial = store_output(2, 0, piece_bytes);
  CommittedValues::Reader reader = get_values().make_reader();
  store_output(2, 0);
  CommittedValues copy(std::make_shared<ValueStore>());
  while (const std::optional<ValuePart> part = reader.read_part()) {
    copy.add_part(*part);
  }
  EXPECT_TRUE(copy.has_output(complete, 0));
  EXPECT_EQ(copy.get_stored_size(partial), piece_bytes);
}

class Downloader : public RecordingMember {
 protected:
  /// Polls after `delay`, and returns the requests that this has caused.
  std::vector<ValueRequest> poll_after(Duration delay) {
    advance_time(delay);
    downloader_.poll_download(value_, {"first", "second"});
    return take_messages<ValueRequest>(NodeId::none);
  }

  void receive_piece(const Address& source, std::uint64_t index) {
    downloader_.on_pieces(source,
                          {.id = id_,
                           .position = {.previous = index},
                           .pieces = {bytes_.get_view().substr(index * value_piece_size, value_piece_size)}});
  }

  /// Whether the downloader acknowledges the pieces of `source`.
  bool is_current_source(const Address& source) {
    downloader_.on_pieces(source, {.id = id_});
    return !poll_after(0s).empty();
  }

  void report_pieces(const Address& source, std::uint64_t piece_count) {
    downloader_.on_status(source, {.id = id_, .piece_count = piece_count});
  }

  ValueDownloader& get_downloader() { return downloader_; }
  [[nodiscard]] bool has_value() const { return value_.find_bytes() == bytes_; }

 private:
  SharedBytes bytes_ = make_bytes((2 * value_piece_size) + 1);
  ValueId id_ = compute_id(bytes_);
  ValueStore store_;
  Value value_ = store_.open_value({.id = id_});
  ValueDownloader downloader_{get_context().get_environment(), 1};
};

TEST_F(Downloader, KeepsASlowSourceAndReportsNoGapWhileItWaits) {
  for (int count = 0; count < 100; ++count) {
    const std::vector<ValueRequest> requests = poll_after(500ms);
    ASSERT_EQ(requests.size(), 1);
    EXPECT_TRUE(requests.front().is_probe && !requests.front().receipt.has_gap);
    report_pieces("first", 3);
  }
  EXPECT_TRUE(is_current_source("first"));
}

TEST_F(Downloader, ContinuesFromTheNextSourceAfterASilence) {
  poll_after(0s);
  receive_piece("first", 0);
  EXPECT_EQ(poll_after(1s).at(0).receipt.received, 1);
  EXPECT_FALSE(is_current_source("first"));
  receive_piece("second", 2);
  EXPECT_TRUE(poll_after(0s).at(0).receipt.has_gap);
  receive_piece("first", 1);
  receive_piece("second", 2);
  EXPECT_TRUE(has_value());
}

TEST_F(Downloader, ReplacesASourceThatIsNotAhead) {
  poll_after(0s);
  poll_after(900ms);
  report_pieces("first", 0);
  poll_after(100ms);
  EXPECT_TRUE(is_current_source("second"));
}

TEST_F(Downloader, TriesEachRefusingSourceOncePerInterval) {
  poll_after(0s);
  get_downloader().on_connection_refused("first");
  EXPECT_EQ(poll_after(0s).size(), 1);
  get_downloader().on_connection_refused("second");
  EXPECT_TRUE(poll_after(0s).empty());
  EXPECT_EQ(poll_after(200ms).size(), 1);
}

class Uploader : public RecordingMember {
 protected:
  /// Returns the number of pieces that the node sends after `receipt` and `delay`.
  std::size_t count_sent_pieces(StreamReceipt receipt, Duration delay = {}) {
    advance_time(delay);
    service_.on_request("peer", {.id = value_.get_buffer()->get_id(), .receipt = receipt});
    service_.poll();
    // The pieces beyond the congestion window follow after its timeout.
    advance_time(500ms);
    get_messenger().get_flow_control().poll();
    std::size_t piece_count = 0;
    for (const ValuePieces& message : take_messages<ValuePieces>(NodeId::none)) {
      piece_count += message.pieces.size();
    }
    return piece_count;
  }

  [[nodiscard]] bool is_uploading() const { return service_.is_uploading(); }

 private:
  FailureDetector detector_{get_context(), get_messenger()};
  ProcessValues values_{.downloader = ValueDownloader(get_context().get_environment(), 1)};
  Value value_ = values_.store->add_value(make_bytes(100 * value_piece_size));
  ValueService service_{get_context(), get_messenger(), detector_, values_};
};

TEST_F(Uploader, RepeatsPiecesOnlyAfterAGap) {
  EXPECT_EQ(count_sent_pieces({}), 64);
  EXPECT_EQ(count_sent_pieces({}, 3s), 0);
  EXPECT_EQ(count_sent_pieces({.received = 40}, 3s), 36);
  EXPECT_EQ(count_sent_pieces({.received = 90, .has_gap = true}), 10);
  EXPECT_EQ(count_sent_pieces({.received = 90, .has_gap = true}), 0);
  EXPECT_TRUE(is_uploading());
  EXPECT_EQ(count_sent_pieces({.received = 100}), 0);
  EXPECT_FALSE(is_uploading());
  EXPECT_EQ(count_sent_pieces({}), 0);
}

}  // namespace
}  // namespace lifeline::detail
