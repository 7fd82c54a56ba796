#include "storage/solution_takeover.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using SideFile = SolutionParts::SideFile;

constexpr std::string_view staged_name = "staged";
constexpr std::string_view rest_prefix = "rest-";
constexpr std::string_view target_name = "target";
constexpr std::string_view copy_prefix = "copy-";
constexpr std::string_view advice =
    "; restore the file and run `lifeline restart`, or discard the saved work with `lifeline restart "
    "--from-root`";

/// A file has no name under which it is sought while another process renames it.
constexpr unsigned max_attempt_count = 8;
constexpr Duration retry_delay = std::chrono::milliseconds(25);

/// A move needs this much disk space in addition to the lines.
std::uint64_t choose_move_step_size(std::uint64_t rest_size) {
  return std::min(rest_size, std::clamp<std::uint64_t>(rest_size / 32, 256U << 10U, 64U << 20U));
}

/// The takeover is repeated when a file is not found, since another process has then advanced it.
void require_file(const fs::path& path) {
  if (!has_shared_file(path)) {
    throw std::system_error(ENOENT, std::generic_category(), path.string());
  }
}

/// Whether `file` starts with `size` bytes of which none is zero. That is all that can be checked without a
/// digest.
bool is_text(const FileDescriptor& file, std::uint64_t size) {
  std::uint64_t text_size = 0;
  read_file_range(file, {.size = size}, [&](std::uint64_t /*offset*/, BytesView text) {
    text_size += std::min(text.size(), text.find('\0'));
    return true;
  });
  return text_size == size;
}

using TextConsumer = std::function<void(std::uint64_t offset, BytesView text)>;

/// Reads the bytes that `path` has from offset `begin` to `end`, and returns the end of those it has read.
std::uint64_t read_path_range(const fs::path& path, std::uint64_t begin, std::uint64_t end,
                              const TextConsumer& consume) {
  std::uint64_t read_end = begin;
  const FileDescriptor file(path, O_RDONLY);
  file.drop_cached_pages();
  read_file_range(file, {.offset = begin, .size = std::max(begin, end) - begin},
                  [&](std::uint64_t offset, BytesView text) {
                    consume(offset, text);
                    read_end = offset + text.size();
                    return true;
                  });
  return read_end;
}

/// Reads `range` from the two files of a move, which may be continuing. It truncates `rest` only to an offset
/// from which its target has the lines.
void read_move_range(const SideFile& rest, SolutionRange range, const TextConsumer& consume) {
  const std::uint64_t offset =
      read_path_range(rest.path, range.offset, std::min(rest.number, range.get_end()), consume);
  if (const fs::path target_path = fs::path(rest.path).replace_extension(target_name);
      offset < range.get_end() && has_shared_file(target_path)) {
    read_path_range(target_path, offset, range.get_end(), consume);
  }
}

class Takeover {
 public:
  Takeover(const SolutionParts& parts, const WrittenSolutions& saved)
      : parts_(parts),
        saved_(saved),
        run_number_(parts.get_run_number()),
        part_path_(parts.get_part_path(run_number_)),
        staged_path_(parts.get_side_path(run_number_, staged_name)) {}

  SolutionDigest create_part() {
    while (++attempt_count_ <= max_attempt_count) {
      try {
        if (advance_takeover()) {
          sync_path(part_path_.parent_path());
          return digest_;
        }
      } catch (const std::system_error& error) {
        if (!is_missing_file_error(error) || attempt_count_ == max_attempt_count) {
          throw;
        }
      }
      std::this_thread::sleep_for(retry_delay);
    }
    if (damaged_file_) {
      throw_changed_solutions(damaged_file_->first,
                              saved_.digest ? describe_solution_digest(*saved_.digest)
                                            : fmt::format("{} bytes of text", saved_.assigned_size),
                              describe_solution_digest(damaged_file_->second), advice);
    }
    throw_missing_solutions(parts_.get_part_path(saved_.run_number), advice);
  }

  /// Changes no file.
  bool has_saved_lines() {
    while (++attempt_count_ <= max_attempt_count) {
      if (std::ranges::any_of(list_incomplete_moves(),
                              [this](const SideFile& rest) { return check_move(rest); }) ||
          std::ranges::any_of(list_source_paths(run_number_ + 1),
                              [this](const fs::path& path) { return check_file(path); })) {
        return true;
      }
      std::this_thread::sleep_for(retry_delay);
    }
    return false;
  }

