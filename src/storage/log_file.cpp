// The client log and its index, in the notation of docs/snapshot-format.md.
//
// `log-K-ID-SEQUENCE` is a size, `H(that size)`, and a record file without a trailer. A name is K, ID (32)
// and SEQUENCE (32).
//
// - Record 1: The file's name; that of its writer's previous file, or zeros.
// - One for each sync: A sequence of: shard (32), the request's number in that shard, the first snapshot that
//   covers it, the first snapshot over which it can be replayed, the snapshot that its reply requires, and
//   the request (shard_log.hpp) (bytes).
//
// The writer overwrites and syncs the size before a group's replies leave. A bad record before that offset is
// damage, and one after it is a torn write that served no reply. A size with a wrong hash is damage too,
// since it lies in one sector and cannot tear. Several files can hold the same request.
//
// A request is: the session id; the client's id; the first batch whose reply the client still needs; whether
// it is a batch (8), and if so the count of executed operations (32), whether others remain (8) and whether
// the session keeps the last result (8); the list of operations that failed their trial (32 each); the hash
// of the results; the operations (bytes); unless release 0.4.0 wrote it, the number up to which the shard's
// requests were durable. The batches of a session have consecutive numbers.
//
// `log-index` has entries of 32 bytes: a kind, a name, and `H(both)`. The first has kind 0 and a name of
// zeros. Entry number ID has kind 1 and names the latest log of node ID, or is all zeros.
#include "storage/log_file.hpp"

#include <fcntl.h>

#include "lifeline/detail/codec.hpp"
#include "storage/section_reader.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t size_field_size = 2 * sizeof(std::uint64_t);

Bytes encode_size_field(std::uint64_t size) {
  return encode(size, hash_bytes(encode(size)));
}

std::optional<std::uint64_t> decode_size_field(BytesView field) {
  const auto size = Decoder(field).read<std::uint64_t>();
  return field == encode_size_field(size) ? std::optional(size) : std::nullopt;
}

void visit_group(BytesView group, std::uint64_t end_offset, const LogRecordVisitor& visit_record) {
  Decoder decoder(group);
  while (const std::size_t remaining_size = decoder.get_remainder().size()) {
    const auto record = decoder.read<ClientLogRecord>();
    visit_record(record, end_offset - remaining_size, remaining_size - decoder.get_remainder().size());
  }
}

}  // namespace

LogFileWriter::LogFileWriter(const fs::path& run_path, const LogFileName& name,
                             const LogFileName& previous_name)
    : file_(run_path / format_log_file_name(name), O_WRONLY | O_CREAT | O_EXCL),
      unwritten_header_(encode_size_field(0) + encoder_.encode_header()) {
  const Bytes names = encode(name, previous_name);
  unwritten_header_ += encoder_.encode_record_prefix(names) + names;
}

void LogFileWriter::append_group(std::span<const ClientLogRecord> records) {
  Bytes group;
  Encoder encoder(group);
  for (const ClientLogRecord& record : records) {
    encoder.write(record);
  }
  const Bytes prefix = std::exchange(unwritten_header_, {}) + encoder_.encode_record_prefix(group);
  file_.write_parts(size_, std::array<BytesView, 2>{prefix, group});
  file_.sync_data();  // The client cache of BeeGFS ignores O_DSYNC.
  size_ += prefix.size() + group.size();
}

void LogFileWriter::confirm_size() const {
  file_.write_range(0, encode_size_field(size_));
  file_.sync_data();
}

LogFileSummary scan_log_file(const fs::path& run_path, const LogFileName& name, std::uint64_t max_size,
                             const LogRecordVisitor& visit_record) {
  SectionReader reader(run_path / format_log_file_name(name), 0, max_size);
  LogFileSummary summary;
  try {
    summary.confirmed_size = decode_size_field(reader.read_bytes(size_field_size));
    RecordDecoder decoder([&reader](std::uint64_t size) { return reader.read_bytes(size); });
    const auto names = decode<std::pair<LogFileName, LogFileName>>(decoder.read_record().value_or(""));
    if (names.first != name) {
      return summary;
    }
    summary.previous_name = names.second;
    while (const std::optional<BytesView> group = decoder.read_record()) {
      visit_group(*group, reader.get_offset(), visit_record);
      summary.intact_size = reader.get_offset();
    }
  } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch): a log has no trailer.
  }
  return summary;
}

}  // namespace lifeline::detail
