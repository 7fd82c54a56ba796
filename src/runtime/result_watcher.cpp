#include "runtime/result_watcher.hpp"

#include <fcntl.h>

#include <utility>

#include "os/files.hpp"

namespace lifeline::detail {

bool ResultWatcher::poll_file(bool needs_document) {
  const std::filesystem::path path = directory_->get_result_path();
  try {
    if (!has_shared_file(path)) {
      return false;
    }
    const struct stat status = read_required_status(path);
    const FileVersion version{
        .size = status.st_size,
        .write_time = std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec)};
    if (read_version_ != version) {
      if (!needs_document && has_expected_trailer()) {
        return true;
      }
      document_ = directory_->read_result();
      if (document_ && describe_mismatch(document_->fingerprints, job_->fingerprints)) {
        document_.reset();  // The directory's path has been given to another job.
      }
      read_version_ = version;
    }
  } catch (const std::system_error&) {
    return false;  // The file is being replaced, or the member that stores the outcome reports the error.
  }
  return document_.has_value();
}

bool ResultWatcher::has_expected_trailer() const {
  constexpr std::size_t max_trailer_size = std::size_t{256} << 10U;
  if (!view_->outcome.result_id) {
    return false;
  }
  std::string trailer(max_trailer_size, '\0');
  FileDescriptor(directory_->get_result_path(), O_RDONLY).read_range(get_trailer_offset(*view_), trailer);
  return is_trailer_of(*view_, *job_, std::move(trailer));
}

}  // namespace lifeline::detail
