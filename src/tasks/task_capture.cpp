// The stored form of a task shard, in the notation of docs/snapshot-format.md.
//
// Each record after the channel records is a variant.
//
// - Tag 0: The count of started phases; totals.
// - Tag 1: Source shard (32; all ones for the shard's own result), a result fragment.
// - Tag 2: A sequence of deferred updates, plain or packed (bytes).
// - Tag 3: A list of chunks, a fragment of a result (bytes), whether it is the last fragment (8), and
//   deferred updates (bytes). These belong to an incomplete checkpoint, and never take effect.
// - Tag 4: A list of chunks.
// - Tag 5: In the first such record only, and so optionally: the latest grant, the size of its range,
//   optionally the size of an unanswered request, and the layout. Then a list of blocks of lines (bytes):
//   those of the range, of the request, and the rest.
// - Tag 6: A part of a large value: its hash and size; phase index, offset, bytes.
// - Tag 7: 1 + the index of the latest phase in which a task has called `finish`. Only since format 4.
//
// A payload to a task shard is a variant: 0 for a list of chunks, 1 for a result fragment, 2 for lines
// (bytes) that release 0.1 had in transit, 3 for a request and 4 for a grant of a range of the solution file.
//
// The elements of both have these fields:
//
// - Chunk: Origin, sequence number, the encoded bag (bytes; empty for a phase's root), priority. A bag whose
//   first byte is 3 continues with the rank (objective.hpp) of its bound. One whose first byte is 4 ends with
//   a partial result and its size (64). With `--instances`, a header (instance_bag.cpp) precedes each bag,
//   and the result has a part for each instance (instance_results.hpp).
// - Deferred update: Object id (64 and 32), home index (32), group, type id, 0, opcode (32), the operand's
//   size (32), the operand.
// - Result fragment: Phase index, fragment index, whether it is the last (8), at most 256 KiB of the encoded
//   result (bytes).
// - Digest: Size, line count and sum of line hashes.
// - Request: Optionally a receipt, which is a run (32) and the digest of the range written in it; the size of
//   the next range.
// - Grant: The run that may write (32); the offset; the least size of the file; whether it renews the current
//   range (8).
// - Layout, empty except in the root shard: The run whose partial file it describes (32); the bytes assigned;
//   the least size of the file; optionally the digest of the written ranges; a map from shard (32) to the
//   offset and size of its unwritten range; a list of: shard (32), unanswered request.
//
// A partial result starts with its kind (8): 0 for a `Result`, 1 for the outcome of set-up code, and 4 for a
// sequence of partial results (bytes) that their node had not yet combined. Those can also have the other
// kinds of result_encoding.hpp.
#include "tasks/task_capture.hpp"

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

std::optional<SplicedBytes> TaskCapture::read_piece() {
  if (result_) {
    const std::optional<SharedBytes> result = result_();
    check_invariant(result.has_value(), "a capture is read only once it is ready");
    const ResultFragment fragment =
        make_result_fragment(phase_index_, result.value_or(SharedBytes()), fragment_count_++);
    if (fragment.is_last) {
      result_ = {};
    }
    return encode(TaskPiece(ReceivedFragment{.fragment = fragment}));
  }
  if (pieces_.empty()) {
    const std::optional<ValuePart> part = values_.read_part();
    return part ? std::optional(encode(TaskPiece(*part))) : std::nullopt;
  }
  SplicedBytes piece = encode_spliced(pieces_.front());
  pieces_.pop_front();
  return piece;
}

}  // namespace lifeline::detail
