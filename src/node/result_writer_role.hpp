#pragma once

#include <optional>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// What the owner of a node does about the outcome of a job that has ended.
struct ResultWriterRole {
  enum class Kind : std::uint8_t {
    wait,     ///< Another node is storing it, or the result is in transit.
    store,    ///< Unless the job directory has it by now.
    observe,  ///< This process cannot see whether another one is storing it, and must not do so yet.
    lost,     ///< No reachable node has the result.
  };

  Kind kind = Kind::wait;
  std::optional<SharedBytes>
      text;  ///< The result, or the cause of another end. Present with `store`, and possibly with `observe`.
};

}  // namespace lifeline::detail
