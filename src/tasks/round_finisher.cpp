#include "tasks/round_finisher.hpp"

#include "lifeline/detail/codec.hpp"
#include "tasks/record_keeper.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

void drop_chunks(Primary& primary, std::uint64_t phase_index) {
  Checkpoint checkpoint{.phase_index = phase_index, .progress = {.finishes_round = true}};
  for (const auto& [id, chunk] : get_task_machine(primary).get_chunks()) {
    checkpoint.progress.removed_chunks.push_back(id);
    BytesView bytes = is_record_chunk(chunk) ? BytesView() : chunk.bytes.get_view();
    if (const BytesView result = take_chunk_result(bytes); !result.empty()) {
      checkpoint.progress.result_deltas.emplace_back(result);
    }
  }
  primary.submit_command(encode(checkpoint), Urgency::immediate);
}

}  // namespace

void RoundFinisher::poll(Report& report) {
  const View& view = context_.get_view();
  const std::uint64_t phase_index = view.phase.index;
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    if (!primary->is_serving()) {
      continue;
    }
    if (view.is_round_finished) {
      if (!is_settled(*primary) || !get_task_machine(*primary).get_chunks().empty()) {
        context_.trace_branch("chunks_dropped");
        get_task_machine(*primary).take_arrivals();
        drop_chunks(*primary, phase_index);
      }
    } else if (!is_settled(*primary) && !std::exchange(has_seen_finish_, true)) {
      primary->call_after_commit([this, phase_index] {
        finished_phase_count_ = phase_index + 1;
        context_.wake_at(context_.get_time());
      });
      primary->release_entries();
    }
  }
  if (!view.is_round_finished && finished_phase_count_ == phase_index + 1) {
    report.finished_phase_count = finished_phase_count_;
  }
}

bool RoundFinisher::is_settled(const Primary& primary) const {
  const View& view = context_.get_view();
  return get_task_machine(primary).has_finished_round(view.phase.index) == view.is_round_finished;
}

}  // namespace lifeline::detail
