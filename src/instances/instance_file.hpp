#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Appends one line for each instance to `instances.jsonl` of a job directory.
///
/// R316: several processes may write at once, and any may pause or crash, so each append is first decided as
/// the numbered *batch* file that one of them creates. Each writer copies every batch to the one offset that
/// it has in the file, so a late write repeats the same bytes. The functions throw std::system_error.
class InstanceFile {
 public:
  /// For the job that `directory` holds now. Appends fail once it holds one with another problem.
  explicit InstanceFile(const JobDirectory& directory);

  /// Appends the elements of the JSON array `lines` whose instances have no line yet. Empty text has none.
  void append_lines(std::string_view lines);

  /// Completes the file if `document` is the result of the job in `directory`, and that has instances.
  static void append_result(const JobDirectory& directory, const ResultDocument& document);

  /// For a job without members whose instances all start again.
  void delete_lines() const;

  /// By index. Other writers may have stored more since the last call of append_lines().
  [[nodiscard]] const std::vector<bool>& get_stored_flags() const { return is_stored_; }

 private:
  /// Returns false if the next batch does not exist.
  bool copy_next_batch();
  [[nodiscard]] std::filesystem::path get_next_batch_path() const;
  [[nodiscard]] bool has_line(std::string_view line) const;

  JobDirectory directory_;
  std::string problem_fingerprint_;
  std::filesystem::path path_;
  std::filesystem::path batch_directory_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t size_ = 0;  ///< Of those batches.
  std::vector<bool> is_stored_;
};

}  // namespace lifeline::detail
