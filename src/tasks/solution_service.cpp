#include "tasks/solution_service.hpp"

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

/// The bytes in transit from all shards together, which bounds the root shard's memory. Each shard may send
/// one block in any case.
constexpr std::uint64_t total_window_size = std::uint64_t{8} << 20U;

const SolutionLog& get_solutions(const Primary& primary) {
  return get_task_machine(primary).get_solutions();
}

}  // namespace

void SolutionService::poll(Report& report) {
  if (store_ == nullptr) {
    return;
  }
  if (publication_state_ == PublicationState::running && !store_->is_busy()) {
    error_ = store_->get_error();
    publication_state_ = PublicationState::done;
  }
  if (Primary* root = replication_.find_serving_primary(root_shard);
      root != nullptr && !error_ && publication_state_ != PublicationState::running) {
    poll_write(*root);
  }
  std::uint64_t unsent_size = 0;
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    if (primary->is_serving()) {
      send_blocks(*primary);
    }
    unsent_size += get_solutions(*primary).get_unsent_size();
  }
  is_backlogged_ = unsent_size >= max_solution_backlog_size;
  if (error_ && !report.end) {
    report.end = EndRequest{.state = RunState::failed, .cause = *error_};
  }
}

bool SolutionService::is_drained(const Primary& primary) const {
  const bool lacks_file = store_ != nullptr && primary.get_config().id == root_shard &&
                          written_term_ != primary.get_config().term;
  return get_solutions(primary).is_drained() && !lacks_file;
}

bool SolutionService::poll_publication(const SolutionDigest& digest) {
  if (store_ == nullptr) {
    return true;
  }
  // The store has one error, which poll_write must read first.
  const bool is_writing = write_ && replication_.find_serving_primary(root_shard) != nullptr;
  if (publication_state_ == PublicationState::not_started && !error_ && !is_writing && !store_->is_busy()) {
    publication_state_ = PublicationState::running;
    store_->start_publication(context_.get_job(), digest);
  }
  return publication_state_ == PublicationState::done && !error_;
}

void SolutionService::send_blocks(Primary& primary) {
  const SolutionLog& solutions = get_solutions(primary);
  const std::uint64_t window_size =
      total_window_size / std::max<std::size_t>(context_.get_view().slots.size(), 1);
  std::uint64_t size = solutions.get_counters().in_transit_size;
  std::uint32_t block_count = 0;
  for (; block_count < solutions.get_unsent_blocks().size() && size < window_size; ++block_count) {
    size += solutions.get_unsent_blocks()[block_count].lines.size();
  }
  if (block_count > 0) {
    submit_command(primary, {.sent_block_count = block_count});
  }
}

void SolutionService::poll_write(Primary& root) {
  const SolutionLog& solutions = get_solutions(root);
  if (write_ && write_->term != root.get_config().term) {
    write_.reset();
  }
  if (store_->is_busy()) {
    return;
  }
  if (write_ && write_->is_started) {
    error_ = store_->get_error();
    if (error_) {
      return;
    }
    submit_command(root, {.written_block_count = write_->block_count,
                          .run_number = context_.get_job().run_number,
                          .digest = store_->get_digest()});
    written_term_ = write_->term;
    write_.reset();
  }
  const std::deque<SolutionLog::Block>& blocks = solutions.get_unwritten_blocks();
  if (!write_ && (!blocks.empty() || written_term_ != root.get_config().term)) {
    write_ = PendingWrite{.term = root.get_config().term,
                          .block_count = static_cast<std::uint32_t>(blocks.size())};
    root.release_entries();
    root.call_after_commit([this] {
      write_->is_committed = true;
      context_.wake_at(context_.get_time());
    });
    context_.wake_at(context_.get_time());
  } else if (write_ && write_->is_committed) {
    SolutionWrite write{.written = {.size = solutions.get_counters().written_size,
                                    .digest = solutions.get_counters().digest,
                                    .run_number = solutions.get_counters().file_run_number}};
    for (std::uint32_t index = 0; index < write_->block_count; ++index) {
      write.blocks.push_back(blocks[index].lines);
    }
    write_->is_started = true;
    store_->start_write(context_.get_job(), std::move(write));
  }
}

void SolutionService::submit_command(Primary& primary, const SolutionCommand& command) {
  primary.submit_command(encode(Checkpoint{.solution_command = command}), Urgency::immediate);
}

}  // namespace lifeline::detail
