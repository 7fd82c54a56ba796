#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <ranges>

#include "cli/job_options.hpp"
#include "cli/report_page.hpp"
#include "cli/subcommands.hpp"
#include "os/console.hpp"
#include "os/files.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_drawn_sample_count = 3000;

/// `path` may be in a job directory, in which no file is writable by others. It may also be a pipe.
void write_page(const std::filesystem::path& path, const std::string& page) {
  const mode_t previous_mask = ::umask(0);
  ::umask(previous_mask | S_IWGRP | S_IWOTH);
  std::ofstream file(path);
  file << page;
  file.close();
  if (!file) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

/// Asks the oldest members, which have seen the most.
ReportData fetch_report_data(const JobOptions& job) {
  constexpr std::size_t asked_member_count = 3;
  JobClient client(job.get_existing_location());
  const std::optional<RunDescription> run = client.fetch_description(job.timeout);
  if (!run) {
    throw std::runtime_error(
        fmt::format("{}; use --job-dir with the directory of a node", describe_job_end(*client.get_end())));
  }
  std::vector<Address> addresses;
  for (const Member& member : run->view.members | std::views::take(asked_member_count)) {
    addresses.push_back(member.process.address);
  }
  ReportData data{.job_name = job.location.seeds.front(), .invocation = run->invocation};
  for (const auto& [address, samples] : client.ask_members(addresses, TimelineRequest{}, job.timeout)) {
    data.timeline.insert(data.timeline.end(), samples.begin(), samples.end());
  }
  return data;
}

ReportData read_report_data(const JobDirectory& directory) {
  DirectoryState state = directory.read_unchecked_state();
  if (state.has_damaged_result) {
    print_diagnostic(
        fmt::format("warning: {} was changed or is damaged", directory.get_result_path().string()));
    state.result = parse_result_document(read_file(directory.get_result_path()), false);
  }
  ReportData data{.job_name = directory.get_path(),
                  .invocation = state.get_fingerprints().invocation,
                  .timeline = read_timeline(directory),
                  .result = std::move(state.result),
                  .run_end = std::move(state.run_end)};
  if (data.timeline.empty() && !data.result && state.run_number == 0) {
    throw std::runtime_error(fmt::format("no job has started in {}", data.job_name));
  }
  return data;
}

struct ReportOptions {
  std::filesystem::path output_path;
  std::vector<JobDirectory> merged_directories;
};

ExitCode write_report(const JobOptions& job, const ReportOptions& options) {
  const JobLocation& location = job.get_existing_location();
  ReportData data = location.seeds.empty() ? read_report_data(*location.directory) : fetch_report_data(job);
  for (const JobDirectory& directory : options.merged_directories) {
    ReportData other = read_report_data(directory);
    data.timeline.insert(data.timeline.end(), other.timeline.begin(), other.timeline.end());
    data.result = data.result ? data.result : other.result;
  }
  sort_timeline(data.timeline);
  downsample_timeline(data.timeline, max_drawn_sample_count);
  const std::string page = format_report_page(data);
  if (options.output_path == "-") {
    print_output(page);
    return ExitCode::success;
  }
  const std::filesystem::path directory = location.directory ? location.directory->get_path() : "";
  const std::filesystem::path path =
      options.output_path.empty() ? directory / "report.html" : options.output_path;
  write_page(path, page);
  print_output(path.string() + '\n');
  return ExitCode::success;
}

}  // namespace

CommandAction define_report_command(CLI::App& command) {
  const auto job = add_job_options(command, 5s);
  const auto options = std::make_shared<ReportOptions>();
  add_parsed_option(command, "--output", "FILE",
                    "The page, or - for standard output (default: report.html in the job directory, if any)",
                    [options](const std::string& path) { options->output_path = path; });
  add_parsed_option(command, "--merge", "DIR",
                    "Add the samples in the private job directory of another node; can be repeated",
                    [options](const std::string& path) { options->merged_directories.emplace_back(path); })
      ->take_all();
  return [job, options] { return write_report(*job, *options); };
}

}  // namespace lifeline::detail
