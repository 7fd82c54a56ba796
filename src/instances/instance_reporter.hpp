#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "instances/instance_results.hpp"
#include "instances/instance_set.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Finds the instances that have ended in the partial results of a job, and describes the running ones.
class InstanceReporter final : public ProgressReporter {
 public:
  explicit InstanceReporter(std::shared_ptr<const InstanceSet> instances)
      : instances_(std::move(instances)) {}

  /// Omits the stored instances. With `max_size` below SIZE_MAX, it calls InstanceReport::limit_size().
  [[nodiscard]] Bytes abridge_results(const std::vector<SharedBytes>& results, BytesView incumbent,
                                      std::size_t max_size) const override;
  [[nodiscard]] SearchProgress report_progress(const Phase& phase, BytesView result,
                                               ProgressBounds bounds) const override;
  [[nodiscard]] Proposal evaluate_proposal(std::string_view json_text) const override;

  /// Returns the `result` of the job, all of whose tasks have contributed to `result`.
  [[nodiscard]] std::string format_final_result(BytesView result) const;

 private:
  using Programs = std::map<InstanceIndex, std::shared_ptr<const Program>>;

  /// Requires an instance that has ended. Runs `report` once for each instance that has spread.
  [[nodiscard]] std::string format_line(InstanceIndex index, const InstanceResult& result) const;
  [[nodiscard]] std::vector<std::string> format_lines(const std::vector<InstanceIndex>& indices,
                                                      const InstanceResults& results) const;
  /// Returns null if the search would have to be constructed, and others have used up the time for that.
  [[nodiscard]] std::shared_ptr<const Program> find_running_program(InstanceIndex index) const;
  [[nodiscard]] bool has_construction_credit() const;
  /// Charges the time since `start_time` to the credit.
  void record_construction(Time start_time) const;
  /// Adds the incumbent and the bound of a running instance to the JSON object `text`, if it can.
  [[nodiscard]] std::string add_bounds(std::string text, InstanceIndex index, const InstanceResult& result,
                                       BoundRank pending_bound, Programs& programs) const;

  std::shared_ptr<const InstanceSet> instances_;
  mutable std::mutex mutex_;
  mutable std::map<InstanceIndex, std::string> formatted_lines_;
  mutable Programs running_programs_;  ///< Those of the latest report, which the next one needs again.
  mutable Time construction_time_{};   ///< From this time on, add_bounds() may construct a search or a root.
};

}  // namespace lifeline::detail
