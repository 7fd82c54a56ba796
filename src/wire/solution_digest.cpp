#include "wire/solution_digest.hpp"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include "wire/hash.hpp"

namespace lifeline::detail {

struct SolutionHasher::PartialLine {
  PartialLine() { XXH3_64bits_reset(&state); }

  XXH3_state_t state{};
};

SolutionHasher::SolutionHasher() = default;
SolutionHasher::~SolutionHasher() = default;

void SolutionHasher::add_text(BytesView text) {
  digest_.size += text.size();
  for (std::size_t end = text.find('\n'); end != BytesView::npos; end = text.find('\n')) {
    const BytesView line = text.substr(0, end + 1);
    if (partial_line_) {
      XXH3_64bits_update(&partial_line_->state, line.data(), line.size());
      digest_.checksum += XXH3_64bits_digest(&partial_line_->state);
      partial_line_.reset();
    } else {
      digest_.checksum += hash_bytes(line);
    }
    ++digest_.line_count;
    text.remove_prefix(line.size());
  }
  if (!text.empty()) {
    if (!partial_line_) {
      partial_line_ = std::make_unique<PartialLine>();
    }
    XXH3_64bits_update(&partial_line_->state, text.data(), text.size());
  }
}

SolutionDigest compute_solution_digest(BytesView lines) {
  SolutionHasher hasher;
  hasher.add_text(lines);
  return hasher.get_digest();
}

}  // namespace lifeline::detail
