#include "membership/input_download.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace lifeline::detail {
namespace {

/// An input of at most this size is sent with the acceptance.
constexpr std::size_t max_piece_size = std::size_t{1} << 20U;

/// Pieces double from this size, so that the joiner has measured the link before a large one can time out.
constexpr std::size_t min_piece_size = std::size_t{16} << 10U;

/// A joiner that has begun this many inputs receives a further one with its acceptance. Otherwise phases that
/// are shorter than the download would never let it join.
constexpr std::size_t max_downloaded_input_count = 4;

/// Returns the key and the address of the problem, and of the inputs of the current phase and of the phase
/// of a running snapshot. The last two keys may be equal.
auto list_inputs(auto& job, auto& view) {
  const auto describe_phase = [&view](auto& phase) {
    return std::pair(fmt::format("phase {} of run {}", phase.index, to_number(view.run_id)), &phase.input);
  };
  std::vector inputs{std::pair(fmt::format("problem {}", job.fingerprints.problem), &job.problem),
                     describe_phase(view.phase)};
  if (view.recovery.has_running_snapshot()) {
    inputs.push_back(describe_phase(view.snapshot_origin.phase));
  }
  return inputs;
}

std::uint64_t get_received_size(const InputSizes& received_sizes, const std::string& key) {
  const auto entry = received_sizes.find(key);
  return entry == received_sizes.end() ? 0 : entry->second;
}

}  // namespace

std::optional<InputPiece> find_next_input_piece(const JobDefinition& job, const View& view,
                                                const InputSizes& received_sizes) {
  for (const auto& [key, input] : list_inputs(job, view)) {
    const std::uint64_t offset = get_received_size(received_sizes, key);
    if (input->size() > max_piece_size && offset < input->size() &&
        (offset > 0 || received_sizes.size() < max_downloaded_input_count)) {
      const auto piece_size = std::clamp<std::size_t>(offset, min_piece_size, max_piece_size);
      return InputPiece{.key = key,
                        .input_size = input->size(),
                        .offset = offset,
                        .bytes = SharedBytes::retain_range(input->get_view().substr(offset, piece_size))};
    }
  }
  return std::nullopt;
}

JoinAcceptance make_join_acceptance(const JobDefinition& job, const View& view,
                                    const InputSizes& received_sizes) {
  JoinAcceptance acceptance{.job = job, .view = view};
  for (const auto& [key, input] : list_inputs(acceptance.job, acceptance.view)) {
    if (get_received_size(received_sizes, key) == input->size()) {
      *input = {};
    }
  }
  return acceptance;
}

std::size_t count_input_bytes(const JoinAcceptance& acceptance) {
  std::size_t byte_count = 0;
  for (const auto& [key, input] : list_inputs(acceptance.job, acceptance.view)) {
    byte_count += input->size();
  }
  return byte_count;
}

void InputDownload::add_inputs(const JobDefinition& job, const View& view) {
  for (const auto& [key, input] : list_inputs(job, view)) {
    if (input->size() > max_piece_size) {
      add_piece({.key = key, .input_size = input->size(), .bytes = *input});
    }
  }
}

bool InputDownload::add_piece(InputPiece piece) {
  if (piece.offset != get_received_size(received_sizes_, piece.key)) {
    return false;
  }
  received_sizes_[piece.key] += piece.bytes.size();
  std::vector<SharedBytes>& pieces = pieces_[piece.key];
  pieces.push_back(std::move(piece.bytes));
  if (received_sizes_[piece.key] == piece.input_size && pieces.size() > 1) {
    pieces = {SharedBytes(concatenate_bytes(std::exchange(pieces, {})))};
  }
  return true;
}

void InputDownload::restore_inputs(JoinAcceptance& acceptance) {
  for (const auto& [key, input] : list_inputs(acceptance.job, acceptance.view)) {
    if (const auto entry = pieces_.find(key); entry != pieces_.end() && input->empty()) {
      *input = entry->second.front();
    }
  }
}

}  // namespace lifeline::detail
