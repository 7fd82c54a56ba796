#include "os/private_entries.hpp"

#include <sys/stat.h>

#include <atomic>
#include <string>
#include <string_view>

namespace lifeline::detail {
namespace {

/// Never freed, since a crash handler may create a file at any time.
struct PrivateDirectory {
  std::string prefix;  ///< Ends with a slash.
  const PrivateDirectory* next = nullptr;
};

constinit std::atomic<const PrivateDirectory*> first_directory = nullptr;

bool has_private_entries(std::string_view prefix) {
  const PrivateDirectory* directory = first_directory;
  while (directory != nullptr && directory->prefix != prefix) {
    directory = directory->next;
  }
  return directory != nullptr;
}

}  // namespace

void make_new_entries_private(const std::filesystem::path& directory) {
  if (std::string prefix = directory / ""; !has_private_entries(prefix)) {
    auto* const entry = new PrivateDirectory{.prefix = std::move(prefix), .next = first_directory};
    while (!first_directory.compare_exchange_weak(entry->next, entry)) {
    }
  }
}

mode_t restrict_entry_mode(const std::filesystem::path& path, mode_t mode) {
  const std::string_view text = path.native();
  return has_private_entries(text.substr(0, text.rfind('/') + 1)) ? mode & S_IRWXU : mode;
}

}  // namespace lifeline::detail
