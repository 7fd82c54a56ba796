// The values of Call::set_up_step. Snapshots hold the records of these steps.
#pragma once

#include <cstdint>

#include "object_store/constant_references.hpp"
#include "object_store/operation.hpp"

namespace lifeline::detail {

// The leading bits give the kind of a step. Without them, a step is the number of a call among all calls, by
// which release 0.4.0 and earlier ones recorded it.
inline constexpr std::uint64_t call_step_base = std::uint64_t{0b010} << 61U;
inline constexpr std::uint64_t collector_step_base = std::uint64_t{0b100} << 61U;
inline constexpr std::uint64_t constant_agreement_step_base = std::uint64_t{0b101} << 61U;
inline constexpr std::uint64_t call_agreement_step_base = std::uint64_t{0b110} << 61U;

/// The step of a call of the user's code. Both numbers count from 1.
struct CallStep {
  static constexpr unsigned number_width = 31;
  static constexpr std::uint64_t number_mask = (std::uint64_t{1} << number_width) - 1;

  std::uint64_t sequence_number = 0;  ///< Among the calls with the same get_step_sequence().
  std::uint64_t call_number = 0;      ///< Among all calls.

  [[nodiscard]] std::uint64_t pack_numbers() const {
    return call_step_base | ((sequence_number & number_mask) << number_width) | (call_number & number_mask);
  }

  static std::optional<CallStep> unpack_numbers(std::uint64_t step) {
    return step >= call_step_base && step < collector_step_base
               ? std::optional(CallStep{(step >> number_width) & number_mask, step & number_mask})
               : std::nullopt;
  }
};

/// Each constant has its own sequence of steps, and all other objects share sequence 0. The encoding of a
/// value, and so the count of its chunks, may differ between processes, and must shift no other step.
inline std::uint64_t get_step_sequence(const OperationHeader& operation) {
  return operation.type == constant_chunk_type ? operation.key.group : 0;
}

std::uint64_t hash_set_up_step(const ObjectAddress& address, Opcode opcode, BytesView argument);

/// Returns what a repetition of `operation` must have in common with it. That excludes the argument if the
/// result is the value of the first execution.
inline std::uint64_t hash_repeated_step(const Operation& operation) {
  const bool returns_first_value =
      operation.opcode == Opcode::agree_on_value || operation.opcode == Opcode::get_or_insert;
  return hash_set_up_step(operation.key.address, operation.opcode,
                          returns_first_value ? BytesView() : operation.argument);
}

}  // namespace lifeline::detail
