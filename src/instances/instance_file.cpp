#include "instances/instance_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "instances/instance_list.hpp"
#include "lifeline/arguments.hpp"
#include "lifeline/detail/codec.hpp"
#include "os/console.hpp"
#include "os/files.hpp"
#include "os/system.hpp"
#include "storage/job_stamp.hpp"
#include "storage/json_members.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {
namespace {

/// Each attempt but a few follows a batch of another writer.
constexpr unsigned max_attempt_count = 1000;

/// The first record of a batch file. The second one has the lines.
struct BatchHeader {
  std::uint64_t lineage = 0;
  std::optional<std::uint64_t> search_fingerprint;
  std::uint64_t offset = 0;
  std::string prefix_checksum;
};

InstanceIndex parse_line_index(std::string_view line) {
  const std::string_view first_member = line.substr(0, line.find(','));
  return parse_number<InstanceIndex>(first_member.substr(first_member.find(':') + 1), 0,
                                     max_instance_count - 1);
}

/// Each line includes its line break, if it has one.
void visit_lines(std::string_view text, const auto& visit_line) {
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    visit_line(line);
    text.remove_prefix(line.size());
  }
}

/// The number of tasks varies between two searches for the same result.
std::string_view get_outcome(std::string_view line) {
  line = line.substr(0, line.rfind('}'));
  const std::string_view text = line.substr(0, line.find_last_not_of("0123456789") + 1);
  return text.ends_with(R"(,"task_count":)") ? text : line;
}

/// A job whose job.json was lost has no invocation.
bool has_instances(const JobDirectory& directory, const Fingerprints& fingerprints) {
  if (const Invocation& invocation = fingerprints.invocation; !invocation.program.empty()) {
    return std::ranges::count(invocation.arguments, instances_argument_name, &Invocation::Argument::name) > 0;
  }
  const std::filesystem::path problem_path = directory.get_problem_path(fingerprints.problem);
  if (!try_read_status(problem_path)) {
    return false;
  }
  Bytes first_bytes(InstanceList().encode_list().size(), '\0');
  FileDescriptor(problem_path, O_RDONLY).read_range(0, first_bytes);
  return InstanceList::is_encoded_list(first_bytes);
}

}  // namespace

void InstanceFile::Prefix::add_lines(std::string_view lines) {
  size += lines.size();
  visit_lines(lines,
              [this](std::string_view line) { checksum = compute_fingerprint(checksum.append(line)); });
}

InstanceFile::InstanceFile(const JobDirectory& directory, JobId job_id,
                           std::optional<std::uint64_t> search_fingerprint)
    : lineage_(job_id.lineage),
      search_fingerprint_(search_fingerprint),
      path_(directory.get_path() / "instances.jsonl"),
      batch_directory_(directory.get_path() / "instance-batches") {}

bool InstanceFile::append_lines(std::string_view lines) {
  const std::vector<std::string_view> elements =
      lines.empty() ? std::vector<std::string_view>() : split_json_array(lines).value();
  bool has_new_lines = false;
  for (unsigned attempt_count = 0; attempt_count < max_attempt_count; ++attempt_count) {
    if (!apply_latest_batch()) {
      continue;
    }
    Batch batch{.prefix = verified_prefix_, .lines = {}};
    for (const std::string_view line : elements) {
      if (!has_line(line)) {
        batch.lines.append(line) += '\n';
      }
    }
    if (batch.lines.empty()) {
      return has_new_lines;
    }
    has_new_lines = true;
    create_batch(batch);
  }
  throw std::system_error(EBUSY, std::generic_category(), path_.string() + " keeps changing");
}

