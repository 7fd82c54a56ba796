// R210: a writer syncs its records, checks the fence, and then acknowledges them. A founder claims its run,
// fences the earlier ones, and then reads their logs. So it reads every record that is ever acknowledged.
//
// The fence is the file `epoch`, which holds a random number. A writer keeps it open, so a check costs one
// read and no lookup of a name, which NFS clients cache. Every function may block, and throws
// std::system_error if it fails.
#pragma once

#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Requires that the caller has claimed a run.
void fence_earlier_runs(const JobDirectory& directory);

class RunFence {
 public:
  RunFence(const JobDirectory& directory, std::uint32_t run_number, std::uint64_t run_nonce)
      : directory_(&directory), run_number_(run_number), run_nonce_(run_nonce) {}

  /// Throws SupersededError if a later run had called fence_earlier_runs() before this call.
  void check_successor();

  /// Makes the next check look up the job directory by its path again.
  void close_file() { file_.reset(); }

 private:
  void open_file();
  void check_run_exists() const;

  const JobDirectory* directory_;
  std::uint32_t run_number_;
  std::uint64_t run_nonce_;
  std::unique_ptr<FileDescriptor> file_;
  std::optional<Bytes> checked_epoch_;  ///< The run had no successor after this was read.
};

}  // namespace lifeline::detail