 private:
  /// Returns false if no file has the saved lines.
  bool advance_takeover() {
    const std::vector<SideFile> rests = parts_.list_side_files(rest_prefix);
    for (const SideFile& rest : rests) {
      if (rest.number < std::exchange(min_rest_size_, std::min(min_rest_size_, rest.number))) {
        attempt_count_ = 1;  // Another process may win every step of a move.
      }
      // R131: after the extraction of a backup, these files may be of different states of the move.
      if (const fs::path path = parts_.get_part_path(rest.run_number);
          !has_shared_file(path) && check_move(rest)) {
        complete_move(rest);
      } else if (check_file(path)) {
        ::unlink(rest.path.c_str());
      }
    }
    if (has_shared_file(part_path_)) {
      return check_owned_file(part_path_);
    }
    for (std::uint32_t run = std::max(saved_.run_number, parts_.get_first_owned_run_number());
         run <= run_number_; ++run) {
      const fs::path staged_path = parts_.get_side_path(run, staged_name);
      if (const fs::path path = parts_.get_part_path(run); run < run_number_ && check_owned_file(path)) {
        ::unlink(staged_path.c_str());  // Further names of that file, if its run was interrupted.
        ::unlink(parts_.get_side_path(run, target_name).c_str());
        return adopt_file(path, run);
      }
      if (check_owned_file(staged_path)) {
        return adopt_file(staged_path, run);
      }
    }
    for (const SideFile& rest : rests) {
      record_damage(rest.path);
    }
    for (const SolutionParts& parts : parts_.list_locations()) {
      record_damage(parts.get_part_path(saved_.run_number));
    }
    // The job directory that owns such a file may have continued, or finished.
    return std::ranges::any_of(list_source_paths(run_number_),
                               [this](const fs::path& path) { return copy_foreign_file(path); }) ||
           std::ranges::any_of(list_incomplete_moves(),
                               [this](const SideFile& rest) { return copy_foreign_move(rest); });
  }

  /// Returns the files that may have all saved lines. Only a digest identifies them in another job's file.
  [[nodiscard]] std::vector<fs::path> list_source_paths(std::uint32_t end_run_number) const {
    std::vector<fs::path> paths;
    for (const SolutionParts& parts : parts_.list_locations()) {
      for (std::uint32_t run = saved_.run_number; run < end_run_number; ++run) {
        paths.push_back(parts.get_part_path(run));
        paths.push_back(parts.get_side_path(run, staged_name));
      }
      if (saved_.digest) {
        std::ranges::copy(parts.list_all_parts(), std::back_inserter(paths));
        for (const SideFile& staged : parts.list_all_side_files(staged_name)) {
          if (staged.run_number == 0) {
            paths.push_back(staged.path);
          }
        }
      }
    }
    if (saved_.digest) {
      paths.push_back(parts_.get_final_path());
    }
    return paths;
  }

  /// Like list_source_paths, for the `rest-M` files.
  [[nodiscard]] std::vector<SideFile> list_incomplete_moves() const {
    std::vector<SideFile> rests;
    for (const SolutionParts& parts : parts_.list_locations()) {
      std::ranges::copy(parts.list_all_side_files(rest_prefix), std::back_inserter(rests));
    }
    std::erase_if(
        rests, [&](const SideFile& rest) { return !saved_.digest && rest.run_number < saved_.run_number; });
    return rests;
  }

  /// Returns whether `path` exists and has the saved lines. Reads no file twice in vain.
  bool check_file(const fs::path& path) {
    if (rejected_digests_.contains(path) || !has_shared_file(path)) {
      return false;
    }
    const FileDescriptor file(path, O_RDONLY);
    digest_ = read_solution_digest(file, saved_.ranges).value_or(SolutionDigest{});
    if (saved_.digest ? digest_ == *saved_.digest : is_text(file, saved_.assigned_size)) {
      return true;
    }
    require_file(path);  // A file that has lost its name may have been moved meanwhile.
    rejected_digests_[path] = digest_;
    return false;
  }

