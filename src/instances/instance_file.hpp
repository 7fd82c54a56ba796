#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Appends one line for each instance to `instances.jsonl` of a job directory.
///
/// R316: several processes may write at once, and any may pause or crash, so each append is first decided as
/// the numbered *batch* file that one of them creates. Only the latest batch counts. It names the job, and
/// has its offset and the checksum of all lines before it, so a late write repeats the same bytes. If the
/// file does not match, it starts again without lines: the shards and the result have them all.
///
/// The functions throw std::system_error.
class InstanceFile {
 public:
  /// The lines of a run with another `search_fingerprint` count as those of another job.
  explicit InstanceFile(const JobDirectory& directory, JobId job_id = {},
                        std::optional<std::uint64_t> search_fingerprint = std::nullopt);

  /// Verifies the file, and appends the elements of the JSON array `lines` whose instances have no line yet.
  /// Empty text has none. Returns whether there was such an element.
  bool append_lines(std::string_view lines);

  /// If `document` is the result of a job with instances that `directory` holds, makes the file have its
  /// lines, apart from their task counts. Changes nothing if it has them. Reports an error as a warning,
  /// since the result has all lines.
  static void complete_file(const JobDirectory& directory, const ResultDocument& document);

  /// For a job without members whose instances all start again.
  void delete_lines() const;

  /// By index. Other writers may have stored more since the last call of append_lines().
  [[nodiscard]] const std::vector<bool>& get_stored_flags() const { return is_stored_; }

 private:
  /// The first lines of the file.
  struct Prefix {
    std::uint64_t size = 0;
    std::string checksum;

    void add_lines(std::string_view lines);
    friend bool operator==(const Prefix&, const Prefix&) = default;
  };

  struct Batch {
    Prefix prefix;
    std::string lines;
  };

  /// Whether each line of the file has the outcome of that element of the JSON array `lines`, by index.
  [[nodiscard]] bool has_outcomes(std::string_view lines) const;
  /// Makes the file end with the latest batch. Returns false if it must be called again.
  bool apply_latest_batch();
  /// Returns nothing if the batch is absent, damaged or another job's.
  [[nodiscard]] std::optional<Batch> read_batch(std::uint64_t number) const;
  [[nodiscard]] std::optional<Batch> read_plain_batches() const;
  /// Returns whether the file, which has `file_size` bytes, starts with `prefix`.
  bool load_prefix(const Prefix& prefix, std::uint64_t file_size);
  [[nodiscard]] std::string read_range(std::uint64_t offset, std::uint64_t size) const;
  void write_lines(std::string_view lines) const;
  void create_batch(const Batch& batch) const;
  void delete_earlier_batches() const;
  [[nodiscard]] std::uint64_t read_batch_count() const;
  [[nodiscard]] std::filesystem::path get_batch_path(std::uint64_t number) const;
  void mark_lines_stored(std::string_view lines);
  [[nodiscard]] bool has_line(std::string_view line) const;

  std::uint64_t lineage_;
  std::optional<std::uint64_t> search_fingerprint_;
  std::filesystem::path path_;
  std::filesystem::path batch_directory_;
  std::uint64_t batch_count_ = 0;  ///< Including the deleted ones.
  Prefix verified_prefix_;
  std::vector<bool> is_stored_;  ///< In `verified_prefix_`.
};

}  // namespace lifeline::detail
