#include "objects/page_cache.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "object_store/object_table.hpp"
#include "sequential_objects.hpp"

namespace lifeline::detail {
namespace {

using Numbers = Table<std::uint64_t, std::uint64_t>;

TableId get_table_id(const char* name = "table") {
  return {make_address(name).id_high, get_type_id<Numbers>()};
}

ObjectKey make_key(std::uint64_t key, const char* name = "table") {
  return make_entry_key(make_address(name), encode(key));
}

void store_entry(ObjectTable& table, const ObjectKey& key, BytesView value,
                 TypeId type = get_type_id<Numbers>()) {
  table.store_object(
      {.id_high = key.address.id_high, .id_low = key.address.id_low, .type = type, .state = value});
}

/// The value of each key is that key plus `offset`.
ObjectTable make_table(std::uint64_t key_count, std::uint64_t offset = 0, const char* name = "table") {
  ObjectTable table;
  for (std::uint64_t key = 0; key < key_count; ++key) {
    store_entry(table, make_key(key, name), encode(key + offset));
  }
  return table;
}

/// Returns the number of pages.
std::size_t insert_pages(PageCache& cache, const ObjectTable& table, const char* name = "table") {
  for (std::uint64_t id_high = 0, page_count = 1;; ++page_count) {
    const TablePage page = make_table_page(table, get_table_id(name), id_high, {});
    EXPECT_TRUE(page.is_valid());
    EXPECT_LT(page.bytes.size(), TablePage::target_size * 5 / 4);
    cache.insert_page(get_table_id(name), 1, 0, page);
    id_high = page.range.get_last() + 1;
    if (id_high == 0) {
      return page_count;
    }
  }
}

std::optional<std::uint64_t> find_number(PageCache::Reader& reader, std::uint64_t key,
                                         const char* name = "table", std::uint64_t session = 0) {
  Bytes entry;
  const PageLookup lookup = reader.find_entry(session, make_key(key, name), get_type_id<Numbers>(), entry);
  return lookup == PageLookup::missing ? std::nullopt : std::optional(decode<std::uint64_t>(entry));
}

TEST(TablePage, OmitsExcludedAndLargeEntriesAndThoseOfAnotherType) {
  ObjectTable table = make_table(2);
  store_entry(table, make_key(2), Bytes(TablePage::max_entry_size + 1, 'x'));
  store_entry(table, make_key(3), encode(3UL), get_type_id<Table<int, int>>());
  store_entry(table, make_key(4), "");
  const TablePage page = make_table_page(table, get_table_id(), 1, {make_key(1)});
  EXPECT_EQ(page.find_entry(make_key(0).address), encode(0UL));
  for (const std::uint64_t key : {1U, 2U, 3U, 5U}) {
    EXPECT_EQ(page.find_entry(make_key(key).address), std::nullopt) << key;
  }
  EXPECT_EQ(page.find_entry(make_key(4).address), "");
}

TEST(TablePage, TruncatedBytesAreInvalidOrGiveNoEntryBeyondThem) {
  TablePage page = make_table_page(make_table(20), get_table_id(), 1, {});
  const Bytes bytes(page.bytes.get_view());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    page.bytes = SharedBytes(bytes.substr(0, size));
    for (std::uint64_t key = 0; key < 20 && page.is_valid(); ++key) {
      EXPECT_THAT(encode(key),
                  testing::StartsWith(Bytes(page.find_entry(make_key(key).address).value_or(""))));
    }
  }
}

TEST(PageCache, FindsEveryEntryAfterPagesOfAnyDepth) {
  PageCache cache;
  PageCache::Reader reader(cache);
  for (const std::uint64_t key_count : {100U, 50'000U, 10'000U}) {
    EXPECT_LE(insert_pages(cache, make_table(key_count)), 1 + (key_count / 2500));
    for (std::uint64_t key = 0; key < key_count; ++key) {
      ASSERT_EQ(find_number(reader, key), key);
    }
    EXPECT_EQ(find_number(reader, key_count), std::nullopt);
    EXPECT_THAT(cache.get_byte_count() / key_count, testing::AllOf(testing::Ge(22), testing::Le(26)));
  }
  EXPECT_EQ(find_number(reader, 0, "other"), std::nullopt);
  cache.set_session(1);
  EXPECT_EQ(find_number(reader, 0), std::nullopt);
}

TEST(PageCache, NewPageReplacesNoDirectory) {
  PageCache cache;
  EXPECT_GE(insert_pages(cache, make_table(50'000)), 16U);
  EXPECT_FALSE(cache.get_reclaimer().has_retired_values());
}

TEST(PageCache, EvictsOnlyTablesThatTheSessionHasNotRead) {
  PageCache cache;
  PageCache::Reader reader(cache);
  for (const char* name : {"read", "unread"}) {
    insert_pages(cache, make_table(20'000, 0, name), name);
  }
  const std::uint64_t max_bytes = cache.get_byte_count();
  EXPECT_FALSE(cache.reserve_page(get_table_id(), max_bytes));
  cache.set_session(1);
  EXPECT_EQ(find_number(reader, 1, "read", 1), 1U);
  EXPECT_TRUE(cache.reserve_page(get_table_id(), max_bytes));
  EXPECT_EQ(find_number(reader, 1, "unread", 1), std::nullopt);
  EXPECT_FALSE(cache.reserve_page(get_table_id(), max_bytes / 2));
  EXPECT_EQ(find_number(reader, 1, "read", 1), 1U);
}

TEST(PageCache, ReadersSeeWholeEntriesWhilePagesAreReplacedAndFreed) {
  constexpr std::uint64_t key_count = 500;
  PageCache cache;
  const ObjectTable table = make_table(key_count);
  std::atomic<std::uint64_t> hit_count = 0;
  std::vector<std::jthread> threads;
  for (int index = 0; index < 3; ++index) {
    threads.emplace_back([&](const std::stop_token& stop) {
      PageCache::Reader reader(cache);
      for (std::uint64_t key = 0; !stop.stop_requested(); key = (key + 1) % key_count) {
        const std::optional<std::uint64_t> value = find_number(reader, key);
        ASSERT_EQ(value.value_or(key), key);
        hit_count += value ? 1 : 0;
      }
    });
  }
  for (int index = 0; index < 1000 || (hit_count < 10'000 && !testing::Test::HasFailure()); ++index) {
    cache.erase_tables([&](TableId /*table*/) { return index % 3 == 0; });
    insert_pages(cache, table);
    cache.get_reclaimer().take_garbage();
  }
  threads.clear();
  cache.get_reclaimer().take_garbage();
  EXPECT_FALSE(cache.get_reclaimer().has_retired_values());
}

/// A worker of a node whose every remote read gives `remote_value`.
class TableCopies : public testing::Test {
 protected:
  /// Returns what the task finds for a key that is in a page, and for one that is not.
  std::array<std::uint64_t, 2> run_phase(RunId run_id, std::uint64_t remote_value) {
    remote_value_ = remote_value;
    gateway_->begin_generation(++phase_index_);
    gateway_->set_table_generations(run_id, generations);
    if (phase_index_ == 1) {
      insert_pages(gateway_->get_page_cache(), make_table(1, remote_value));
    }
    access_.begin_phase({.index = phase_index_, .execution_number = phase_index_});
    access_.set_cache_epoch(phase_index_);
    TaskContext task{&access_};
    const GlobalRef<Numbers> table("table");
    return {table.find(task, 0U).value(), table.find(task, 1U).value()};
  }

  TableGenerations generations;

 private:
  std::uint64_t phase_index_ = 0;
  std::uint64_t remote_value_ = 0;
  std::shared_ptr<ObjectGateway> gateway_ = std::make_shared<ObjectGateway>([this] {
    for (const CallPointer& call : gateway_->take_calls()) {
      complete_call(*call, CallStatus::ok, encode(remote_value_));
    }
  });
  WorkerAccess access_{gateway_};
};

TEST_F(TableCopies, OutliveRoundsAndLeavesButNoDestroy) {
  for (std::uint64_t value = 1; value < 10; ++value) {
    EXPECT_THAT(run_phase(RunId{1}, value), testing::ElementsAre(1, 1));
  }
  generations.record_destruction(get_table_id().group + 2, 10);
  EXPECT_THAT(run_phase(RunId{1}, 10), testing::ElementsAre(1, 10));
  generations.record_destruction(get_table_id().group, 11);
  EXPECT_THAT(run_phase(RunId{1}, 11), testing::ElementsAre(11, 11));
}

TEST_F(TableCopies, EndWithTheRun) {
  run_phase(RunId{1}, 1);
  run_phase(RunId{1}, 1);
  EXPECT_THAT(run_phase(RunId{2}, 2), testing::ElementsAre(2, 2));
}

}  // namespace
}  // namespace lifeline::detail
