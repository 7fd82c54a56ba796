#pragma once

#include "lifeline/detail/object_types.hpp"

namespace lifeline::detail {

/// Returns null unless `type` has a `combine` operation. Throws what the user's decoder throws.
std::unique_ptr<DecodedState> decode_state(TypeId type, BytesView state);

}  // namespace lifeline::detail
