// R23: a view names a large round or result only after the root shard has committed it. The value then
// survives handovers, crashes and restarts like any other state of a shard.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replication/shard_machine.hpp"
#include "values/value_store.hpp"

namespace lifeline::detail {

/// Whole pieces of an output of a phase. In a command and in a capture, the parts of a value are in order.
struct ValuePart {
  ValueId id;
  std::uint64_t phase_index = 0;
  std::uint64_t offset = 0;
  BytesView bytes;
};

/// Adds `part`, and releases the values that no view from phase `phase_index` on can name.
struct ValueCommand {
  std::uint64_t phase_index = 0;
  std::optional<ValueId> input;  ///< Of that phase.
  std::optional<ValuePart> part;
};

/// The part of the root shard's state that holds the input of the current phase, and the candidates for its
/// output. Two coordinators can compute different encodings of the output, and consensus may choose either.
class CommittedValues {
 public:
  explicit CommittedValues(std::shared_ptr<ValueStore> store) : store_(std::move(store)) {}

  void apply_command(const ValueCommand& command);

  /// Whether apply_command() would release a value.
  [[nodiscard]] bool has_obsolete_value(const ValueCommand& command) const;

  /// Returns the size of the prefix of `id` that the shard holds.
  [[nodiscard]] std::uint64_t get_stored_size(const ValueId& id) const;

  /// Whether the shard holds all of `id`, and keeps it as an output of phase `phase_index`.
  [[nodiscard]] bool has_output(const ValueId& id, std::uint64_t phase_index) const;

  /// Captures the values, as parts of at most `piece_bytes` for add_part(). A copy reads independently.
  class Reader;
  [[nodiscard]] Reader make_reader() const;
  void add_part(const ValuePart& part);

 private:
  struct Entry {
    Value value;  ///< Its buffer is shared with downloads, so it may be ahead of `stored_size`.
    std::uint64_t phase_index = 0;
    std::uint64_t stored_size = 0;
  };

  static bool is_obsolete(const ValueId& id, const Entry& entry, const ValueCommand& command);

  std::shared_ptr<ValueStore> store_;
  std::map<ValueId, Entry> entries_;
};

class CommittedValues::Reader {
 public:
  explicit Reader(std::map<ValueId, Entry> entries) : entries_(std::move(entries)) {}

  /// The bytes of the part are valid until the next call, or until its value grows.
  std::optional<ValuePart> read_part();

 private:
  std::map<ValueId, Entry> entries_;
  std::uint64_t offset_ = 0;  ///< In the first entry.
};

}  // namespace lifeline::detail
