#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>
#include <thread>

#include "lifeline/dense_histogram.hpp"
#include "lifeline/detail/json.hpp"
#include "lifeline/detail/search_accumulator.hpp"
#include "lifeline/detail/type_id.hpp"
#include "lifeline/detail/worker_result.hpp"
#include "lifeline/top_k.hpp"

namespace lifeline::detail {
namespace {

RC_GTEST_PROP(Compression, RestoresAnyRuns, (const std::vector<std::pair<std::uint8_t, std::string>>& runs)) {
  Bytes result = encode(ResultKind::search);
  for (const auto& [zero_count, text] : runs) {
    result.append(zero_count, '\0').append(text);
  }
  const Bytes compressed = compress_result(result);
  RC_ASSERT(count_expanded_bytes(compressed) == result.size());
  RC_ASSERT(expand_result({SharedBytes(compressed.substr(0, 1)), SharedBytes(compressed.substr(1))}) ==
            SharedBytes(result));
}

TEST(Compression, ShrinksASparseResultAndRefusesATruncatedOne) {
  std::vector<double> weights(100'000);
  weights[777] = 0.1;
  const Bytes compressed = compress_result(encode(ResultKind::search, weights));
  EXPECT_LT(compressed.size(), 64);
  EXPECT_THROW(expand_result({SharedBytes(compressed.substr(0, compressed.size() - 2))}), DecodeError);
}

RC_GTEST_PROP(DenseHistogramTest, AgreesWithAVector,
              (const std::vector<std::vector<std::pair<std::uint16_t, std::int8_t>>>& parts)) {
  std::vector<double> expected;
  DenseHistogram<> total;
  for (const auto& additions : parts) {
    DenseHistogram<> part;
    for (const auto& [bin, weight] : additions) {
      part.add(bin, weight / 8.0);
      expected.resize(std::max<std::size_t>(expected.size(), bin + 1));
      expected[bin] += weight / 8.0;
    }
    combine(total, decode<DenseHistogram<>>(encode(part)));
  }
  RC_ASSERT(total.report() == expected);
  RC_ASSERT(total.get_weight(expected.size() + 1000) == 0.0);
}

TEST(DenseHistogramTest, ChecksItsNumbersAndEncodesOnlyTheUsedBins) {
  DenseHistogram<std::uint8_t> counts;
  counts.add(2);
  counts.add(0, 255);
  EXPECT_EQ(format_json(counts), "[255,0,1]");
  EXPECT_THROW(counts.add(0), std::overflow_error);
  EXPECT_THROW(counts.add(-1), std::range_error);
  EXPECT_THROW(counts.add(std::int64_t{1} << 32U), std::range_error);
  DenseHistogram<> weights;
  weights.add(4'000'000, std::numeric_limits<double>::quiet_NaN());
  weights.add(1, std::numeric_limits<double>::max());
  EXPECT_THROW(weights.add(1, std::numeric_limits<double>::max()), std::overflow_error);
  EXPECT_LT(encode(weights).size(), 64);
  EXPECT_TRUE(std::isnan(decode<DenseHistogram<>>(encode(weights)).get_weight(4'000'000)));
}

TEST(DenseHistogramTest, RoundingStaysWithinTheDocumentedBound) {
  constexpr int addend_count = 100'000;
  long double exact_sum = 0;
  std::array<DenseHistogram<>, 7> parts;
  for (int index = 1; index <= addend_count; ++index) {
    parts.at(index % parts.size()).add(0, 1.0 / index);
    exact_sum += 1.0 / index;
  }
  DenseHistogram<> total;
  for (const DenseHistogram<>& part : parts) {
    combine(total, part);
  }
  EXPECT_LE(std::abs(total.get_weight(0) - exact_sum), addend_count * 0x1p-53 * exact_sum);
}

constexpr std::size_t large_count = 1025;
using LargeTopK = TopK<int, large_count>;
static_assert(hash_encoding<LargeTopK>() == hash_encoding<TopK<int, 3>>(), "old snapshots hold a vector");

TEST(LargeTopKTest, IsSortedAtEveryReadAndAfterCombiningAndDecoding) {
  for (const int read_period : {1, 700, 100'000}) {
    std::vector<int> expected;
    std::array<LargeTopK, 2> parts;
    for (int index = 1; index <= 9000; ++index) {
      expected.push_back(index * 7919 % 5003);
      parts.at(index % 2).add(expected.back());
      if (index % read_period == 0) {
        ASSERT_EQ(parts[1].items.size(), std::min<std::size_t>((index + 1) / 2, large_count));
        ASSERT_TRUE(std::ranges::is_sorted(parts[1].items, std::greater()));
      }
    }
    combine(parts[0], std::move(parts[1]));
    std::ranges::sort(expected, std::greater());
    expected.resize(large_count);
    EXPECT_EQ(encode(parts[0]), encode(expected));
    EXPECT_EQ(decode<LargeTopK>(encode(parts[0])), parts[0]);
    EXPECT_EQ(format_json(parts[0].items), format_json(expected));
  }
  EXPECT_THROW((TopK<double, large_count>().add(std::numeric_limits<double>::quiet_NaN())),
               std::domain_error);
}

TEST(LargeTopKTest, KeepsTheEarliestOfEquivalentItemsWheneverItIsRead) {
  using Item = std::pair<int, int>;
  struct ByScore {
    bool operator()(const Item& left, const Item& right) const { return left.first > right.first; }
  };
  for (const int score_count : {1, 7, 1500}) {
    for (const int read_period : {1, 700, 2500, 100'000}) {
      std::vector<Item> expected;
      TopK<Item, large_count, ByScore> top;
      TopK<Item, large_count, ByScore> later_part;
      for (int index = 1; index <= 12'000; ++index) {
        expected.emplace_back((index * 7919 % score_count) + (score_count > 1 ? index / 3000 : 0), index);
        auto& part = index <= 8000 ? top : later_part;
        part.add(expected.back());
        if (index % read_period == 0) {
          std::ignore = encode(part);
        }
      }
      top.combine(later_part);
      std::ranges::stable_sort(expected, ByScore());
      expected.resize(large_count);
      ASSERT_TRUE(top.report() == expected) << score_count << " scores, a read every " << read_period;
    }
  }
}

struct Bins {
  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(min_large_result_size / 8);

  void combine(const Bins& other) {
    std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  }
};

struct MixedResult {
  std::map<int, int> counts;
  Bins bins;
  std::set<int> keys;
};

TEST(WorkerResultTest, ConcurrentLargeResultsCountOnceInSmallDeltas) {
  constexpr int worker_count = 10;
  constexpr int publication_count = 20;
  const auto identity = std::make_shared<const ResultIdentity<MixedResult>>();
  std::deque<WorkerResult<MixedResult>> workers;
  while (workers.size() < worker_count) {
    workers.emplace_back(identity);
  }
  EXPECT_EQ(workers.front().take_delta().detached_entry_count, 0) << "no task has run";
  std::array<Bytes, 2> parts;
  for (Bytes& part : parts) {
    const std::unique_ptr<ResultTable> table = workers.front().make_table();
    std::vector<std::jthread> threads;
    for (WorkerResult<MixedResult>& worker : workers) {
      threads.emplace_back([&] {
        for (int index = 0; index < publication_count; ++index) {
          MixedResult& result = worker.begin_change();
          ++result.bins.counts[index];
          ++result.counts[index];
          result.keys.insert(index);
          EXPECT_TRUE(worker.take_delta().is_large);
          worker.insert_detached_part(*table);
        }
      });
    }
    threads.clear();
    SearchAccumulator<MixedResult> accumulator;
    for (const Bytes& delta : table->take_deltas()) {
      EXPECT_LT(delta.size(), 1000);
      accumulator.merge(delta);
    }
    part = accumulator.encode_result().substr(1);
  }
  std::array decoders{Decoder(parts[0]), Decoder(parts[1])};
  MixedResult total;
  decode_flat_result(decoders, total);
  EXPECT_EQ(total.keys.size(), publication_count);
  EXPECT_EQ(total.counts.at(7), 2 * worker_count);
  EXPECT_EQ(std::reduce(total.bins.counts.begin(), total.bins.counts.end()),
            2 * worker_count * publication_count);
}

TEST(WorkerResultTest, AccumulatorReportsTheSizeBehindACompressedDelta) {
  const auto accumulator = make_background_accumulator(std::make_unique<SearchAccumulator<Bins>>());
  accumulator->merge(compress_result(encode(ResultKind::search, Bins())));
  EXPECT_GE(accumulator->get_expanded_size(), min_large_result_size);
}

TEST(FlatTableTest, KeysThatBeginToRepeatAreCombinedInBoundedMemory) {
  using Counts = std::unordered_map<std::uint64_t, int>;
  constexpr std::uint64_t key_count = 300'000;
  FlatTable<Counts> table;
  Counts expected;
  const auto add_keys = [&](std::uint64_t end_key) {
    Counts part;
    for (std::uint64_t key = 0; key < end_key; ++key) {
      ++part[key];
      ++expected[key];
    }
    table.merge_moved_container(part);
  };
  add_keys(key_count);
  add_keys(1000);
  EXPECT_GT(table.count_entries({}), key_count) << "the partitions only append";
  for (int index = 0; index < 500; ++index) {
    add_keys(1000);
    ASSERT_LT(table.count_entries({}), 2 * key_count);
  }
  EXPECT_LT(table.count_entries({}), key_count / 10 * 11);
  Bytes encoding;
  table.encode_partitions(encoding, {});
  Decoder decoder(encoding);
  Counts total;
  decode_flat_result({&decoder, 1}, total);
  EXPECT_TRUE(total == expected);
}

TEST(SearchAccumulator, MergesAStoredListOfHugeResults) {
  struct Result {
    std::string text;
    void combine(const Result& other) { text += other.text; }
  };
  const std::string text(min_huge_result_size, '\0');
  const Bytes part = encode(ResultKind::search, text);
  const Bytes list = encode(ResultKind::list, BytesView(part), BytesView(compress_result(part)));
  SearchAccumulator<Result> accumulator;
  accumulator.merge_fragments({SharedBytes(list)});
  accumulator.merge(compress_result(list));
  EXPECT_TRUE(accumulator.encode_result() == encode(ResultKind::search, std::string(4 * text.size(), '\0')));
}

TEST(ContainerDecoderTest, CombinesLargePartsWithCommonKeys) {
  using Counts = std::unordered_map<std::uint64_t, int>;
  std::array<Counts, 3> parts;
  Counts expected;
  for (std::uint64_t index = 0; index < 2 * min_parallel_element_count; ++index) {
    ++parts.at(index % 3)[index / 2];
    ++expected[index / 2];
  }
  const std::array encodings{encode(parts[0]), encode(parts[1]), encode(parts[2])};
  std::array decoders{Decoder(encodings[0]), Decoder(encodings[1]), Decoder(encodings[2])};
  Counts total;
  decode_flat_result(decoders, total);
  EXPECT_TRUE(total == expected);
  EXPECT_EQ(total.bucket_count(), predict_bucket_count(2 * min_parallel_element_count));
}

}  // namespace
}  // namespace lifeline::detail
