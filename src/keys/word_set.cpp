#include "keys/word_set.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "keys/key_hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t slot_count = 8;
constexpr std::size_t max_keys_per_bucket = 7;
/// A smaller table doubles. A larger one grows by a third, which keeps two thirds of its slots in use.
constexpr std::size_t min_dense_bucket_count = std::size_t{1} << 14U;
/// The keys whose hashes are computed together.
constexpr std::size_t group_size = 512;
constexpr std::size_t prefetch_distance = 32;

struct BucketScan {
  bool has_hash = false;
  std::size_t used_count = 0;
};

/// Has no branch, since the outcome is unpredictable.
BucketScan scan_bucket(const std::array<std::uint64_t, slot_count>& bucket, std::uint64_t hash) {
  std::size_t match_count = 0;
  std::size_t used_count = 0;
#pragma GCC unroll 8
  for (const std::uint64_t slot : bucket) {
    match_count += slot == hash ? 1 : 0;
    used_count += slot != 0 ? 1 : 0;
  }
  return {match_count != 0, used_count};
}

}  // namespace

void WordSet::insert_words(BytesView words, Bytes& new_words) {
  const std::size_t offset = new_words.size();
  new_words.resize(offset + words.size());
  char* output = new_words.data() + offset;
  while (!words.empty()) {
    const BytesView group = words.substr(0, group_size * word_size);
    reserve_keys(key_count_ + (group.size() / word_size));
    output = insert_group(group, output);
    words.remove_prefix(group.size());
  }
  new_words.resize(static_cast<std::size_t>(output - new_words.data()));
}

// NOLINTBEGIN(cppcoreguidelines-pro-bounds-constant-array-index, cppcoreguidelines-pro-type-member-init)
char* WordSet::insert_group(BytesView words, char* output) {
  auto* const buckets = memory_.get_slots<Bucket>();
  const std::size_t bucket_count = bucket_count_;
  const std::size_t count = words.size() / word_size;
  std::array<std::uint64_t, group_size> hashes;
  std::array<Bucket*, group_size + prefetch_distance> homes;
  for (std::size_t index = 0; index < count; ++index) {
    hashes[index] = hash_word(load_word(&words[index * word_size]));
    homes[index] = &buckets[scale_hash(hashes[index], bucket_count)];
  }
  for (std::size_t index = 0; index < prefetch_distance; ++index) {
    homes[count + index] = buckets;
    __builtin_prefetch(homes[index], 1);
  }
  char* const first_output = output;
  // A key whose bucket is full waits for the prefetch of the next one.
  std::array<std::uint16_t, group_size> deferred;
  std::size_t deferred_count = 0;
  std::uint64_t unused_slot = 0;
  for (std::size_t index = 0; index < count; ++index) {
    __builtin_prefetch(homes[index + prefetch_distance], 1);
    const std::uint64_t hash = hashes[index];
    Bucket& bucket = *homes[index];
    const auto [has_hash, used_count] = scan_bucket(bucket, hash);
    const std::size_t is_absent = has_hash ? 0 : 1;
    const std::size_t is_full = used_count / slot_count;
    const std::size_t is_deferred = (is_absent & is_full) | (hash == 0 ? 1 : 0);
    const std::size_t is_new = is_absent & (1 - is_deferred);
    *std::array{&unused_slot, bucket.data() + used_count}[is_new] = hash;
    std::memcpy(output, &words[index * word_size], word_size);
    output += is_new * word_size;
    deferred[deferred_count] = static_cast<std::uint16_t>(index);
    deferred_count += is_deferred;
    __builtin_prefetch(&bucket + is_deferred, 1);
  }
  for (std::size_t number = 0; number < deferred_count; ++number) {
    const std::size_t index = deferred[number];
    std::memcpy(output, &words[index * word_size], word_size);
    output +=
        insert_hash(hashes[index], static_cast<std::size_t>(homes[index] - buckets) + 1) ? word_size : 0;
  }
  key_count_ += static_cast<std::size_t>(output - first_output) / word_size;
  return output;
}

bool WordSet::insert_hash(std::uint64_t hash, std::size_t bucket_index) {
  if (hash == 0) {
    return !std::exchange(has_zero_hash_, true);
  }
  for (;; ++bucket_index) {
    bucket_index = bucket_index == bucket_count_ ? 0 : bucket_index;
    Bucket& bucket = memory_.get_slots<Bucket>()[bucket_index];
    const auto [has_hash, used_count] = scan_bucket(bucket, hash);
    if (has_hash) {
      return false;
    }
    if (used_count < slot_count) {
      bucket[used_count] = hash;
      return true;
    }
  }
}

void WordSet::rehash(std::size_t bucket_count) {
  TableMemory memory(bucket_count * sizeof(Bucket));
  auto* const buckets = memory.get_slots<Bucket>();
  std::vector<std::uint8_t> used_counts(bucket_count);
  for (std::size_t old_index = 0; old_index < bucket_count_; ++old_index) {
    for (const std::uint64_t hash : memory_.get_slots<Bucket>()[old_index]) {
      if (hash == 0) {
        break;
      }
      std::size_t index = scale_hash(hash, bucket_count);
      while (used_counts[index] == slot_count) {
        index = index + 1 == bucket_count ? 0 : index + 1;
      }
      buckets[index][used_counts[index]++] = hash;
    }
    if (old_index % min_dense_bucket_count == 0) {
      memory_.release_prefix(old_index * sizeof(Bucket));
    }
  }
  memory_ = std::move(memory);
  bucket_count_ = bucket_count;
}
// NOLINTEND(cppcoreguidelines-pro-bounds-constant-array-index, cppcoreguidelines-pro-type-member-init)

bool WordSet::insert_word(std::uint64_t word) {
  reserve_keys(key_count_ + 1);
  const std::uint64_t hash = hash_word(word);
  const bool is_new = insert_hash(hash, scale_hash(hash, bucket_count_));
  key_count_ += is_new ? 1 : 0;
  return is_new;
}

void WordSet::prefetch_word(std::uint64_t word) const {
  __builtin_prefetch(memory_.get_slots<Bucket>() + scale_hash(hash_word(word), bucket_count_), 1);
}

void WordSet::reserve_keys(std::size_t key_count) {
  if (key_count > bucket_count_ * max_keys_per_bucket) {
    const std::size_t needed_count = (key_count / max_keys_per_bucket) + 1;
    rehash(needed_count + (needed_count < min_dense_bucket_count ? needed_count : needed_count / 3));
  }
}

}  // namespace lifeline::detail
