// The search kernels. One binary contains all of them, and each node selects one for its processor.
#pragma once

#include <cstdint>

#include "frame_stack.hpp"
#include "tree.hpp"

namespace uts {

/// In order of increasing vector width. `scalar` is portable.
enum class Kernel : std::uint8_t { scalar, avx2, avx512 };

/// Returns the widest kernel that this processor supports, up to `widest_kernel`.
Kernel select_kernel(Kernel widest_kernel);

/// Hashes one child of each of the top frames of the nonempty `stack`, adds those children to `statistics`,
/// and pushes a frame for each one that has children. Takes about a microsecond. The processor must support
/// `kernel`.
void expand_frames(Kernel kernel, const Tree& tree, FrameStack& stack, TreeStatistics& statistics);

}  // namespace uts
