#include "storage/directory_access.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <system_error>

#include "os/console.hpp"
#include "os/files.hpp"

namespace lifeline::detail {
namespace {

constexpr mode_t shared_write_mode = S_IWGRP | S_IWOTH;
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

}  // namespace

void check_directory_owner(const std::filesystem::path& path) {
  const struct stat status = read_required_status(path);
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

void restrict_write_access(const std::filesystem::path& path) {
  // A mount that ignores modes also decides alone who has access.
  if (const struct stat status = read_required_status(path);
      can_others_replace_files(status) &&
      ::chmod(path.c_str(), status.st_mode & ALLPERMS & ~shared_write_mode) == 0 &&
      !can_others_replace_files(read_required_status(path))) {
    print_diagnostic(
        fmt::format("only the owner may change a job, so others can no longer write to {}", path.string()));
  }
}

}  // namespace lifeline::detail
