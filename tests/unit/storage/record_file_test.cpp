#include "storage/record_file.hpp"

#include <gtest/gtest.h>

#include <random>

#include "../../fuzz/snapshot_properties.hpp"

namespace lifeline::detail {
namespace {

Bytes make_sample_file() {
  return encode_record_file({"first", "", Bytes(100, 'x')});
}

TEST(RecordFile, RefusesEveryTruncation) {
  const Bytes file = make_sample_file();
  ASSERT_EQ(decode_record_file(file).records.size(), 3U);
  for (std::size_t size = 0; size < file.size(); ++size) {
    EXPECT_THROW(decode_record_file(file.substr(0, size)), DecodeError) << "size " << size;
  }
  EXPECT_THROW(decode_record_file(file + '\0'), DecodeError);
}

TEST(RecordFile, RefusesEveryBitFlip) {
  const Bytes file = make_sample_file();
  for (std::size_t bit = 0; bit < file.size() * 8; ++bit) {
    Bytes damaged = file;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_THROW(decode_record_file(damaged), DecodeError) << "bit " << bit;
  }
}

TEST(RecordFile, DistinguishesALaterVersionFromDamage) {
  RecordEncoder encoder;
  const Bytes header = encoder.encode_header(snapshot_format_version + 1);
  EXPECT_THROW(decode_record_file(header + encoder.encode_trailer()), UnsupportedVersionError);
}

TEST(RecordFile, SurvivesSeededMutations) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    Bytes file = make_sample_file();
    const std::size_t offset = random() % file.size();
    const std::size_t removed_size = random() % 24;
    const std::size_t inserted_size = random() % 24;
    file.replace(offset, removed_size, inserted_size, static_cast<char>(random()));
    EXPECT_NO_THROW(check_snapshot_reader(file));
  }
}

}  // namespace
}  // namespace lifeline::detail
