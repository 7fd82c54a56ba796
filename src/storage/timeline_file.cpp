#include "storage/timeline_file.hpp"

#include <fcntl.h>

#include <algorithm>
#include <sstream>
#include <system_error>

#include "os/files.hpp"
#include "os/json_text.hpp"
#include "storage/job_stamp.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uintmax_t max_file_size = std::uintmax_t{1} << 20U;
constexpr std::size_t retained_sample_count = 1200;

std::filesystem::path get_timeline_path(const JobDirectory& directory) {
  return directory.get_path() / "timeline.jsonl";
}

template <typename Sample, typename Visitor>
void visit_fields(Sample& sample, const Visitor& visit) {
  auto& work = sample.totals.work;
  visit("unix_time_ns", sample.unix_time_ns);
  visit("run_number", sample.run_number);
  visit("node_count", sample.node_count);
  visit("worker_count", sample.worker_count);
  visit("busy_worker_count", sample.totals.busy_worker_count);
  visit("join_count", sample.join_count);
  visit("crash_count", sample.crash_count);
  visit("task_count", work.task_count);
  visit("granted_worker_ns", work.granted_worker_ns);
  visit("busy_worker_ns", work.busy_worker_ns);
  visit("joining_worker_ns", work.joining_worker_ns);
  visit("waiting_worker_ns", work.waiting_worker_ns);
  visit("object_wait_worker_ns", work.object_wait_worker_ns);
  visit("publishing_worker_ns", work.publishing_worker_ns);
  visit("leaving_worker_ns", work.leaving_worker_ns);
}

/// The samples of version 0.1.0 lack these.
template <typename Sample, typename Visitor>
void visit_optional_fields(Sample& sample, const Visitor& visit) {
  visit("output_wait_worker_ns", sample.totals.work.output_wait_worker_ns);
  visit("unpublished_worker_ns", sample.totals.unpublished_worker_ns);
  visit("oldest_task_age_ns", sample.totals.oldest_task_age_ns);
}

/// Only the samples of an optimization have these.
void visit_objective_fields(auto& sample, const auto& visit) {
  visit("incumbent_value", sample.incumbent_value);
  visit("proven_bound", sample.proven_bound);
}

std::string format_sample(const TimelineSample& sample, JobId job_id) {
  nlohmann::ordered_json line;
  const auto write_field = [&line](const char* name, auto value) { line[name] = value; };
  visit_fields(sample, write_field);
  visit_optional_fields(sample, write_field);
  visit_objective_fields(sample, [&](const char* name, std::optional<double> value) {
    if (value) {
      write_field(name, *value);
    }
  });
  return add_job_stamp(dump_json(line), job_id) + '\n';
}

std::optional<TimelineSample> parse_sample(const std::string& text) {
  try {
    const auto line = nlohmann::json::parse(text);
    TimelineSample sample;
    visit_fields(sample, [&line](const char* name, auto& value) { line.at(name).get_to(value); });
    visit_optional_fields(sample,
                          [&line](const char* name, auto& value) { value = line.value(name, value); });
    visit_objective_fields(sample, [&line](const char* name, std::optional<double>& value) {
      value = line.contains(name) ? std::optional(line.at(name).get<double>()) : std::nullopt;
    });
    const bool is_consistent = std::uint64_t{sample.node_count} + sample.crash_count <= sample.join_count;
    return is_consistent ? std::optional(sample) : std::nullopt;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

/// If `job_id` is unknown, as in the directory of a node with seeds, the last line names the job.
Timeline read_samples(const JobDirectory& directory, JobId job_id) {
  std::istringstream lines(read_shared_file(get_timeline_path(directory)).value_or(""));
  std::vector<std::pair<JobId, TimelineSample>> entries;
  for (std::string line; std::getline(lines, line);) {
    const std::optional<JobId> stamp = read_job_stamp(line);
    if (const std::optional<TimelineSample> sample = stamp ? parse_sample(line) : std::nullopt) {
      entries.emplace_back(*stamp, *sample);
    }
  }
  Timeline timeline;
  for (const auto& [stamp, sample] : entries) {
    if (!are_different_lineages(stamp, job_id.is_known() ? job_id : entries.back().first)) {
      timeline.push_back(sample);
    }
  }
  sort_timeline(timeline);
  return timeline;
}

}  // namespace

void sort_timeline(Timeline& timeline) {
  const auto get_key = [](const TimelineSample& sample) {
    return std::pair(sample.run_number, sample.unix_time_ns);
  };
  std::ranges::sort(timeline, {}, get_key);
  timeline.erase(std::ranges::unique(timeline, {}, get_key).begin(), timeline.end());
}

void downsample_timeline(Timeline& timeline, std::size_t max_sample_count) {
  if (timeline.size() <= max_sample_count) {
    return;
  }
  // The time between runs does not count, since a job may be suspended for much longer than it runs.
  std::vector<std::uint64_t> offsets(timeline.size());
  for (std::size_t index = 1; index < timeline.size(); ++index) {
    const TimelineSample& previous = timeline[index - 1];
    const bool is_same_run = previous.run_number == timeline[index].run_number;
    const std::uint64_t time_ns = std::max(timeline[index].unix_time_ns, previous.unix_time_ns);
    offsets[index] = offsets[index - 1] + (is_same_run ? time_ns - previous.unix_time_ns : 0);
  }
  const std::uint64_t interval_ns = (offsets.back() / (max_sample_count - 2)) + 1;
  Timeline retained{timeline.front()};
  for (std::size_t index = 1; index + 1 < timeline.size(); ++index) {
    // The last sample of a run has the run's totals. Beyond the limit, older runs lose theirs.
    if (offsets[index] / interval_ns != offsets[index + 1] / interval_ns ||
        timeline[index].run_number != timeline[index + 1].run_number) {
      retained.push_back(timeline[index]);
    }
  }
  retained.push_back(timeline.back());
  for (std::size_t index = 1; retained.size() > max_sample_count;
       index = (index % (retained.size() - 2)) + 1) {
    const bool is_run_end = retained[index].run_number != retained[index + 1].run_number;
    if (!is_run_end || retained.back().run_number - retained.front().run_number + 2 > max_sample_count) {
      retained.erase(retained.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
  timeline = std::move(retained);
}

Timeline read_timeline(const JobDirectory& directory) {
  return read_samples(directory, read_job_id(directory));
}

void append_to_timeline(const JobDirectory& directory, const TimelineSample& sample, JobId job_id) {
  const std::filesystem::path path = get_timeline_path(directory);
  const std::string line = format_sample(sample, job_id);
  const FileDescriptor file(path, O_WRONLY | O_CREAT | O_APPEND);
  // A copy of the job directory may share the file through a hard link.
  if (const struct stat status = file.read_status();
      status.st_nlink > 1 || status.st_size + line.size() > max_file_size) {
    Timeline timeline = read_samples(directory, job_id);
    downsample_timeline(timeline, retained_sample_count);
    std::string text;
    for (const TimelineSample& kept_sample : timeline) {
      text += format_sample(kept_sample, job_id);
    }
    directory.restrict_to_run(sample.run_number).replace_job_file(path, text + line, {});
  } else if (!write_fully(file.get_number(), line)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

}  // namespace lifeline::detail