void InstanceFile::complete_file(const JobDirectory& directory, const ResultDocument& document) {
  const Fingerprints& fingerprints = document.fingerprints;
  try {
    if (document.state != RunState::finished || !has_instances(directory, fingerprints) ||
        holds_other_job(directory, fingerprints.job_id)) {
      return;
    }
    InstanceFile file(directory, fingerprints.job_id);
    const std::string_view lines =
        get_json_member(get_json_member(document.text, R"("result")"), R"("instances")");
    // A reader that has the file open gets every instance, also if the file is then replaced.
    bool has_changed = file.append_lines(lines);
    if (!file.has_outcomes(lines)) {  // A restart has repeated an instance, with another witness or build.
      file.create_batch({});
      has_changed = file.append_lines(lines);
    }
    if (has_changed) {
      file.create_batch({.prefix = file.verified_prefix_, .lines = {}});  // The last one may have all lines.
      file.append_lines("");
      sync_path(directory.get_path());
    }
  } catch (const std::runtime_error& error) {
    print_diagnostic(
        fmt::format("warning: instances.jsonl is incomplete: {}; the result has all lines, and the same "
                    "command stores them",
                    error.what()));
  }
}

bool InstanceFile::has_outcomes(std::string_view lines) const {
  const std::vector<std::string_view> elements = split_json_array(lines).value();
  bool has_all = true;
  visit_lines(read_range(0, verified_prefix_.size), [&](std::string_view line) {
    const InstanceIndex index = parse_line_index(line);
    has_all = has_all && index < elements.size() && get_outcome(line) == get_outcome(elements[index]);
  });
  return has_all;
}

void InstanceFile::delete_lines() const {
  remove_files(path_);
  for (const std::string& name : list_directory(batch_directory_)) {
    remove_files(batch_directory_ / name);
  }
}

bool InstanceFile::apply_latest_batch() {
  batch_count_ = read_batch_count();
  std::optional<Batch> batch = batch_count_ > 0 ? read_batch(batch_count_ - 1) : std::nullopt;
  if (batch) {
    delete_earlier_batches();
  } else {
    batch = read_plain_batches();
  }
  // Unlike a status, an open file has its current size on NFS.
  const std::uint64_t file_size = has_shared_file(path_) ? FileDescriptor(path_, O_RDONLY).read_size() : 0;
  if (batch && file_size == verified_prefix_.size) {
    Prefix end = batch->prefix;
    end.add_lines(batch->lines);
    if (end == verified_prefix_) {  // Otherwise each call would read the whole file again.
      return true;
    }
  }
  if (!batch || !load_prefix(batch->prefix, file_size)) {
    // If the cause is a later batch of another writer, the next number is taken or too low.
    create_batch({});
    return false;
  }
  if (file_size != batch->prefix.size + batch->lines.size() ||
      read_range(batch->prefix.size, batch->lines.size()) != batch->lines) {
    write_lines(batch->lines);
    return false;
  }
  verified_prefix_.add_lines(batch->lines);
  mark_lines_stored(batch->lines);
  return true;
}

std::optional<InstanceFile::Batch> InstanceFile::read_batch(std::uint64_t number) const {
  try {
    const std::string contents = read_file_if_present(get_batch_path(number)).value_or("");
    if (const std::vector<BytesView> records = decode_record_file(contents).records; records.size() == 2) {
      if (auto header = decode<BatchHeader>(records.front());
          header.lineage == lineage_ && (!search_fingerprint_ || !header.search_fingerprint ||
                                         header.search_fingerprint == search_fingerprint_)) {
        return Batch{.prefix = {.size = header.offset, .checksum = std::move(header.prefix_checksum)},
                     .lines = std::string(records.back())};
      }
    }
  } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch): the file starts again.
  }
  return std::nullopt;
}

/// Release 0.4.0 kept every batch, as plain lines. The file confirms them. Without batches, it must be empty.
std::optional<InstanceFile::Batch> InstanceFile::read_plain_batches() const {
  std::string lines;
  for (std::uint64_t number = 0; number < batch_count_; ++number) {
    const std::optional<std::string> contents = read_file_if_present(get_batch_path(number));
    if (!contents || !contents->starts_with('{') || !contents->ends_with('\n')) {
      return std::nullopt;
    }
    lines += *contents;
  }
  if (read_shared_file(path_).value_or("") != lines) {
    return std::nullopt;
  }
  Batch batch;
  batch.prefix.add_lines(lines);
  return batch;
}

