#pragma once

namespace lifeline::detail {

/// Proves that nobody can have written to a file, also through a mapping. It never delays a writer.
class WriterDetector {
 public:
  /// `descriptor` is open for reading only, and must outlive this object.
  explicit WriterDetector(int descriptor);
  ~WriterDetector();
  WriterDetector(const WriterDetector&) = delete;
  WriterDetector& operator=(const WriterDetector&) = delete;

  /// False only if no process has had the file open for writing since the construction. The kernel tells that
  /// only to the file's owner, and within the user's limit of inotify instances.
  [[nodiscard]] bool may_have_had_writer() const;

 private:
  int descriptor_;
  int inotify_descriptor_;
  bool is_watching_;
};

}  // namespace lifeline::detail
