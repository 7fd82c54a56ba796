#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <thread>

#include "lifeline/detail/cache_store.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_group_size = 32;
/// WordStore::get_tag uses the higher bits of a hash.
constexpr std::uint64_t max_group_count = std::uint64_t{1} << 25U;
constexpr std::size_t huge_page_bytes = std::size_t{2} << 20U;

/// At a load of 3/8, one entry in 500 has been displaced from a full bucket.
constexpr std::size_t sampled_bucket_count = 16;
constexpr std::size_t min_sampled_entry_count = 3 * sampled_bucket_count;

}  // namespace

WordStore::WordStore(std::size_t key_word_count, std::size_t value_word_count, std::size_t max_bytes)
    : key_size_(key_word_count), slot_size_(key_word_count + value_word_count) {
  const std::size_t bucket_bytes = (header_size + (slot_count * slot_size_)) * sizeof(Word);
  // A limit on the address space, or on overcommitted memory, makes the cache smaller.
  for (std::size_t bucket_count = std::max<std::size_t>(max_bytes / bucket_bytes, 1); words_ == nullptr;
       bucket_count /= 2) {
    if (bucket_count == 0) {
      throw std::bad_alloc();
    }
    max_mask_ = std::min(std::bit_ceil((bucket_count / max_group_size) + 1), max_group_count) - 1;
    group_size_ = bucket_count / (max_mask_ + 1);
    mapped_bytes_ = (max_mask_ + 1) * group_size_ * bucket_bytes;
    void* const memory = ::mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE,
                                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    words_ = memory == MAP_FAILED ? nullptr : static_cast<Word*>(memory);
  }
  if (mapped_bytes_ > huge_page_bytes) {  // A small cache stays small, and a large one avoids TLB misses.
    ::madvise(words_ + (huge_page_bytes / sizeof(Word)), mapped_bytes_ - huge_page_bytes, MADV_HUGEPAGE);
  }
}

WordStore::~WordStore() {
  ::munmap(words_, mapped_bytes_);
}

/// A concurrent split moves entries only to later buckets, so the loop reaches them.
void WordStore::clear_partition(std::uint8_t partition) {
  for (std::size_t index = 0; index < (mask_.load(std::memory_order_acquire) + 1) * group_size_; ++index) {
    const Bucket bucket = get_bucket_at(index, slot_size_);
    bucket.lock();
    for (Word flags = bucket.load_word(tags_index) & high_bits; flags != 0; flags &= flags - 1) {
      const std::size_t slot = get_first_slot(flags);
      const std::span<const Word> key(bucket.words + bucket.get_offset(slot), key_size_);
      if (bucket.load_tag(slot) == get_tag(hash_key(key), partition)) {
        bucket.store_tag(slot, 0);
      }
    }
    bucket.unlock();
  }
}

void WordStore::grow_if_loaded(Word generation, Word hash) {
  const Word mask = mask_.load(std::memory_order_relaxed);
  if (is_growing_.load(std::memory_order_relaxed)) {
    return;
  }
  const std::size_t bucket_count = (mask + 1) * group_size_;
  std::size_t entry_count = 0;
  for (std::size_t index = 0; index < sampled_bucket_count; ++index) {
    const Bucket bucket = get_bucket_at(((hash >> 8U) + index) % bucket_count, slot_size_);
    if (bucket.load_word(generation_index) == generation) {
      entry_count += static_cast<std::size_t>(std::popcount(bucket.load_word(tags_index) & high_bits));
    }
  }
  if (entry_count < min_sampled_entry_count || is_growing_.exchange(true)) {
    return;
  }
  if (mask < max_mask_ && mask == mask_.load(std::memory_order_relaxed)) {
    mask_.store((2 * mask) + 1, std::memory_order_release);
    for (std::size_t index = 0; index < bucket_count; ++index) {
      split_bucket(get_bucket_at(index, slot_size_));
    }
    split_mask_.store((2 * mask) + 1, std::memory_order_release);
  }
  is_growing_ = false;
}

/// Moves the entries that now belong to another bucket. That one is still empty, because every insertion
/// splits this one first.
void WordStore::split_bucket(Bucket bucket) {
  bucket.lock();
  const Word mask = mask_.load(std::memory_order_acquire);
  for (Word flags = bucket.load_word(tags_index) & high_bits; flags != 0; flags &= flags - 1) {
    const std::size_t slot = get_first_slot(flags);
    const std::span<const Word> entry(bucket.words + bucket.get_offset(slot), slot_size_);
    const Word hash = hash_key(entry.first(key_size_));
    if (const Bucket target = get_bucket(hash, mask, slot_size_); target.words != bucket.words) {
      target.lock();
      target.store_word(generation_index, bucket.load_word(generation_index));
      target.store_tag(slot, bucket.load_tag(slot));
      target.store_words(target.get_offset(slot), entry);
      target.unlock();
      bucket.store_tag(slot, 0);
    }
  }
  bucket.unlock();
}

/// The holder of the lock may have lost its core.
void WordStore::wait_for_lock(Bucket bucket) {
  for (int attempt = 0; !bucket.try_lock();) {
    if (attempt < max_attempt_count) {
      ++attempt;
    } else {
      std::this_thread::yield();
    }
  }
}

}  // namespace lifeline::detail
