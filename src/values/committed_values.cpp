#include "values/committed_values.hpp"

#include <algorithm>

#include "wire/invariant.hpp"

namespace lifeline::detail {

static_assert(piece_bytes % value_piece_size == 0);

bool CommittedValues::is_obsolete(const ValueId& id, const Entry& entry, const ValueCommand& command) {
  // An incomplete value was never confirmed to a coordinator.
  const bool is_abandoned = entry.stored_size < id.size && command.part && command.part->id != id;
  return id != command.input && (entry.phase_index < command.phase_index || is_abandoned);
}

bool CommittedValues::has_obsolete_value(const ValueCommand& command) const {
  return std::ranges::any_of(
      entries_, [&](const auto& entry) { return is_obsolete(entry.first, entry.second, command); });
}

void CommittedValues::apply_command(const ValueCommand& command) {
  if (command.part) {
    add_part(*command.part);
  }
  std::erase_if(entries_, [&](const auto& entry) { return is_obsolete(entry.first, entry.second, command); });
}

void CommittedValues::add_part(const ValuePart& part) {
  Entry& entry = entries_[part.id];
  check_invariant(part.offset == entry.stored_size, "the parts of a committed value are in order");
  entry.value = store_->open_value({.id = part.id});
  entry.value.get_buffer()->write_pieces(part.offset, part.bytes);
  entry.stored_size += part.bytes.size();
  entry.phase_index = std::max(entry.phase_index, part.phase_index);
}

std::uint64_t CommittedValues::get_stored_size(const ValueId& id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? 0 : entry->second.stored_size;
}

bool CommittedValues::has_output(const ValueId& id, std::uint64_t phase_index) const {
  return get_stored_size(id) == id.size && entries_.at(id).phase_index >= phase_index;
}

CommittedValues::Reader CommittedValues::make_reader() const {
  return Reader(entries_);
}

std::optional<ValuePart> CommittedValues::Reader::read_part() {
  if (!entries_.empty() && offset_ == entries_.begin()->second.stored_size) {
    entries_.erase(entries_.begin());
    offset_ = 0;
  }
  if (entries_.empty()) {
    return std::nullopt;
  }
  const auto& [id, entry] = *entries_.begin();
  const BytesView stored = entry.value.get_buffer()->get_prefix().substr(0, entry.stored_size);
  const ValuePart part{.id = id,
                       .phase_index = entry.phase_index,
                       .offset = offset_,
                       .bytes = stored.substr(offset_, piece_bytes)};
  offset_ += part.bytes.size();
  return part;
}

}  // namespace lifeline::detail
