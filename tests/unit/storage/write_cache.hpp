// A model of a file system's cache for the files of the client log. The linker routes pwritev() and
// fdatasync() through write_cache.cpp.
#pragma once

namespace lifeline::detail {

struct WriteCacheOptions {
  bool ignores_sync_flag = false;  ///< O_DSYNC has no effect, as on BeeGFS.
  /// This write or sync, counted from 0, fails with EDQUOT and discards the cached writes.
  int failing_call_index = -1;
};

/// While it exists, only a sync stores a write. The destructor discards the other writes, as a power loss
/// does. No log may be writing during the constructor or the destructor.
class WriteCache {
 public:
  explicit WriteCache(WriteCacheOptions options);
  ~WriteCache();
  WriteCache(const WriteCache&) = delete;
  WriteCache& operator=(const WriteCache&) = delete;
};

}  // namespace lifeline::detail
