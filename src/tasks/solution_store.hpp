#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "wire/solution_digest.hpp"

namespace lifeline::detail {

/// The lines at the start of a partial file that are durable.
struct WrittenSolutions {
  std::uint64_t size = 0;
  std::optional<SolutionDigest> digest;  ///< Absent before the first write, and in format version 1.
  std::uint32_t run_number = 0;          ///< The run that wrote last, or 0 if none has.
};

/// The first write of a run verifies the written lines, and takes them over from the earlier run. From then
/// on, no write of an earlier run reaches them or the lines after them (R26).
struct SolutionWrite {
  WrittenSolutions written;
  std::vector<SharedBytes> blocks;  ///< They follow the written lines.
};

/// The solution file. No function waits for the disk.
class SolutionStore {
 public:
  virtual ~SolutionStore() = default;

  /// Whether the job has a solution file.
  [[nodiscard]] virtual bool is_enabled() const = 0;

  /// Requires `!is_busy()`. The implementation causes a call of Node::poll when the write has ended.
  virtual void start_write(const JobDefinition& job, SolutionWrite write) = 0;
  /// Like start_write. Gives the run's file its final name if it has `digest`.
  virtual void start_publication(const JobDefinition& job, const SolutionDigest& digest) = 0;
  [[nodiscard]] virtual bool is_busy() const = 0;

  /// Requires `!is_busy()`. Returns nothing if the latest operation is durable.
  [[nodiscard]] virtual std::optional<std::string> get_error() const = 0;
  /// Requires that the latest operation is a durable write. Returns the digest of all lines up to its end.
  [[nodiscard]] virtual SolutionDigest get_digest() const = 0;
};

}  // namespace lifeline::detail
