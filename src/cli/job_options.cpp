#include "cli/job_options.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace lifeline::detail {
namespace {

void check_is_directory(const std::filesystem::path& path) {
  if (!std::filesystem::is_directory(path)) {
    throw ArgumentError(fmt::format("--job-dir: {} is not a directory", path.string()));
  }
  if (::access(path.c_str(), R_OK | X_OK) != 0) {
    if (errno != EACCES) {
      throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
    }
    throw std::runtime_error(
        fmt::format("{} is private; its owner can let a group read it with `lifeline share`", path.string()));
  }
}

}  // namespace

const JobLocation& JobOptions::get_location() const {
  if (!location.directory && location.seeds.empty()) {
    throw ArgumentError("give --job-dir, or --seed and --token-file");
  }
  if (location.directory && std::filesystem::exists(location.directory->get_path())) {
    check_is_directory(location.directory->get_path());
  }
  return location;
}

const JobLocation& JobOptions::get_existing_location() const {
  if (location.directory) {
    check_is_directory(location.directory->get_path());
  }
  return get_location();
}

std::shared_ptr<const JobOptions> add_job_options(CLI::App& command, Duration default_timeout) {
  auto options = std::make_shared<JobOptions>(JobOptions{.timeout = default_timeout});
  JobLocation& location = options->location;
  add_parsed_option(command, "--job-dir", "DIR", "The job directory",
                    [&location](const std::string& path) { location.directory.emplace(path); });
  add_seed_option(command, location.seeds, add_token_option(command, location.token));
  add_duration_option(command, "--timeout-s", "Fail if no member answers for this long", options->timeout,
                      std::chrono::seconds(1), 0.001);
  return options;
}

std::string describe_job_end(const JobEnd& end) {
  if (const auto* result = std::get_if<ResultDocument>(&end)) {
    return fmt::format("the job has already ended with state {}", get_state_name(result->state));
  }
  return fmt::format("the job is suspended: {}", std::get<RunEnd>(end).cause);
}

}  // namespace lifeline::detail
