#include "tasks/round_finisher.hpp"

#include "lifeline/detail/codec.hpp"
#include "tasks/record_keeper.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {
namespace {

void drop_chunks(Primary& primary, std::uint64_t phase_index, const SharedBytes& old_results) {
  Checkpoint checkpoint{.phase_index = phase_index, .progress = {.finishes_round = true}};
  if (!old_results.empty()) {
    checkpoint.progress.result_deltas.emplace_back(old_results.get_view());
  }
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
      if (is_settled(*primary) && get_task_machine(*primary).get_chunks().empty()) {
        continue;
      }
      if (const std::optional<SharedBytes> old_results = poll_old_results(*primary)) {
        context_.trace_branch("chunks_dropped");
        get_task_machine(*primary).take_arrivals();
        drop_chunks(*primary, phase_index, *old_results);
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

std::optional<SharedBytes> RoundFinisher::poll_old_results(Primary& primary) {
  std::vector<ChunkId> chunk_ids;
  std::vector<SharedBytes> chunks;
  for (const auto& [id, chunk] : get_task_machine(primary).get_chunks()) {
    if (!is_record_chunk(chunk) &&
        chunk.bytes.get_view().starts_with(static_cast<char>(ChunkKind::bag_and_result))) {
      chunk_ids.push_back(id);
      chunks.push_back(chunk.bytes);
    }
  }
  if (chunks.empty()) {
    return SharedBytes();
  }
  Extraction& extraction = extractions_[primary.get_config().id];
  if (extraction.chunk_ids != chunk_ids) {
    const std::optional<Phase> phase = phase_values_.poll_phase();
    if (!phase) {
      return std::nullopt;
    }
    context_.trace_branch("old_results_extracted");
    extraction = {std::move(chunk_ids), workers_.start_result_extraction(*phase, chunks)};
  }
  const std::optional<PhaseOutcome> outcome = context_.retry_unless_ready(extraction.result());
  if (!outcome) {
    return std::nullopt;
  }
  extractions_.erase(primary.get_config().id);
  return outcome->output;
}

bool RoundFinisher::is_settled(const Primary& primary) const {
  const View& view = context_.get_view();
  return get_task_machine(primary).has_finished_round(view.phase.index) == view.is_round_finished;
}

}  // namespace lifeline::detail
