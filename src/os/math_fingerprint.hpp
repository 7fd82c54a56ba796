#pragma once

#include <cstdint>

namespace lifeline::detail {

/// Hashes sample values of the functions of the mathematical library that the program uses. Their last bits
/// depend on the processor and on the library's version. Returns 0 if it uses none. Each takes about 1 ms.
std::uint64_t compute_math_fingerprint();

}  // namespace lifeline::detail
