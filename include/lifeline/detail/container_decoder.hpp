// Rebuilds the user's map or set from encoded entries in any order (journal/large-results.md).
//
// The entries of a large container are divided into groups that fit in a cache: ranges of buckets, or ranges
// of keys. Threads sort the groups and allocate their nodes. Only the linking of the nodes is serial.
#pragma once

#include <iterator>
#include <memory>
#include <optional>
#include <span>
#include <unordered_set>
#include <vector>

#include "lifeline/detail/flat_entries.hpp"
#include "lifeline/detail/parallel_loop.hpp"

namespace lifeline::detail {

/// A container whose nodes can move to another instance.
template <typename T>
concept NodeContainer =
    std::allocator_traits<typename T::allocator_type>::is_always_equal::value && requires(T container) {
      container.insert(container.end(), container.extract(container.begin()));
    } && (!UnorderedContainer<T> || requires(T container) { container.reserve(container.bucket_count()); });

inline constexpr std::size_t entries_per_group = std::size_t{1} << 14U;

template <typename Container>
struct GroupedEntries {
  std::vector<FlatEntry<Container>> entries;
  std::vector<std::size_t> group_offsets;  ///< From sort_by_group().
};

/// Ends a call of `reserve` at the allocation of its buckets, and reports their count.
template <typename T>
struct ProbingAllocator {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  ProbingAllocator() = default;
  template <typename Other>
  explicit ProbingAllocator(const ProbingAllocator<Other>& /*other*/) {}

  [[noreturn]] T* allocate(std::size_t count) { throw count; }  // NOLINT(hicpp-exception-baseclass)
  void deallocate(T* /*values*/, std::size_t /*count*/) {}
  friend bool operator==(ProbingAllocator, ProbingAllocator) = default;
};

/// Returns the bucket count that `reserve` gives a standard container, without the time for zeroing them.
inline std::size_t predict_bucket_count(std::size_t entry_count) {
  try {
    std::unordered_set<int, std::hash<int>, std::equal_to<>, ProbingAllocator<int>>().reserve(entry_count);
  } catch (const std::size_t& bucket_count) {
    return bucket_count;
  }
  return 1;
}

/// Groups are ranges of buckets. A bucket is taken to be the hash modulo the bucket count, as in the standard
/// libraries. A container with another rule only has more cache misses.
template <typename Container>
class BucketGrouping {
 public:
  using Entry = FlatEntry<Container>;

  BucketGrouping(const Container& container, const std::vector<GroupedEntries<Container>>& /*slices*/,
                 std::size_t entry_count)
      : hasher_(container.hash_function()), bucket_count_(predict_bucket_count(entry_count)) {}

  [[nodiscard]] std::size_t count_groups() const { return (bucket_count_ / entries_per_group) + 1; }
  [[nodiscard]] std::size_t find_group(const Entry& entry) const {
    return find_bucket(entry) / entries_per_group;
  }

  /// Sorts the `entries` of one group by bucket, and returns the offsets of the buckets.
  std::vector<std::size_t> subdivide_group(std::vector<Entry>& entries) const {
    std::vector<Entry> unsorted_entries = std::exchange(entries, {});
    return sort_by_group(unsorted_entries, entries, entries_per_group,
                         [this](const Entry& entry) { return find_bucket(entry) % entries_per_group; });
  }

 private:
  [[nodiscard]] std::size_t find_bucket(const Entry& entry) const {
    return hasher_(entry.key) % bucket_count_;
  }

  typename Container::hasher hasher_;
  std::size_t bucket_count_;
};

/// Groups are ranges of keys, whose boundaries come from a sample.
template <typename Container>
class KeyGrouping {
 public:
  using Entry = FlatEntry<Container>;

  KeyGrouping(const Container& /*container*/, const std::vector<GroupedEntries<Container>>& slices,
              std::size_t entry_count) {
    const std::size_t group_count = entry_count / entries_per_group;
    constexpr std::size_t samples_per_group = 16;
    std::vector<const Entry*> samples;
    for (const auto& slice : slices) {
      for (std::size_t index = 0; index < slice.entries.size();
           index += entries_per_group / samples_per_group) {
        samples.push_back(&slice.entries[index]);
      }
    }
    std::ranges::sort(samples, Compare(), &Entry::key);
    for (std::size_t group = 1; group < group_count; ++group) {
      boundaries_.push_back(samples[group * samples.size() / group_count]->key);
    }
  }

  [[nodiscard]] std::size_t count_groups() const { return boundaries_.size() + 1; }

  [[nodiscard]] std::size_t find_group(const Entry& entry) const {
    return static_cast<std::size_t>(
        std::upper_bound(boundaries_.begin(), boundaries_.end(), entry.key, Compare()) - boundaries_.begin());
  }

  static std::vector<std::size_t> subdivide_group(std::vector<Entry>& entries) { return {0, entries.size()}; }

 private:
  using Compare = typename Container::key_compare;

