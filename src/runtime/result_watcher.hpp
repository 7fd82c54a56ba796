#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Detects that result.json holds the outcome of a job. The existence of the file does not show that: an
/// empty or damaged one may be there already, and a member has yet to replace it.
class ResultWatcher {
 public:
  explicit ResultWatcher(const JobDirectory& directory) : directory_(&directory) {}

  /// Returns whether the outcome is stored. Reads each version of the file at most once. A caller that does
  /// not need the document passes the size of the result as `min_unread_size`: a file of at least that size
  /// that was written after the first call is then accepted without being read.
  bool poll_file(std::optional<std::uint64_t> min_unread_size);

  /// Returns the document, if poll_file() has read an intact one.
  [[nodiscard]] const std::optional<ResultDocument>& get_document() const { return document_; }

 private:
  struct FileVersion {
    std::uintmax_t size = 0;
    std::filesystem::file_time_type write_time;

    bool operator==(const FileVersion&) const = default;
  };

  const JobDirectory* directory_;
  bool has_polled_ = false;
  std::optional<FileVersion> read_version_;
  std::optional<ResultDocument> document_;
};

}  // namespace lifeline::detail
