#include "runtime/result_watcher.hpp"

#include <utility>

#include "os/files.hpp"

namespace lifeline::detail {

bool ResultWatcher::poll_file(std::optional<std::uint64_t> min_unread_size) {
  const bool is_first_poll = !std::exchange(has_polled_, true);
  const std::filesystem::path path = directory_->get_result_path();
  if (!has_shared_file(path)) {
    return false;
  }
  std::error_code size_error;
  std::error_code time_error;
  const FileVersion version{.size = std::filesystem::file_size(path, size_error),
                            .write_time = std::filesystem::last_write_time(path, time_error)};
  if (size_error || time_error) {
    return false;  // The file is being replaced or removed.
  }
  if (std::exchange(read_version_, version) != version) {
    if (!is_first_poll && min_unread_size && version.size >= *min_unread_size) {
      return true;
    }
    document_ = directory_->read_result();
  }
  return document_.has_value();
}

}  // namespace lifeline::detail
