#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace lifeline::detail {

/// Starts the cause of a job that has failed because a mapped file was written to.
inline constexpr std::string_view changed_file_prefix = "input_file_changed: ";

/// A file that the problem names by its fingerprint, and that each node maps for itself.
struct MappedFileInfo {
  std::string argument;  ///< The name of the problem's argument.
  std::string path;      ///< Absolute. A node that is given no problem maps the file at this path.
  std::uint64_t size = 0;
  std::string fingerprint;

  friend bool operator==(const MappedFileInfo&, const MappedFileInfo&) = default;
};

/// Throws std::runtime_error unless this process's file `actual` has the contents of the job's `expected`.
inline void check_same_contents(const MappedFileInfo& expected, const MappedFileInfo& actual) {
  const auto describe_file = [](const MappedFileInfo& file) {
    return file.path + " (" + std::to_string(file.size) + " bytes, fingerprint " + file.fingerprint + ")";
  };
  if (actual.fingerprint != expected.fingerprint) {
    throw std::runtime_error("refused: the input file '" + expected.argument + "' differs: the job has " +
                             describe_file(expected) + ", and this process has " + describe_file(actual));
  }
}

}  // namespace lifeline::detail
