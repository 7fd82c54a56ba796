#include "keys/key_index.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "keys/key_hash.hpp"
#include "keys/record_queue.hpp"

namespace lifeline::detail {
namespace {

std::vector<std::uint64_t> list_words(BytesView bytes) {
  std::vector<std::uint64_t> words;
  for (std::size_t offset = 0; offset < bytes.size(); offset += word_size) {
    words.push_back(load_word(&bytes[offset]));
  }
  return words;
}

TEST(WordSet, ReturnsEachKeyOnceThroughGrowth) {
  constexpr std::uint64_t key_limit = 1'500'000;
  std::mt19937_64 random(1);
  WordSet set;
  std::vector<bool> is_inserted(key_limit);
  for (std::size_t batch_size = 1; batch_size < key_limit; batch_size += (batch_size / 4) + 1) {
    Bytes words = encode(std::uint64_t{0});  // Its hash marks an empty slot.
    while (words.size() < batch_size * word_size) {
      Encoder(words).write(random() % key_limit);
    }
    std::vector<std::uint64_t> expected_words;
    for (const std::uint64_t word : list_words(words)) {
      if (!is_inserted[word]) {
        is_inserted[word] = true;
        expected_words.push_back(word);
      }
    }
    Bytes output(words.size(), '\0');
    const char* const end = set.insert_words(words, words, output.data());
    std::vector<std::uint64_t> new_words = list_words({output.data(), end});
    std::ranges::sort(new_words);
    std::ranges::sort(expected_words);
    ASSERT_EQ(new_words, expected_words);
  }
  EXPECT_LE(set.get_memory_bytes(), 12.3 * static_cast<double>(set.get_key_count()));
}

TEST(KeyTable, ComparesKeysWhoseHashesAreEqual) {
  KeyTable table;
  for (const bool is_first_pass : {true, false}) {
    for (int number = 0; number < 100; ++number) {
      const std::string key = std::string(static_cast<std::size_t>(number) * 3, 'k') + "key";
      EXPECT_EQ(table.insert_record({.key = key}, UINT64_MAX), is_first_pass);
      EXPECT_EQ(table.insert_record({.key = key, .cost = KeyCost{}}, UINT64_MAX), is_first_pass);
    }
  }
}

TEST(KeyIndex, AcceptsExactlyTheRecordsThatLowerACost) {
  std::mt19937_64 random(2);
  std::map<Bytes, int> least_costs;
  Bytes records;
  Bytes expected_winners;
  for (int number = 0; number < 50'000; ++number) {
    const Bytes key = encode(random() % 3000) + Bytes(random() % 3, 'x');
    const int cost = static_cast<int>(random() % 20) - 10;
    const Bytes task = encode(number);
    const KeyRecord record{.key = key, .cost = make_key_cost(cost), .task = task};
    append_record(records, record);
    if (const auto [entry, is_new] = least_costs.emplace(key, cost); is_new || cost < entry->second) {
      entry->second = cost;
      append_record(expected_winners, record);
    }
  }
  Bytes winners;
  for (const RecordBlock& block : KeyIndex().insert_blocks({{RecordFormat::general, SharedBytes(records)}})) {
    winners += block.bytes.get_view();
  }
  EXPECT_EQ(winners, expected_winners);
}

TEST(KeyIndex, FindsAWordInEitherFormat) {
  const Bytes key = encode(std::uint64_t{7});
  Bytes record;
  append_record(record, {.key = key, .task = "task"});
  KeyIndex index;
  index.insert_blocks({{RecordFormat::words, SharedBytes(key)}});
  EXPECT_TRUE(index.insert_blocks({{RecordFormat::general, SharedBytes(record)}}).empty());
}

// Another hash or encoding would put the keys of a restored snapshot into the wrong partitions.
TEST(KeyRecord, HasTheHashesAndTheEncodingOfTheSnapshotFormat) {
  EXPECT_EQ(hash_key(encode(std::uint64_t{1})), 0x8AED0390BD5BAE2U);
  EXPECT_EQ(hash_key("a longer key"), hash_bytes("a longer key"));
  EXPECT_EQ(get_root_index(0xABC80000U, 10), 5);
  Bytes record;
  append_record(record, {.key = "12345678", .cost = make_key_cost(2), .task = "task"});
  EXPECT_EQ(record, "\x23" + Bytes("12345678") + encode(2.0, std::int16_t{0}, Bytes("task")));
}

TEST(KeyCost, OrdersIntegersAndDoublesExactly) {
  EXPECT_LT(make_key_cost(UINT64_MAX - 1), make_key_cost(UINT64_MAX));
  EXPECT_LT(make_key_cost(INT64_MIN), make_key_cost(INT64_MIN + 1));
  EXPECT_LT(make_key_cost(-1), make_key_cost(0U));
  EXPECT_LT(make_key_cost(0.5), make_key_cost(1));
  EXPECT_EQ(make_key_cost(-0.0), make_key_cost(0));
  EXPECT_THROW(make_key_cost(std::numeric_limits<double>::quiet_NaN()), std::domain_error);
}

TEST(RecordQueue, JoinsSmallBlocksAndKeepsTheirOrder) {
  RecordQueue queue;
  Bytes expected_words;
  for (std::uint64_t word = 0; word < 10'000; ++word) {
    queue.push_block({RecordFormat::words, SharedBytes(encode(word))});
    expected_words += encode(word);
  }
  EXPECT_LE(queue.get_blocks().size(), 20);
  Bytes words;
  while (!queue.is_empty()) {
    words += queue.pop_block().bytes.get_view();
  }
  EXPECT_EQ(words, expected_words);
}

}  // namespace
}  // namespace lifeline::detail
