#include "lifeline/cache.hpp"

#include <gmock/gmock.h>

#include <thread>
#include <unordered_set>

#include "object_access/rollback_access.hpp"
#include "sequential_objects.hpp"

namespace lifeline::detail {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct PaddedKey {
  std::uint8_t kind = 0;
  double energy = 0;
  std::pair<bool, std::array<std::int16_t, 3>> sites;
};

TEST(FixedEncoding, EqualsThatOfTheCodec) {
  const PaddedKey key{.kind = 3, .energy = -0.0, .sites = {true, {1, -2, 3}}};
  EXPECT_EQ(get_encoding_view<PaddedKey>(encode_words(key)), encode(key));
  EXPECT_EQ(get_encoding_view<PaddedKey>(encode_words(key, "key")), encode_key(key, "key"));
  static_assert(!FixedSize<std::optional<int>> && !FixedSize<std::array<int, 100>>);
}

template <typename Key, typename Value>
void expect_operations(TaskContext& task, const Key& key, const Key& equal_key, const Key& other_key,
                       const std::array<Value, 3>& values) {
  const Cache<Key, Value> cache("cache");
  EXPECT_EQ(cache.find(task, key), std::nullopt);
  EXPECT_TRUE(cache.update_min(task, key, values[1]));
  EXPECT_FALSE(cache.update_min(task, equal_key, values[1]));
  EXPECT_FALSE(cache.update_min(task, equal_key, values[2]));
  EXPECT_TRUE(cache.update_min(task, equal_key, values[0]));
  EXPECT_EQ(cache.find(task, key), values[0]);
  cache.insert(task, key, values[2]);
  EXPECT_EQ(cache.find(task, equal_key), values[2]);
  EXPECT_EQ(cache.find(task, other_key), std::nullopt);
  EXPECT_EQ((Cache<Key, Value>("other").find(task, key)), std::nullopt);
}

TEST_F(GlobalRefs, CacheComparesKeysByValueAndEndsWithTheRound) {
  for (int round = 0; round < 2; ++round, end_round()) {
    expect_operations<int, int>(task, 0, 0, 1, {-1, 0, 1});
    expect_operations<PaddedKey, std::pair<char, double>>(task, {.energy = 0.0}, {.energy = -0.0},
                                                          {.kind = 1}, {{{'a', 1}, {'a', 2}, {'b', 0}}});
    expect_operations<std::unordered_set<int>, std::string>(task, {1, 2, 3}, {3, 2, 1}, {1, 2},
                                                            {"", "a", "b"});
  }
}

TEST_F(GlobalRefs, CacheRefusesNanAndAMissingName) {
  const Cache<double, double> cache("cache");
  const double nan = std::numeric_limits<double>::quiet_NaN();
  EXPECT_THROW(cache.insert(task, nan, 0), std::domain_error);
  EXPECT_THROW(cache.update_min(task, 0, nan), std::domain_error);
  EXPECT_THAT([&] { (Cache<int, int>().insert(task, 0, 0)); },
              ThrowsMessage<ObjectError>(HasSubstr("null_reference")));
}

/// Returns how many of `count` inserted entries remain.
template <typename Value>
std::uint64_t count_kept_entries(TaskContext& task, std::uint64_t count, std::uint64_t max_bytes,
                                 Value (*make_value)(std::uint64_t)) {
  const Cache<std::uint64_t, Value> cache(std::to_string(max_bytes), max_bytes);
  for (std::uint64_t key = 0; key < count; ++key) {
    cache.insert(task, key << 20U, make_value(key));
  }
  std::uint64_t kept_count = 0;
  for (std::uint64_t key = 0; key < count; ++key) {
    if (const std::optional<Value> value = cache.find(task, key << 20U)) {
      EXPECT_EQ(*value, make_value(key));
      ++kept_count;
    }
  }
  return kept_count;
}

TEST_F(GlobalRefs, CacheGrowsWithFewLossesAndKeepsItsLimit) {
  constexpr std::uint64_t count = 50'000;
  const auto make_number = +[](std::uint64_t key) { return ~key; };
  const auto make_text = +[](std::uint64_t key) { return std::string(300, 'x') + std::to_string(key); };
  EXPECT_GT(count_kept_entries(task, count, 1U << 30U, make_number), count * 98 / 100);
  EXPECT_EQ(count_kept_entries(task, count, 1U << 30U, make_text), count);
  EXPECT_THAT(count_kept_entries(task, count, 100'000, make_number),
              testing::AllOf(testing::Gt(4500), testing::Lt(100'000 / 16)));
  EXPECT_THAT(count_kept_entries(task, count, 100'000, make_text),
              testing::AllOf(testing::Gt(100), testing::Lt(100'000 / 300)));
  EXPECT_LE(count_kept_entries(task, count, 0, make_number), 8);
  EXPECT_EQ(count_kept_entries(task, count, 0, make_text), 0);
}

TEST(NodeCaches, StoresShareTheAvailableMemory) {
  const auto gateway = std::make_shared<ObjectGateway>();
  WorkerAccess access(gateway, std::make_shared<NodeCaches>([] { return 400'000; }));
  access.begin_phase({.execution_number = 1});
  TaskContext task{&access};
  const auto make_number = +[](std::uint64_t key) { return key; };
  EXPECT_LT(count_kept_entries(task, 50'000, 1U << 30U, make_number), 200'000 / 16);
  EXPECT_LT(count_kept_entries(task, 50'000, 1U << 29U, make_number), 100'000 / 16);
}

TEST(MemoCache, SurvivesLeavesRollbacksAndRoundsThatDoNotUseIt) {
  WorkerAccess access(std::make_shared<ObjectGateway>());
  TaskContext task{&access};
  const MemoCache<int, int> numbers("cache");
  const MemoCache<std::string, std::string> texts("cache");
  const Cache<int, int> cache("cache");
  access.begin_phase({.execution_number = 1});
  numbers.insert(task, 1, 2);
  texts.insert(task, "key", "value");
  EXPECT_EQ(cache.find(task, 1), std::nullopt);
  for (std::uint64_t execution = 10; execution < 2000; execution += 10) {
    access.begin_phase({.index = execution / 20, .execution_number = execution});
    access.set_cache_epoch(execution);
    EXPECT_TRUE(cache.update_min(task, 1, 0));
    ASSERT_EQ(numbers.find(task, 1), 2);
    ASSERT_EQ(texts.find(task, "key"), "value");
  }
}

TEST(MemoCache, UnusedOnesYieldTheirMemoryToANewOne) {
  WorkerAccess access(std::make_shared<ObjectGateway>(),
                      std::make_shared<NodeCaches>([] { return 400'000; }));
  TaskContext task{&access};
  for (int round = 1; round < 100; ++round) {
    access.begin_phase({.execution_number = static_cast<std::uint64_t>(2 * round)});
    const MemoCache<int, int> cache(std::to_string(round));
    for (int key = 0; key < 100; ++key) {
      cache.insert(task, key, key);
    }
    EXPECT_GT(std::ranges::count_if(std::views::iota(0, 100),
                                    [&](int key) { return cache.find(task, key) == key; }),
              90);
  }
}

/// So `check` reports a search that keeps "visited" in one.
TEST(MemoCache, KeepsTheEntriesOfARolledBackExecutionOfCheck) {
  RollbackAccess access(std::nullopt);
  access.begin_phase({.index = 1});
  TaskContext task{&access};
  const MemoCache<int, int> memo("memo");
  const Cache<int, int> cache("cache");
  cache.insert(task, 0, 0);
  for (int key = 1; key < 10; ++key) {
    access.begin_speculation();
    memo.insert(task, key, key);
    access.roll_back(1);
  }
  EXPECT_EQ(memo.find(task, 1), 1);
  EXPECT_EQ(cache.find(task, 0), 0);
}

/// Threads of two executions write the same keys. The words of a value must belong together, and to the
/// reader's execution.
template <typename Value>
void expect_whole_values() {
  const auto gateway = std::make_shared<ObjectGateway>();
  const auto caches = std::make_shared<NodeCaches>();
  std::atomic<std::uint64_t> hit_count = 0;
  std::vector<std::jthread> threads;
  for (const std::uint64_t execution_number : {1U, 2U, 2U}) {
    threads.emplace_back([&, execution_number] {
      WorkerAccess access(gateway, caches);
      access.begin_phase({.execution_number = execution_number});
      TaskContext task{&access};
      const Cache<std::uint64_t, Value> cache("cache", 1U << 18U);
      for (std::uint64_t index = 0; index < 100'000; ++index) {
        const std::uint64_t key = index % 2 == 0 ? index % 4 : index;
        if (const std::optional<Value> value = cache.find(task, key)) {
          ASSERT_THAT(*value, testing::ElementsAre((*value)[3], key, execution_number, (*value)[0]));
          ++hit_count;
        }
        cache.insert(task, key, {index, key, execution_number, index});
      }
    });
  }
  threads.clear();
  EXPECT_GT(hit_count, 10'000);
}

TEST(NodeCaches, ConcurrentValuesAreWholeAndOfTheOwnExecution) {
  expect_whole_values<std::array<std::uint64_t, 4>>();
  expect_whole_values<std::vector<std::uint64_t>>();
}

/// Each thread has its own keys, which share buckets with those of the others, while the cache grows or not.
void expect_latest_values(std::uint64_t max_bytes, std::uint64_t key_count) {
  const auto gateway = std::make_shared<ObjectGateway>();
  const auto caches = std::make_shared<NodeCaches>();
  std::atomic<std::uint64_t> hit_count = 0;
  std::atomic<std::uint64_t> stale_count = 0;
  std::vector<std::jthread> threads;
  for (std::uint64_t thread_index = 0; thread_index < 6; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      WorkerAccess access(gateway, caches);
      access.begin_phase({.execution_number = 1});
      TaskContext task{&access};
      const Cache<std::uint64_t, std::uint64_t> cache("cache", max_bytes);
      std::vector<std::uint64_t> latest_values(key_count);
      std::uint64_t own_hit_count = 0;
      for (std::uint64_t value = 1; value < 300'000; ++value) {
        const std::uint64_t index = value * 0x9E3779B97F4A7C15U % std::min(key_count, (value / 8) + 1);
        const std::uint64_t key = (index << 8U) | thread_index;
        if (const std::optional<std::uint64_t> found = cache.find(task, key)) {
          ++own_hit_count;
          stale_count += *found != latest_values[index] ? 1 : 0;
        }
        cache.insert(task, key, value);
        latest_values[index] = value;
      }
      hit_count += own_hit_count;
    });
  }
  threads.clear();
  EXPECT_EQ(stale_count, 0U);
  EXPECT_GT(hit_count, 500'000U);
}

TEST(NodeCaches, ReplacedValueIsNeverFound) {
  expect_latest_values(200, 1);
  expect_latest_values(1U << 26U, 30'000);
}

/// For a key of 8 bytes, XXH3 only XORs a function of its seed into the key.
TEST_F(GlobalRefs, TablesWhoseEntriesHaveOneHashRememberDistinctEntries) {
  const auto get_key_mask = [](const char* name) {
    const std::uint64_t seed = make_address(name).id_high;
    return (0xDB979083E96DD4DEU ^ 0x1F67B3B7A4A44072U) +
           (seed ^ (std::uint64_t{__builtin_bswap32(static_cast<std::uint32_t>(seed))} << 32U));
  };
  const std::uint64_t left_key = 1;
  const std::uint64_t right_key = left_key ^ get_key_mask("left") ^ get_key_mask("right");
  ASSERT_EQ(make_entry_key(make_address("left"), encode(left_key)).address,
            make_entry_key(make_address("right"), encode(right_key)).address);
  using Memo = GlobalRef<Table<std::uint64_t, int>>;
  EXPECT_EQ(Memo("left").get_or_insert(task, left_key, 1), 1);
  EXPECT_EQ(Memo("right").find(task, right_key), std::nullopt);
  EXPECT_EQ(Memo("right").get_or_insert(task, right_key, 2), 2);
  EXPECT_EQ(Memo("left").find(task, left_key), 1);
}

TEST_F(GlobalRefs, LocalCopiesOfAddressesThatDifferOnlyInTheLowBitsAreDistinct) {
  ObjectAccess& access = *TaskCaller(task).access;
  const std::array<int, 2> copies{};
  EXPECT_EQ(access.get_local_copy<int>({.id_high = 1, .id_low = 0}, [&] { return &copies[0]; }), &copies[0]);
  EXPECT_EQ(access.get_local_copy<int>({.id_high = 1, .id_low = 1U << 20U}, [&] { return &copies[1]; }),
            &copies[1]);
}

class CountingAccess final : public SequentialAccess {
 public:
  int call_count = 0;

 private:
  void on_call(const Call& /*call*/) override { ++call_count; }
};

template <typename Value>
void expect_remembered_entries(const Value& first, const Value& second) {
  CountingAccess access;
  access.begin_phase({.index = 1});
  TaskContext task{&access};
  SetupContext set_up(&access);
  const GlobalRef<Table<int, Value>> table("table");
  EXPECT_EQ(table.find(task, 1), std::nullopt);
  EXPECT_TRUE(table.claim(task, 1, first));
  EXPECT_EQ(table.find(task, 1), first);
  EXPECT_EQ(table.find_async(task, 1).get_result(), first);
  EXPECT_EQ(table.get_or_insert(task, 1, second), first);
  EXPECT_TRUE(table.claim(task, 1, first));
  EXPECT_FALSE(table.claim(task, 1, second));
  EXPECT_EQ(access.call_count, 2);
  EXPECT_EQ((GlobalRef<Table<int, Value>>("table", 2).find(task, 1)), std::nullopt);
  table.destroy(set_up);
  EXPECT_EQ(table.find(set_up, 1), std::nullopt);
  access.begin_phase({.index = 2});
  EXPECT_EQ(table.find(task, 1), std::nullopt);
}

TEST(RememberedEntries, AnswerTasksUntilTheRoundEnds) {
  expect_remembered_entries<std::uint16_t>(1, 2);
  expect_remembered_entries<std::unordered_set<int>>({1, 2}, {2, 3});
}

}  // namespace
}  // namespace lifeline::detail
