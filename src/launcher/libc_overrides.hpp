#pragma once

namespace lifeline::detail {

/// Does nothing. A call makes the linker load libc_overrides.cpp from its archive.
void link_libc_overrides();

}  // namespace lifeline::detail
