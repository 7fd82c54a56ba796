// R24: A member stays until the outcome is stored, or until its neighbors have the result. It writes only
// after its predecessors are gone or have failed. Without it, the holders exit before the writer has the
// result; a slow disk gets one write from each node.
#include "node/result_handover.hpp"

#include <algorithm>
#include <tuple>

namespace lifeline::detail {
namespace {

/// These members take turns. Any other node waits for them and for its tree parent, so that it watches
/// O(log N) nodes, and only the subtrees of failed nodes can have writers of their own.
constexpr std::size_t max_ranked_writer_count = 7;

/// A write that takes longer than the recovery timeout and this has probably hung on this node alone.
constexpr Duration max_write_time_per_byte = std::chrono::nanoseconds(100);

/// A download of the result is given up after this many leases without a piece.
constexpr int download_timeout_lease_count = 3;

/// Returns the members with the shared directory that write first. The first voter has computed the result.
std::vector<NodeId> list_ranked_writers(const View& view) {
  std::vector<std::tuple<bool, std::ptrdiff_t, NodeId>> ranks;
  for (const Member& member : view.members) {
    if (member.process.has_shared_directory) {
      ranks.emplace_back(member.is_leaving, std::ranges::find(view.voters, member.id) - view.voters.begin(),
                         member.id);
    }
  }
  std::ranges::sort(ranks);
  std::vector<NodeId> writers;
  for (const auto& rank : ranks | std::views::take(max_ranked_writer_count)) {
    writers.push_back(std::get<NodeId>(rank));
  }
  return writers;
}

}  // namespace

ResultHandover::ResultHandover(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                               ValueService& values)
    : context_(context), messenger_(messenger), detector_(detector), values_(values) {
  messenger.register_handler(this, &ResultHandover::on_query);
  messenger.register_handler(this, &ResultHandover::on_status);
}

void ResultHandover::on_view(NodeId tree_parent, const WatchedNodes& neighbors) {
  const View& view = context_.get_view();
  if (!is_final_state(view.outcome.state)) {
    return;
  }
  tree_parent_ = tree_parent;
  neighbors_ = neighbors.frequent;
  neighbors_.insert(neighbors_.end(), neighbors.infrequent.begin(), neighbors.infrequent.end());
  earlier_writers_ = list_ranked_writers(view);
  const auto own_rank = std::ranges::find(earlier_writers_, context_.get_self());
  waits_for_parent_ = own_rank == earlier_writers_.end() && tree_parent != NodeId::none &&
                      view.find_member(tree_parent)->process.has_shared_directory;
  earlier_writers_.erase(own_rank, earlier_writers_.end());
  is_broadcast_ = view.has_seed_member();
  const bool has_own_directory = !view.find_member(context_.get_self())->process.has_shared_directory;
  needs_confirmation_ = has_own_directory && view.outcome.has_clients;
  has_turn_ = has_own_directory && !needs_confirmation_;
  result_ = values_.get_store().open_value({.inline_bytes = view.outcome.text, .id = view.outcome.result_id});
}

void ResultHandover::on_query(const Sender& sender, const ResultQuery& /*query*/) {
  sent_statuses_[sender.id].reset();
}

void ResultHandover::on_status(const Sender& sender, const ResultStatus& status) {
  ResultStatus& known = peers_[sender.id].status;
  known.needs_no_source |= status.needs_no_source;
  known.has_failed |= status.has_failed;
  known.has_ended_writer_role |= status.has_ended_writer_role;
  has_final_result_ |= status.has_final_result;
}

void ResultHandover::end_writer_role(bool is_stored, bool is_final) {
  is_stored_ = is_stored;
  const Member* self = context_.get_view().find_member(context_.get_self());
  has_final_result_ |= is_stored && is_final && self != nullptr && self->process.has_shared_directory;
}

void ResultHandover::poll(NodeId log_writer) {
  if (!is_final_state(context_.get_view().outcome.state)) {
    is_complete_ = true;
    return;
  }
  if (writer_role_.kind == ResultWriterRole::Kind::wait && (!is_stored_ || is_broadcast_)) {
    update_writer_role();
  }
  const bool has_failed =
      is_stored_ ? !*is_stored_
                 : writer_role_.kind == ResultWriterRole::Kind::lost || context_.is_due(write_deadline_);
  const bool awaits_confirmation = needs_confirmation_ && !has_turn_;
  const bool needs_no_source =
      (result_.is_complete() && !awaits_confirmation) || has_failed || (is_stored_ && !is_broadcast_);
  const ResultStatus status{.needs_no_source = needs_no_source,
                            .has_failed = has_failed,
                            .has_ended_writer_role = has_failed || is_stored_,
                            .has_final_result = has_final_result_};
  for (auto& [node, sent_status] : sent_statuses_) {
    if (std::exchange(sent_status, status) != status) {
      messenger_.send(node, status);
    }
  }
  // Once the shared directory has the result, only a node with a directory of its own still needs a source.
  const bool is_source = (result_.get_buffer() && writer_role_.kind != ResultWriterRole::Kind::lost &&
                          (is_broadcast_ || has_failed)) ||
                         (is_broadcast_ && context_.get_view().outcome.has_clients);
  const bool is_release_decided = poll_peers({log_writer}, &ResultStatus::has_ended_writer_role);
  is_complete_ = is_stored_ && is_release_decided && needs_no_source &&
                 (!is_source || poll_peers(neighbors_, &ResultStatus::needs_no_source)) &&
                 !values_.is_uploading();
}

void ResultHandover::update_writer_role() {
  has_turn_ = has_turn_ || (needs_confirmation_ ? poll_confirmation() : poll_turn());
  if (!has_turn_ && !is_broadcast_) {
    return;
  }
  download_start_time_ = std::min(download_start_time_, context_.get_time());
  const std::optional<SharedBytes> text =
      values_.poll_committed_value(result_, is_broadcast_ ? Audience::all_members : Audience::one_node);
  const Duration timeout = context_.get_settings().lease * download_timeout_lease_count;
  if (text && has_turn_) {
    const bool may_store = !needs_confirmation_ || has_final_result_;
    writer_role_ = {.kind = may_store ? ResultWriterRole::Kind::store : ResultWriterRole::Kind::observe,
                    .text = text};
    write_deadline_ = context_.schedule_after(context_.get_settings().recovery_timeout +
                                              (max_write_time_per_byte * text->size()));
  } else if (!text &&
             context_.is_due(std::max(download_start_time_, values_.get_progress_time()) + timeout)) {
    context_.trace_branch("result_lost");
    writer_role_.kind = ResultWriterRole::Kind::lost;
  }
}

bool ResultHandover::poll_turn() {
  const bool has_turn = (!waits_for_parent_ || poll_peers({tree_parent_}, &ResultStatus::has_failed)) &&
                        poll_peers(earlier_writers_, &ResultStatus::has_failed);
  if (has_turn && !earlier_writers_.empty()) {
    context_.trace_branch("result_writer_replaced");
  }
  return has_turn;
}

// R133. A writer stays only for its neighbors, so its confirmation may still be in the tree when it has
// exited.
bool ResultHandover::poll_confirmation() {
  if (has_final_result_ || earlier_writers_.empty()) {
    return true;
  }
  static_cast<void>(poll_peers(neighbors_, &ResultStatus::has_final_result));
  if (poll_peers(earlier_writers_, &ResultStatus::has_ended_writer_role)) {
    confirmation_deadline_ =
        std::min(confirmation_deadline_, context_.get_time() + context_.get_settings().lease);
  }
  return context_.is_due(confirmation_deadline_);
}

bool ResultHandover::poll_peers(const std::vector<NodeId>& nodes, bool ResultStatus::* flag) {
  const JobSettings& settings = context_.get_settings();
  bool are_all_done = true;
  for (const NodeId node : nodes) {
    if (node == NodeId::none || node == context_.get_self() || peers_[node].status.*flag) {
      continue;
    }
    detector_.watch_node(node);
    if (detector_.is_refusing(node) || detector_.get_silence(node) >= settings.lease) {
      continue;
    }
    are_all_done = false;
    if (Time& query_time = peers_[node].query_time; context_.is_due(query_time)) {
      messenger_.send(node, ResultQuery{});
      query_time = context_.schedule_after(settings.get_heartbeat_interval());
    }
  }
  return are_all_done;
}

}  // namespace lifeline::detail
