#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Detects that result.json holds the outcome of a job. The existence of the file does not show that: an
/// empty, damaged or foreign one may be there, and a member has yet to replace it.
class ResultWatcher {
 public:
  /// `view` has ended the job. The arguments must outlive the watcher.
  ResultWatcher(const JobDirectory& directory, const View& view, const JobDefinition& job)
      : directory_(&directory), view_(&view), job_(&job) {}

  /// Returns whether the outcome is stored. Reads each version of the file at most once. Unless
  /// `needs_document`, it reads only the end of a large one, if that shows it to be written from `view`.
  bool poll_file(bool needs_document);

  /// Returns the document, if poll_file() has read an intact one.
  [[nodiscard]] const std::optional<ResultDocument>& get_document() const { return document_; }

 private:
  struct FileVersion {
    std::int64_t size = 0;
    Duration write_time{};

    bool operator==(const FileVersion&) const = default;
  };

  [[nodiscard]] bool has_expected_trailer() const;

  const JobDirectory* directory_;
  const View* view_;
  const JobDefinition* job_;
  std::optional<FileVersion> read_version_;
  std::optional<ResultDocument> document_;
};

}  // namespace lifeline::detail
