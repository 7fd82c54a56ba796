#pragma once

#include <functional>
#include <vector>

#include "lifeline/detail/object_call.hpp"
#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Delays the reads of tasks so that they share packets, but only while that idles no core: each read takes
/// six messages, and on a slow network a spare thread runs in place of its task (journal/read-batches.md).
class ReadBatcher {
 public:
  using Submitter = std::function<void(CallPointer)>;

  ReadBatcher(MemberContext& context, Submitter submit) : context_(context), submit_(std::move(submit)) {}

  /// Submits `call` now, or in a later poll.
  void add_call(CallPointer call);

  /// `has_other_work` is whether every worker is running a task, and has further ones to start.
  void poll(const std::function<bool()>& has_other_work);

  void submit_reads();

 private:
  void submit_and_measure(CallPointer call);

  MemberContext& context_;
  Submitter submit_;
  std::vector<CallPointer> reads_;
  Time start_time_{};  ///< Of `reads_`.
  Time check_time_{};
  /// Follows the least recent latency of a read, so that a stall does not count.
  Duration latency_{};
  bool is_measuring_ = false;
  /// Reads that are not delayed, after batches that were too small to pay.
  unsigned skip_count_ = 0;
  unsigned remaining_skip_count_ = 0;
};

}  // namespace lifeline::detail
