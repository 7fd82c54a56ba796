#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

#include "node/result_writer_role.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Connects the network thread, whose node decides who stores the outcome of a job (R24), with the thread
/// that waits for the disk. Thread-safe.
class ResultExchange {
 public:
  struct Completion {
    bool is_stored = false;
    bool is_final = false;  ///< See Node::end_result_writer_role.
    SharedBytes document;   ///< For tools. Empty if there were none.
  };

  // For the network thread.

  /// `has_tools` is whether a tool or an evicted node waits for the result document of this node.
  void set_writer_role(ResultWriterRole role, bool has_tools);
  /// The node is gone, so its role no longer changes.
  void close_writer_role();
  std::optional<Completion> take_completion();

  // For the other thread.

  /// Returns the role once it is to store or to give up, or nothing once `is_stored` returns true.
  std::optional<ResultWriterRole> wait_for_writer_role(const std::function<bool()>& is_stored);
  [[nodiscard]] bool has_tools() const;
  /// Only the first call has an effect. `document` may be null.
  void complete_writer_role(bool is_stored, const ResultDocument* document = nullptr, bool is_final = false);

 private:
  mutable std::mutex mutex_;
  std::condition_variable has_changed_;
  ResultWriterRole writer_role_;
  bool has_tools_ = false;
  bool is_complete_ = false;
  std::optional<Completion> completion_;
};

}  // namespace lifeline::detail
