#pragma once

#include <optional>

#include "replication/replication.hpp"
#include "tasks/solution_store.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {

/// Moves the solutions of the task shards of which this node is primary towards the file.
class SolutionService {
 public:
  /// Does nothing if `store` is null or disabled.
  SolutionService(MemberContext& context, Replication& replication, SolutionStore* store)
      : context_(context),
        replication_(replication),
        store_(store != nullptr && store->is_enabled() ? store : nullptr) {}

  /// Asks in `report` for the failure of the job if a write has failed.
  void poll(Report& report);

  /// Whether so many solutions wait that the workers must pause.
  [[nodiscard]] bool is_backlogged() const { return is_backlogged_; }

  [[nodiscard]] bool is_enabled() const { return store_ != nullptr; }

  /// Whether the file of this run holds all solutions of the shard.
  [[nodiscard]] bool is_drained(const Primary& primary) const;

  /// For the coordinator, once the job has no task left: publishes the file with `digest`, and returns
  /// whether that is done. The job finishes only afterwards, so every member learns of a lost file.
  bool poll_publication(const SolutionDigest& digest);

 private:
  enum class PublicationState : std::uint8_t { not_started, running, done };

  struct PendingWrite {
    Epoch term = 0;
    std::uint32_t block_count = 0;
    bool is_committed = false;
    bool is_started = false;
  };

  void send_blocks(Primary& primary);
  void poll_write(Primary& root);
  void submit_command(Primary& primary, const SolutionCommand& command);

  MemberContext& context_;
  Replication& replication_;
  SolutionStore* store_;
  std::optional<PendingWrite> write_;
  /// Of the latest write. A new primary writes even if no block waits, which checks that it sees the file.
  std::optional<Epoch> written_term_;
  PublicationState publication_state_ = PublicationState::not_started;
  std::optional<std::string> error_;
  bool is_backlogged_ = false;
};

}  // namespace lifeline::detail
