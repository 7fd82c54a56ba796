// Keeps the maps and sets of a Result in flat tables. A struct that is combined by field consists of leaves:
// containers that a FlatTable can hold, and other values. Its encoding is that of its leaves.
#pragma once

#include <memory>
#include <tuple>
#include <variant>

#include "lifeline/detail/container_decoder.hpp"
#include "lifeline/detail/flat_table.hpp"
#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// The first byte of an encoded partial result.
enum class ResultKind : std::uint8_t { search, set_up };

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

template <typename Result>
std::size_t count_container_entries(const Result& result) {
  std::size_t entry_count = 0;
  visit_elements(
      [&]<typename Leaf>(const Leaf& leaf) {
        if constexpr (FlattenableContainer<Leaf>) {
          entry_count += leaf.size();
        }
      },
      tie_leaves(result));
  return entry_count;
}

template <typename Result>
void swap_containers(Result& left, Result& right) {
  visit_elements(
      []<typename Leaf>(Leaf& left_leaf, Leaf& right_leaf) {
        if constexpr (FlattenableContainer<Leaf>) {
          std::ranges::swap(left_leaf, right_leaf);
        }
      },
      tie_leaves(left), tie_leaves(right));
}

/// Decodes a Result whose containers may repeat a key, as those of a FlatResult do.
template <typename Result>
void decode_flat_result(Decoder& decoder, Result& result) {
  visit_elements(
      [&]<typename Leaf>(Leaf& leaf) {
        if constexpr (FlattenableContainer<Leaf>) {
          ContainerDecoder<Leaf>::decode_container(decoder, leaf);
        } else {
          decoder.read_into(leaf);
        }
      },
      tie_leaves(result));
  decoder.check_end();
}

template <typename Leaf>
using TableOf = std::conditional_t<FlattenableContainer<Leaf>, FlatTable<Leaf>, std::monostate>;

template <typename... Leaves>
std::tuple<TableOf<Leaves>...> list_tables(std::tuple<Leaves&...>);

template <typename Result>
class FlatResult final : public ResultTable {
 public:
  /// Moves the entries of the containers of `result` here. Several threads may call this at once.
  void merge_moved_containers(Result& result) {
    visit_elements(
        []<typename Leaf>(Leaf& leaf, auto& table) {
          if constexpr (FlattenableContainer<Leaf>) {
            table.merge_moved_container(leaf);
          }
        },
        tie_leaves(result), tables_);
  }

  /// Adds the containers of an encoded Result, and returns its other leaves for combine_other_leaves().
  /// Several threads may call this at once.
  [[nodiscard]] std::unique_ptr<Result> merge_containers(Decoder decoder) {
    auto part = std::make_unique<Result>();
    visit_elements(
        [&]<typename Leaf>(Leaf& leaf, auto& table) {
          if constexpr (FlattenableContainer<Leaf>) {
            table.merge_encoding(decoder);
          } else {
            decoder.read_into(leaf);
          }
        },
        tie_leaves(*part), tables_);
    decoder.check_end();
    return part;
  }

  void combine_other_leaves(std::unique_ptr<Result> part) {
    if (std::exchange(has_other_leaves_, true)) {
      lifeline::combine(*other_leaves_, std::move(*part));
    } else {
      other_leaves_ = std::move(part);  // Combining with the identity would copy a large leaf.
    }
  }

  [[nodiscard]] Bytes encode_partitions(PartitionRange range) const {
    Bytes bytes = encode(ResultKind::search);
    Encoder encoder(bytes);
    visit_elements(
        [&]<typename Leaf>(const Leaf& leaf, const auto& table) {
          if constexpr (FlattenableContainer<Leaf>) {
            if constexpr (is_raw<FlatEntry<Leaf>>()) {
              reserve_more_bytes(bytes, table.count_entries(range) * sizeof(FlatEntry<Leaf>));
            }
            table.encode_partitions(encoder, range);
          } else {
            encoder.write(leaf);
          }
        },
        tie_leaves(*other_leaves_), tables_);
    return bytes;
  }

  /// Requires that only merge_moved_containers() has added to this, so that the other leaves are the
  /// identity.
  std::vector<Bytes> take_deltas() override {
    constexpr std::size_t min_delta_entry_count = std::size_t{1} << 15U;
    std::vector<PartitionRange> ranges;
    for (PartitionRange range{.end = 1}; range.end <= partition_count; ++range.end) {
      std::size_t entry_count = 0;
      visit_tables([&](const auto& table) { entry_count += table.count_entries(range); });
      if (entry_count >= min_delta_entry_count || range.end == partition_count) {
        ranges.push_back(range);
        range.begin = range.end;
      }
    }
    std::vector<Bytes> deltas(ranges.size());
    run_parallel_loop(ranges.size(), [&](std::size_t index) {
      deltas[index] = encode_partitions(ranges[index]);
      for (std::size_t partition = ranges[index].begin; partition < ranges[index].end; ++partition) {
        visit_tables([&](auto& table) { table.release_partition(partition); });
      }
    });
    return deltas;
  }

 private:
  void visit_tables(const auto& visit) {
    visit_elements(
        [&]<typename Table>(Table& table) {
          if constexpr (!std::is_same_v<Table, std::monostate>) {
            visit(table);
          }
        },
        tables_);
  }

  decltype(list_tables(tie_leaves(std::declval<Result&>()))) tables_;
  std::unique_ptr<Result> other_leaves_ = std::make_unique<Result>();  ///< Its containers are not used.
  bool has_other_leaves_ = false;
};

}  // namespace lifeline::detail
