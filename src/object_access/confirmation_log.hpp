#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "object_store/provisional_update.hpp"
#include "object_store/uncommitted_updates.hpp"

namespace lifeline::detail {

/// The provisional values that one worker has stored or read since its last publication. They become
/// deferred updates, so the homes learn of them exactly if the worker's tasks commit. Thread-safe, because
/// the network thread completes the calls.
class ConfirmationLog {
 public:
  /// `has_changed_object` is true if the home has stated that it did not have this value before.
  void add_update(const ObjectAddress& address, TypeId type, const ProvisionalUpdate& update,
                  bool has_changed_object);
  void add_read(const ObjectAddress& address, TypeId type, BytesView state);
  void add_witness_read(const ObjectAddress& address, TypeId type, BytesView state,
                        std::uint64_t phase_index);
  /// R220: `call` has got the status `needs_confirmation`.
  void add_unconfirmed_call(const Call& call, const UnconfirmedResult& result);

  /// Appends the entries to a batch of deferred updates, and clears them. Returns whether they confirm the
  /// value of a record.
  bool take_updates(Bytes& batch);

  void clear();

  /// Relaxed: as for WorkerService::may_have_deferred_updates.
  [[nodiscard]] bool is_empty() const { return is_empty_.load(std::memory_order_relaxed); }

 private:
  struct Entry {
    TypeId type = 0;
    std::optional<Bytes> stored_value;
    std::optional<std::uint64_t> read_value_key;
    Bytes read_value;  ///< From extract_value().
    std::vector<UpdateConfirmation> update_confirmations;
    std::optional<std::uint64_t> witness_read_phase_index;  ///< Set if the read is a WitnessRead.
  };

  Entry& get_entry(const ObjectAddress& address, TypeId type);

  std::mutex mutex_;
  std::map<ObjectAddress, Entry> entries_;  ///< By the address with the home index.
  std::atomic<bool> is_empty_ = true;
};

}  // namespace lifeline::detail
