#include "keys/word_set.hpp"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "keys/key_hash.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace lifeline::detail {
namespace {

using Bucket = WordSet::Bucket;

constexpr std::size_t slot_count = std::tuple_size_v<Bucket>;
constexpr std::size_t max_keys_per_bucket = 7;
/// A smaller table doubles. A larger one grows by a third, which keeps two thirds of its slots in use.
constexpr std::size_t min_dense_bucket_count = std::size_t{1} << 14U;
/// The keys whose cache misses overlap.
constexpr std::size_t group_size = 1024;
constexpr std::size_t prefetch_distance = 48;

struct Probe {
  std::uint64_t payload;
  std::uint64_t hash;
  Bucket* bucket;
};

// NOLINTBEGIN(*-pro-bounds-constant-array-index, *-pro-type-member-init, portability-simd-intrinsics)

/// These return the first slot that is empty or holds `hash`, or `slot_count`. They have no branch, since the
/// outcome is unpredictable.
std::size_t find_slot(const Bucket& bucket, std::uint64_t hash) {
  std::size_t index = slot_count;
  for (std::size_t slot = slot_count; slot-- > 0;) {
    index = std::min(bucket[slot], bucket[slot] ^ hash) == 0 ? slot : index;
  }
  return index;
}

#ifdef __x86_64__
[[gnu::target("avx2")]] std::size_t find_slot_with_avx2(const Bucket& bucket, std::uint64_t hash) {
  const __m256i hashes = _mm256_set1_epi64x(static_cast<std::int64_t>(hash));
  unsigned mask = 1U << slot_count;
  for (const unsigned first : {0U, 4U}) {
    const __m256i slots = _mm256_load_si256(reinterpret_cast<const __m256i*>(&bucket[first]));
    const __m256i matches =
        _mm256_or_si256(_mm256_cmpeq_epi64(slots, hashes), _mm256_cmpeq_epi64(slots, _mm256_setzero_si256()));
    mask |= static_cast<unsigned>(_mm256_movemask_pd(_mm256_castsi256_pd(matches))) << first;
  }
  return static_cast<std::size_t>(std::countr_zero(mask));
}
#endif

/// Inserts the first `count` of `probes`, and returns the end of the new keys' payloads in `output`. Each
/// pass looks at one bucket for each key, and keeps those whose bucket is full. All further `probes` must
/// have a bucket.
template <auto FindSlot>
[[gnu::always_inline]] inline char* run_probes(Probe* probes, std::size_t count, std::span<Bucket> buckets,
                                               char* output) {
  std::uint64_t unused_slot = 0;
  while (count > 0) {
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      __builtin_prefetch(probes[index + prefetch_distance].bucket);
      const auto [payload, hash, bucket] = probes[index];
      const std::size_t slot_index = FindSlot(*bucket, hash);
      const std::size_t is_full = slot_index / slot_count;
      std::uint64_t* const slot = &(*bucket)[slot_index % slot_count];
      const std::size_t is_new = *slot == 0 ? 1 : 0;
      // A duplicate leaves its cache line clean.
      *std::array{&unused_slot, slot}[is_new] = hash;
      std::memcpy(output, &payload, word_size);
      output += is_new * word_size;
      Bucket* const next_bucket = bucket == &buckets.back() ? buckets.data() : bucket + is_full;
      __builtin_prefetch(next_bucket);
      probes[kept_count] = {payload, hash, next_bucket};
      kept_count += is_full;
    }
    count = kept_count;
  }
  return output;
}

#ifdef __x86_64__
[[gnu::target("avx2"), gnu::flatten]] char* run_probes_with_avx2(Probe* probes, std::size_t count,
                                                                 std::span<Bucket> buckets, char* output) {
  return run_probes<find_slot_with_avx2>(probes, count, buckets, output);
}
#endif

char* run_fastest_probes(Probe* probes, std::size_t count, std::span<Bucket> buckets, char* output) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return run_probes_with_avx2(probes, count, buckets, output);
  }
