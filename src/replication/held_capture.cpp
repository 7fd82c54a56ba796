#include "replication/held_capture.hpp"

namespace lifeline::detail {
namespace {

class EncodedCapture final : public CopyableCapture<EncodedCapture> {
 public:
  explicit EncodedCapture(std::vector<SharedBytes> pieces) : pieces_(std::move(pieces)) {}

  std::optional<SplicedBytes> read_piece() override {
    if (next_index_ == pieces_.size()) {
      return std::nullopt;
    }
    return std::exchange(pieces_[next_index_++], {});
  }

 private:
  std::vector<SharedBytes> pieces_;
  std::size_t next_index_ = 0;
};

}  // namespace

std::unique_ptr<StateCapture> make_encoded_capture(std::vector<SharedBytes> pieces) {
  return std::make_unique<EncodedCapture>(std::move(pieces));
}

}  // namespace lifeline::detail
