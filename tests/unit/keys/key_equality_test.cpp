// Every interface that takes a key tells the same keys apart. Each list of keys is distinct by construction.
#include <gmock/gmock.h>

#include <set>

#include "../known_issue.hpp"
#include "../objects/sequential_objects.hpp"
#include "lifeline/cache.hpp"
#include "lifeline/detail/record_buffer.hpp"
#include "object_store/object_names.hpp"

namespace lifeline::detail {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Returns the bytes under which both kinds of spawn store `key`.
template <typename Key>
Bytes get_spawned_key(const Key& key) {
  RecordBuffer buffer;
  buffer.add_unique(key, std::uint8_t{0xFF});
  buffer.add_unique(key, Bytes("task"));
  buffer.add_record(key, make_key_cost(0), 0);
  std::multiset<Bytes> keys;
  for (const RecordBlock& block : buffer.take_blocks()) {
    visit_records(block.format, block.bytes.get_view(),
                  [&](const KeyRecord& record, BytesView /*encoding*/) { keys.emplace(record.key); });
  }
  EXPECT_EQ(keys.count(*keys.begin()), 3U);
  return *keys.begin();
}

/// Adds the key of `value` in each type that holds it.
template <typename... Types>
void expect_one_new_key(std::set<Bytes>& keys, Int128 value) {
  const Bytes key = get_spawned_key(value);
  EXPECT_TRUE(keys.insert(key).second) << format_decimal(value);
  const auto expect_same_key = [&]<typename T>(T converted) {
    if (!__builtin_add_overflow(value, 0, &converted)) {
      EXPECT_EQ(get_spawned_key(converted), key) << format_decimal(value) << " of " << sizeof(T) << " bytes";
    }
  };
  (expect_same_key(Types{}), ...);
}

TEST(SpawnedKeys, IntegersAreOneKeyExactlyIfTheyAreEqual) {
  std::set<Int128> values{0};
  for (unsigned bit = 0; bit < 127; ++bit) {
    const Int128 power = Int128{1} << bit;
    values.insert({power - 1, power, -power, -power - 1});
  }
  std::set<Bytes> keys;
  for (const Int128 value : values) {
    expect_one_new_key<std::int8_t, std::uint8_t, int, unsigned, std::int64_t, std::uint64_t, UInt128>(keys,
                                                                                                       value);
  }
  for (const Int128 value : values) {
    EXPECT_TRUE(value >= 0 || keys.insert(get_spawned_key(static_cast<UInt128>(value))).second);
  }
}

// NOLINTBEGIN(*-avoid-c-arrays)

TEST_F(GlobalRefs, EveryCharacterOfAnArrayCounts) {
  struct Occupancies {
    char sites[6];
  };
  std::set<Bytes> spawned_keys;
  for (int bits = 0; bits < 64; ++bits) {
    Occupancies key{};
    for (int site = 0; site < 6; ++site) {
      key.sites[site] = static_cast<char>((bits >> site) & 1);
    }
    EXPECT_TRUE(spawned_keys.insert(get_spawned_key(key.sites)).second);
    EXPECT_EQ(GlobalRef<Register<int>>("family", key.sites).create(set_up, bits).read(set_up), bits);
    EXPECT_EQ((GlobalRef<Table<Occupancies, int>>("table").get_or_insert(task, key, bits)), bits);
    EXPECT_TRUE((Cache<Occupancies, int>("cache").update_min(task, key, bits)));
  }
}

// NOLINTEND(*-avoid-c-arrays)

struct Label {
  std::string text;
  operator std::string_view() const { return text; }  // NOLINT(*-explicit-*)
};

struct LabelAtDepth {
  std::string text;
  int depth = 0;
  operator std::string_view() const { return text; }  // NOLINT(*-explicit-*)
};

using Counter = GlobalRef<Register<int>>;

TEST(FamilyKeys, ConversionToAStringHidesNoField) {
  EXPECT_NE(Counter("family", LabelAtDepth{"a", 0}), Counter("family", LabelAtDepth{"a", 1}));
  EXPECT_EQ(Counter("family", LabelAtDepth{"a", 1}), Counter("family", LabelAtDepth{"a", 1}));
  EXPECT_EQ(Counter("family", Label{"a"}), Counter("family/a"));
}

class KeysOfVersion2 : public testing::Test {
 protected:
  void SetUp() override { set_served_key_version(KeyVersion::version_2); }
  void TearDown() override {
    set_served_key_version(latest_key_version);
    select_key_types<std::int64_t, std::uint64_t, Int128, UInt128>();
  }

  /// Replaces the registrations of this executable by those of a program with only `Keys`.
  template <typename... Keys>
  static void select_key_types() {
    min_signed_key<false> = min_signed_key<true> = 0;
    has_full_unsigned_keys<false> = has_full_unsigned_keys<true> = false;
    (register_integer_key<Keys>(), ...);
  }

