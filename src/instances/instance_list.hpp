// The problem of a job with `--instances`. Job directories store its encoding.
#pragma once

#include <cstdint>
#include <vector>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

using InstanceIndex = std::uint32_t;

inline constexpr const char* instances_option = "--instances";
/// In an Invocation. Unlike `instances_option`, no program can have an argument of this name.
inline constexpr std::string_view instances_argument_name = "--lifeline-instances";
inline constexpr InstanceIndex max_instance_count = 1'000'000;

/// The encoded problems of the instances. The prefix that one shares with the first is stored once.
class InstanceList {
 public:
  /// Whether `problem` is from encode_list(), and not from a Program.
  static bool is_encoded_list(BytesView problem);
  static InstanceList decode_list(BytesView problem);
  [[nodiscard]] Bytes encode_list() const;

  void add_problem(BytesView problem);
  [[nodiscard]] Bytes get_problem(InstanceIndex index) const;
  [[nodiscard]] InstanceIndex get_count() const { return static_cast<InstanceIndex>(entries_.size()); }

 private:
  struct Entry {
    std::uint64_t prefix_size = 0;
    Bytes suffix;
  };

  std::vector<Entry> entries_;
};

}  // namespace lifeline::detail
