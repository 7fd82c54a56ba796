#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

/// A view of an object. `state` is valid until its table changes.
struct StoredObject {
  std::uint64_t id_high = 0;
  std::uint32_t id_low = 0;
  bool is_watched = false;
  TypeId type = 0;
  BytesView state;
};

/// A small hash table of packed records (journal/object-storage.md). A record takes 13 bytes and its state,
/// and 8 more if its type is not that of the page's first. Copies of a page share the long states.
class ObjectPage {
 public:
  /// A page with more objects should be split.
  static constexpr std::size_t full_object_count = 208;

  [[nodiscard]] std::optional<StoredObject> find_object(std::uint64_t id_high, std::uint32_t id_low) const;
  void prefetch_object(std::uint64_t id_high) const;

  /// Inserts or replaces. `object.state` may point into this page.
  void store_object(const StoredObject& object);
  void erase_object(std::uint64_t id_high, std::uint32_t id_low);

  /// Removes the objects whose `id_high` has `bit` set, and returns them.
  ObjectPage split_page(std::uint64_t bit);

  [[nodiscard]] std::size_t get_slot_count() const { return slots_.size(); }
  /// Returns nothing for an empty slot.
  [[nodiscard]] std::optional<StoredObject> read_slot(std::size_t index) const;

  template <typename Visitor>
  void visit_objects(const Visitor& visit) const {
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      if (const std::optional<StoredObject> object = read_slot(index)) {
        visit(*object);
      }
    }
  }

  /// The encoding is the page's memory, so it suits no stored format. Requires that has_long_states() is
  /// false.
  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);
  [[nodiscard]] bool has_long_states() const { return long_state_bytes_ > 0; }

  [[nodiscard]] std::size_t get_object_count() const { return object_count_; }
  [[nodiscard]] std::uint64_t get_state_bytes() const { return state_bytes_; }
  /// Includes the states.
  [[nodiscard]] std::uint64_t get_memory_bytes() const;

 private:
  using LongState = std::shared_ptr<char[]>;  // NOLINT(*-avoid-c-arrays)
  class Record;

  [[nodiscard]] const char* get_record_data(std::uint32_t slot) const;
  /// Returns the index of the slot with this id, or of the empty slot where it belongs.
  [[nodiscard]] std::size_t find_slot(std::uint64_t id_high, std::uint32_t id_low) const;
  void append_record(const StoredObject& object, LongState long_state);
  void release_record(std::uint32_t slot);
  /// Returns a page without garbage that holds the objects for which `id_high & mask` is `bits`.
  [[nodiscard]] ObjectPage copy_objects(std::size_t slot_count, std::uint64_t mask = 0,
                                        std::uint64_t bits = 0) const;

  /// Linear probing, over a power of two. A slot is 0, or holds 8 bits of `id_low` and 1 + a record's offset.
  std::vector<std::uint32_t> slots_ = std::vector<std::uint32_t>(4);
  std::vector<char> records_;
  std::vector<LongState> long_states_;
  TypeId common_type_ = 0;
  std::uint32_t object_count_ = 0;
  std::uint32_t garbage_bytes_ = 0;  ///< Of `records_`.
  std::uint64_t state_bytes_ = 0;
  std::uint64_t long_state_bytes_ = 0;
};

}  // namespace lifeline::detail