  static auto throws_ambiguity() {
    return ThrowsMessage<std::runtime_error>(HasSubstr("ambiguous_snapshot"));
  }
};

TEST_F(KeysOfVersion2, KeepTheirFormUnlessItIsAmbiguous) {
  select_key_types<int, unsigned, Int128>();
  EXPECT_EQ(get_spawned_key(UInt128{5}), encode(UInt128{5}));
  EXPECT_EQ(get_spawned_key(Int128{-5}), encode(Int128{-5}));
  EXPECT_EQ(get_spawned_key(-5), encode(std::int64_t{-5}));
  EXPECT_EQ(get_spawned_key(5U), encode(std::uint64_t{5}));
  EXPECT_THAT([] { get_spawned_key(UINT64_MAX); }, throws_ambiguity());
  EXPECT_EQ(Counter("family", Label{"a"}), Counter("family/a"));
  EXPECT_THAT([] { Counter("family", LabelAtDepth{"a", 0}); }, throws_ambiguity());
}

TEST_F(KeysOfVersion2, NegativeAndUnsignedKeysOfTwoProcessesDoNotCollide) {
  select_key_types<int, std::uint64_t, Int128, UInt128>();
  EXPECT_THAT([] { get_spawned_key(-1); }, throws_ambiguity());
  EXPECT_THAT([] { get_spawned_key(UINT64_MAX); }, throws_ambiguity());
  EXPECT_THAT([] { get_spawned_key(static_cast<std::uint64_t>(INT32_MIN)); }, throws_ambiguity());
  EXPECT_THAT([] { get_spawned_key(Int128{-1}); }, throws_ambiguity());
  EXPECT_THAT([] { get_spawned_key(~UInt128{0}); }, throws_ambiguity());
}

TEST_F(KeysOfVersion2, ThatNoOtherTypeOfTheProgramCanSpawnAreAccepted) {
  select_key_types<int, std::uint64_t>();
  EXPECT_EQ(get_spawned_key(0), encode(std::uint64_t{0}));
  for (const std::uint64_t key : {std::uint64_t{1} << 63U, static_cast<std::uint64_t>(INT32_MIN) - 1}) {
    EXPECT_EQ(get_spawned_key(key), encode(key));
  }
  select_key_types<std::uint64_t, UInt128>();
  EXPECT_EQ(get_spawned_key(UINT64_MAX), encode(UINT64_MAX));
  EXPECT_EQ(get_spawned_key(~UInt128{0}), encode(~UInt128{0}));
}

TEST_F(KeysOfVersion2, AreAcceptedBesideATypeThatIsNeverSpawned) {
  select_key_types<std::int64_t, std::uint64_t>();
  const auto spawn_key = [&] { std::ignore = get_spawned_key(UINT64_MAX); };
  expect_known_issue(
      testing::Value(spawn_key, testing::ThrowsMessage<std::runtime_error>(HasSubstr("ambiguous_snapshot"))),
      "a snapshot of version 2 does not show which key types were spawned");
}

std::string list_defects() {
  std::string defects;
  for (const RegisteredDefectFinder* finder = first_defect_finder; finder != nullptr; finder = finder->next) {
    defects += finder->find_defect();
  }
  return defects;
}

TEST(DefectsOfVersion2, OfTheKeysInThisFileAreRegistered) {
  EXPECT_THAT(list_defects(), testing::AllOf(HasSubstr("char array"), HasSubstr("128 bits")));
}

#ifndef __clang__  // Clang accepts no class with padding.

struct Unit {
  constexpr Unit() {}  // NOLINT(*-use-equals-default): it must not be an aggregate.
};

TEST(DefectsOfVersion2, EmptyClassCountsOnlyIfItOverwroteAField) {
  using Overwritten = std::tuple<int, Unit>;
  EXPECT_EQ(std::get<0>(decode<Overwritten>(encode(Overwritten(1, {})))), 1);
  EXPECT_THAT(list_defects(), HasSubstr("empty class in `std::tuple<int, "));
  EXPECT_EQ((find_empty_class_defect<std::tuple<Unit, int>>()), "");
  EXPECT_EQ((find_empty_class_defect<std::pair<int, Unit>>()), "");
}

template <typename Count>
struct ElementList {
  using PointerFreeType = ElementList;

  constexpr ElementList() {}  // NOLINT(*-use-equals-default): it must not be an aggregate.
  struct Element {
    double mass;
    int number;
  };
  std::array<Element, 8> elements{};
  Count count{};
};

TEST(DefectsOfVersion2, PaddedClassCountsOnlyIfTheBuiltinChangesAField) {
  ElementList<int> list;
  list.elements[0].mass = 56;
  EXPECT_EQ(decode<ElementList<int>>(encode(list)).elements[0].mass, 56);
  __builtin_clear_padding(&list);
  EXPECT_EQ(list_defects().find("zeroed field bytes") != std::string::npos, list.elements[0].mass != 56);
  EXPECT_EQ((find_padding_defect<ElementList<std::int64_t>, true>()), "");
}

#endif

}  // namespace
}  // namespace lifeline::detail
