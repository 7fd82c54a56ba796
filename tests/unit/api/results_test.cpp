#include "lifeline/results.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>
#include <thread>
#include <unordered_map>

#include "lifeline/detail/search_program.hpp"

namespace lifeline::detail {
namespace {

struct Summary {
  Sum<> count;
  Minimum<std::pair<int, std::string>> best;
  Maximum<int> unset;
  Histogram<> energies;
  std::unordered_map<std::string, std::array<int, 2>> totals;
  std::set<std::vector<int>> solutions;
};

struct BareNumbers {
  int max_depth = 0;
};

static_assert(FlattenableContainer<std::set<std::vector<int>>> &&
              FlattenableContainer<std::set<int, std::greater<>>>);
static_assert(!FlattenableContainer<std::multiset<int>> &&
              !FlattenableContainer<std::set<int, bool (*)(int, int)>>);
static_assert(!Combinable<BareNumbers> && !Combinable<std::vector<int>> && !Combinable<bool>);

TEST(Results, CombineByField) {
  Summary target{{1}, {{{5, "a"}}}, {}, {{{-2, 1}, {10, 1}}}, {{"x", {1, 2}}}, {{1, 2}}};
  Summary source{{2}, {{{3, "b"}}}, {}, {{{-2, 4}}}, {{"x", {10, 20}}, {"y", {0, 1}}}, {{1, 2}, {3}}};
  combine(target, std::move(source));
  combine(target, {});
  EXPECT_EQ(format_json(target), R"({"count":3,"best":[3,"b"],"unset":null,"energies":{"-2":5,"10":1},)"
                                 R"("totals":{"x":[11,22],"y":[0,1]},"solutions":[[1,2],[3]]})");
}

RC_GTEST_PROP(Results, AccumulatorAgreesWithCombine, (const std::vector<std::vector<std::int8_t>>& deltas)) {
  Summary expected;
  SearchAccumulator<Summary> accumulator;
  accumulator.merge(encode(ResultKind::search, expected));
  for (const std::vector<std::int8_t>& values : deltas) {
    Summary delta;
    for (const std::int8_t value : values) {
      delta.count.add(1);
      delta.best.add({value, ""});
      delta.energies.add(value);
      ++delta.totals[std::to_string(value)][1];
      delta.solutions.insert({value});
    }
    accumulator.merge(encode(ResultKind::search, delta));
    combine(expected, std::as_const(delta));
  }
  RC_ASSERT(format_json(decode<Summary>(accumulator.encode_result().substr(1))) == format_json(expected));
}

TEST(Results, EquivalentKeysWithDifferentEncodingsAreCombined) {
  using Result = std::map<double, int>;
  SearchAccumulator<Result> accumulator;
  accumulator.merge(encode(ResultKind::search, Result{{0.0, 1}, {2.0, 5}}));
  accumulator.merge(encode(ResultKind::search, Result{{-0.0, 2}}));
  const Bytes bytes = accumulator.encode_result().substr(1);
  Decoder decoder(bytes);
  Result result;
  decode_flat_result(decoder, result);
  EXPECT_EQ(result, (Result{{0.0, 3}, {2.0, 5}}));
}

TEST(Results, ConcurrentInsertionsAreCountedOnce) {
  constexpr int thread_count = 4;
  Summary part;
  for (int key = 0; key < 70'000; ++key) {
    part.energies.add(key);
    part.totals[std::to_string(key)] = {1, key};
    part.solutions.insert({key % 1000});
  }
  FlatResult<Summary> table;
  Summary expected;
  std::vector<std::jthread> threads;
  for (int index = 0; index < thread_count; ++index) {
    threads.emplace_back([&table, copy = part]() mutable { table.absorb_containers(copy); });
    combine(expected, std::as_const(part));
  }
  threads.clear();
  SearchAccumulator<Summary> accumulator;
  const std::vector<Bytes> deltas = table.take_deltas();
  EXPECT_GT(deltas.size(), 1);
  for (const Bytes& delta : deltas) {
    accumulator.merge(delta);
  }
  const Bytes bytes = accumulator.encode_result().substr(1);
  Decoder decoder(bytes);
  Summary result;
  decode_flat_result(decoder, result);
  EXPECT_TRUE(format_json(result) == format_json(expected));
}

TEST(Results, PrintAsValidJson) {
  EXPECT_EQ(format_json(std::string("a\"\\\n\xFF")), "\"a\\\"\\\\\\n\xEF\xBF\xBD\"");
  EXPECT_EQ(format_json(std::tuple(true, 0.5, std::numeric_limits<double>::infinity(), std::uint8_t{7})),
            "[true,0.5,null,7]");
  EXPECT_EQ(format_json(std::numeric_limits<std::uint64_t>::max()), "18446744073709551615");
  EXPECT_EQ(format_json(std::map<std::pair<int, int>, int>{{{1, 2}, 3}}), "[[[1,2],3]]");
  EXPECT_EQ(format_json(std::vector<BareNumbers>{{4}}), R"([{"max_depth":4}])");
}

}  // namespace
}  // namespace lifeline::detail
