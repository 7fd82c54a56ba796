#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "wire/solution_digest.hpp"

namespace lifeline::detail {

/// Bytes of the solution file that hold whole lines.
struct SolutionRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  [[nodiscard]] std::uint64_t get_end() const { return offset + size; }
  friend bool operator==(const SolutionRange&, const SolutionRange&) = default;
};

/// What the root shard knows of a partial file.
struct WrittenSolutions {
  /// Each byte below this offset is durable, or belongs to lines that a shard holds for that very position.
  std::uint64_t assigned_size = 0;
  std::vector<SolutionRange> ranges;  ///< The durable ones, in order of offset. None is empty.
  std::optional<SolutionDigest>
      digest;                    ///< Of `ranges`. Absent before the first run, and in format version 1.
  std::uint32_t run_number = 0;  ///< The run whose file it is, or 0 if there is none.
};

struct SolutionWrite {
  std::uint64_t offset = 0;
  std::uint64_t min_file_size = 0;  ///< A shorter file has lost lines.
  std::vector<SharedBytes> blocks;
};

/// The solution file. No function waits for the disk. An operation may start only while `!is_busy()`, and the
/// implementation causes a call of Node::poll when it has ended.
class SolutionStore {
 public:
  struct Completion {
    std::optional<std::string> error;
    /// Of the written ranges after an opening, and of the blocks after a write. After a publication, absent
    /// if there was no time to read the file.
    std::optional<SolutionDigest> digest;
    /// The operation has failed without `error`, as on a full disk, and must be started again after a delay.
    bool needs_retry = false;
  };

  virtual ~SolutionStore() = default;

  /// Whether the job has a solution file.
  [[nodiscard]] virtual bool is_enabled() const = 0;

  /// Checks that the run's file exists. If `written` is of an earlier run, verifies its ranges and takes them
  /// over. From then on, no write of an earlier run reaches the bytes from `written.assigned_size` on (R26).
  virtual void start_opening(const JobDefinition& job, WrittenSolutions written) = 0;
  /// Requires that some node has opened the run's file. The blocks are durable at the completion.
  virtual void start_write(const JobDefinition& job, SolutionWrite write) = 0;
  /// Gives the run's file its final name, unless it is found to differ from `digest`.
  virtual void start_publication(const JobDefinition& job, const SolutionDigest& digest) = 0;

  [[nodiscard]] virtual bool is_busy() const = 0;
  /// Of the latest operation. Requires `!is_busy()`.
  [[nodiscard]] virtual const Completion& get_completion() const = 0;
};

}  // namespace lifeline::detail
