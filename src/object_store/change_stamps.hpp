#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/object_call.hpp"
#include "membership/recovery_state.hpp"

namespace lifeline::detail {

/// R201: for each object of a shard, the first snapshot with all that tasks and set-up code have done to it.
///
/// A stamp that is too high only delays a reply. So the entries of a table share theirs, and so do objects
/// whose ids agree in 16 bits, which bounds the memory although stamps outlive objects.
class ChangeStamps {
 public:
  struct Stamps {
    SnapshotId value = 0;
    SnapshotId existence = 0;  ///< Of the latest creation, destruction or step of set-up code.
  };

  /// False before the shard's first capture in this run. Its barrier covers the changes up to then.
  [[nodiscard]] bool is_recording() const { return captured_snapshot_ != 0; }
  void on_capture(SnapshotId snapshot) { captured_snapshot_ = snapshot; }

  void record_change(const ObjectKey& key, bool changes_existence) {
    Stamps& stamps = stamps_[get_bucket(key)];
    stamps.value = captured_snapshot_ + 1;
    stamps.existence = changes_existence ? stamps.value : stamps.existence;
  }

  [[nodiscard]] Stamps get_stamps(const ObjectKey& key) const {
    const auto entry = stamps_.find(get_bucket(key));
    return entry == stamps_.end() ? Stamps{} : entry->second;
  }

  [[nodiscard]] std::uint64_t get_memory_bytes() const { return stamps_.size() * sizeof(Entry); }

  void encode(Encoder& encoder) const {
    std::vector<Entry> entries(stamps_.begin(), stamps_.end());
    std::ranges::sort(entries, {}, &Entry::first);
    encoder.write(captured_snapshot_);
    encoder.write(entries);
  }
  void decode(Decoder& decoder) {
    decoder.read_into(captured_snapshot_);
    const auto entries = decoder.read<std::vector<Entry>>();
    stamps_ = {entries.begin(), entries.end()};
  }

 private:
  using Entry = std::pair<std::uint16_t, Stamps>;

  static std::uint16_t get_bucket(const ObjectKey& key) {
    return static_cast<std::uint16_t>((key.group != 0 ? key.group : key.address.id_high) /
                                      2);  // Both are odd.
  }

  SnapshotId captured_snapshot_ = 0;
  boost::unordered_flat_map<std::uint16_t, Stamps> stamps_;
};

}  // namespace lifeline::detail
