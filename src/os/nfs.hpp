// What the caches of the Linux NFS client require beyond POSIX. On any other file system, each function does
// only what POSIX does. See journal/nfs.md.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace lifeline::detail {

bool is_on_nfs(int descriptor);

/// Like open(), but repeats the call after EINTR, and declines a delegation of NFS 4.1 or later. If this
/// machine failed with one, the others could not change or replace the file for a lease of the server, about
/// 100 s.
int open_without_delegation(const std::filesystem::path& path, int flags, mode_t mode = 0);

/// Makes the next reads of the file come from the NFS server. A page that this machine has written in part
/// can have zeros in place of the bytes that another machine has written.
void drop_nfs_pages(int descriptor);

/// Returns once each machine that opens or changes `directory` later sees its current names. An NFS 3 client
/// keeps its cached names while the directory's ctime is unchanged, so it would miss the second of two
/// changes in one tick of the server's clock. Does nothing if this user cannot change `directory`.
void publish_directory_changes(const std::filesystem::path& directory);

}  // namespace lifeline::detail
