#include "wire/error_text.hpp"

#include <fmt/format.h>

namespace lifeline::detail {
namespace {

constexpr std::size_t kept_size = std::size_t{64} << 10U;

/// Returns the start of the UTF-8 character that contains the byte at `offset`.
std::size_t find_character_start(std::string_view text, std::size_t offset) {
  const std::size_t min_offset = offset - 3;
  while (offset > min_offset && (static_cast<unsigned char>(text[offset]) & 0xC0U) == 0x80U) {
    --offset;
  }
  return offset;
}

}  // namespace

std::string shorten_error_text(std::string_view text) {
  constexpr std::size_t max_marker_size = 64;  // A shortened text is not shortened again.
  if (text.size() <= (2 * kept_size) + max_marker_size) {
    return std::string(text);
  }
  const std::size_t head_size = find_character_start(text, kept_size);
  const std::size_t tail_offset = find_character_start(text, text.size() - kept_size);
  return fmt::format("{} [{} bytes omitted] {}", text.substr(0, head_size), tail_offset - head_size,
                     text.substr(tail_offset));
}

}  // namespace lifeline::detail
