#include "model/model_store.hpp"

#include "core/check.hpp"

namespace lifeline::detail::simulator {

std::uint32_t JobDirectory::begin_run() {
  shard_files_.clear();
  latest_snapshot_id_ = 0;
  marker_.reset();
  return ++run_count_;
}

void JobDirectory::store_shard(SnapshotId snapshot, ShardId shard, std::vector<Bytes> pieces) {
  check_property(shard_files_[snapshot].emplace(shard, std::move(pieces)).second, "snapshot",
                 "shard {} of snapshot {} is written twice", to_number(shard), snapshot);
}

void JobDirectory::store_manifest(const SnapshotManifest& manifest) {
  if (manifest.id <= latest_snapshot_id_) {
    return;
  }
  RestoredState state{.phase = manifest.phase,
                      .next_shard_id = ShardId{static_cast<std::uint32_t>(manifest.shard_kinds.size())}};
  auto& files = shard_files_[manifest.id];
  for (const ShardKind kind : manifest.shard_kinds) {
    const auto file = files.find(ShardId{static_cast<std::uint32_t>(state.shards.size())});
    check_property(file != files.end(), "snapshot",
                   "the manifest of snapshot {} precedes the file of shard {}", manifest.id,
                   state.shards.size());
    state.shards.push_back({.id = file->first, .kind = kind, .pieces = std::move(file->second)});
  }
  shard_files_.erase(shard_files_.begin(), shard_files_.upper_bound(manifest.id));
  latest_snapshot_ = std::move(state);
  latest_snapshot_id_ = manifest.id;
  if (on_snapshot_) {
    on_snapshot_(latest_snapshot_);
  }
}

void ModelStore::begin_shard(RunId /*run_id*/, SnapshotId snapshot, ShardId shard) {
  snapshot_ = snapshot;
  shard_ = shard;
  pieces_.clear();
}

void ModelStore::append_piece(Bytes piece) {
  check_property(!is_congested_, "store interface", "append_piece on a congested store");
  pieces_.push_back(std::move(piece));
  if (random_->draw_boolean(directory_->get_conditions().congestion_probability)) {
    is_congested_ = true;
    events_->schedule_at(draw_completion_time(), [this] {
      is_congested_ = false;
      wake_node_();
    });
  }
}

void ModelStore::end_shard() {
  start_write({.kind = StoreCompletion::Kind::shard, .snapshot = snapshot_},
              [this, snapshot = snapshot_, shard = shard_, pieces = std::exchange(pieces_, {})] {
                directory_->store_shard(snapshot, shard, pieces);
              });
}

void ModelStore::write_manifest(SnapshotManifest manifest) {
  start_write({.kind = StoreCompletion::Kind::manifest, .snapshot = manifest.id},
              [this, manifest] { directory_->store_manifest(manifest); });
}

void ModelStore::write_marker(SnapshotId snapshot) {
  start_write({.kind = StoreCompletion::Kind::marker, .snapshot = snapshot},
              [this, snapshot] { directory_->store_marker(snapshot); });
}

Time ModelStore::draw_completion_time() {
  last_completion_time_ =
      std::max(last_completion_time_, events_->get_time()) +
      random_->draw_log_uniform_duration(100us, directory_->get_conditions().maximum_write_time);
  return last_completion_time_;
}

void ModelStore::start_write(StoreCompletion completion, std::function<void()> make_durable) {
  if (random_->draw_boolean(directory_->get_conditions().failure_probability)) {
    completion.error = "no space left on the simulated device";
  }
  events_->schedule_at(draw_completion_time(), [this, completion, make_durable = std::move(make_durable)] {
    if ((!completion.error && !is_shut_down_) || random_->draw_boolean(0.5)) {
      make_durable();
    }
    completions_.push_back(completion);
    wake_node_();
  });
}

}  // namespace lifeline::detail::simulator
