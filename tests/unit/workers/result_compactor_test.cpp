#include "workers/result_compactor.hpp"

#include <random>

#include "pool_driver.hpp"

namespace lifeline::detail {
namespace {

struct MapSearch {
  struct Task {};
  using Result = std::map<std::uint64_t, std::uint64_t>;

  static Task make_root() { return {}; }
  static void execute(Task /*task*/, Context<MapSearch>& /*context*/) {}
};

TEST(ResultAccumulator, MergesLargeAndSmallDeltasAndReportsAMalformedOne) {
  MapSearch::Result large_result;
  for (std::uint64_t key = 0; key < 50000; ++key) {
    large_result[key] = 1;
  }
  const Bytes large_delta = encode(ResultKind::search, large_result);
  const std::unique_ptr<ResultAccumulator> total = load_program(MapSearch())->make_accumulator();
  for (int step = 0; step < 10; ++step) {
    total->merge(large_delta);
    total->merge(encode(ResultKind::search, MapSearch::Result{{7, 100}}));
  }
  for (auto& [key, count] : large_result) {
    count = key == 7 ? 1010 : 10;
  }
  EXPECT_TRUE(decode<MapSearch::Result>(total->encode_result().substr(1)) == large_result);
  total->merge(BytesView(large_delta).substr(0, large_delta.size() - 1));
  EXPECT_THROW(static_cast<void>(total->encode_result()), DecodeError);
}

TEST(ResultCompactor, KeepsOneSmallDeltaIfItIsEager) {
  const std::shared_ptr<Program> program = load_program(MapSearch());
  ResultCompactor compactor;
  for (std::uint64_t count = 1; count <= 3; ++count) {
    Publication publication;
    publication.result_delta = encode(ResultKind::search, MapSearch::Result{{7, 1}});
    compactor.prepare_publication(*program, 0, publication, true);
    EXPECT_EQ(compactor.confirm_publication(0), count == 1);
  }
}

TEST(ResultCompactor, BoundsTheDeltasAndLosesNoneToAConcurrentCollection) {
  const std::shared_ptr<Program> program = load_program(MapSearch());
  const std::unique_ptr<ResultAccumulator> total = program->make_accumulator();
  ChunkPool pool(1);
  pool.add_chunks({Chunk()});
  pool.take_chunk(0);
  const auto collect_deltas = [&] {
    const Progress progress = pool.collect_progress();
    EXPECT_LE(progress.result_deltas.size(), 16);
    for (const Bytes& delta : progress.result_deltas) {
      total->merge(delta);
    }
  };

  ResultCompactor compactor;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (std::uint64_t step = 0; step < 20000; ++step) {
    Publication publication{.held_chunk = Chunk(),
                            .result_delta = encode(ResultKind::search, MapSearch::Result{{step % 2, 1}})};
    compactor.prepare_publication(*program, pool.get_collection_count(), publication);
    if (random() % 100 == 0) {
      collect_deltas();
    }
    pool.publish(0, std::move(publication));
    compactor.confirm_publication(pool.get_collection_count());
  }
  collect_deltas();
  EXPECT_EQ(program->finish_phase({}, total->encode_result()).output.get_view(), R"({"0":10000,"1":10000})");
}

}  // namespace
}  // namespace lifeline::detail
