#include "storage/link_or_copy.hpp"

#include <fcntl.h>

#include <system_error>

#include "os/files.hpp"

namespace lifeline::detail {
namespace {

bool is_link_refused(const std::system_error& error) {
  const int number = error.code().value();
  return number == EXDEV || number == EPERM || number == EOPNOTSUPP || number == EMLINK;
}

void replace_with_copy(const std::filesystem::path& path, const std::filesystem::path& source) {
  constexpr std::size_t block_size = std::size_t{4} << 20U;
  const FileDescriptor input(source, O_RDONLY);
  input.drop_cached_pages();
  const TemporaryFile copy(path);
  const FileDescriptor output(copy.get_path(), O_WRONLY | O_CREAT | O_EXCL);
  std::string block(block_size, '\0');
  for (std::uint64_t offset = 0; block.size() == block_size; offset += block_size) {
    input.read_range(offset, block);
    output.write_range(offset, block);
  }
  output.sync_data();
  copy.rename_to(path);
}

}  // namespace

void link_or_copy_unless_present(const std::filesystem::path& source, const std::filesystem::path& target) {
  try {
    link_unless_present(source, target);
  } catch (const std::system_error& error) {
    if (!is_link_refused(error)) {
      throw;
    }
    if (!has_shared_file(target)) {
      replace_with_copy(target, source);
    }
  }
}

bool replace_with_link_or_copy(const std::filesystem::path& path, const std::filesystem::path& source) {
  try {
    return replace_with_link(path, source);
  } catch (const std::system_error& error) {
    if (!is_link_refused(error)) {
      throw;
    }
  }
  replace_with_copy(path, source);
  return true;
}

}  // namespace lifeline::detail
