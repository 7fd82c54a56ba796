#include "snapshots/shard_loader.hpp"

#include <fmt/format.h>

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

void ShardLoader::on_view() {
  const View& view = context_.get_view();
  assigned_shards_.clear();
  for (const ShardConfig& shard : view.shards) {
    if (shard.loader == context_.get_self()) {
      assigned_shards_.push_back(shard.id);
    }
  }
  std::ranges::stable_partition(assigned_shards_,
                                [&](ShardId id) { return view.get_shard(id).kind == ShardKind::tasks; });
  if (partial_replica_ && std::ranges::count(assigned_shards_, loading_shard_) == 0) {
    context_.trace_branch("shard_load_abandoned");
    partial_replica_.reset();
  }
}

void ShardLoader::poll(Report& report) {
  if (!partial_replica_ && !end_request_) {
    begin_next_load();
  }
  if (partial_replica_) {
    try {
      replay_counts_ ? poll_replay() : continue_load();
    } catch (const DecodeError& error) {
      fail_load(RunState::suspended, fmt::format("cannot be decoded by this build ({})", error.what()));
    }
  }
  if (std::ranges::all_of(assigned_shards_, [this](ShardId id) { return replicas_.contains(id); })) {
    report_replays();
  }
  for (const ShardId id : assigned_shards_) {
    if (replicas_.contains(id)) {
      report.loaded_shards.push_back({.shard = id, .loader = context_.get_self()});
    }
  }
  if (!report.end) {
    report.end = end_request_;
  }
}

void ShardLoader::begin_next_load() {
  const auto next =
      std::ranges::find_if(assigned_shards_, [this](ShardId id) { return !replicas_.contains(id); });
  if (next != assigned_shards_.end()) {
    check_invariant(store_ != nullptr, "a loader shares the job directory");
    const View& view = context_.get_view();
    loading_shard_ = *next;
    replay_counts_.reset();
    partial_replica_ = std::make_unique<Replica>(make_machine_(view.get_shard(loading_shard_).kind));
    store_->begin_load(view.restored_snapshot, loading_shard_);
  }
}

// One poll decodes a bounded amount, so that the node keeps answering.
void ShardLoader::continue_load() {
  while (partial_replica_ && !replay_counts_) {
    const std::optional<LoadEvent> event =
        budget_.is_exhausted(context_) ? std::nullopt : store_->take_load_event();
    if (!event) {
      return;
    }
    budget_.add_bytes(event->bytes.size());
    switch (event->kind) {
      case LoadEvent::Kind::piece:
        partial_replica_->restore_piece(event->bytes);
        break;
      case LoadEvent::Kind::end:
        if (event->journals.empty()) {
          replicas_[loading_shard_] = std::move(partial_replica_);
        } else {
          replay_counts_ = partial_replica_->get_machine().replay_client_journals(
              event->journals, context_.get_view().restored_snapshot.phase_index);
        }
        break;
      case LoadEvent::Kind::damage:
        fail_load(RunState::lost, fmt::format("is damaged ({})", event->bytes));
        break;
      case LoadEvent::Kind::error:
        fail_load(RunState::suspended, fmt::format("cannot be read ({})", event->bytes));
        break;
    }
  }
  context_.wake_at(context_.get_time());
}

void ShardLoader::poll_replay() {
  if (Strand& strand = *partial_replica_->get_machine().find_strand();
      !strand.has_finished(strand.get_last_ticket())) {
    return;
  }
  context_.trace_branch("client_journal_replayed");
  unreported_counts_.skipped_count += replay_counts_->skipped_count;
  unreported_counts_.early_count += replay_counts_->early_count;
  replicas_[loading_shard_] = std::move(partial_replica_);
  context_.wake_at(context_.get_time());
}

// R139
void ShardLoader::report_replays() {
  const auto [skipped_count, early_count] = std::exchange(unreported_counts_, {});
  if (skipped_count > 0) {
    context_.trace_branch("client_updates_skipped");
    context_.get_environment().log_event(
        "replay_warning", fmt::format("{} or more updates of external clients could not be restored, because "
                                      "they depend on work that the snapshot lacks",
                                      skipped_count));
  }
  if (early_count > 0) {
    context_.get_environment().log_event(
        "replay_warning", fmt::format("{} or more restored updates of external clients followed set-up code "
                                      "or a round that now runs again, and may read or overwrite them",
                                      early_count));
  }
}

/// The next run avoids a damaged snapshot, but would meet any other failure again.
void ShardLoader::fail_load(RunState state, std::string_view cause) {
  const RestoredSnapshot& snapshot = context_.get_view().restored_snapshot;
  partial_replica_.reset();
  end_request_ = {.state = state,
                  .cause = fmt::format("snapshot {} of run {} {}", snapshot.id, snapshot.run_number, cause),
                  .may_continue = state == RunState::lost};
}

}  // namespace lifeline::detail
