#include "storage/directory_access.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <system_error>

#include "os/console.hpp"
#include "os/exit_code.hpp"
#include "os/files.hpp"
#include "os/private_entries.hpp"
#include "storage/job_description.hpp"

namespace lifeline::detail {
namespace {

constexpr mode_t shared_write_mode = S_IWGRP | S_IWOTH;
constexpr mode_t non_owner_mode = S_IRWXG | S_IRWXO;
constexpr uid_t root_user_id = 0;

bool can_others_replace_files(const struct stat& status) {
  return (status.st_mode & shared_write_mode) != 0 && (status.st_mode & S_ISVTX) == 0;
}

/// A mount may map user ids, so only a new file shows the id that this user has in `directory`.
uid_t find_own_user_id(const std::filesystem::path& directory) {
  const TemporaryFile file(directory / "owner");
  file.write_contents("", {});
  return read_required_status(file.get_path()).st_uid;
}

bool has_several_users(const std::filesystem::path& directory, const struct stat& status) {
  return (status.st_mode & S_ISVTX) != 0 ||
         std::ranges::any_of(list_directory(directory), [&](const std::string& name) {
           struct stat entry{};
           return ::lstat((directory / name).c_str(), &entry) == 0 && entry.st_uid != status.st_uid &&
                  entry.st_uid != ::geteuid();
         });
}

bool is_problem_name(const std::string& name) {
  constexpr std::size_t fingerprint_size = 32;
  constexpr std::string_view problem_prefix = "problem-";
  return name.starts_with(problem_prefix) && name.size() == problem_prefix.size() + fingerprint_size;
}

bool is_run_name(const std::string& name) {
  return !parse_numbered_names({name}, "run-").empty();
}

bool is_run_file_name(std::string_view name) {
  constexpr std::array<std::string_view, 16> prefixes{"contacts.json",
                                                      "crash-",
                                                      "damaged-result.json",
                                                      "end.json",
                                                      "finished.json",
                                                      "from-root",
                                                      "has-seed-members",
                                                      "log-",
                                                      "memory-alert-",
                                                      "memory-limit-",
                                                      "nonce-",
                                                      "replay-plan",
                                                      "replica-alert-",
                                                      "restart-approval",
                                                      "snapshot-",
                                                      "solution-size-"};
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return name.starts_with(prefix); });
}

/// A run's directory may hold only hidden temporary files, or none, while job.json is damaged.
bool is_run_directory(const std::filesystem::path& path) {
  if (!is_run_name(path.filename())) {
    return false;
  }
  std::vector<std::string> names = list_directory(path);
  std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
  if (!names.empty()) {
    return std::ranges::any_of(names, is_run_file_name);
  }
  const std::optional<struct stat> status = read_file_status(path);
  return !status || S_ISDIR(status->st_mode);
}

/// `names` are the entries of `path`.
bool has_job(const std::filesystem::path& path, const std::vector<std::string>& names) {
  return std::ranges::any_of(names, is_problem_name) ||
         (std::ranges::any_of(names,
                              [&](const std::string& name) { return is_run_directory(path / name); }) &&
          !is_foreign_description(read_file_if_present(path / "job.json").value_or("")));
}

/// Returns the first bytes of a JSON file, without the digits of its first value.
std::string read_json_prefix(const std::filesystem::path& path) {
  constexpr std::size_t prefix_size = 64;
  std::string bytes(prefix_size, '\0');
  FileDescriptor(path, O_RDONLY).read_range(0, bytes);
  if (const std::size_t index = bytes.find(':'); index != std::string::npos) {
    bytes.erase(index + 1, bytes.find_first_not_of("0123456789", index + 1) - (index + 1));
  }
  return bytes;
}

