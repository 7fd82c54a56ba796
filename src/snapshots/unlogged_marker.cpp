#include "snapshots/unlogged_marker.hpp"

namespace lifeline::detail {

bool UnloggedMarker::permits_reply() {
  const RecoveryState& recovery = context_.get_view().recovery;
  if (recovery.synced_marker >= recovery.started_snapshot) {
    return true;
  }
  if (!context_.get_view().snapshot_origin.is_final && needed_marker_ != recovery.started_snapshot) {
    context_.trace_branch("client_waits_for_marker");
    needed_marker_ = recovery.started_snapshot;
    context_.wake_at(context_.get_time());
  }
  return false;
}

void UnloggedMarker::poll(RecoveryState& report) {
  const View& view = context_.get_view();
  if (std::exchange(inspected_epoch_, view.epoch) != view.epoch) {
    const Member* writer = view.find_directory_holder();
    writer_ = writer == nullptr ? NodeId::none : writer->id;
    has_unshared_member_ = !view.has_shared_directory();
  }
  report.requested_marker = std::max(report.requested_marker, needed_marker_);
  const std::optional<SnapshotId>& requested_marker = view.recovery.requested_marker;
  if (writer_ == NodeId::none) {
    report.synced_marker = std::max(report.synced_marker, needed_marker_);
  } else if (writer_ == context_.get_self() && requested_marker &&
             requested_marker > view.recovery.synced_marker) {
    write_marker(*requested_marker);
    report.synced_marker = std::max(report.synced_marker, std::min(written_marker_, requested_marker));
  }
  // Members without the directory can outlive all that have it, and could then answer clients unrecorded.
  if (has_unshared_member_ && store_ != nullptr) {
    write_marker(view.recovery.started_snapshot);
  }
}

void UnloggedMarker::write_marker(SnapshotId snapshot) {
  if (store_ == nullptr) {
    written_marker_ = snapshot;
  } else if (written_marker_ < snapshot && context_.is_due(next_write_time_)) {
    next_write_time_ = never;
    store_->write_unlogged_marker(snapshot);
  }
}

void UnloggedMarker::on_completion(const StoreCompletion& completion) {
  next_write_time_ = {};
  if (completion.error) {
    context_.get_environment().log_event("marker_failed", *completion.error);
    next_write_time_ = context_.get_time() + context_.get_settings().lease / 2;
  } else {
    written_marker_ = std::max(written_marker_, std::optional(completion.snapshot));
  }
}

}  // namespace lifeline::detail
