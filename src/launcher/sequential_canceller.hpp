#pragma once

#include <thread>

#include "membership/job_definition.hpp"
#include "program/sequential_progress.hpp"

namespace lifeline::detail {

/// Spans a sequential search. After a signal or the time limit, it prints what the search has found, and ends
/// the process as a cancelled job, even inside user code.
class SequentialCanceller {
 public:
  /// Requires install_signal_handlers().
  SequentialCanceller(const Program& program, JobDefinition job, bool prints_json);

  /// Does not return after a signal, which may have ended a task's child process and so changed the result.
  ~SequentialCanceller();
  SequentialCanceller(const SequentialCanceller&) = delete;
  SequentialCanceller& operator=(const SequentialCanceller&) = delete;

 private:
  void watch_signals(const std::stop_token& stop_token);
  [[noreturn]] void cancel_search();

  SequentialProgress progress_;
  JobDefinition job_;
  bool prints_json_;
  std::jthread thread_;
};

}  // namespace lifeline::detail
