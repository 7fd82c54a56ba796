#include "cli/slurm_allocation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>
#include <utility>

#include "cli/subprocess.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_array_size = 1000;
/// A job that squeue has stopped listing is cancelled after this many calls, so that one incomplete listing
/// costs no node.
constexpr unsigned max_missing_poll_count = 3;

bool is_queued(SlurmJobState state) {
  return state != SlurmJobState::reclaimed && state != SlurmJobState::exited;
}

}  // namespace

SlurmAllocation::SlurmAllocation(const SlurmQueue& queue, std::filesystem::path record_path)
    : queue_(queue), record_path_(std::move(record_path)) {
  load_record();
}

void SlurmAllocation::load_record() {
  std::istringstream lines(read_shared_file(record_path_).value_or(""));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    if (Job job; fields >> job.id.element >> job.was_listed) {
      fields >> job.id.cluster;
      clusters_.insert(job.id.cluster);
      has_adopted_jobs_ = true;
      jobs_.push_back(std::move(job));
    }
  }
}

void SlurmAllocation::store_record() const {
  std::string text;
  for (const Job& job : jobs_) {
    text += fmt::format("{} {:d} {}\n", job.id.element, job.was_listed, job.id.cluster);
  }
  if (read_shared_file(record_path_).value_or("") != text) {
    replace_file(record_path_, text);
  }
}

std::size_t SlurmAllocation::get_running_count() const {
  return std::ranges::count_if(jobs_, &Job::is_running);
}

std::size_t SlurmAllocation::take_exit_count() {
  return std::exchange(exit_count_, 0);
}

std::set<std::string> SlurmAllocation::get_polled_clusters() const {
  return clusters_.empty() ? std::set{std::string()} : clusters_;
}

std::size_t SlurmAllocation::count_listed_jobs() const {
  std::size_t job_count = 0;
  for (const std::string& cluster : get_polled_clusters()) {
    job_count += std::ranges::count_if(queue_.list_jobs(cluster), is_queued, &SlurmJob::state);
  }
  return job_count;
}

void SlurmAllocation::poll_jobs() {
  for (const std::string& cluster : get_polled_clusters()) {
    merge_listing(cluster);
  }
  cancel_missing_jobs();
  store_record();
}

void SlurmAllocation::merge_listing(const std::string& cluster) {
  const std::vector<SlurmJob> listed_jobs = queue_.list_jobs(cluster);
  std::map<std::string, SlurmJobState> states;
  for (const SlurmJob& job : listed_jobs) {
    states.emplace(job.id.element, job.state);
  }
  std::set<std::string> known_elements;
  std::vector<Job> remaining_jobs;
  for (Job& job : jobs_) {
    // The default cluster can also be named, so equal ids of two clusters are taken for one job.
    known_elements.insert(job.id.element);
    const auto state = states.find(job.id.element);
    if (job.id.cluster != cluster) {
      remaining_jobs.push_back(std::move(job));
    } else if (state == states.end()) {
      ++job.missing_poll_count;
      remaining_jobs.push_back(std::move(job));
    } else if (state->second == SlurmJobState::exited) {
      ++exit_count_;
    } else if (state->second != SlurmJobState::reclaimed) {
      remaining_jobs.push_back({.id = job.id,
                                .was_listed = true,
                                .is_running = state->second == SlurmJobState::running,
                                .suspension_time = state->second == SlurmJobState::suspended
                                                       ? std::min(job.suspension_time, get_monotonic_time())
                                                       : never});
    }
  }
  for (const auto& [id, state] : listed_jobs) {
    if (is_queued(state) && !known_elements.contains(id.element)) {
      remaining_jobs.push_back(
          {.id = id,
           .was_listed = true,
           .is_running = state == SlurmJobState::running,
           .suspension_time = state == SlurmJobState::suspended ? get_monotonic_time() : never});
      clusters_.insert(cluster);
      has_adopted_jobs_ = true;
    }
  }
  jobs_ = std::move(remaining_jobs);
}

/// A job that squeue has never listed stays: its replacement would be invisible too.
void SlurmAllocation::cancel_missing_jobs() {
  const auto is_lost = [](const Job& job) {
    return job.was_listed && job.missing_poll_count >= max_missing_poll_count;
  };
  std::vector<SlurmJobId> lost_ids;
  std::size_t invisible_count = 0;
  for (const Job& job : jobs_) {
    if (is_lost(job)) {
      lost_ids.push_back(job.id);
    }
    invisible_count += !job.was_listed && job.missing_poll_count == max_missing_poll_count ? 1 : 0;
  }
  if (invisible_count > 0) {
    print_diagnostic(fmt::format(
        "warning: squeue does not list {} submitted jobs, so they are not replaced when they end; "
        "to replace them, cancel them, delete {} and submit again",
        invisible_count, record_path_.string()));
  }
  queue_.cancel_jobs(lost_ids);
  exit_count_ += std::erase_if(jobs_, is_lost);
}

Time SlurmAllocation::get_first_suspension_time() const {
  return jobs_.empty() ? never : std::ranges::min_element(jobs_, {}, &Job::suspension_time)->suspension_time;
}

/// Such a job counts until its cancellation has succeeded, since Slurm may resume it at any time.
void SlurmAllocation::cancel_suspended_jobs(Time time) const {
  std::vector<SlurmJobId> ids;
  for (const Job& job : jobs_) {
    if (job.suspension_time <= time) {
      ids.push_back(job.id);
    }
  }
  queue_.cancel_jobs(ids);
}

void SlurmAllocation::grow_to(std::size_t job_count) {
  // The number of arrays is bounded, because jobs that exit at once would otherwise be replaced here.
  std::size_t missing_count = job_count - std::min(job_count, jobs_.size());
  for (std::size_t array_size = max_array_size; missing_count > 0;) {
    array_size = std::min(array_size, missing_count);
    try {
      for (SlurmJobId& id : queue_.submit_array(array_size)) {
        clusters_.insert(id.cluster);
        jobs_.push_back({std::move(id)});
      }
      missing_count -= array_size;
      store_record();
    } catch (const SubprocessError&) {
      if (array_size == 1) {
        throw;
      }
      array_size /= 2;
    }
    // After a timeout, sbatch fails although the array exists. And Slurm may forget a short job before the
    // next poll.
    poll_jobs();
    missing_count = std::min(missing_count, job_count - std::min(job_count, jobs_.size()));
  }
}

void SlurmAllocation::shrink_to(std::size_t job_count) {
  std::vector<Job> jobs = jobs_;
  std::ranges::stable_sort(jobs, {},
                           [](const Job& job) { return std::pair(!job.is_running, !job.is_suspended()); });
  std::vector<SlurmJobId> surplus_ids;
  for (std::size_t index = job_count; index < jobs.size(); ++index) {
    if (!jobs[index].is_suspended()) {
      surplus_ids.push_back(jobs[index].id);
    }
  }
  queue_.cancel_jobs(surplus_ids);
}

void SlurmAllocation::cancel_all_jobs(bool only_pending) const {
  for (const std::string& cluster : clusters_) {
    queue_.cancel_all_jobs(cluster, only_pending);
  }
}

}  // namespace lifeline::detail
