// The form in which deferred updates travel. An `add` of a small integer takes 14 bytes instead of 56.
//
// The first byte is 2 if the batch updates a record, and otherwise 0. No plain batch starts so, since
// `id_high` is odd. Each update is then a length that holds 2 * stored_size + has_layout, its layout unless
// that is the previous update's, `id_high`, `id_low`, and the operand without its trailing zero bytes. A
// layout is the type, the home index and the operand's size.
#pragma once

#include "object_store/operation.hpp"

namespace lifeline::detail {

/// Packs a plain batch of `combine` operations.
Bytes pack_updates(BytesView batch);

/// False only if `batch` is packed, and neither updates a record nor confirms a task's update (R220). Reads
/// one byte.
bool may_hold_confirmation(BytesView batch);

/// Returns the plain form of `batch`, which may be plain already. Throws DecodeError.
Bytes unpack_updates(BytesView batch);

}  // namespace lifeline::detail
