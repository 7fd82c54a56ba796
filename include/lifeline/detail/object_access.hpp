// A worker's access to global references. The operations that run once per task are inline.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "lifeline/detail/object_types.hpp"
#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Appends a `combine` operation to a batch.
void append_deferred_update(Bytes& batch, const ObjectAddress& address, TypeId type, BytesView operand);

std::size_t allocate_buffer_index() noexcept;

class DeferredBuffer {
 public:
  virtual ~DeferredBuffer() = default;

  /// Appends the updates to `batch`, and clears them.
  virtual void take_updates(Bytes& batch) = 0;
};

/// One worker's unpublished additions to the accumulators of one type: a hash table with linear probing.
template <typename Kind, typename State>
class TypedDeferredBuffer final : public DeferredBuffer {
 public:
  static inline const std::size_t buffer_index = allocate_buffer_index();

  State& get_operand(const ObjectAddress& address) {
    Slot& slot = find_slot(address);
    return slot.address.id_high != 0 ? slot.operand : insert_slot(address).operand;
  }

  void take_updates(Bytes& batch) override {
    Bytes operand;
    for (const std::size_t index : used_indices_) {
      operand.clear();
      Encoder(operand).write(slots_[index].operand);
      append_deferred_update(batch, slots_[index].address, get_type_id<Kind>(), operand);
      slots_[index] = {};
    }
    used_indices_.clear();
  }

 private:
  struct Slot {
    ObjectAddress address;
    State operand{};
  };

  /// Returns the slot of `address`, or the empty slot where it belongs.
  Slot& find_slot(const ObjectAddress& address) {
    for (std::size_t index = address.id_low;; ++index) {
      Slot& slot = slots_[index & index_mask_];
      if (slot.address == address || slot.address.id_high == 0) [[likely]] {
        return slot;
      }
    }
  }

  [[gnu::noinline]] Slot& insert_slot(ObjectAddress address) {
    if (address.id_high == 0) {
      throw_object_error(CallStatus::null_reference);
    }
    if (used_indices_.size() * 4 > slots_.size()) {
      std::vector<Slot> old_slots = std::exchange(slots_, std::vector<Slot>(slots_.size() * 2));
      index_mask_ = slots_.size() - 1;
      for (std::size_t& index : used_indices_) {
        Slot& slot = find_slot(old_slots[index].address);
        slot = std::move(old_slots[index]);
        index = static_cast<std::size_t>(&slot - slots_.data());
      }
    }
    Slot& slot = find_slot(address);
    slot.address = address;
    used_indices_.push_back(static_cast<std::size_t>(&slot - slots_.data()));
    return slot;
  }

  std::vector<Slot> slots_ = std::vector<Slot>(4);
  std::size_t index_mask_ = 3;
  std::vector<std::size_t> used_indices_;
};

/// The bytes of the best value that a node knows for one record, padded with zeros.
using BoundCell = std::atomic<std::uint64_t>;

/// Which solutions of other workers a local copy of a record includes.
enum class RecordScope : std::uint8_t { committed, provisional };

class ConstantReader;
using ConstantDecoder = std::shared_ptr<const void> (*)(ConstantReader&);

/// Its address differs for each `Kind`.
template <typename Kind>
inline std::uint16_t type_tag = 0;  // NOLINT(*-avoid-non-const-global-variables): linkers merge constants.

/// For how long the entries of a cache stay visible.
enum class CacheLifetime : std::uint8_t {
  execution,  ///< Until the phase ends, a node leaves, or tasks are rolled back (R36).
  tables,     ///< Until set-up code destroys a Table, or the run ends (R281).
  process,
};

/// The outcome of a lookup in the pages that a node has of a Table.
enum class PageLookup : std::uint8_t {
  missing,
  found,
  repeated,  ///< The worker has recently found the same entry, so it is worth a slot in the faster cache.
};

/// What a node needs to create the store of a cache.
struct CacheLayout {
  CacheLifetime lifetime = CacheLifetime::execution;
  bool has_fixed_size = false;  ///< It then gets a WordStore, and otherwise a ByteStore.
  std::size_t key_word_count = 0;
  std::size_t value_word_count = 0;
  std::uint64_t max_bytes = 0;
  std::uint64_t memory_divisor = 1;  ///< It gets at most the available memory divided by this.
};

class ObjectAccess : public WorkerService, public CallExecutor {
 public:
  template <typename Kind, typename State>
  State& get_deferred_operand(const ObjectAddress& address) {
    using Buffer = TypedDeferredBuffer<Kind, State>;
    const std::size_t index = Buffer::buffer_index;
    if (index >= buffers_.size() || !buffers_[index]) [[unlikely]] {
      add_buffer(index, [] { return std::unique_ptr<DeferredBuffer>(std::make_unique<Buffer>()); });
    }
    // Relaxed: the reader is ordered after this store by the end of the batch of tasks.
    has_deferred_updates_.store(true, std::memory_order_relaxed);
    return static_cast<Buffer&>(*buffers_[index]).get_operand(address);
  }

  /// Returns the BoundCell, constant or CacheHandle of `address`, which `load` supplies once per phase.
  /// `load` returns an address that stays valid until the phase ends.
  template <typename Kind, typename Loader>
  [[gnu::always_inline]] const void* get_local_copy(const ObjectAddress& address, Loader load) {
    CacheLine& line = cache_[address.id_low % cache_line_count];
    // References of different types to one address must not share a copy.
    if (line.id_high != address.id_high || line.id_low != address.id_low || line.type != &type_tag<Kind>)
        [[unlikely]] {
      line = {.id_high = address.id_high, .id_low = address.id_low, .type = &type_tag<Kind>, .copy = load()};
    }
    return line.copy;
  }

  virtual const BoundCell* load_bound(ObjectAddress address, TypeId type, Bytes (*encode_empty_record)()) = 0;
  virtual Bytes get_cached_record(ObjectAddress address, RecordScope scope) = 0;
  /// Requires an earlier load_bound().
  virtual void propose_record(ObjectAddress address, TypeId type, BytesView record) = 0;
  virtual const void* load_constant(ObjectAddress address, TypeId type, std::uint32_t chunk_count,
                                    ConstantDecoder decode_constant) = 0;
  virtual const CacheHandle* load_cache(ObjectAddress address, const void* type,
                                        const CacheLayout& layout) = 0;
  /// A shortcut for a task's `read` of a table entry. Without it, start_call() gives the same result.
  virtual PageLookup find_paged_entry(const ObjectKey& /*key*/, TypeId /*type*/, Bytes& /*entry*/) {
    return PageLookup::missing;
  }

  Bytes take_deferred_updates() override;
  /// The confirmations of a derived class may belong to the running task, so they stay.
  std::optional<Bytes> take_completed_updates() override { return ObjectAccess::take_deferred_updates(); }
  [[nodiscard]] bool may_have_deferred_updates() const override {
    return has_deferred_updates_.load(std::memory_order_relaxed);
  }

 protected:
  /// Discards the deferred updates and the local copies.
  void clear_caches();

 private:
  static constexpr std::size_t cache_line_count = 64;

  struct CacheLine {
    std::uint64_t id_high = 0;
    std::uint32_t id_low = 0;
    const void* type = nullptr;  ///< Null in an unused line.
    const void* copy = nullptr;
  };

  void add_buffer(std::size_t index, std::unique_ptr<DeferredBuffer> (*make_buffer)());

  std::array<CacheLine, cache_line_count> cache_{};
  std::vector<std::unique_ptr<DeferredBuffer>> buffers_;
  std::atomic<bool> has_deferred_updates_ = false;
};

}  // namespace lifeline::detail
