#include "lifeline/detail/text_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "lifeline/arguments.hpp"

namespace lifeline::detail {

std::string_view decode_text_file(std::string_view contents) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 5> compression_signatures{
      {{"\x1F\x8B", "gzip"},
       {"BZh", "bzip2"},
       {"\xFD\x37zXZ", "xz"},
       {"\x28\xB5\x2F\xFD", "zstd"},
       {"PK\x03\x04", "zip"}}};
  for (const auto& [signature, name] : compression_signatures) {
    if (contents.starts_with(signature)) {
      throw InputError(fmt::format("line 1: the file is compressed with {}; decompress it first", name));
    }
  }
  if (contents.starts_with("\xFF\xFE") || contents.starts_with("\xFE\xFF") ||
      contents.substr(0, 2).find('\0') != std::string_view::npos) {
    throw InputError("line 1: the file is encoded in UTF-16 or UTF-32; save it as UTF-8");
  }
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  return contents.substr(contents.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
}

std::string_view take_line(std::string_view& text) {
  const auto is_line_end = [](char character) { return character == '\n' || character == '\r'; };
  const std::string_view line(text.begin(), std::ranges::find_if(text, is_line_end));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
  return line;
}

}  // namespace lifeline::detail
