#include "program/repeating_program.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "lifeline/skeletons/shared_solution_list.hpp"
#include "program/spawn_comparison.hpp"

namespace lifeline::detail {
namespace {

/// Copying the bag would otherwise dominate the time of short tasks.
constexpr std::uint64_t max_batch_size = 4096;

/// For a batch with keyed spawns that improves a bound in each execution.
constexpr int max_rollback_count = 4;

/// A rolled-back execution commits no deferred update, so tasks that wait to read one would never end it.
/// It is truncated after this duration, but only once its RollbackBudget is exhausted too.
constexpr auto max_uncommitted_duration = std::chrono::seconds(5);

/// Before its tasks run, a copy of them runs and is rolled back.
class RepeatingBag final : public WorkerBag {
 public:
  RepeatingBag(const Program& program, Phase phase, RollbackAccess& access, RollbackBudget& budget,
               RollbackScope scope, std::unique_ptr<WorkerBag> bag)
      : program_(&program),
        phase_(std::move(phase)),
        access_(&access),
        budget_(&budget),
        scope_(scope),
        bag_(std::move(bag)) {}

  void load_chunk(BytesView chunk) override { bag_->load_chunk(chunk); }
  [[nodiscard]] bool is_empty() const override { return bag_->is_empty() && spilled_bags_.empty(); }
  [[nodiscard]] bool has_finished_round() const override { return bag_->has_finished_round(); }

  std::uint64_t process_tasks(const YieldCondition& condition) override {
    if (bag_->is_empty()) {
      bag_->load_chunk(spilled_bags_.back().bytes);
      spilled_bags_.pop_back();
    }
    const std::size_t first_block_index = records_.size();
    YieldCondition batch = condition;
    batch.task_limit = scope_ == RollbackScope::round ? max_batch_size : batch_size_;
    bool may_run_other_tasks = false;
    if (scope_ != RollbackScope::round || !std::exchange(has_rolled_back_round_, true)) {
      bool has_update = run_and_roll_back(batch);
      batch_size_ = has_update ? 1 : std::min(2 * batch_size_, batch_size_limit_);
      // Only an execution that starts with the final bound is comparable with the repetition.
      for (int count = 1; count < max_rollback_count && scope_ != RollbackScope::round &&
                          access_->has_improved_bound() && records_.size() > first_block_index;
           ++count) {
        has_update = run_and_roll_back(batch);
      }
      // A repetition that prunes by an entry of a cache or an object reaches later tasks of the bag.
      may_run_other_tasks = batch.task_limit > 1 && (has_update || access_->has_used_cache());
    }
    const std::uint64_t task_count = bag_->process_tasks(batch);
    access_->commit_updates();
    RecordBlocks records = bag_->take_key_records();
    // With a better bound, the batch prunes more, and reaches states that its first execution has not.
    if (scope_ != RollbackScope::round && !access_->has_improved_bound()) {
      try {
        check_repeated_spawns(std::span(records_).subspan(first_block_index), records);
      } catch (const std::runtime_error&) {
        if (!may_run_other_tasks) {
          throw;
        }
        access_->record_batch_mismatch();
        batch_size_ = batch_size_limit_ = 1;
      }
    }
    std::ranges::move(records, std::back_inserter(records_));
    return task_count;
  }

  Bytes take_result() override {
    access_->check_provisional_reads();
    return bag_->take_result();
  }

  Bytes take_solutions() override { return bag_->take_solutions(); }
  [[nodiscard]] std::size_t get_solution_size() const override { return bag_->get_solution_size(); }

  RecordBlocks take_key_records() override { return std::exchange(records_, {}); }

  // A sequential search shares no tasks.
  void split_shares(std::uint32_t /*share_count*/, std::vector<EncodedBag>& /*output*/) override {}
  void isolate_next_task(std::vector<EncodedBag>& /*output*/) override {}
  void release_all_tasks(std::vector<EncodedBag>& /*output*/) override {}
  EncodedBag spill_and_encode(std::vector<EncodedBag>& /*output*/) override { return {}; }

 private:
  /// Returns whether the tasks have updated an object.
  bool run_and_roll_back(const YieldCondition& batch) {
    access_->begin_speculation();
    const auto is_overdue = [this, deadline = std::chrono::steady_clock::now() + max_uncommitted_duration] {
      return access_->may_have_deferred_updates() && std::chrono::steady_clock::now() >= deadline &&
             budget_->is_exhausted(phase_.index);
    };
    const EncodedBag next_tasks = bag_->spill_and_encode(spilled_bags_);
    std::vector<EncodedBag> chunks =
        scope_ == RollbackScope::round ? spilled_bags_ : std::vector<EncodedBag>();
    bool has_finished = false;
    for (chunks.push_back(next_tasks); !chunks.empty() && !has_finished && !is_overdue(); chunks.pop_back()) {
      const std::unique_ptr<WorkerBag> copy = program_->make_bag(phase_, access_);
      copy->load_chunk(chunks.back().bytes);
      do {
        budget_->add_tasks(phase_.index, copy->process_tasks(batch));
        copy->take_solutions();
        // A rollback does not take back key records.
        std::ranges::move(copy->take_key_records(), std::back_inserter(records_));
        has_finished = copy->has_finished_round();
      } while (scope_ == RollbackScope::round && !copy->is_empty() && !has_finished && !is_overdue());
    }
    return access_->roll_back(phase_.index);
  }

  const Program* program_;
  Phase phase_;
  RollbackAccess* access_;
  RollbackBudget* budget_;
  RollbackScope scope_;
  std::unique_ptr<WorkerBag> bag_;
  std::vector<EncodedBag> spilled_bags_;  ///< The last one runs first.
  RecordBlocks records_;
  std::uint64_t batch_size_ = 1;
  /// 1 once the spawns of a batch have differed, since only those of single tasks are then comparable.
  std::uint64_t batch_size_limit_ = scope_ == RollbackScope::single_task ? 1 : max_batch_size;
  bool has_rolled_back_round_ = false;
};

}  // namespace

bool RollbackBudget::is_exhausted(std::uint64_t phase_index) {
  const std::optional<std::uint64_t> reference_count = find_reference_count_(phase_index);
  // A rolled-back execution starts with empty caches, and so may need more tasks.
  return reference_count && task_counts_[phase_index] / 2 >= *reference_count;
}

RollbackScope parse_rollback_scope(std::string_view text) {
  if (text != "task" && text != "round") {
    throw InputError("expected task or round, got '" + std::string(text) + "'");
  }
  return text == "task" ? RollbackScope::task : RollbackScope::round;
}

std::unique_ptr<WorkerBag> RepeatingProgram::make_bag(const Phase& phase, WorkerService* /*service*/) const {
  repeats_tasks = true;
  access_->begin_phase(phase);
  std::unique_ptr<WorkerBag> bag = program_->make_bag(phase, access_.get());
  // The operations of set-up code take effect once, so a repetition sees nothing new.
  if (bag->is_set_up()) {
    return bag;
  }
  return std::make_unique<RepeatingBag>(*program_, phase, *access_, *budget_, scope_, std::move(bag));
}

}  // namespace lifeline::detail
