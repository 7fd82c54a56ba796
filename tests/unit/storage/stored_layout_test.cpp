// Stored formats are reflected structs, so a new or reordered field changes them. The samples in
// tests/cluster/snapshots miss that for a field which they hold as zero, and this test does not.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "lifeline/detail/fields.hpp"
#include "object_store/provisional_update.hpp"
#include "object_store/shard_log.hpp"
#include "os/files.hpp"
#include "replication/replica.hpp"
#include "snapshots/snapshot_store.hpp"
#include "storage/log_index.hpp"
#include "tasks/task_payload.hpp"

namespace lifeline::detail {
namespace {

template <typename T>
std::string describe_layout();

template <typename... Types>
std::string describe_layouts(std::string_view separator) {
  return fmt::to_string(fmt::join(std::vector<std::string>{describe_layout<Types>()...}, separator));
}

template <typename... Alternatives>
std::string describe_wrapper(std::type_identity<std::variant<Alternatives...>> /*type*/) {
  return fmt::format("variant({})", describe_layouts<Alternatives...>(" | "));
}

template <typename First, typename Second>
std::string describe_wrapper(std::type_identity<std::pair<First, Second>> /*type*/) {
  return fmt::format("({})", describe_layouts<std::remove_const_t<First>, Second>(", "));
}

template <typename Value>
std::string describe_wrapper(std::type_identity<std::optional<Value>> /*type*/) {
  return fmt::format("optional({})", describe_layout<Value>());
}

template <typename T, std::size_t... Indices>
std::string describe_fields(std::index_sequence<Indices...> /*indices*/) {
  using Fields = decltype(tie_fields(std::declval<T&>()));
  const std::vector<std::string> fields{
      fmt::format("{}: {}", get_field_name<T, Indices>(),
                  describe_layout<std::remove_cvref_t<std::tuple_element_t<Indices, Fields>>>())...};
  return fmt::format("{{{}}}", fmt::join(fields, ", "));
}

/// A number is described by its encoded size.
template <typename T>
std::string describe_layout() {
  if constexpr (std::is_same_v<T, SharedBytes> || std::is_same_v<T, SplicedBytes> ||
                std::is_convertible_v<T, BytesView>) {
    return "bytes";
  } else if constexpr (requires { describe_wrapper(std::type_identity<T>()); }) {
    return describe_wrapper(std::type_identity<T>());
  } else if constexpr (std::ranges::range<T>) {
    return fmt::format("list({})", describe_layout<std::ranges::range_value_t<T>>());
  } else if constexpr (std::is_aggregate_v<T>) {
    return describe_fields<T>(
        std::make_index_sequence<std::tuple_size_v<decltype(tie_fields(std::declval<T&>()))>>());
  } else {
    return std::to_string(encode(T{}).size());
  }
}

TEST(StoredLayout, EqualsThatOfFormatVersion4) {
  const std::string layouts =
      describe_layouts<SnapshotManifest, ShardHeader, OutboxItem, HashRange, TaskPayload, TaskPiece,
                       ProvisionalMark, LogFileName, ClientLogRecord, LoggedRequest>("\n");
  EXPECT_EQ(layouts + "\n", read_file(LIFELINE_STORED_LAYOUTS_PATH))
      << "Only a renamed field permits an edit of that file. Any other change needs a new format version "
         "(docs/snapshot-format.md).";
}

}  // namespace
}  // namespace lifeline::detail
