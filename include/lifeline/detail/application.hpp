// The type-erased view that the protocol has of a user's program.
//
// A job is a sequence of phases. Each phase has an input, and starts from one root
// chunk, whose bytes are empty. It ends when no task remains. A plain search has one phase.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "lifeline/detail/bound_rank.hpp"
#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

struct Phase {
  std::uint64_t index = 0;
  SharedBytes input;  ///< Empty in phase 0.
  /// Set by a node's workers, from 1. It increases with every phase, and with every rollback of their tasks.
  std::uint64_t execution_number = 0;
};

/// Returns nothing while another thread computes the value, and from then on the value at every call.
/// Rethrows an exception of the computation. The network thread polls it instead of waiting.
template <typename Value>
using PendingValue = std::function<std::optional<Value>()>;

template <typename Value>
PendingValue<Value> make_ready_value(Value value) {
  return [value = std::move(value)] { return std::optional(value); };
}

inline SharedBytes join_fragments(std::vector<SharedBytes> fragments) {
  return fragments.size() == 1 ? std::move(fragments.front())
                               : SharedBytes(concatenate_bytes(std::move(fragments)));
}

/// Combines encoded partial results of one phase. Empty bytes encode the identity.
class ResultAccumulator {
 public:
  virtual ~ResultAccumulator() = default;
  virtual void merge(BytesView partial_result) = 0;
  [[nodiscard]] virtual Bytes encode_result() const = 0;

  /// Merges the concatenation of `fragments`.
  virtual void merge_fragments(std::vector<SharedBytes> fragments) {
    merge(join_fragments(std::move(fragments)).get_view());
  }

  /// Like merge_fragments() for each element of `batch`.
  virtual void merge_batch(std::vector<std::vector<SharedBytes>> batch) {
    for (std::vector<SharedBytes>& fragments : batch) {
      merge_fragments(std::move(fragments));
    }
  }

  /// Returns the size of the largest merged result without its compression, or 0 if results have none.
  [[nodiscard]] virtual std::size_t get_expanded_size() const { return 0; }

  /// Whether so many merges are waiting that no further large one should be added.
  [[nodiscard]] virtual bool is_congested() const { return false; }

  /// Encodes the merges so far. The returned function may outlive the accumulator.
  [[nodiscard]] virtual PendingValue<SharedBytes> start_encoding() const {
    return make_ready_value(SharedBytes(encode_result()));
  }
};

struct PhaseOutcome {
  bool is_final = true;
  /// The JSON text of the result document's `result` if `is_final`; otherwise the next phase's input.
  SharedBytes output;
};

/// A solution from outside, as an operand for the record `incumbent`.
struct Proposal {
  std::uint64_t type_id = 0;
  Bytes record{};
  std::string value{};  ///< JSON.
};

/// Describes an unfinished optimization. All functions are thread-safe, and run user code.
class ProgressReporter {
 public:
  virtual ~ProgressReporter() = default;

  /// Combines partial results and the state of the record `incumbent`, each of which may be empty. Drops the
  /// worst solutions as far as they exceed `max_size` bytes, and keeps the best value among those.
  [[nodiscard]] virtual Bytes abridge_results(const std::vector<SharedBytes>& results, BytesView incumbent,
                                              std::size_t max_size) const = 0;

  /// `result` is from abridge_results().
  [[nodiscard]] virtual SearchProgress report_progress(const Phase& phase, BytesView result,
                                                       ProgressBounds bounds) const = 0;

  /// Evaluates the witness in `json_text`. Throws InputError unless the search can use it. Takes no lock.
  [[nodiscard]] virtual Proposal evaluate_proposal(std::string_view /*json_text*/) const { return {}; }
};

/// Called on the network thread only.
class Application {
 public:
  virtual ~Application() = default;

  /// Receives the job's encoded problem, before any other call. Later calls repeat the same bytes.
  virtual void load_problem(BytesView problem) = 0;

  /// Returns the hash of what this process has derived from the problem. Empty unless `make_search` has
  /// returned.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_search_fingerprint() const { return std::nullopt; }

  [[nodiscard]] virtual std::unique_ptr<ResultAccumulator> make_accumulator() const = 0;

  /// False if the phase consists of one task, and finish_phase() does not read its input. Only the node that
  /// runs the task then receives the input.
  [[nodiscard]] virtual bool is_input_shared(std::uint64_t /*phase_index*/) const { return true; }

  /// True if the phase consists of one task whose result is not the identity. That result then shows that the
  /// phase is complete.
  [[nodiscard]] virtual bool has_single_task(std::uint64_t phase_index) const {
    return !is_input_shared(phase_index);
  }

  /// Returns null unless the search is an optimization whose chunks have bounds.
  [[nodiscard]] virtual std::shared_ptr<const ProgressReporter> find_progress_reporter() const {
    return nullptr;
  }

  /// A pure function of a completed phase and its combined result.
  [[nodiscard]] virtual PhaseOutcome finish_phase(const Phase& phase, BytesView result) const = 0;

  /// Like finish_phase(), but may use another thread.
  [[nodiscard]] virtual PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                         const SharedBytes& result) const {
    return make_ready_value(finish_phase(phase, result.get_view()));
  }

  /// Like start_finishing_phase() for the combination of `parts`, of which there is at least one. An
  /// implementation can save merging and encoding them.
  [[nodiscard]] virtual PendingValue<PhaseOutcome> start_finishing_parts(
      const Phase& phase, std::vector<SharedBytes> parts) const {
    const std::unique_ptr<ResultAccumulator> accumulator = make_accumulator();
    for (SharedBytes& part : parts) {
      accumulator->merge_fragments({std::move(part)});
    }
    return start_finishing_phase(phase, SharedBytes(accumulator->encode_result()));
  }
};

}  // namespace lifeline::detail
