#include "write_cache.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

struct CacheState {
  WriteCacheOptions options;
  std::map<fs::path, std::vector<std::pair<off_t, std::string>>> writes;
};

std::optional<CacheState> cache;  // NOLINT(*-avoid-non-const-global-variables)

std::optional<fs::path> find_cached_path(int descriptor) {
  const fs::path path = cache ? fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)) : fs::path();
  return path.filename().string().starts_with("log-") ? std::optional(path) : std::nullopt;
}

bool inject_failure(const fs::path& path) {
  if (cache->options.failing_call_index-- != 0) {
    return false;
  }
  cache->writes.erase(path);
  errno = EDQUOT;
  return true;
}

}  // namespace

WriteCache::WriteCache(WriteCacheOptions options) {
  cache = {.options = options};
}

WriteCache::~WriteCache() {
  cache.reset();
}

// NOLINTBEGIN(*-reserved-identifier, cert-dcl*, readability-identifier-naming, misc-use-internal-linkage):
// the linker's names.
extern "C" {
ssize_t __real_pwritev(int descriptor, const iovec* parts, int count, off_t offset);
int __real_fdatasync(int descriptor);

ssize_t __wrap_pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  const std::optional<fs::path> path = find_cached_path(descriptor);
  if (path && inject_failure(*path)) {
    return -1;
  }
  if (!path || (!cache->options.ignores_sync_flag && (::fcntl(descriptor, F_GETFL) & O_DSYNC) != 0)) {
    return __real_pwritev(descriptor, parts, count, offset);
  }
  std::string& bytes = cache->writes[*path].emplace_back(offset, "").second;
  for (const iovec& part : std::span(parts, static_cast<std::size_t>(count))) {
    bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return std::ssize(bytes);
}

int __wrap_fdatasync(int descriptor) {
  const std::optional<fs::path> path = find_cached_path(descriptor);
  if (!path) {
    return __real_fdatasync(descriptor);
  }
  if (inject_failure(*path)) {
    return -1;
  }
  std::fstream file(*path, std::ios::in | std::ios::out | std::ios::binary);
  for (const auto& [offset, bytes] : cache->writes[*path]) {
    file.seekp(offset) << bytes;
  }
  cache->writes.erase(*path);
  return 0;
}
}
// NOLINTEND(*-reserved-identifier, cert-dcl*, readability-identifier-naming, misc-use-internal-linkage)

}  // namespace lifeline::detail
