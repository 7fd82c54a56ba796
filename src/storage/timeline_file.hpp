// DIR/timeline.jsonl holds the job's samples, one JSON object per line.
#pragma once

#include <vector>

#include "membership/timeline_sample.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

using Timeline = std::vector<TimelineSample>;

/// Sorts `timeline` by run and time, and removes duplicates.
void sort_timeline(Timeline& timeline);

/// Reduces a sorted timeline to at most `max_sample_count` samples, which is 3 or more, that are evenly
/// spread in time. Keeps the first and the last one.
void downsample_timeline(Timeline& timeline, std::size_t max_sample_count);

/// Returns the sorted samples of the file, which may be absent, without the lines that are damaged or
/// belong to another job.
Timeline read_timeline(const JobDirectory& directory);

/// Appends to the file, and thins it when it exceeds 1 MiB. Throws std::system_error.
void append_to_timeline(const JobDirectory& directory, const TimelineSample& sample, JobId job_id = {});

}  // namespace lifeline::detail
