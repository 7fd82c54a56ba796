#pragma once

#include <memory>

#include "client/job_client.hpp"
#include "launcher/command_line.hpp"

namespace lifeline::detail {

/// The options with which a subcommand finds its job.
struct JobOptions {
  JobLocation location;
  Duration timeout{};  ///< For an answer from any member.

  /// Throws ArgumentError if the options name no job.
  [[nodiscard]] const JobLocation& get_location() const;

  /// Like get_location, and also throws if the job directory does not exist.
  [[nodiscard]] const JobLocation& get_existing_location() const;
};

/// Adds --job-dir, --seed, --token-file and --timeout-s, and returns the object that receives their values.
std::shared_ptr<const JobOptions> add_job_options(CLI::App& command, Duration default_timeout);

/// Returns "the job is STATE" or the like, for a command that needs a running job.
std::string describe_job_end(const JobEnd& end);

}  // namespace lifeline::detail
