#include <gmock/gmock.h>

#include <set>

#include "object_store/object_store.hpp"
#include "sequential_objects.hpp"

namespace lifeline::detail {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::ExitedWithCode;
using testing::HasSubstr;
using testing::ThrowsMessage;

using Least = Accumulator<Minimum<std::int64_t>>;
using Greatest = Accumulator<Maximum<std::int64_t>>;

template <int Modulus>
struct Residue {
  int value = 0;
  void combine(const Residue& other) { value = (value + other.value) % Modulus; }
};

template <int Size>
struct Board {
  struct Statistics {
    Sum<> count;
  };
  struct Journal {
    static constexpr std::string_view name = "journal";
    int size = Size;
  };
};

struct Journal {
  static constexpr std::string_view name = "journal";
  int size = 0;
};

struct JournalOfClient {
  static constexpr std::string_view name = "journal";
  int line_count = 0;
};

template <int Step>
struct Advance {
  static constexpr std::string_view name = "advance";
  static void apply(Journal& journal) { journal.size += Step; }
};

template <typename... Kinds>
std::size_t count_distinct_ids() {
  return std::set{get_type_id<Kinds>()...}.size();
}

TEST(TypeIds, DifferForTypesWithOneLayout) {
  EXPECT_EQ((count_distinct_ids<Least, Greatest>()), 2U);
  EXPECT_EQ((count_distinct_ids<Accumulator<TopK<int, 3>>, Accumulator<TopK<int, 4>>,
                                Accumulator<TopK<int, 3, std::less<>>>>()),
            3U);
  EXPECT_EQ((count_distinct_ids<Accumulator<Residue<7>>, Accumulator<Residue<11>>>()), 2U);
  EXPECT_EQ((count_distinct_ids<Register<Board<4>::Statistics>, Register<Board<5>::Statistics>>()), 2U);
  EXPECT_EQ((count_distinct_ids<Board<4>::Journal, Board<5>::Journal, Journal>()), 3U);
  EXPECT_EQ((count_distinct_ids<Table<int, std::vector<int>>, Table<int, std::set<int>>>()), 2U);
}

TEST(TypeIds, AreEqualForTheSpellingsOfOneType) {
  EXPECT_EQ((count_distinct_ids<Register<long>, Register<long long>>()), 1U);
  EXPECT_EQ((count_distinct_ids<Journal, JournalOfClient>()), 1U);
}

/// Snapshots store these ids, and every compiler must give them.
TEST(TypeIds, AreStable) {
  using Best = MinimumRecord<double, std::vector<std::string>>;
  const auto compare = [](int left, int right) { return left < right; };
  EXPECT_THAT(
      (std::vector{get_type_id<Register<std::int64_t>>(), get_type_id<Best>(), get_type_id<Least>(),
                   get_type_id<Accumulator<TopK<Int128, 3>>>(), get_type_id<Board<4>::Journal>(),
                   get_type_id<Accumulator<Residue<7>>>(),
                   get_type_id<Accumulator<TopK<int, 3, std::remove_const_t<decltype(compare)>>>>()}),
      ElementsAre(1975337252380879365U, 12569880888705990077U, 17049693782006899517U, 4522344663855411829U,
                  300753251422887317U, 15006241410737749748U, 380146894599144028U));
  EXPECT_EQ(layout_id<Register<std::int64_t>>.value, 1975337252366840786U);
  EXPECT_EQ((layout_id<MinimumRecord<double, std::vector<int>>>.value), 6552227701420495530U);
}

TEST_F(GlobalRefs, AccumulatorsWithOneLayoutKeepTheirOwnCombine) {
  for (int round = 0; round < 3; ++round) {
    GlobalRef<Least>("least").add(task, round + 1);
    GlobalRef<Greatest>("greatest").add(task, round + 1);
    end_round();
  }
  EXPECT_EQ(GlobalRef<Least>("least").read(set_up).value, 1);
  EXPECT_EQ(GlobalRef<Greatest>("greatest").read(set_up).value, 3);
  EXPECT_THAT([&] { static_cast<void>(GlobalRef<Greatest>("least").read(set_up)); },
              ThrowsMessage<ObjectError>(HasSubstr("type_mismatch")));
}

TEST_F(GlobalRefs, ConstantsWithOneEncodingAreSeparate) {
  const GlobalRef<Constant<std::vector<int>>> vector(set_up, {1, 2, 3});
  const GlobalRef<Constant<std::set<int>>> set(set_up, {1, 2, 3});
  EXPECT_THAT(vector.get_value(task), ElementsAre(1, 2, 3));
  EXPECT_THAT(set.get_value(task), ElementsAre(1, 2, 3));
  // Version 1 gave both one address.
  EXPECT_THAT(decode<GlobalRef<Constant<std::set<int>>>>(encode(vector)).get_value(task),
              ElementsAre(1, 2, 3));
  vector.destroy(set_up);
  EXPECT_THAT(set.read(set_up), ElementsAre(1, 2, 3));
}

TEST_F(GlobalRefs, CachedBoundOfAnotherTypeIsAnError) {
  GlobalRef<MinimumRecord<int>>("best").propose(task, 5);
  EXPECT_THAT([&] { static_cast<void>(GlobalRef<MaximumRecord<int>>("best").get_cached_bound(task)); },
              ThrowsMessage<ObjectError>(HasSubstr("type_mismatch")));
}

TEST(TypeIds, ObjectOfVersion1ServesATypeThatOnlyAClientKnows) {
  ObjectStore store;
  const auto execute = [&](TypeId type, Opcode opcode, BytesView argument) {
    return store.execute_operation(
        {{.key = {.address = make_address("x")}, .type = type, .opcode = opcode}, argument});
  };
  execute(layout_id<Register<float>>, Opcode::create, encode(1.5F));
  EXPECT_EQ(execute(get_type_id<Register<float>>(), Opcode::read, {}).bytes, encode(1.5F));
  EXPECT_EQ(execute(get_type_id<Register<int>>(), Opcode::read, {}).status, CallStatus::type_mismatch);
}

Bytes upgrade_record(Bytes record) {
  upgrade_version_1_types(record);
  return record;
}

TEST(TypeIds, OnlyAnAmbiguousIdOfVersion1IsRefused) {
  upgrade_record(encode(layout_id<Register<std::int64_t>>.value, get_type_id<Least>()));
  EXPECT_THAT([] { upgrade_record(encode('x', layout_id<Least>.value)); },
              ThrowsMessage<std::runtime_error>(AllOf(HasSubstr("std::less"), HasSubstr("std::greater"))));
}

TEST_F(GlobalRefs, ClaimsOfVersion1OnFloatingPointKeysAreRefused) {
  using Claims = Table<float, char>;
  using Memo = Table<float, short>;
  EXPECT_TRUE(GlobalRef<Claims>("claims").claim(task, 0, 'a'));
  EXPECT_EQ(GlobalRef<Memo>("memo").get_or_insert(task, 0, 1), 1);
  upgrade_record(encode(layout_id<Memo>.value));
  EXPECT_THAT([] { upgrade_record(encode(layout_id<Claims>.value)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("Table<float, char>")));
}

TEST_F(GlobalRefs, UnorderedKeysOfVersion1AreRefused) {
  using Key = std::unordered_set<int>;
  using Memo = Table<Key, char>;
  using Family = Accumulator<std::uint16_t>;
  EXPECT_FALSE(GlobalRef<Memo>("memo").find(task, {1, 2}));
  EXPECT_EQ(GlobalRef<Family>("family", Key{1, 2}).read(task), 0);
  for (const TypeId layout : {layout_id<Memo>.value, layout_id<Family>.value}) {
    EXPECT_THAT([&] { upgrade_record(encode(layout)); },
                ThrowsMessage<std::runtime_error>(HasSubstr("could take equal keys")));
  }
}

TEST_F(GlobalRefs, IntegersOf128BitsThatVersion1CouldNotTellApartAreRefused) {
  GlobalRef<Accumulator<Sum<Int128>>>("signed").add(task, 1);
  GlobalRef<Accumulator<Sum128>>("unsigned").add(task, 1U);
  upgrade_record(encode(layout_id<Accumulator<Sum128>>.value));
  EXPECT_THAT([] { upgrade_record(encode(layout_id<Accumulator<Sum128>>.strict_value)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("gave one id")));
}

/// Runs in a child process, because a conflict stays in the registry.
[[noreturn]] void exit_after_registration(void (*register_types)()) {
  try {
    check_registered_types();
    register_types();
    check_registered_types();
  } catch (const std::runtime_error& error) {
    std::fputs(error.what(), stderr);
  }
  std::_Exit(0);
}

void register_types_with_one_name() {
  register_type(get_object_type<Journal>());
  register_type(get_object_type<JournalOfClient>());
}

void register_operations_with_one_name() {
  register_operation(get_object_type<Journal>(), get_opcode<Advance<1>>(), get_type_info<Advance<1>>(),
                     nullptr);
  register_operation(get_object_type<Journal>(), get_opcode<Advance<2>>(), get_type_info<Advance<2>>(),
                     nullptr);
}

TEST(TypeIdsDeathTest, EqualIdsOfDifferentTypesAreRefused) {
  EXPECT_EXIT(exit_after_registration(register_types_with_one_name), ExitedWithCode(0),
              "Journal` and .*JournalOfClient` have the same id");
  EXPECT_EXIT(exit_after_registration(register_operations_with_one_name), ExitedWithCode(0),
              "Advance<1>` and .*Advance<2>` have the same id");
}

}  // namespace
}  // namespace lifeline::detail
