#include "succession/succession_checker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "storage/json_members.hpp"

namespace lifeline::detail::succession {
namespace {

/// See ModelRun::end_run.
std::uint32_t get_claimed_run_number(const ResultDocument& document) {
  return std::stoul(document.state == RunState::finished
                        ? std::string(get_json_member(document.text, R"("result")"))
                        : document.error);
}

}  // namespace

void SuccessionChecker::report_violation(std::string_view property, std::string_view detail) {
  if (!violation_) {
    violation_ = fmt::format("{}: {}", property, detail);
  }
}

void SuccessionChecker::on_run_start(std::uint32_t run_number) {
  if (!runs_.try_emplace(run_number).second) {
    report_violation("one founder", fmt::format("run {} starts twice", run_number));
  }
  check_succession();
}

void SuccessionChecker::on_private_run_start(const JobDefinition& job, std::uint32_t claimed_run_number) {
  for (const auto& [run_number, run] : runs_) {
    if (run_number <= claimed_run_number && !run.promised_state.updates.empty()) {
      report_violation("lost update",
                       fmt::format("run {} has acknowledged updates, and private run {} starts", run_number,
                                   job.run_number));
    }
  }
  if (job.solutions.first_owned_run_number <= claimed_run_number) {
    report_violation("lost work", fmt::format("private run {} may delete the solutions of run {}",
                                              job.run_number, claimed_run_number));
  }
  if (job.get_run_rank() >= RunRank{.claimed_run_number = claimed_run_number + 1}) {
    report_violation("two runs", fmt::format("private run {} does not give way to run {} of the directory",
                                             job.run_number, claimed_run_number + 1));
  }
}

void SuccessionChecker::on_restore(std::uint32_t run_number, const JobState& state) {
  runs_.at(run_number).restored_state = state;
  check_succession();
}

void SuccessionChecker::on_acknowledgement(std::uint32_t run_number, std::span<const std::uint64_t> updates) {
  if (std::vector<std::uint64_t>& promised = runs_.at(run_number).promised_state.updates;
      updates.size() > promised.size()) {
    promised.assign(updates.begin(), updates.end());
    check_succession();
  }
}

void SuccessionChecker::on_saved_snapshot(std::uint32_t run_number, std::uint64_t task_count) {
  has_saved_work_ = true;
  std::uint64_t& promised_count = runs_.at(run_number).promised_state.task_count;
  promised_count = std::max(promised_count, task_count);
  check_succession();
}

void SuccessionChecker::on_final_result(std::uint32_t run_number) {
  runs_.at(run_number).has_final_result = true;
  check_succession();
}

/// The order of the two events does not matter, so a superseded run may promise only what its successor has.
void SuccessionChecker::check_succession() {
  for (auto run = runs_.begin(); run != runs_.end(); ++run) {
    const JobState& promised = run->second.promised_state;
    for (const auto& [later_number, later_run] : std::ranges::subrange(std::next(run), runs_.end())) {
      const std::optional<JobState>& restored = later_run.restored_state;
      if (restored &&
          std::ranges::mismatch(promised.updates, restored->updates).in1 != promised.updates.end()) {
        report_violation(
            "lost update",
            fmt::format("run {} has acknowledged {} updates, and run {} starts without some of them",
                        run->first, promised.updates.size(), later_number));
      }
      if (run->second.has_final_result) {
        report_violation("lost update",
                         fmt::format("the result of run {} has released replies, and run {} starts",
                                     run->first, later_number));
      }
      if (restored && restored->task_count < promised.task_count) {
        report_violation("lost work",
                         fmt::format("run {} has saved {} tasks, and run {} starts with {}", run->first,
                                     promised.task_count, later_number, restored->task_count));
      }
    }
  }
}

void SuccessionChecker::on_reported_result(const ResultDocument& document, bool has_stored) {
  check_files();
  if (!stored_result_texts_.contains(document.text)) {
    report_violation("one result", "a node reports a result that result.json never held");
  }
  is_result_confirmed_ |= has_stored && is_finished();
}

void SuccessionChecker::on_reopened_job(std::uint32_t last_run_number) {
  reopened_run_number_ = std::max(reopened_run_number_, last_run_number);
  check_files();
  if (result_ && !is_finished() && get_claimed_run_number(*result_) <= reopened_run_number_) {
    report_violation("stale cancellation", "it remains after `lifeline restart`");
  }
}

/// A claim, and a result that its writer has not yet synced, may be lost.
void SuccessionChecker::on_power_loss() {
  if (!is_result_confirmed_) {
    result_.reset();
    result_inode_.reset();
  }
  description_inode_.reset();
  std::erase_if(runs_, [](const auto& run) {
    return run.second.promised_state.task_count == 0 && run.second.promised_state.updates.empty();
  });
  reopened_run_number_ = std::min(reopened_run_number_, get_last_run_number());
  check_files();
}

void SuccessionChecker::check_files() {
  if (const InodePointer inode = file_system_->find_stored_inode(directory_->get_result_path());
      std::exchange(result_inode_, inode) != inode) {
    check_result_change(inode);
  }
  if (const InodePointer inode = file_system_->find_stored_inode(directory_->get_description_path());
      std::exchange(description_inode_, inode) != inode) {
    check_description(inode);
  }
}

void SuccessionChecker::check_result_change(const InodePointer& inode) {
  if (is_finished()) {
    report_violation("one result", "the result of a finished job is replaced or lost");
  }
  result_ = inode ? parse_result_document(inode->data) : std::nullopt;
  if (!result_) {
    return;
  }
  stored_result_texts_.insert(result_->text);
  if (const std::uint32_t run_number = get_claimed_run_number(*result_);
      run_number < get_last_run_number() || run_number <= reopened_run_number_) {
    report_violation(is_finished() ? "stale answer" : "stale cancellation",
                     fmt::format("superseded run {} ends the job", result_->run_number));
  }
}

void SuccessionChecker::check_description(const InodePointer& inode) {
  const std::optional<JobDescription> description = inode ? parse_job_description(inode->data) : std::nullopt;
  if (const std::uint32_t run_number = description ? description->run_number : 0;
      run_number < get_last_run_number()) {
    report_violation("stale description", fmt::format("job.json names run {} after run {} has started",
                                                      run_number, get_last_run_number()));
  }
}

}  // namespace lifeline::detail::succession
