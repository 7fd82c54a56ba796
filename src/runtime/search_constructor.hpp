#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "lifeline/detail/program.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// A process that waits for `make_search` reads the job directory this often.
inline constexpr Duration search_wait_interval = std::chrono::milliseconds(250);

/// R168: runs `make_search` on the thread pool before the process first becomes a member. Only the network
/// thread calls it. It must not be destroyed while is_running().
class SearchConstructor {
 public:
  explicit SearchConstructor(const Program& program) : program_(&program) {}

  /// Requires Program::load_problem(). Starts `make_search` unless has_started().
  void start_construction();

  /// Calls start_construction(), and returns whether `make_search` has returned or
  /// thrown, which also sends a notification. A signal before that keeps the construction pending forever,
  /// since it may have killed a child process of `make_search`.
  /// An InputError concerns only this process, and is thrown as an ArgumentError.
  bool poll_construction();

  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] bool is_pending() const { return has_started_ && !is_complete_; }
  [[nodiscard]] bool is_running() const { return has_started_ && !has_job_ended_; }

  /// Returns the message of an exception of `make_search`, once poll_construction() has returned true.
  [[nodiscard]] std::optional<std::string> get_exception_message() const {
    return is_complete_ ? exception_message_ : std::nullopt;
  }

 private:
  void construct_search();

  const Program* program_;
  bool has_started_ = false;
  bool is_complete_ = false;
  std::atomic<bool> has_job_ended_ = false;

  // These belong to the pool's job until `has_job_ended_`.
  std::optional<std::string> input_error_;
  std::optional<std::string> exception_message_;
};

}  // namespace lifeline::detail
