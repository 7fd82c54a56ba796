#include "tasks/task_capture.hpp"

#include "lifeline/detail/codec.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

std::optional<Bytes> TaskCapture::read_piece() {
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
  Bytes piece = encode(pieces_.front());
  pieces_.pop_front();
  return piece;
}

}  // namespace lifeline::detail
