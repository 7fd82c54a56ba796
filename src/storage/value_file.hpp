#pragma once

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {

/// Decodes a record file with one record. Returns nothing if it is missing or damaged.
template <typename Value>
std::optional<Value> read_value_file(const std::filesystem::path& path) {
  const std::string contents = read_shared_file(path).value_or("");
  try {
    const RecordFile file = decode_record_file(contents);
    return file.records.size() == 1 ? std::optional(decode<Value>(file.records.front())) : std::nullopt;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace lifeline::detail