#endif
  return run_probes<find_slot>(probes, count, buckets, output);
}

}  // namespace

char* WordSet::insert_words(BytesView words, BytesView payloads, char* output) {
  for (std::size_t offset = 0; offset < words.size(); offset += group_size * word_size) {
    const BytesView group = words.substr(offset, group_size * word_size);
    reserve_keys(key_count_ + (group.size() / word_size));
    char* const end = insert_group(group, payloads.substr(offset), output);
    key_count_ += static_cast<std::size_t>(end - output) / word_size;
    output = end;
  }
  return output;
}

char* WordSet::insert_group(BytesView words, BytesView payloads, char* output) {
  const std::span buckets(memory_.get_slots<Bucket>(), bucket_count_);
  std::array<Probe, group_size + prefetch_distance> probes;
  std::size_t count = 0;
  for (std::size_t offset = 0; offset < words.size(); offset += word_size) {
    if (const std::uint64_t hash = hash_word(load_word(&words[offset])); hash != 0) [[likely]] {
      probes[count++] = {load_word(&payloads[offset]), hash, &buckets[scale_hash(hash, buckets.size())]};
    } else if (!std::exchange(has_zero_hash_, true)) {
      output = std::copy_n(&payloads[offset], word_size, output);
    }
  }
  for (std::size_t index = 0; index < prefetch_distance; ++index) {
    probes[count + index].bucket = buckets.data();
    __builtin_prefetch(probes[index].bucket);
  }
  return run_fastest_probes(probes.data(), count, buckets, output);
}

// In place, from the last bucket to the first. Nearly every key moves to a later bucket, which is free by
// then.
void WordSet::rehash(std::size_t bucket_count) {
  memory_.enlarge(bucket_count * sizeof(Bucket));
  auto* const buckets = memory_.get_slots<Bucket>();
  std::vector<std::uint8_t> used_counts(bucket_count);
  std::uint8_t* const counts = used_counts.data();
  std::vector<std::uint64_t> deferred_hashes;
  std::array<std::uint64_t, group_size> hashes;
  for (std::size_t end = bucket_count_; end > 0;) {
    const std::size_t start = end - std::min(end, group_size / slot_count);
    std::size_t hash_count = 0;
    for (Bucket& bucket : std::span(buckets + start, buckets + end)) {
      for (const std::uint64_t hash : std::exchange(bucket, {})) {
        hashes[hash_count] = hash;
        hash_count += hash != 0 ? 1 : 0;
      }
    }
    for (const std::uint64_t hash : std::span(hashes).first(hash_count)) {
      std::size_t index = scale_hash(hash, bucket_count);
      while (index < bucket_count && counts[index] == slot_count) {
        ++index;
      }
      if (index >= start && index < bucket_count) [[likely]] {
        buckets[index][counts[index]++] = hash;
      } else {
        deferred_hashes.push_back(hash);
      }
    }
    end = start;
  }
  for (const std::uint64_t hash : deferred_hashes) {
    std::size_t index = scale_hash(hash, bucket_count);
    while (counts[index] == slot_count) {
      index = (index + 1) % bucket_count;
    }
    buckets[index][counts[index]++] = hash;
  }
  bucket_count_ = bucket_count;
}
// NOLINTEND(*-pro-bounds-constant-array-index, *-pro-type-member-init, portability-simd-intrinsics)

bool WordSet::is_quick_insertion(std::size_t key_count) const {
  return get_memory_bytes() <= max_small_table_bytes ||
         key_count_ + key_count <= bucket_count_ * max_keys_per_bucket;
}

void WordSet::reserve_keys(std::size_t key_count) {
  if (key_count > bucket_count_ * max_keys_per_bucket) {
    const std::size_t needed_count = (key_count / max_keys_per_bucket) + 1;
    rehash(needed_count + (needed_count < min_dense_bucket_count ? needed_count : needed_count / 3));
  }
}

}  // namespace lifeline::detail
