#include "lifeline/results.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>
#include <thread>
#include <unordered_map>
#include <unordered_set>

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

struct Counts {
  Sum128 count;
  std::array<Minimum<double>, 2> minima;
};

struct CountsWithCombine : Sum<> {
  void combine(const CountsWithCombine& other) { value |= other.value; }
};

struct CountsWithInitializer {
  Sum<> count{std::thread::hardware_concurrency()};
};

static_assert(BuiltinResult<std::uint64_t> && BuiltinResult<Counts> && BuiltinResult<WrappingSum<>>);
static_assert(!BuiltinResult<Summary> && !BuiltinResult<CountsWithCombine> &&
              !BuiltinResult<std::array<CountsWithCombine, 2>> && !BuiltinResult<CountsWithInitializer> &&
              !BuiltinResult<std::array<Sum<>, 1000>>);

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
  decode_flat_result({&decoder, 1}, result);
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
    threads.emplace_back(
        [&table, copy = part]() mutable { table.merge_moved_containers(tie_containers(copy)); });
    combine(expected, std::as_const(part));
  }
  threads.clear();
  SearchAccumulator<Summary> accumulator;
  const std::vector<Bytes> deltas = table.take_container_deltas();
  EXPECT_GT(deltas.size(), 1);
  for (const Bytes& delta : deltas) {
    accumulator.merge(delta);
  }
  const Bytes bytes = accumulator.encode_result().substr(1);
  Decoder decoder(bytes);
  Summary result;
  decode_flat_result({&decoder, 1}, result);
  EXPECT_TRUE(format_json(result) == format_json(expected));
}

template <typename Container>
class LargeContainers : public testing::Test {};

using ContainerTypes =
    testing::Types<std::map<double, int>, std::unordered_map<double, int>, std::map<std::string, int>,
                   std::unordered_map<std::uint64_t, std::uint64_t>, std::set<int, std::greater<>>,
                   std::unordered_set<std::string>>;
TYPED_TEST_SUITE(LargeContainers, ContainerTypes);

/// Key 0 of a floating-point type is -0.0 if `first_key` is negative, and otherwise 0.0.
template <typename Container>
Container make_container(int first_key, int end_key) {
  Container container;
  for (int number = first_key; number < end_key; ++number) {
    typename Container::key_type key{};
    if constexpr (std::is_same_v<decltype(key), std::string>) {
      key = "key " + std::to_string(number);
    } else {
      key = static_cast<decltype(key)>(number == 0 && first_key < 0 ? -0.0 : number + 1e6 * (number < 0));
    }
    if constexpr (MapLike<Container>) {
      container[key] = 1;
    } else {
      container.insert(key);
    }
  }
  return container;
}

TYPED_TEST(LargeContainers, ParallelMergesAndDecodingAgreeWithCombine) {
  constexpr int large_size = min_parallel_element_count + 1000;
  TypeParam expected;
  SearchAccumulator<TypeParam> accumulator;
  std::vector<std::vector<SharedBytes>> batch;
  for (int index = 0; index < 12; ++index) {
    const auto part = make_container<TypeParam>(-100 * index, index < 3 ? large_size + index : 5000);
    const Bytes bytes = encode(ResultKind::search, part);
    if (index < 2) {
      accumulator.merge(bytes);
    } else {
      batch.push_back({SharedBytes(bytes.substr(0, 10)), SharedBytes(bytes.substr(10))});
    }
    combine(expected, part);
  }
  accumulator.merge_batch(std::move(batch));
  const Bytes bytes = accumulator.encode_result().substr(1);
  Decoder decoder(bytes);
  TypeParam result;
  decode_flat_result({&decoder, 1}, result);
  EXPECT_TRUE(result == expected);
  Decoder truncated_decoder(BytesView(bytes).substr(0, bytes.size() - 1));
  EXPECT_THROW(decode_flat_result({&truncated_decoder, 1}, result), DecodeError);
}

TEST(Results, EncodingOfBackgroundAccumulatorOmitsLaterMerges) {
  using Result = std::map<int, int>;
  const auto accumulator = make_background_accumulator(std::make_unique<SearchAccumulator<Result>>());
  const Bytes delta = encode(ResultKind::search, make_container<Result>(0, 100'000));
  std::vector<PendingValue<SharedBytes>> encodings;
  for (int index = 0; index < 3; ++index) {
    for (int merge_index = 0; merge_index < 10; ++merge_index) {
      accumulator->merge(delta);
    }
    encodings.push_back(accumulator->start_encoding());
  }
  static_cast<void>(accumulator->encode_result());  // Waits for the earlier operations.
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(decode<Result>(encodings[index]().value().get_view().substr(1)).at(7), 10 * (index + 1));
  }
}

TEST(Results, LargeContainersPrintLikeSmallOnes) {
  const auto join_items = [](const std::vector<std::string>& items) {
    std::string text;
    for (const std::string& item : items) {
      text.append(text.empty() ? "[" : ",").append(item);
    }
    return text + ']';
  };
  std::vector<std::int64_t> numbers;
  std::vector<std::string> items;
  for (std::int64_t index = 0; index < std::int64_t{min_parallel_element_count} + 77; ++index) {
    numbers.push_back((index * index) - 5000);
    items.push_back(std::to_string(numbers.back()));
  }
  EXPECT_TRUE(format_json(numbers) == join_items(items));
  std::ranges::sort(items);
  EXPECT_TRUE(format_json(std::unordered_set(numbers.begin(), numbers.end())) == join_items(items));
}

}  // namespace
}  // namespace lifeline::detail