/// A node with seeds leaves some of these files without a run.
bool is_user_file(const std::filesystem::path& path) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 3> first_bytes_by_name{
      {{"progress.json", R"({"run_number":)"},
       {"timeline.jsonl", R"({"unix_time_ns":)"},
       {"instances.jsonl", R"({"index":,"state":"f)"}}};
  if (path.filename() == "job.json") {
    const std::string text = read_file_if_present(path).value_or("");
    return !text.empty() && !parse_job_description(text);
  }
  if (path.filename() == "epoch") {
    const off_t size = read_required_status(path).st_size;
    return size != 0 && size != sizeof(std::uint64_t);
  }
  for (const auto& [name, expected_bytes] : first_bytes_by_name) {
    if (path.filename() == name) {
      return !expected_bytes.starts_with(read_json_prefix(path).substr(0, expected_bytes.size()));
    }
  }
  return false;
}

/// The mode of job.json tells later processes what the founder has decided in restrict_access.
void adopt_entry_modes(const std::filesystem::path& path, const struct stat& status) {
  if ((status.st_mode & non_owner_mode) == 0) {
    return;
  }
  const std::optional<struct stat> description = try_read_status(path / "job.json");
  if (description ? (description->st_mode & non_owner_mode) == 0 : has_several_users(path, status)) {
    make_new_entries_private(path);
  }
}

void make_entries_private(const std::filesystem::path& path) {
  make_new_entries_private(path);
  for (const std::string& name : list_directory(path)) {
    if (struct stat entry{}; (is_reserved_name(name) || name == "slurm") &&
                             ::lstat((path / name).c_str(), &entry) == 0 && entry.st_uid == ::geteuid() &&
                             !S_ISLNK(entry.st_mode)) {
      ::chmod((path / name).c_str(), entry.st_mode & S_IRWXU);
    }
  }
}

}  // namespace

void adopt_entry_modes(const std::filesystem::path& path) {
  adopt_entry_modes(path, read_required_status(path));
}

void check_directory_owner(const std::filesystem::path& path) {
  const struct stat status = read_required_status(path);
  adopt_entry_modes(path, status);
  const bool is_safe_root_directory = status.st_uid == root_user_id && !can_others_replace_files(status);
  if (::geteuid() == root_user_id || status.st_uid == ::geteuid() || is_safe_root_directory ||
      ::access(path.c_str(), W_OK) != 0 || status.st_uid == find_own_user_id(path)) {
    return;
  }
  throw std::runtime_error(fmt::format(
      "refused: {} belongs to user {}, so others could replace the job's files; give a directory of "
      "your own, or a new one, as --job-dir",
      path.string(), status.st_uid));
}

void restrict_access(const std::filesystem::path& path, bool is_new_job) {
  const struct stat status = read_required_status(path);
  const bool may_be_shared = !is_new_job && (status.st_mode & S_IRWXO) == 0;
  mode_t removed_mode = status.st_mode & (may_be_shared ? S_IWGRP : non_owner_mode);
  if ((removed_mode & ~shared_write_mode) != 0 && has_several_users(path, status)) {
    make_entries_private(path);
    removed_mode = can_others_replace_files(status) ? removed_mode & shared_write_mode : 0;
  }
  // A mount that ignores modes also decides alone who has access.
  if (removed_mode == 0 || ::chmod(path.c_str(), status.st_mode & ALLPERMS & ~removed_mode) != 0 ||
      (read_required_status(path).st_mode & removed_mode) != 0) {
    return;
  }
  if ((removed_mode & shared_write_mode) != 0) {
    print_diagnostic(
        fmt::format("only the owner may change a job, so others can no longer write to {}", path.string()));
  }
  if ((removed_mode & ~shared_write_mode) != 0) {
    print_diagnostic(fmt::format("only its owner can now read {}; `lifeline share` opens a job to a group",
                                 path.string()));
  }
}

bool is_reserved_name(const std::string& name) {
  constexpr std::array<std::string_view, 11> names{"epoch",           "failed-task",   "instance-batches",
                                                   "instances.jsonl", "job.json",      "partial-solutions",
                                                   "processes.jsonl", "progress.json", "result.json",
                                                   "timeline.jsonl",  "token"};
  return is_run_name(name) || is_problem_name(name) || std::ranges::count(names, name) > 0;
}

void check_user_files(const std::filesystem::path& path) {
  const std::vector<std::string> names = list_directory(path);
  if (has_job(path, names)) {
    return;
  }
  for (const std::string& name : names) {
    // A job that has started since the listing may be writing the file.
    if (is_user_file(path / name) && !has_job(path, list_directory(path))) {
      throw ArgumentError(
          fmt::format("--job-dir: {} is no file of a job, and a job would overwrite it; give a new "
                      "directory, or move the "
                      "file",
                      (path / name).string()));
    }
  }
}

}  // namespace lifeline::detail
