#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// R220: if a client's `write` exceeds the operand of a task's earlier `update_min` in the same phase, that
/// task must commit. Otherwise its repetition would undo the `write`. Requires that operands are unique.
class RepetitionChecker {
 public:
  explicit RepetitionChecker(Cluster& cluster)
      : state_(std::make_shared<State>(State{.cluster = &cluster})) {}

  // These precede the start of `call`, which must have an `on_done`.
  void watch_task_call(Call& call, Process& process);
  void watch_client_call(Call& call);

  /// Returns the operand of an overwritten update whose task has not committed. `reader` reads the objects of
  /// the finished run.
  [[nodiscard]] std::optional<std::int64_t> find_uncommitted_operand(CallExecutor& reader) const;

 private:
  struct Update {
    std::int64_t operand = 0;
    std::uint64_t phase_index = 0;
    bool is_overwritten = false;
  };

  /// The call of a client can outlive the run, so it refers to this weakly.
  struct State {
    Cluster* cluster = nullptr;
    std::map<ObjectAddress, std::vector<Update>> updates;
  };

  std::shared_ptr<State> state_;
};

}  // namespace lifeline::detail::simulator
