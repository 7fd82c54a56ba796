#include "lifeline/detail/result_encoding.hpp"

#include <cstring>
#include <mutex>
#include <utility>

#include "lifeline/detail/application.hpp"
#include "lifeline/detail/codec.hpp"
#include "os/memory.hpp"
#include "wire/value_handle.hpp"

namespace lifeline::detail {
namespace {

bool is_compressed(BytesView result) {
  return result.starts_with(static_cast<char>(ResultKind::compressed));
}

/// Returns the offset of the first word from `offset` on for which being zero differs from `is_zero`, or else
/// of the incomplete word at the end.
std::size_t find_run_end(BytesView bytes, std::size_t offset, bool is_zero) {
  for (std::uint64_t word = 0; offset + sizeof(word) <= bytes.size(); offset += sizeof(word)) {
    std::memcpy(&word, &bytes[offset], sizeof(word));
    if ((word == 0) != is_zero) {
      break;
    }
  }
  return offset;
}

}  // namespace

void record_result_size(std::size_t size) {
  static std::once_flag flag;
  if (size >= min_huge_result_size) {
    std::call_once(flag, set_min_mapped_block_size, min_huge_result_size);
  }
}

std::unique_lock<std::mutex> lock_huge_merge(std::size_t size) {
  static auto* const mutex = new std::mutex();  // Never destroyed, since the pool's threads outlive `main`.
  record_result_size(size);
  return size >= min_huge_result_size ? std::unique_lock(*mutex) : std::unique_lock<std::mutex>();
}

Bytes compress_result(Bytes result) {
  record_result_size(result.size());
  const std::size_t max_size = result.size() / 2;
  Bytes output = encode(ResultKind::compressed);
  output.reserve(max_size);
  Encoder encoder(output);
  encoder.write_length(result.size());
  for (std::size_t offset = 0; offset < result.size();) {
    const std::size_t begin = find_run_end(result, offset, true);
    std::size_t end = find_run_end(result, begin, false);
    end = end == begin ? result.size() : end;
    if (output.size() + (end - begin) > max_size) {
      return result;
    }
    encoder.write_length(begin - std::exchange(offset, end));
    encoder.write(BytesView(result).substr(begin, end - begin));
  }
  return output;
}

SharedBytes expand_result(std::vector<SharedBytes> fragments) {
  SharedBytes input = join_fragments(std::move(fragments));
  if (!is_compressed(input.get_view())) {
    return input;
  }
  Decoder decoder(input.get_view().substr(1));
  const std::uint64_t size = decoder.read_length();
  if (size > max_value_size) {
    throw DecodeError("the size of a compressed result exceeds max_value_size");
  }
  Bytes output;
  output.reserve(size);
  while (output.size() < size) {
    const std::uint64_t zero_count = decoder.read_length();
    if (zero_count > size - output.size()) {
      throw DecodeError("a run of zeros exceeds the size of a compressed result");
    }
    output.append(zero_count, '\0').append(decoder.read<BytesView>());
  }
  decoder.check_end();
  return SharedBytes(std::move(output));
}

std::size_t count_expanded_bytes(const std::vector<SharedBytes>& fragments) {
  std::size_t size = 0;
  for (const SharedBytes& fragment : fragments) {
    size += fragment.size();
  }
  const BytesView prefix = fragments.empty() ? BytesView() : fragments.front().get_view();
  return is_compressed(prefix) ? count_expanded_bytes(prefix) : size;
}

std::size_t count_expanded_bytes(BytesView result) {
  return is_compressed(result) ? Decoder(result.substr(1)).read_length() : result.size();
}

}  // namespace lifeline::detail