  std::vector<typename Container::key_type> boundaries_;
};

template <typename Container>
class ContainerDecoder {
 public:
  /// Reads an encoded container from each of `decoders`, and combines the values of equivalent keys.
  static void decode_container(std::span<Decoder> decoders, Container& container) {
    std::vector<std::size_t> entry_counts;
    for (Decoder& decoder : decoders) {
      entry_counts.push_back(read_entry_count<Entry>(decoder));
    }
    const std::size_t entry_count = std::accumulate(entry_counts.begin(), entry_counts.end(), std::size_t{0});
    container.clear();
    if constexpr (NodeContainer<Container>) {
      if (entry_count >= min_parallel_element_count) {
        return decode_in_parallel(decoders, entry_counts, entry_count, container);
      }
    }
    if constexpr (requires { container.reserve(entry_count); }) {
      container.reserve(entry_count);
    }
    std::vector<Entry> entries = read_entries<Entry>(decoders.front(), entry_counts.front());
    for (std::size_t index = 1; index < decoders.size(); ++index) {
      std::ranges::move(read_entries<Entry>(decoders[index], entry_counts[index]),
                        std::back_inserter(entries));
    }
    insert_entries(entries, container);
  }

 private:
  using Entry = FlatEntry<Container>;
  using Slice = GroupedEntries<Container>;
  using Grouping =
      std::conditional_t<UnorderedContainer<Container>, BucketGrouping<Container>, KeyGrouping<Container>>;

  /// Requires an empty `container`.
  static void insert_entries(std::span<Entry> entries, Container& container) {
    if constexpr (!UnorderedContainer<Container>) {
      if (!std::ranges::is_sorted(entries, container.key_comp(), &Entry::key)) {
        std::ranges::sort(entries, container.key_comp(), &Entry::key);
      }
    }
    for (Entry& entry : entries) {
      if constexpr (MapLike<Container>) {
        const std::size_t old_size = container.size();
        const auto element =
            container.try_emplace(container.end(), std::move(entry.key), std::move(entry.value));
        if (container.size() == old_size) {  // try_emplace has not moved the value.
          lifeline::combine(element->second, std::move(entry.value));
        }
      } else {
        container.insert(container.end(), std::move(entry.key));
      }
    }
  }

  static void decode_in_parallel(std::span<Decoder> decoders, std::span<const std::size_t> entry_counts,
                                 std::size_t entry_count, Container& container) {
    std::vector<std::optional<EntrySlices<Entry>>> parts(decoders.size());
    run_parallel_loop(parts.size(),
                      [&](std::size_t index) { parts[index].emplace(decoders[index], entry_counts[index]); });
    std::vector<Slice> slices(EntrySlices<Entry>::slice_count);
    const auto take_slice = [&](std::size_t index) {
      std::vector<Entry> entries;
      entries.reserve((entry_count / slices.size()) + parts.size());
      for (std::optional<EntrySlices<Entry>>& part : parts) {
        std::ranges::move(part->take_slice(index), std::back_inserter(entries));
      }
      return entries;
    };
    if constexpr (!UnorderedContainer<Container>) {
      run_parallel_loop(slices.size(), [&](std::size_t index) { slices[index].entries = take_slice(index); });
    }
    const Grouping grouping(container, slices, entry_count);
    run_parallel_loop(slices.size(), [&](std::size_t index) {
      if constexpr (UnorderedContainer<Container>) {
        if (index == 0) {  // This takes as long as all other iterations together.
          container.reserve(entry_count);
        }
      }
      std::vector<Entry> entries =
          UnorderedContainer<Container> ? take_slice(index) : std::exchange(slices[index].entries, {});
      slices[index].group_offsets =
          sort_by_group(entries, slices[index].entries, grouping.count_groups(),
                        [&](const Entry& entry) { return grouping.find_group(entry); });
    });
    std::vector<std::vector<typename Container::node_type>> nodes(grouping.count_groups());
    run_parallel_loop(
        nodes.size(), [&](std::size_t group) { nodes[group] = make_nodes(slices, grouping, group); },
        [&](std::size_t group) {
          for (auto& node : std::exchange(nodes[group], {})) {
            container.insert(container.end(), std::move(node));
          }
        });
  }

  /// Returns one node for each key of `group`. They are allocated in the order in which the container will
  /// iterate over them.
  static auto make_nodes(std::vector<Slice>& slices, const Grouping& grouping, std::size_t group) {
    std::vector<Entry> entries;
    for (Slice& slice : slices) {
      std::move(slice.entries.data() + slice.group_offsets[group],
                slice.entries.data() + slice.group_offsets[group + 1], std::back_inserter(entries));
    }
    const std::vector<std::size_t> offsets = grouping.subdivide_group(entries);
    std::vector<typename Container::node_type> nodes;
    nodes.reserve(entries.size());
    Container part;
    for (std::size_t index = 1; index < offsets.size(); ++index) {
      insert_entries(std::span(entries).first(offsets[index]).subspan(offsets[index - 1]), part);
      while (!part.empty()) {
        nodes.push_back(part.extract(part.begin()));
      }
    }
    return nodes;
  }
};

}  // namespace lifeline::detail
