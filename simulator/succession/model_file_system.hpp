#pragma once

#include <functional>

#include "os/file_system.hpp"
#include "succession/name_cache.hpp"
#include "succession/thread_scheduler.hpp"

namespace lifeline::detail::succession {

/// The root of the model. Nothing can be created there, so a call that bypasses FileSystem changes no file.
inline constexpr std::string_view mount_point = "/proc";

enum class CallKind : std::uint8_t {
  open,
  read,
  status,
  list,
  lock,
  create,
  write,
  sync,
  mkdir,
  link,
  rename,
  remove
};

struct FileCall {
  CallKind kind = CallKind::open;
  const std::filesystem::path& path;  ///< The target of a link or a rename.
};

struct CallFault {
  int error_number = 0;
  /// The call takes effect, and then fails, as when NFS repeats a request whose reply was lost.
  bool has_effect = false;
  bool is_skipped = false;  ///< It succeeds without an effect. Only a mutation does that.
};

/// Replaces get_file_system() while it exists. It is either one local disk, or an NFS 3 server with a client
/// on each machine. The server makes each change durable at once. A client keeps its writes until a flush or
/// a close, reads a file once for each descriptor, and has a NameCache.
class ModelFileSystem : public FileSystem {
 public:
  /// Precedes the effect of each call of a live process. It takes the call's time, and may kill the process.
  using CallHandler = std::function<CallFault(const FileCall&)>;

  ModelFileSystem(ThreadScheduler& scheduler, Random& random, bool is_nfs, CallHandler on_call);
  virtual ~ModelFileSystem();
  ModelFileSystem(const ModelFileSystem&) = delete;
  ModelFileSystem& operator=(const ModelFileSystem&) = delete;

  /// Bypasses the caches. Returns null if `path` is absent.
  [[nodiscard]] InodePointer find_stored_inode(const std::filesystem::path& path) const;
  /// For a process that has died. Unless its machine has failed, the kernel flushes its files.
  void release_descriptors(const SimulatedProcess& process, bool has_machine_failed);
  /// Requires that all processes are dead.
  void lose_power() { root_->lose_power(*random_); }

  int open_file(const std::filesystem::path& path, int flags, mode_t mode) override;
  int close_file(int descriptor) override;
  ssize_t read_bytes(int descriptor, std::span<char> buffer, std::optional<std::uint64_t> offset) override;
  ssize_t write_bytes(int descriptor, std::string_view bytes) override;
  ssize_t write_parts(int descriptor, std::span<const iovec> parts, std::uint64_t offset) override;
  int set_size(int descriptor, std::uint64_t size) override;
  int flush_file(int descriptor, FlushMode mode) override;
  int read_descriptor_status(int descriptor, struct stat& status) override;
  int control_lock(int descriptor, int command, struct flock& lock) override;
  std::filesystem::path resolve_path(int descriptor) override { return open_files_.at(descriptor).path; }

  int read_path_status(const std::filesystem::path& path, struct stat& status) override;
  int check_access(const std::filesystem::path& path, int mode) override;
  int list_names(const std::filesystem::path& directory, std::vector<std::string>& names) override;
  int create_directory(const std::filesystem::path& path, mode_t mode) override;
  int link_file(const std::filesystem::path& source, const std::filesystem::path& target) override;
  int rename_file(const std::filesystem::path& source, const std::filesystem::path& target) override;
  int remove_file(const std::filesystem::path& path) override;

  bool is_on_nfs(const std::filesystem::path& /*path*/) override { return is_nfs_; }
  std::optional<std::chrono::nanoseconds> read_server_change_time(int descriptor) override;
  int touch_file(int descriptor) override;
  void drop_cached_pages(int descriptor) override;

 private:
  struct OpenFile {
    const SimulatedProcess* process = nullptr;
    std::filesystem::path path;
    InodePointer inode;
    int flags = 0;
    std::uint64_t position = 0;
    std::optional<std::string> cached_data;
    std::vector<DataChange> unflushed_changes;
  };

  /// Runs `apply_call`, which returns an error number, unless a fault prevents it. Returns 0, or -1 with
  /// `errno`.
  int perform_call(CallKind kind, const std::filesystem::path& path, const std::function<int()>& apply_call);
  NameCache& get_name_cache();
  /// An operation on a deleted inode makes the client repeat its lookup, but a cached status needs none.
  InodePointer find_inode(const std::filesystem::path& path, bool accepts_deleted_inode = false);
  int open_inode(const std::filesystem::path& path, int flags, mode_t mode, InodePointer& inode);
  InodePointer make_inode(mode_t mode);
  int add_name(const std::filesystem::path& path, const InodePointer& inode);
  void change_names(Inode& directory, const NameChange& change);
  int change_data(int descriptor, const DataChange& change);
  int send_changes(OpenFile& file);

  ThreadScheduler* scheduler_;
  Random* random_;
  bool is_nfs_;
  Duration clock_tick_;  ///< Of the ctimes.
  CallHandler on_call_;
  FileSystem* previous_file_system_;
  std::uint64_t inode_count_ = 0;
  InodePointer root_;
  int next_descriptor_ = 1'000'000;
  std::map<int, OpenFile> open_files_;
  std::map<std::uint32_t, NameCache> name_caches_;  ///< By machine.
};

}  // namespace lifeline::detail::succession
