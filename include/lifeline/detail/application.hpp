// The type-erased view that the protocol has of a user's program.
//
// A job is a sequence of phases. Each phase has an input, which every node receives, and starts from one root
// chunk, whose bytes are empty. It ends when no task remains. A plain search has one phase.
#pragma once

#include <cstdint>
#include <memory>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

struct Phase {
  std::uint64_t index = 0;
  SharedBytes input;  ///< Empty in phase 0.
};

/// Combines encoded partial results of one phase. Empty bytes encode the identity.
class ResultAccumulator {
 public:
  virtual ~ResultAccumulator() = default;
  virtual void merge(BytesView partial_result) = 0;
  [[nodiscard]] virtual Bytes encode_result() const = 0;
};

struct PhaseOutcome {
  bool is_final = true;
  /// The JSON text of the result document's `result` if `is_final`; otherwise the next phase's input.
  Bytes output;
};

/// Called on the network thread only.
class Application {
 public:
  virtual ~Application() = default;

  /// Receives the job's encoded problem, before any other call. Later calls repeat the same bytes.
  virtual void load_problem(BytesView problem) = 0;

  [[nodiscard]] virtual std::unique_ptr<ResultAccumulator> make_accumulator() const = 0;

  /// A pure function of a completed phase and its combined result.
  [[nodiscard]] virtual PhaseOutcome finish_phase(const Phase& phase, BytesView result) const = 0;
};

}  // namespace lifeline::detail
