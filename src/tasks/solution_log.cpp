#include "tasks/solution_log.hpp"

#include <utility>

#include "lifeline/detail/codec.hpp"
#include "tasks/task_payload.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

void SolutionLog::add_blocks(std::vector<SharedBytes> blocks) {
  for (SharedBytes& lines : blocks) {
    if (!lines.empty()) {
      size_ += lines.size();
      blocks_.push_back(std::move(lines));
    }
  }
}

void SolutionLog::apply_command(const SolutionCommand& command, ChannelWriter& channels) {
  if (command.request) {
    check_invariant(!exchange_.requested_size && command.request->size <= get_waiting_size(),
                    "a shard has one request at a time, for lines that it holds");
    exchange_.requested_size = command.request->size;
    channels.send_payload(root_shard, SharedBytes(encode(TaskPayload(*command.request))));
  }
  if (command.answer) {
    layout_.apply_answer(*command.answer, channels);
  }
}

void SolutionLog::receive_grant(const SolutionGrant& grant) {
  check_invariant(grant.is_renewal ? exchange_.range_size > 0 : exchange_.requested_size.has_value(),
                  "a grant renews a range or answers a request");
  if (!grant.is_renewal) {
    const std::uint64_t remaining_size = size_ - exchange_.range_size;
    for (; size_ > remaining_size; blocks_.pop_front()) {
      size_ -= blocks_.front().size();
    }
    check_invariant(size_ == remaining_size, "a range consists of whole blocks");
    exchange_.range_size = exchange_.requested_size.value_or(0);
  }
  exchange_.requested_size.reset();
  exchange_.grant = grant;
}

std::optional<SolutionWrite> SolutionLog::find_write(std::uint32_t run_number) const {
  if (exchange_.range_size == 0 || exchange_.requested_size || exchange_.grant.run_number != run_number) {
    return std::nullopt;
  }
  SolutionWrite write{.offset = exchange_.grant.offset, .min_file_size = exchange_.grant.min_file_size};
  for (std::uint64_t size = 0; size < exchange_.range_size; size += write.blocks.back().size()) {
    write.blocks.push_back(blocks_.at(write.blocks.size()));
  }
  return write;
}

std::vector<SolutionLog::Piece> SolutionLog::list_pieces() const {
  std::vector<Piece> pieces{{.header = SolutionHeader{.exchange = exchange_, .layout = layout_}}};
  std::size_t size = 0;
  for (const SharedBytes& block : blocks_) {
    if (size >= piece_bytes) {
      pieces.emplace_back();
      size = 0;
    }
    size += pieces.back().blocks.emplace_back(block).size();
  }
  return pieces;
}

void SolutionLog::restore_piece(Piece piece) {
  if (piece.header) {
    exchange_ = piece.header->exchange;
    layout_ = std::move(piece.header->layout);
  }
  add_blocks(std::move(piece.blocks));
}

}  // namespace lifeline::detail
