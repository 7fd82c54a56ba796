// A process downloads the problem and the phase's input before its admission, if they are large. As a member
// without them, it would block waves, handovers and its own shards for the time of the transfer.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "membership/messages.hpp"

namespace lifeline::detail {

/// Returns the piece that a joiner with `received_sizes` needs next, or nothing if it may be admitted.
std::optional<InputPiece> find_next_input_piece(const JobDefinition& job, const View& view,
                                                const InputSizes& received_sizes);

/// Returns an acceptance without the inputs that are complete in `received_sizes`.
JoinAcceptance make_join_acceptance(const JobDefinition& job, const View& view,
                                    const InputSizes& received_sizes);

std::size_t count_input_bytes(const JoinAcceptance& acceptance);

/// The large inputs that a joiner has received.
class InputDownload {
 public:
  /// Adds the large inputs of an earlier membership, so that they are not downloaded again.
  void add_inputs(const JobDefinition& job, const View& view);

  /// Returns false, and ignores `piece`, unless it continues its input.
  bool add_piece(InputPiece piece);

  /// Restores the inputs that make_join_acceptance has omitted.
  void restore_inputs(JoinAcceptance& acceptance);

  [[nodiscard]] const InputSizes& get_received_sizes() const { return received_sizes_; }

 private:
  InputSizes received_sizes_;
  std::map<std::string, std::vector<SharedBytes>> pieces_;  ///< Only one for a complete input.
};

}  // namespace lifeline::detail
