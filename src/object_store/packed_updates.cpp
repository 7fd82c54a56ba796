#include "object_store/packed_updates.hpp"

#include "lifeline/detail/object_access.hpp"
#include "object_store/provisional_update.hpp"

namespace lifeline::detail {
namespace {

constexpr char packed_marker = 0;
constexpr char confirmation_marker = 2;

struct UpdateLayout {
  TypeId type = 0;
  std::uint32_t home_index = 0;
  std::uint32_t operand_size = 0;

  friend bool operator==(const UpdateLayout&, const UpdateLayout&) = default;
};

bool confirms_updates(BytesView operations) {
  bool has_confirmation = false;
  visit_operations(operations, [&](const Operation& operation) {
    has_confirmation |= operation.opcode == Opcode::confirm_updates;
  });
  return has_confirmation;
}

}  // namespace

Bytes pack_updates(BytesView batch) {
  Bytes packed(1, packed_marker);
  Encoder encoder(packed);
  UpdateLayout previous_layout;
  visit_operations(batch, [&](const Operation& update) {
    const ObjectAddress& address = update.key.address;
    const UpdateLayout layout{update.type, address.home_index, update.argument_size};
    const bool has_layout = std::exchange(previous_layout, layout) != layout;
    const std::size_t stored_size = update.argument.find_last_not_of('\0') + 1;
    encoder.write_length((2 * stored_size) + (has_layout ? 1 : 0));
    if (has_layout) {
      encoder.write(layout);
      packed.front() = is_record_type(update.type) ? confirmation_marker : packed.front();
    }
    if (update.type == operation_batch_type && confirms_updates(update.argument)) {
      packed.front() = confirmation_marker;
    }
    encoder.write(address.id_high);
    encoder.write(address.id_low);
    packed.append(update.argument.substr(0, stored_size));
  });
  return packed;
}

bool may_hold_confirmation(BytesView batch) {
  return !batch.starts_with(packed_marker);
}

Bytes unpack_updates(BytesView batch) {
  if (!batch.starts_with(packed_marker) && !batch.starts_with(confirmation_marker)) {
    return Bytes(batch);
  }
  Bytes plain;
  Bytes operand;
  UpdateLayout layout;
  for (Decoder decoder(batch.substr(1)); !decoder.get_remainder().empty();) {
    const std::uint64_t length = decoder.read_length();
    if (length % 2 == 1) {
      decoder.read_into(layout);
    }
    if (length / 2 > layout.operand_size) {
      throw DecodeError("a packed update has more bytes than its operand_size");
    }
    const ObjectAddress address{.id_high = decoder.read<std::uint64_t>(),
                                .id_low = decoder.read<std::uint32_t>(),
                                .home_index = layout.home_index};
    operand = decoder.read_raw(length / 2);
    operand.resize(layout.operand_size);
    append_deferred_update(plain, address, layout.type, operand);
  }
  return plain;
}

}  // namespace lifeline::detail