  /// Like check_file, for the two files of a move.
  bool check_move(const SideFile& rest) {
    if (rejected_digests_.contains(rest.path)) {
      return false;
    }
    SolutionHasher hasher;
    bool has_zero_byte = false;
    for (const SolutionRange& range : saved_.ranges) {
      read_move_range(rest, range, [&](std::uint64_t /*offset*/, BytesView text) {
        hasher.add_text(text);
        has_zero_byte |= text.find('\0') != BytesView::npos;
      });
    }
    if (saved_.digest ? hasher.get_digest() == *saved_.digest
                      : !has_zero_byte && hasher.get_digest().size == saved_.assigned_size) {
      return true;
    }
    require_file(rest.path);  // Another process may have advanced the move meanwhile.
    rejected_digests_[rest.path] = hasher.get_digest();
    return false;
  }

  bool check_owned_file(const fs::path& path) {
    const bool is_intact = check_file(path);
    record_damage(path);
    return is_intact;
  }

  /// The error message names the first file of this job that a check has rejected.
  void record_damage(const fs::path& path) {
    if (!damaged_file_ && rejected_digests_.contains(path)) {
      damaged_file_ = *rejected_digests_.find(path);
    }
  }

  bool adopt_file(const fs::path& path, std::uint32_t source_run_number) {
    rename_file(path, staged_path_);
    if (!continue_in_staged_file()) {
      const SideFile rest{.path = get_rest_path(run_number_, saved_.assigned_size),
                          .run_number = run_number_,
                          .number = saved_.assigned_size};
      rename_file(staged_path_, rest.path);
      complete_move(rest);
    }
    // A restored backup may have brought earlier files. Intents stay, as they may concern the adopted file.
    for (std::uint32_t run = parts_.get_first_owned_run_number(); run < source_run_number; ++run) {
      if (!rejected_digests_.contains(parts_.get_part_path(run))) {
        ::unlink(parts_.get_part_path(run).c_str());
      }
    }
    return true;
  }

  /// Returns false if another process may write to the file, or another name refers to it.
  [[nodiscard]] bool continue_in_staged_file() const {
    const WriteIntent own_intent(parts_, UINT64_MAX);
    if (std::ranges::any_of(parts_.list_side_files(WriteIntent::prefix), [&](const SideFile& intent) {
          return intent.number > saved_.assigned_size && intent.path != own_intent.get_path();
        })) {
      return false;
    }
    require_file(staged_path_);
    const FileDescriptor file(staged_path_, O_WRONLY);
    if (fs::hard_link_count(staged_path_) > 1) {
      return false;
    }
    file.set_size(saved_.assigned_size);
    install_part(staged_path_, run_number_);
    return true;
  }

  /// R33: leaves out the other bytes of `text`, since a late write of them could follow that of their shard.
  void write_saved_ranges(const FileDescriptor& target, std::uint64_t offset, BytesView text) const {
    for (const SolutionRange& range : saved_.ranges) {
      const std::uint64_t begin = std::max(range.offset, offset);
      if (const std::uint64_t end = std::min(range.get_end(), offset + text.size()); begin < end) {
        target.write_range(begin, text.substr(begin - offset, end - begin));
      }
    }
  }

  /// Moves the lines from the end to the start, so that truncation frees the space of each step.
  void complete_move(SideFile rest) const {
    const fs::path target_path = parts_.get_side_path(rest.run_number, target_name);
    Bytes buffer;
    while (rest.number > 0 && !has_shared_file(parts_.get_part_path(rest.run_number))) {
      const std::uint64_t offset = rest.number - choose_move_step_size(rest.number);
      const WriteIntent intent(parts_, rest.number);
      const FileDescriptor source(rest.path, O_RDWR);
      buffer.resize(rest.number - offset);
      source.drop_cached_pages();
      source.read_range(offset, buffer);
      require_file(rest.path);  // No other process had freed those bytes.
      if (offset + buffer.size() < std::clamp(saved_.ranges.back().get_end(), offset, rest.number)) {
        throw_changed_solutions(rest.path, fmt::format("{} bytes", saved_.ranges.back().get_end()), "fewer",
                                advice);
      }
      write_saved_ranges(FileDescriptor(target_path, range_write_flags | O_CREAT), offset, buffer);
      const fs::path next_path = get_rest_path(rest.run_number, offset);
      rename_file(std::exchange(rest.path, next_path), next_path);
      rest.number = offset;
      sync_path(next_path.parent_path());
      if (fs::hard_link_count(next_path) == 1 && !has_shared_file(parts_.get_part_path(rest.run_number))) {
        source.set_size(offset);
      }
    }
    if (rest.number == 0 && has_shared_file(target_path)) {
      install_part(target_path, rest.run_number);
      remove_earlier_intents(rest.run_number);
    }
    ::unlink(rest.path.c_str());
  }

