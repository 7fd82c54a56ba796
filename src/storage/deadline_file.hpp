// The end of the --time-limit-s of one `lifeline submit`, as a Unix time in nanoseconds. It outlives the
// nodes and their runs, so replacements do not postpone it.
#pragma once

#include <charconv>
#include <system_error>

#include "os/files.hpp"

namespace lifeline::detail {

/// Returns nothing if no node has started yet, or if the file is damaged.
inline std::optional<std::uint64_t> read_deadline(const std::filesystem::path& path) {
  const std::string text = read_shared_file(path).value_or("");
  std::uint64_t unix_time_ns = 0;
  const char* const end = std::from_chars(text.data(), text.data() + text.size(), unix_time_ns).ptr;
  return std::string_view(end) == "\n" ? std::optional(unix_time_ns) : std::nullopt;
}

/// Stores `unix_time_ns` unless an earlier node has stored its deadline, and returns the stored one.
inline std::uint64_t establish_deadline(const std::filesystem::path& path, std::uint64_t unix_time_ns) {
  try {
    if (!has_shared_file(path)) {
      create_file_exclusively(path, std::to_string(unix_time_ns) + '\n');
    }
    return read_deadline(path).value_or(unix_time_ns);
  } catch (const std::system_error&) {
    return unix_time_ns;  // A full disk must not keep a node from joining.
  }
}

}  // namespace lifeline::detail
