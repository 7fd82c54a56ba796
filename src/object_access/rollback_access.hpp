#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "object_access/sequential_access.hpp"

namespace lifeline::detail {

/// The objects of a sequential search whose tasks are rolled back on purpose. As after a crash, a rollback
/// discards the deferred updates, and keeps the effects of all other operations.
class RollbackAccess final : public SequentialAccess {
 public:
  /// An object's *family* is its name up to the first '/'. With `kept_family`, a rollback also restores the
  /// objects of every other family, which shows whether that one changes the outcome.
  explicit RollbackAccess(std::optional<std::string> kept_family);

  /// The operations between these two calls belong to an execution that is rolled back. Returns whether it
  /// has sent an update.
  void begin_speculation();
  bool roll_back(std::uint64_t phase_index);

  /// Whether the last rolled-back execution has improved a bound that is not provisional, as a skeleton does.
  [[nodiscard]] bool has_improved_bound() const { return has_improved_bound_; }

  /// Whether a task has used a cache since begin_speculation(). A rolled-back execution starts with empty
  /// ones.
  [[nodiscard]] bool has_used_cache() const { return has_used_cache_; }

  /// Whether the keyed spawns of any batch have differed from those of its repetition, which may have run
  /// other tasks.
  [[nodiscard]] bool has_batch_mismatch() const { return has_batch_mismatch_; }
  void record_batch_mismatch() { has_batch_mismatch_ = true; }

  const CacheHandle* load_cache(ObjectAddress address, const void* type, const CacheLayout& layout) override;

  /// Throws std::runtime_error if a job would fail at the end of this phase (R28).
  void check_provisional_reads();

  /// For each family that a rolled-back execution has updated, the name of its first such object.
  [[nodiscard]] const std::map<std::string, std::string>& get_updated_objects() const {
    return updated_objects_;
  }

 private:
  struct PreviousState {
    ObjectKey key;
    TypeId type = 0;
    std::optional<Bytes> state;
  };

  void on_call(const Call& call) override;

  std::optional<std::string> kept_family_;
  Proposer proposer_{.run_number = 1};
  std::shared_ptr<NodeCaches> speculative_caches_ = std::make_shared<NodeCaches>();
  CacheScope committed_cache_scope_;  ///< Set during a speculation.
  bool is_speculating_ = false;
  bool has_update_ = false;
  bool has_improved_bound_ = false;
  bool has_used_cache_ = false;
  bool has_batch_mismatch_ = false;
  std::vector<PreviousState> undo_log_;
  std::map<std::string, std::string> updated_objects_;
};

}  // namespace lifeline::detail