  bool copy_foreign_file(const fs::path& path) {
    return check_file(path) && install_copy([&](const FileDescriptor& copy) {
             read_path_range(path, 0, saved_.assigned_size, make_range_writer(copy));
           });
  }

  /// Joins the two files of a move that another job directory has begun, and may be continuing, or whose run
  /// has a damaged partial file.
  bool copy_foreign_move(const SideFile& rest) {
    // The next attempt completes any other move, which needs no space for a copy.
    const bool can_complete = rest.run_number >= parts_.get_first_owned_run_number() &&
                              !rejected_digests_.contains(parts_.get_part_path(rest.run_number));
    if (can_complete || rejected_digests_.contains(rest.path)) {
      return false;
    }
    const bool is_installed = install_copy([&](const FileDescriptor& copy) {
      read_move_range(rest, {.size = saved_.assigned_size}, make_range_writer(copy));
    });
    rejected_digests_[rest.path] = digest_;
    return is_installed;
  }

  [[nodiscard]] TextConsumer make_range_writer(const FileDescriptor& copy) const {
    return [this, &copy](std::uint64_t offset, BytesView text) { write_saved_ranges(copy, offset, text); };
  }

  /// Makes the file that `write_copy` fills the partial file, or returns false if it lacks a saved line.
  bool install_copy(const std::function<void(const FileDescriptor&)>& write_copy) {
    for (const SideFile& incomplete_copy : parts_.list_side_files(copy_prefix)) {
      if (incomplete_copy.run_number < run_number_) {
        ::unlink(incomplete_copy.path.c_str());
      }
    }
    const fs::path copy_path =
        parts_.get_side_path(run_number_, fmt::format("{}{:x}", copy_prefix, generate_random_number()));
    try {
      const FileDescriptor copy(copy_path, O_WRONLY | O_CREAT);
      write_copy(copy);
      copy.sync_data();
      if (check_file(copy_path)) {  // The owner of the source may have changed it.
        install_part(copy_path, run_number_);
        return true;
      }
    } catch (const std::system_error&) {
      ::unlink(copy_path.c_str());
      throw;
    }
    ::unlink(copy_path.c_str());
    return false;
  }

  /// Never replaces a partial file, to which the run may have added lines.
  void install_part(const fs::path& path, std::uint32_t run_number) const {
    link_unless_present(path, parts_.get_part_path(run_number));
    ::unlink(path.c_str());
  }

  void remove_earlier_intents(std::uint32_t run_number) const {
    for (const SideFile& intent : parts_.list_side_files(WriteIntent::prefix)) {
      if (intent.run_number < run_number) {
        ::unlink(intent.path.c_str());
      }
    }
  }

  [[nodiscard]] fs::path get_rest_path(std::uint32_t run_number, std::uint64_t size) const {
    return parts_.get_side_path(run_number, fmt::format("{}{}", rest_prefix, size));
  }

  const SolutionParts& parts_;
  const WrittenSolutions& saved_;
  std::uint32_t run_number_;
  fs::path part_path_;
  fs::path staged_path_;
  unsigned attempt_count_ = 0;
  std::uint64_t min_rest_size_ = UINT64_MAX;
  SolutionDigest digest_;  ///< Of the file that was read last.
  std::map<fs::path, SolutionDigest> rejected_digests_;
  std::optional<std::pair<fs::path, SolutionDigest>> damaged_file_;
};

}  // namespace

bool may_have_saved_lines(const SolutionParts& parts, const WrittenSolutions& saved) {
  try {
    return saved.ranges.empty() || Takeover(parts, saved).has_saved_lines();
  } catch (const std::system_error&) {
    return true;  // The takeover repeats the read, and reports an error that persists.
  }
}

SolutionDigest take_over_solutions(const SolutionParts& parts, const WrittenSolutions& saved) {
  parts.prepare_location();
  if (!saved.ranges.empty()) {
    return Takeover(parts, saved).create_part();
  }
  parts.remove_files(parts.get_run_number());
  const fs::path part_path = parts.get_part_path(parts.get_run_number());
  const FileDescriptor file(part_path, O_WRONLY | O_CREAT);
  // The publication needs a hard link, and must not be the first to find that there are none.
  link_unless_present(part_path, TemporaryFile(part_path).get_path());
  sync_path(part_path.parent_path());
  return {};
}

}  // namespace lifeline::detail
