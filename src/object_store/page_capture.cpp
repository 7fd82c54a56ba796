#include "object_store/page_capture.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

/// Starts each piece. No group, session id or phase index has this number.
constexpr std::uint64_t page_piece_tag = UINT64_MAX - 4;

/// A full page without long states has about this size.
constexpr std::size_t max_page_bytes = std::size_t{24} << 10U;

class PageCapture final : public CopyableCapture<PageCapture> {
 public:
  explicit PageCapture(std::shared_ptr<const GroupTables> tables)
      : tables_(std::move(tables)), table_(tables_->begin()) {}

  std::optional<SplicedBytes> read_piece() override {
    if (table_ == tables_->end()) {
      return std::nullopt;
    }
    Bytes piece = encode(page_piece_tag);
    piece.reserve(
        std::min<std::uint64_t>(table_->second.get_size().memory_bytes, piece_bytes + max_page_bytes));
    while (table_ != tables_->end() && piece.size() < piece_bytes) {
      append_page(piece);
    }
    return piece;
  }

 private:
  void append_page(Bytes& piece) {
    const auto& [group, table] = *table_;
    const auto [page, range] = table.get_page(next_id_.value_or(table.get_range().first));
    Encoder encoder(piece);
    encoder.write(std::pair(group, range));
    page.has_long_states() ? encoder.write(ObjectPage()) : encoder.write(page);
    next_id_ = range.get_last() + 1;
    if (range.get_last() == table.get_range().get_last()) {
      next_id_.reset();
      ++table_;
    }
  }

  std::shared_ptr<const GroupTables> tables_;
  GroupTables::const_iterator table_;
  std::optional<std::uint64_t> next_id_;  ///< Absent before the first page of `table_`.
};

}  // namespace

std::unique_ptr<StateCapture> capture_pages(std::shared_ptr<const GroupTables> tables) {
  return std::make_unique<PageCapture>(std::move(tables));
}

bool is_page_piece(BytesView piece) {
  return piece.starts_with(encode(page_piece_tag));
}

void visit_captured_pages(BytesView piece,
                          const std::function<void(std::uint64_t group, HashRange, ObjectPage)>& visit) {
  for (Decoder decoder(piece.substr(sizeof(page_piece_tag))); !decoder.get_remainder().empty();) {
    const auto [group, range] = decoder.read<std::pair<std::uint64_t, HashRange>>();
    visit(group, range, decoder.read<ObjectPage>());
  }
}

}  // namespace lifeline::detail
