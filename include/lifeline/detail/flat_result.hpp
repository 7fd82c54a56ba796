// Keeps the maps and sets of a Result in flat tables. A struct that is combined by field consists of leaves:
// containers that a FlatTable can hold, and other values. Its encoding is that of its leaves.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <tuple>

#include "lifeline/detail/container_decoder.hpp"
#include "lifeline/detail/flat_table.hpp"
#include "lifeline/detail/result_encoding.hpp"

namespace lifeline::detail {

template <typename T>
concept CombinedByField =
    get_encoding<T>() == Encoding::aggregate && (!HasCombine<T> || is_specialization<T, Histogram>);

template <typename T>
auto tie_leaves(T& value) {
  if constexpr (CombinedByField<std::remove_const_t<T>>) {
    return std::apply([](auto&... fields) { return std::tuple_cat(tie_leaves(fields)...); },
                      tie_fields(value));
  } else {
    return std::tie(value);
  }
}

/// Calls `visit` with the elements of `tuples` at each index.
template <typename First, typename... Others>
void visit_elements(const auto& visit, First&& first, Others&&... others) {
  const auto visit_index = [&]<std::size_t Index>(std::integral_constant<std::size_t, Index>) {
    visit(std::get<Index>(first), std::get<Index>(others)...);
  };
  [&]<std::size_t... Index>(std::index_sequence<Index...>) {
    (visit_index(std::integral_constant<std::size_t, Index>()), ...);
  }(std::make_index_sequence<std::tuple_size_v<std::remove_reference_t<First>>>());
}

/// Returns references to the leaves that a FlatTable can hold.
template <typename Result>
auto tie_containers(Result& result) {
  const auto tie_if_container = []<typename Leaf>(Leaf& leaf) {
    if constexpr (FlattenableContainer<std::remove_const_t<Leaf>>) {
      return std::tie(leaf);
    } else {
      return std::tuple();
    }
  };
  return std::apply([&](auto&... leaves) { return std::tuple_cat(tie_if_container(leaves)...); },
                    tie_leaves(result));
}

template <template <typename> typename Wrapper, typename... Containers>
std::tuple<Wrapper<Containers>...> wrap_containers(std::tuple<Containers&...>);

template <typename Result, template <typename> typename Wrapper = std::type_identity_t>
using ContainersOf = decltype(wrap_containers<Wrapper>(tie_containers(std::declval<Result&>())));

template <typename Result>
std::size_t count_container_entries(const Result& result) {
  return std::apply([](const auto&... containers) { return (containers.size() + ... + std::size_t{0}); },
                    tie_containers(result));
}

template <typename Result>
void swap_containers(Result& result, ContainersOf<Result>& containers) {
  visit_elements([](auto& left, auto& right) { std::ranges::swap(left, right); }, tie_containers(result),
                 containers);
}

/// Whether decoding a T takes an allocation for each of many elements, and so far longer than a copy.
template <typename T>
inline constexpr bool is_slow_to_decode = contains_type<T>([]<typename Part>() {
  if constexpr (get_encoding<Part>() == Encoding::container) {
    return !std::ranges::contiguous_range<Part> ||
           !std::is_trivially_copyable_v<std::ranges::range_value_t<Part>>;
  } else {
    return false;
  }
});

/// Sets `leaf` to the combination of the values that `decoders` read next.
template <typename Leaf>
void decode_leaf(std::span<Decoder> decoders, Leaf& leaf) {
  std::vector<std::unique_ptr<std::array<Leaf, 1>>> parts(decoders.size());  // A leaf may be a C array.
  const auto decode_part = [&](std::size_t index) {
    parts[index] = index == 0 ? nullptr : std::make_unique<std::array<Leaf, 1>>();
    decoders[index].read_into(index == 0 ? leaf : parts[index]->front());
  };
  const auto combine_part = [&](std::size_t index) {
    if (const auto part = std::move(parts[index])) {
      lifeline::combine(leaf, std::move(part->front()));
    }
  };
  if (is_slow_to_decode<Leaf> && parts.size() > 1) {
    return run_parallel_loop(parts.size(), decode_part, combine_part);
  }
  for (std::size_t index = 0; index < parts.size(); ++index) {  // This needs only one temporary copy.
    decode_part(index);
    combine_part(index);
  }
}

/// Sets `result` to the combination of the encodings that `decoders` read, of which there is at least one.
/// Their containers may repeat a key, as those of a FlatResult do.
template <typename Result>
void decode_flat_result(std::span<Decoder> decoders, Result& result) {
  visit_elements(
      [&]<typename Leaf>(Leaf& leaf) {
        if constexpr (FlattenableContainer<Leaf>) {
          ContainerDecoder<Leaf>::decode_container(decoders, leaf);
        } else {
          decode_leaf(decoders, leaf);
        }
      },
      tie_leaves(result));
  std::ranges::for_each(decoders, &Decoder::check_end);
}

template <typename Result>
class FlatResult {
 public:
  /// Moves the entries of `containers` here, which is a tuple like that of tie_containers(). Several threads
  /// may call this at once.
  void merge_moved_containers(auto&& containers) {
    visit_elements([](auto& table, auto& container) { table.merge_moved_container(container); }, tables_,
                   containers);
  }

