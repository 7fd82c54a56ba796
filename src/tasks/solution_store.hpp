#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"

namespace lifeline::detail {

/// Each run has its own file, so a superseded run that is still alive cannot damage its successor's.
struct SolutionWrite {
  std::uint64_t offset = 0;
  /// The run whose file holds the bytes before `offset`. They are copied first if that is an earlier run.
  std::uint32_t source_run_number = 0;
  std::vector<SharedBytes> blocks;
};

/// The solution file. No function waits for the disk.
class SolutionStore {
 public:
  virtual ~SolutionStore() = default;

  /// Whether the job has a solution file.
  [[nodiscard]] virtual bool is_enabled() const = 0;

  /// Requires `!is_busy()`. The implementation causes a call of Node::poll when the write has ended.
  virtual void start_write(const JobDefinition& job, SolutionWrite write) = 0;
  /// Like start_write. Gives the run's file its final name if it holds exactly `size` bytes.
  virtual void start_publication(const JobDefinition& job, std::uint64_t size) = 0;
  [[nodiscard]] virtual bool is_busy() const = 0;

  /// Requires `!is_busy()`. Returns nothing if the latest operation is durable.
  [[nodiscard]] virtual std::optional<std::string> get_error() const = 0;
};

}  // namespace lifeline::detail