bool InstanceFile::load_prefix(const Prefix& prefix, std::uint64_t file_size) {
  if (file_size < prefix.size) {
    return false;
  }
  if (prefix == verified_prefix_) {
    return true;
  }
  const std::string lines = read_range(0, prefix.size);
  Prefix actual_prefix;
  actual_prefix.add_lines(lines);
  if (actual_prefix != prefix) {
    return false;
  }
  verified_prefix_ = prefix;
  is_stored_.clear();
  mark_lines_stored(lines);
  return true;
}

std::string InstanceFile::read_range(std::uint64_t offset, std::uint64_t size) const {
  std::string bytes(size, '\0');
  if (size > 0) {
    const FileDescriptor file(path_, O_RDONLY);
    file.drop_cached_pages();
    file.read_range(offset, bytes);
  }
  return bytes;
}

/// The writer opens the file, or creates its replacement, before it confirms that its batch is the latest. So
/// a late write goes to a file with the same bytes or without a name, and a late rename finds no source.
void InstanceFile::write_lines(std::string_view lines) const {
  sync_path(batch_directory_);  // No crash of the machine may take back the batch of a visible line.
  // With O_DSYNC, the NFS client of Linux writes no bytes outside the range.
  const FileDescriptor file(path_, O_RDWR | O_CREAT | O_DSYNC);
  const struct stat status = file.read_status();
  if (read_batch_count() != batch_count_) {
    return;
  }
  // A copy of the job directory may share the file through a hard link.
  if (status.st_nlink == 1 && std::cmp_less_equal(status.st_size, verified_prefix_.size + lines.size())) {
    return file.write_range(verified_prefix_.size, lines);
  }
  const TemporaryFile replacement(get_batch_path(batch_count_ - 1));
  replacement.write_contents(read_range(0, verified_prefix_.size).append(lines), {.is_durable = true});
  if (read_batch_count() == batch_count_) {
    replacement.rename_to(path_);
  }
}

void InstanceFile::create_batch(const Batch& batch) const {
  if (batch_count_ == 0 && create_directory_exclusively(batch_directory_)) {
    sync_path(batch_directory_.parent_path());
  }
  const BatchHeader header{.lineage = lineage_,
                           .search_fingerprint = search_fingerprint_,
                           .offset = batch.prefix.size,
                           .prefix_checksum = batch.prefix.checksum};
  try {
    create_file_exclusively(get_batch_path(batch_count_), encode_record_file({encode(header), batch.lines}),
                            {.is_durable = true});
  } catch (const std::system_error& error) {
    // The writer of a later batch deletes the temporary file.
    if (!is_missing_file_error(error) || read_batch_count() == batch_count_) {
      throw;
    }
  }
}

/// Also deletes their temporary files, whose names have a dot before the number.
void InstanceFile::delete_earlier_batches() const {
  for (const std::string& name : list_directory(batch_directory_)) {
    std::uint64_t number = batch_count_;
    std::from_chars(name.data() + (name.starts_with('.') ? 1 : 0), name.data() + name.size(), number);
    if (number + 1 < batch_count_) {
      remove_files(batch_directory_ / name);
    }
  }
}

std::uint64_t InstanceFile::read_batch_count() const {
  const std::vector<std::uint64_t> numbers = list_numbered_entries(batch_directory_, "");
  return numbers.empty() ? 0 : std::ranges::max(numbers) + 1;
}

std::filesystem::path InstanceFile::get_batch_path(std::uint64_t number) const {
  return batch_directory_ / std::to_string(number);
}

void InstanceFile::mark_lines_stored(std::string_view lines) {
  visit_lines(lines, [this](std::string_view line) {
    const InstanceIndex index = parse_line_index(line);
    is_stored_.resize(std::max<std::size_t>(is_stored_.size(), index + 1));
    is_stored_[index] = true;
  });
}

bool InstanceFile::has_line(std::string_view line) const {
  const InstanceIndex index = parse_line_index(line);
  return index < is_stored_.size() && is_stored_[index];
}

}  // namespace lifeline::detail
