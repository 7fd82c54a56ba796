#pragma once

#include <optional>

#include "replication/replication.hpp"
#include "tasks/solution_store.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {

/// Writes the solutions of the task shards of which this node is primary. For the root shard it also opens
/// the file and assigns the ranges (solution_messages.hpp).
class SolutionService {
 public:
  /// Does nothing if `store` is null or disabled.
  SolutionService(MemberContext& context, Replication& replication, SolutionStore* store)
      : context_(context),
        replication_(replication),
        store_(store != nullptr && store->is_enabled() ? store : nullptr) {}

  /// Asks in `report` for the failure of the job if an operation on the file has failed for good, and
  /// for its suspension if the file system stays full.
  void poll(Report& report);

  /// Whether so many solutions wait that the workers must pause.
  [[nodiscard]] bool is_backlogged() const { return is_backlogged_; }

  [[nodiscard]] bool is_enabled() const { return store_ != nullptr; }

  /// Whether the file of this run holds all solutions of the shard.
  [[nodiscard]] bool is_drained(const Primary& primary) const;

  /// For the coordinator, once the job has no task left: publishes the file with `digest`, and returns
  /// whether that is done. The job finishes only afterwards, so every member learns of a lost file.
  bool poll_publication(const SolutionDigest& digest);

  /// Whether the publication has read the whole file.
  [[nodiscard]] bool is_file_verified() const { return is_file_verified_; }

 private:
  struct Operation {
    enum class Kind : std::uint8_t { opening, write, publication };

    Kind kind;
    ShardTerm primary;  ///< Unless this is a publication.
  };

  struct OpenedFile {
    Term term = 0;  ///< Of the root shard.
    SolutionDigest digest;
  };

  bool can_start_operation();
  void complete_operation(const Operation& operation, const SolutionStore::Completion& completion);
  void poll_root(Primary& root);
  void poll_shard(Primary& primary);
  /// Returns the size of the range that `primary` should request now; 0 if its lines may wait for more.
  std::uint64_t choose_request_size(const Primary& primary);
  void submit_request(Primary& primary, const SolutionRequest& request);
  void submit_command(Primary& primary, const SolutionCommand& command);

  MemberContext& context_;
  Replication& replication_;
  SolutionStore* store_;
  std::optional<Operation> operation_;
  /// Each primary of the root shard opens the file, so that one that was lost is noticed without a write.
  OpenedFile opened_file_;
  Time next_request_time_{};
  Time retry_time_{};
  Time first_retry_time_ = never;  ///< Of the operations that have failed in succession.
  std::optional<std::string> error_;
  bool is_published_ = false;
  bool is_file_verified_ = false;
  bool is_backlogged_ = false;
};

}  // namespace lifeline::detail
