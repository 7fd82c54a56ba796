#include "tasks/pending_checkpoint.hpp"

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

/// No further part of a checkpoint is staged while this many bytes are uncommitted.
constexpr std::size_t staging_window_size = 8 * piece_bytes;

}  // namespace

PendingCheckpoint::PendingCheckpoint(Checkpoint checkpoint, Urgency urgency, PendingBatches deltas,
                                     PendingBatches updates)
    : checkpoint_(std::move(checkpoint)),
      urgency_(urgency),
      byte_count_(count_stageable_bytes(checkpoint_.progress)),
      pending_deltas_(std::move(deltas)),
      pending_updates_(std::move(updates)) {}

bool PendingCheckpoint::append_entries(MemberContext& context, Primary& primary) {
  if (!splitter_) {
    // A replica that is behind with earlier deltas gets no further one.
    if (!context.retry_unless_ready(!get_task_machine(primary).get_result().is_congested() &&
                                    poll_progress())) {
      return false;
    }
    splitter_.emplace(checkpoint_.progress);
  }
  const Replica& replica = primary.get_replica();
  while (splitter_->has_next_part()) {
    if (replica.count_bytes_between(replica.get_commit_index(), replica.get_last_index()) >=
        staging_window_size) {
      return false;
    }
    context.trace_branch("checkpoint_part_staged");
    primary.submit_command(
        encode_spliced(
            Checkpoint{.phase_index = checkpoint_.phase_index,
                       .staging = Staging{staged_part_count_++, splitter_->take_part(checkpoint_.progress)}}),
        Urgency::immediate);
  }
  checkpoint_.staging = {.preceding_part_count = staged_part_count_};
  primary.submit_command(encode_spliced(checkpoint_), urgency_);
  return true;
}

bool PendingCheckpoint::poll_progress() {
  const auto poll_batches = [](PendingBatches& pending, std::vector<Bytes>& target) {
    if (pending) {
      std::optional<std::vector<Bytes>> batches = pending();
      if (!batches) {
        return false;
      }
      std::ranges::move(*batches, std::back_inserter(target));
      pending = {};
    }
    return true;
  };
  return poll_batches(pending_updates_, checkpoint_.progress.deferred_updates) &&
         poll_batches(pending_deltas_, checkpoint_.progress.result_deltas);
}

}  // namespace lifeline::detail
