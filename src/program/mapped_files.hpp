// The files that this process has mapped for lifeline::InputFile. They stay mapped during its job. All
// functions are thread-safe.
#pragma once

#include <functional>
#include <future>
#include <string>
#include <string_view>
#include <vector>

#include "membership/mapped_file_info.hpp"

namespace lifeline::detail {

struct MappedFile {
  MappedFileInfo info;
  std::string_view contents;
  /// The encoding of an InputFile. It is the fingerprint, followed by the argument's name if an earlier
  /// argument has equal contents. All processes of a job map their files in the order of the arguments.
  std::string id;
};

/// Maps the value of the problem's argument `argument`, and reads it once for its fingerprint. Throws
/// InputError unless `path` is a readable regular file.
const MappedFile& map_input_file(const std::string& argument, const std::string& path);

/// Returns null unless a file with `file_id` is mapped.
const MappedFile* find_mapped_file(std::string_view file_id);

/// Returns `encoded_problem` as releases up to 0.3.0 stored it, with the fingerprint as the id of every file.
std::string replace_file_ids_by_fingerprints(std::string encoded_problem);

std::vector<MappedFileInfo> list_mapped_files();

/// Whether map_job_files() has nothing to do.
bool are_job_files_mapped(const std::vector<MappedFileInfo>& files);

/// Maps each of a job's `files` from the job's path, unless this process was given its own path for that
/// argument. Throws std::runtime_error with the cause if a file is missing or has other contents.
void map_job_files(const std::vector<MappedFileInfo>& files);

/// Like check_mapped_files(), but never waits for a file server, and so can miss a write to a remote file.
void check_cached_file_status();

/// Runs check_mapped_files() on another thread. The future is not valid if no file is mapped.
std::shared_future<void> start_checking_mapped_files();

/// Starts a thread that calls `on_change` once, with the cause, after a mapped file was written to. Does
/// nothing if no file is mapped, or if the thread exists.
void watch_mapped_files(std::function<void(std::string cause)> on_change);

/// Precedes a further job of the process. Also stops watch_mapped_files(). No user code may run.
void close_mapped_files();

}  // namespace lifeline::detail
