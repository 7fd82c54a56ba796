#include "snapshots/shard_loader.hpp"

#include <fmt/format.h>

#include "lifeline/detail/codec.hpp"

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
      has_read_shard_ ? finish_load() : continue_load();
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
    const View& view = context_.get_view();
    loading_shard_ = *next;
    has_read_shard_ = false;
    mismatch_count_ = std::make_shared<std::uint64_t>();
    journal_counts_.reset();
    partial_replica_ = std::make_unique<Replica>(make_machine_(view.get_shard(loading_shard_).kind));
    storage_.begin_load(loading_shard_);
  }
}

// One poll decodes a bounded amount, so that the node keeps answering.
void ShardLoader::continue_load() {
  constexpr std::size_t max_pending_bytes = std::size_t{16} << 20U;
  const RestoredSnapshot& snapshot = context_.get_view().restored_snapshot;
  while (partial_replica_ && !has_read_shard_) {
    const std::optional<LoadEvent> event =
        budget_.is_exhausted(context_) || is_replay_pending(max_pending_bytes) ? std::nullopt
                                                                               : storage_.take_load_event();
    if (!event) {
      return;
    }
    budget_.add_bytes(event->bytes.size());
    switch (event->kind) {
      case LoadEvent::Kind::piece:
        partial_replica_->restore_piece(event->bytes.get_view());
        break;
      case LoadEvent::Kind::records:
        context_.trace_branch("client_log_replayed");
        partial_replica_->get_machine().replay_records(event->records, snapshot.id, mismatch_count_);
        break;
      case LoadEvent::Kind::end:
        if (!event->journals.empty()) {
          journal_counts_ =
              partial_replica_->get_machine().replay_client_journals(event->journals, snapshot.phase_index);
        }
        has_read_shard_ = true;
        finish_load();
        break;
      case LoadEvent::Kind::damage:
        fail_load(RunState::lost, fmt::format("is damaged ({})", event->bytes.get_view()));
        break;
      case LoadEvent::Kind::error:
        fail_load(RunState::suspended, fmt::format("cannot be read ({})", event->bytes.get_view()));
        break;
      case LoadEvent::Kind::interrupted:
        context_.trace_branch("shard_load_interrupted");
        partial_replica_.reset();
        break;
    }
  }
  context_.wake_at(context_.get_time());
}

bool ShardLoader::is_replay_pending(std::size_t min_byte_count) const {
  Strand* strand = partial_replica_->get_machine().find_strand();
  return strand != nullptr && strand->get_pending_bytes() >= min_byte_count &&
         !strand->has_finished(strand->get_last_ticket());
}

void ShardLoader::finish_load() {
  if (is_replay_pending(0)) {
    return;
  }
  if (*mismatch_count_ > 0) {
    const std::string cause = fmt::format(
        "gives other results for {} logged requests than their clients may have received (replay_mismatch). "
        "An operation of an object is not deterministic, its code has changed, or a client log (run-N/log-*) "
        "was replaced by an older copy",
        *mismatch_count_);
    if (!context_.get_view().restored_snapshot.is_loss_accepted) {
      return fail_load(RunState::failed, cause + ". `lifeline restart` accepts the new results");
    }
    context_.get_environment().log_event("replay_warning", "the snapshot " + cause);
  }
  if (journal_counts_) {
    unreported_counts_.skipped_count += journal_counts_->skipped_count;
    unreported_counts_.early_count += journal_counts_->early_count;
  }
  replicas_[loading_shard_] = std::move(partial_replica_);
  context_.wake_at(context_.get_time());
}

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
  end_request_ = {
      .state = state,
      .cause = fmt::format("snapshot {} of run {} {}", to_number(snapshot.id), snapshot.run_number, cause),
      .may_continue = state == RunState::lost};
}

}  // namespace lifeline::detail