  /// Adds the containers of an encoded result. Returns its other leaves for combine_other_leaves(), or null
  /// if it has none. Several threads may call this at once.
  [[nodiscard]] std::unique_ptr<Result> merge_containers(BytesView encoding) {
    Decoder decoder(encoding);
    std::unique_ptr<Result> part;
    if (decoder.read<ResultKind>() == ResultKind::containers) {
      visit_elements([&](auto& table) { table.merge_encoding(decoder); }, tables_);
    } else {
      part = std::make_unique<Result>();
      visit_leaves(
          *part, [&](auto& leaf) { decoder.read_into(leaf); },
          [&](auto& table) { table.merge_encoding(decoder); }, tables_);
    }
    decoder.check_end();
    return part;
  }

  void combine_other_leaves(std::unique_ptr<Result> part) {
    if (!other_leaves_) {
      other_leaves_ = std::move(part);  // Combining with the identity would copy a large leaf.
    } else if (part) {
      lifeline::combine(*other_leaves_, std::move(*part));
    }
  }

  [[nodiscard]] Bytes encode_result() const {
    Bytes bytes = encode(ResultKind::search);
    const std::unique_ptr<const Result> identity = other_leaves_ ? nullptr : std::make_unique<Result>();
    visit_leaves(
        other_leaves_ ? *other_leaves_ : *identity, [&](const auto& leaf) { Encoder(bytes).write(leaf); },
        [&](const auto& table) { table.encode_partitions(bytes, {}); }, tables_);
    return bytes;
  }

  /// Removes the entries of the containers, and returns them as encoded results of bounded size.
  std::vector<Bytes> take_container_deltas() {
    constexpr std::size_t min_delta_entry_count = std::size_t{1} << 15U;
    std::vector<PartitionRange> ranges;
    for (PartitionRange range{.end = 1}; range.end <= partition_count; ++range.end) {
      std::size_t entry_count = 0;
      visit_elements([&](const auto& table) { entry_count += table.count_entries(range); }, tables_);
      if (entry_count >= (range.end == partition_count ? 1 : min_delta_entry_count)) {
        ranges.push_back(range);
        range.begin = range.end;
      }
    }
    std::vector<Bytes> deltas(ranges.size(), encode(ResultKind::containers));
    run_parallel_loop(ranges.size(), [&](std::size_t index) {
      visit_elements(
          [&](auto& table) {
            table.encode_partitions(deltas[index], ranges[index]);
            table.release_partitions(ranges[index]);
          },
          tables_);
    });
    return deltas;
  }

 private:
  /// Visits the leaves of `result` in order, with the element of `tables` in place of each container.
  static void visit_leaves(auto& result, const auto& visit_leaf, const auto& visit_table, auto& tables) {
    std::size_t container_index = 0;
    visit_elements(
        [&]<typename Leaf>(Leaf& leaf) {
          if constexpr (FlattenableContainer<std::remove_const_t<Leaf>>) {
            std::size_t table_index = 0;
            visit_elements(
                [&](auto& table) { table_index++ == container_index ? visit_table(table) : void(); }, tables);
            ++container_index;
          } else {
            visit_leaf(leaf);
          }
        },
        tie_leaves(result));
  }

  ContainersOf<Result, FlatTable> tables_;
  std::unique_ptr<Result> other_leaves_;  ///< Null for the identity. Its containers are not used.
};

}  // namespace lifeline::detail
