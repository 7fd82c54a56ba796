// The partial solution files of a job's runs, and the files beside them that fence their writers (R26).
//
//   STEM.part-ID-N                   the lines of run N; ID is unique to the run
//   .STEM.run-ID-N.writer-END-NONCE  a process of run N may still change the bytes below offset END
//   .STEM.run-ID-N.NAME              an intermediate file of solution_takeover.hpp
//   .STEM.run-ID-N.replaced          a later run has begun to publish FILE, so run N must not (R134)
//   .pending-solutions-ID-N.NONCE    beside FILE; a process of run N is about to rename it to FILE
//   FILE.part-ID.marker              empty; identifies the output directory if STEM is not FILE
//
// STEM is `partial-solutions/lines` in the job directory, or else FILE (journal/solution-location.md).
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "os/files.hpp"
#include "tasks/solution_store.hpp"

namespace lifeline::detail {

/// For a file of which other machines write the neighboring bytes. Without O_DSYNC, the NFS client of Linux
/// extends a write to its whole page, with stale or zero bytes.
inline constexpr int range_write_flags = O_WRONLY | O_DSYNC;

inline std::filesystem::path get_part_directory(const std::filesystem::path& job_directory) {
  return job_directory / "partial-solutions";
}

/// Every function but the getters may block, and throws std::system_error if it fails.
class SolutionParts {
 public:
  struct SideFile {
    std::filesystem::path path;
    std::uint32_t run_number = 0;
    std::uint64_t number = 0;  ///< Follows the prefix in the file's name; 0 if none does.
  };

  explicit SolutionParts(const JobDefinition& job);

  [[nodiscard]] const std::filesystem::path& get_final_path() const { return final_path_; }
  [[nodiscard]] std::uint32_t get_run_number() const { return run_ids_.size(); }
  /// See SolutionLocation.
  [[nodiscard]] std::uint32_t get_first_owned_run_number() const { return first_owned_run_number_; }
  [[nodiscard]] std::filesystem::path get_marker_path() const;
  [[nodiscard]] std::filesystem::path get_part_path(std::uint32_t run_number) const;
  [[nodiscard]] std::filesystem::path get_side_path(std::uint32_t run_number, std::string_view name) const;
  /// Without the NONCE.
  [[nodiscard]] std::filesystem::path get_pending_stem(std::uint32_t run_number) const;

  /// Returns these files, and then those with the other STEM, which earlier runs may have used.
  [[nodiscard]] std::vector<SolutionParts> list_locations() const;

  /// Creates the directory of the partial files and the marker, unless those files lie beside FILE.
  void prepare_location() const;

  /// Returns the hidden files of the owned runs whose own name starts with `prefix`.
  [[nodiscard]] std::vector<SideFile> list_side_files(std::string_view prefix) const;

  /// Returns whether a run has a partial or an intermediate file.
  [[nodiscard]] bool has_files() const;

  /// Returns the partial files of any job with this STEM.
  [[nodiscard]] std::vector<std::filesystem::path> list_all_parts() const;

  /// Returns the hidden files of any job with this STEM whose own name starts with `prefix`. Their
  /// `run_number` is 0 unless they are of a run of this job.
  [[nodiscard]] std::vector<SideFile> list_all_side_files(std::string_view prefix) const;

  /// R134: once this returns, no earlier run that has opened its partial file can replace FILE.
  void fence_earlier_publications() const;

  /// Returns whether a later run has marked this one, which it does unless the partial file is gone.
  [[nodiscard]] bool is_marked_as_replaced() const;

  /// Removes the files of the owned runs below `end_run_number`. Ignores errors.
  void remove_files(std::uint32_t end_run_number) const;

 private:
  std::filesystem::path final_path_;
  std::filesystem::path stem_;
  std::filesystem::path other_stem_;  ///< Empty without a job directory.
  std::uint32_t first_owned_run_number_;
  std::vector<std::string> run_ids_;  ///< "ID-N" of runs 1 to the current one.
};

/// Announces that this process may change the bytes below `end_offset`. The process opens the file by name
/// afterwards, and a successor renames the file before it lists the intents, so one of them sees the other.
/// The intent must outlive the descriptor, since an NFS client may send its writes as late as close().
class WriteIntent {
 public:
  static constexpr std::string_view prefix = "writer-";

  WriteIntent(const SolutionParts& parts, std::uint64_t end_offset);
  ~WriteIntent();
  WriteIntent(const WriteIntent&) = delete;
  WriteIntent& operator=(const WriteIntent&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// Passes the bytes of `range` that the file has to `consume` in parts, until that returns false.
void read_file_range(const FileDescriptor& file, SolutionRange range,
                     const std::function<bool(std::uint64_t offset, BytesView text)>& consume);

/// Reads `ranges` on several threads. Returns nothing once `should_stop`, which each of them calls with the
/// bytes read so far, returns true.
std::optional<SolutionDigest> read_solution_digest(
    const FileDescriptor& file, const std::vector<SolutionRange>& ranges,
    const std::function<bool(std::uint64_t read_size)>& should_stop = {});

SolutionDigest read_solution_digest(const std::filesystem::path& path);

/// Returns a text such as "3 lines in 24 bytes with checksum 00000000000000ff".
std::string describe_solution_digest(const SolutionDigest& digest);

/// Both throw std::runtime_error.
[[noreturn]] void throw_missing_solutions(const std::filesystem::path& path, std::string_view advice = {});
[[noreturn]] void throw_changed_solutions(const std::filesystem::path& path, std::string_view expected,
                                          std::string_view actual, std::string_view advice = {});

}  // namespace lifeline::detail
