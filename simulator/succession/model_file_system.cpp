#include "succession/model_file_system.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

namespace lifeline::detail::succession {
namespace {

namespace fs = std::filesystem;

/// Returns the components of `path` below the mount point.
std::vector<std::string> split_path(const fs::path& path) {
  std::vector<std::string> names;
  for (const auto component :
       std::views::split(std::string_view(path.native()).substr(mount_point.size()), '/')) {
    if (std::string name(component.begin(), component.end()); name == "..") {
      names.pop_back();
    } else if (!name.empty() && name != ".") {
      names.push_back(std::move(name));
    }
  }
  return names;
}

struct stat make_status(const Inode& inode) {
  static const uid_t user_id = ::geteuid();
  struct stat status{};
  status.st_ino = inode.number;
  status.st_mode = inode.mode;
  status.st_nlink = inode.link_count;
  status.st_uid = user_id;
  status.st_size = static_cast<off_t>(inode.data.size());
  status.st_mtim.tv_sec = static_cast<time_t>(inode.number);  // Tells the versions of a replaced file apart.
  return status;
}

}  // namespace

ModelFileSystem::ModelFileSystem(ThreadScheduler& scheduler, Random& random, bool is_nfs, CallHandler on_call)
    : scheduler_(&scheduler),
      random_(&random),
      is_nfs_(is_nfs),
      clock_tick_(random.draw_element<Duration>({std::chrono::milliseconds(4), std::chrono::seconds(1)})),
      on_call_(std::move(on_call)),
      previous_file_system_(&replace_file_system(*this)),
      root_(make_inode(S_IFDIR | 0755)) {
  root_->link_count = 1;
}

ModelFileSystem::~ModelFileSystem() {
  replace_file_system(*previous_file_system_);
}

int ModelFileSystem::perform_call(CallKind kind, const fs::path& path,
                                  const std::function<int()>& apply_call) {
  const SimulatedProcess& process = scheduler_->get_current_process();
  const CallFault fault = process.is_dead ? CallFault{} : on_call_({.kind = kind, .path = path});
  int error_number = process.is_dead ? EIO : 0;
  if (!process.is_dead && !fault.is_skipped && (fault.error_number == 0 || fault.has_effect)) {
    error_number = apply_call();
  }
  errno = error_number != 0 ? error_number : fault.error_number;
  return errno == 0 ? 0 : -1;
}

NameCache& ModelFileSystem::get_name_cache() {
  return name_caches_.try_emplace(scheduler_->get_current_process().machine_index, *random_).first->second;
}

InodePointer ModelFileSystem::find_stored_inode(const fs::path& path) const {
  InodePointer inode = root_;
  for (const std::string& name : split_path(path)) {
    inode = inode ? inode->find_entry(name) : nullptr;
  }
  return inode;
}

InodePointer ModelFileSystem::find_inode(const fs::path& path, bool accepts_deleted_inode) {
  if (!is_nfs_) {
    return find_stored_inode(path);
  }
  NameCache& cache = get_name_cache();
  InodePointer inode = root_;
  for (const std::string& name : split_path(path)) {
    const InodePointer directory = inode;
    inode = cache.find_entry(*directory, name, scheduler_->get_monotonic_time());
    if (inode && inode->link_count == 0 && !accepts_deleted_inode) {
      cache.forget_entry(*directory, name);
      inode = cache.find_entry(*directory, name, scheduler_->get_monotonic_time());
    }
    if (!inode) {
      break;
    }
  }
  return inode;
}

InodePointer ModelFileSystem::make_inode(mode_t mode) {
  return std::make_shared<Inode>(Inode{.number = ++inode_count_, .mode = mode});
}

void ModelFileSystem::change_names(Inode& directory, const NameChange& change) {
  const Time previous_change_time =
      std::exchange(directory.change_time, scheduler_->get_monotonic_time() / clock_tick_ * clock_tick_);
  directory.change_names(change);
  if (is_nfs_) {
    directory.sync_changes();
    get_name_cache().record_change(directory, previous_change_time, change);
  }
}

int ModelFileSystem::add_name(const fs::path& path, const InodePointer& inode) {
  const InodePointer directory = find_inode(path.parent_path());
  if (!directory) {
    return ENOENT;
  }
  if (directory->find_entry(path.filename())) {
    get_name_cache().forget_entry(*directory, path.filename());
    return EEXIST;
  }
  change_names(*directory, {{path.filename(), inode}});
  return 0;
}

int ModelFileSystem::open_inode(const fs::path& path, int flags, mode_t mode, InodePointer& inode) {
  inode = (flags & O_EXCL) != 0 ? nullptr : find_inode(path);
  if (!inode && (flags & O_CREAT) != 0) {
    if (const int error_number = add_name(path, make_inode(S_IFREG | mode));
        error_number == ENOENT || (error_number != 0 && (flags & O_EXCL) != 0)) {
      return error_number;
    }
    inode = find_inode(path);
  }
  if (!inode) {
    return ENOENT;
  }
  if (is_nfs_ && inode->is_directory() && (flags & O_PATH) == 0) {
    get_name_cache().revalidate_directory(*inode, scheduler_->get_monotonic_time());
  }
  if ((flags & O_TRUNC) != 0) {
    inode->change_data({});
  }
  return 0;
}

int ModelFileSystem::open_file(const fs::path& path, int flags, mode_t mode) {
  InodePointer inode;
  if (perform_call((flags & O_CREAT) != 0 ? CallKind::create : CallKind::open, path,
                   [&] { return open_inode(path, flags, mode, inode); }) != 0) {
    return -1;
  }
  open_files_[next_descriptor_] = {.process = &scheduler_->get_current_process(),
                                   .path = path,
                                   .inode = inode,
                                   .flags = flags,
                                   .position = (flags & O_APPEND) != 0 ? inode->data.size() : 0};
  return next_descriptor_++;
}

int ModelFileSystem::close_file(int descriptor) {
  OpenFile& file = open_files_.at(descriptor);
  const int result = file.unflushed_changes.empty() ? 0 : flush_file(descriptor, FlushMode::close_to_open);
  file.inode->lock_descriptors.erase(descriptor);
  open_files_.erase(descriptor);
  return result;
}

void ModelFileSystem::release_descriptors(const SimulatedProcess& process, bool has_machine_failed) {
  for (auto& [descriptor, file] : open_files_) {
    if (file.process == &process) {
      if (!has_machine_failed) {
        send_changes(file);
      }
      file.inode->lock_descriptors.erase(descriptor);
    }
  }
  if (has_machine_failed) {
    name_caches_.erase(process.machine_index);
  }
}

ssize_t ModelFileSystem::read_bytes(int descriptor, std::span<char> buffer,
                                    std::optional<std::uint64_t> offset) {
  OpenFile& file = open_files_.at(descriptor);
  const bool is_cached = is_nfs_ && (file.flags & O_DIRECT) == 0 && file.cached_data;
  if (!is_cached && perform_call(CallKind::read, file.path, [&] {
                      if (is_nfs_ && file.inode->link_count == 0) {
                        return ESTALE;
                      }
                      file.cached_data = file.inode->data;
                      return 0;
                    }) != 0) {
    return -1;
  }
  const std::string& data = *file.cached_data;
  const std::size_t size = data.copy(buffer.data(), buffer.size(),
                                     std::min<std::uint64_t>(offset.value_or(file.position), data.size()));
  file.position += offset ? 0 : size;
  return static_cast<ssize_t>(size);
}

int ModelFileSystem::send_changes(OpenFile& file) {
  if (file.unflushed_changes.empty()) {
    return 0;
  }
  for (DataChange& change : std::exchange(file.unflushed_changes, {})) {
    file.inode->change_data(std::move(change));
  }
  file.inode->sync_changes();
  return file.inode->link_count == 0 ? ESTALE : 0;
}

int ModelFileSystem::change_data(int descriptor, const DataChange& change) {
  OpenFile& file = open_files_.at(descriptor);
  const bool is_synchronous = (file.flags & O_DSYNC) != 0;
  const int result = perform_call(CallKind::write, file.path, [&] {
    if (is_nfs_) {
      file.unflushed_changes.push_back(change);
    } else {
      file.inode->change_data(change);
    }
    return 0;
  });
  if (result != 0 || !is_synchronous) {
    return result;
  }
  return is_nfs_ ? flush_file(descriptor, FlushMode::data) : perform_call(CallKind::sync, file.path, [&] {
    file.inode->sync_change(change);
    return 0;
  });
}

ssize_t ModelFileSystem::write_bytes(int descriptor, std::string_view bytes) {
  if (!open_files_.contains(descriptor)) {
    return previous_file_system_->write_bytes(descriptor, bytes);
  }
  std::uint64_t& position = open_files_.at(descriptor).position;
  if (change_data(descriptor, {.offset = position, .bytes = std::string(bytes)}) != 0) {
    return -1;
  }
  position += bytes.size();
  return std::ssize(bytes);
}

ssize_t ModelFileSystem::write_parts(int descriptor, std::span<const iovec> parts, std::uint64_t offset) {
  std::string bytes;
  for (const iovec& part : parts) {
    bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return change_data(descriptor, {.offset = offset, .bytes = bytes}) == 0 ? std::ssize(bytes) : -1;
}

int ModelFileSystem::set_size(int descriptor, std::uint64_t size) {
  return change_data(descriptor, {.offset = size});
}

/// After a failure Linux drops the writes: an NFS client discards them, and a local file shows them only
/// until the power fails.
int ModelFileSystem::flush_file(int descriptor, FlushMode mode) {
  OpenFile& file = open_files_.at(descriptor);
  if (!is_nfs_ && mode == FlushMode::close_to_open) {
    return 0;
  }
  const int result = perform_call(CallKind::sync, file.path, [&] {
    file.inode->sync_changes();
    return send_changes(file);
  });
  if (result != 0 && !file.process->is_dead) {
    file.unflushed_changes.clear();
    file.inode->unsynced_data_changes.clear();
  }
  return result;
}

int ModelFileSystem::read_descriptor_status(int descriptor, struct stat& status) {
  const OpenFile& file = open_files_.at(descriptor);
  status = make_status(*file.inode);
  return 0;
}

int ModelFileSystem::control_lock(int descriptor, int command, struct flock& lock) {
  const OpenFile& file = open_files_.at(descriptor);
  return perform_call(CallKind::lock, file.path, [&] {
    std::set<int>& holders = file.inode->lock_descriptors;
    if (command == F_OFD_SETLK) {
      holders.insert(descriptor);
    } else {
      lock.l_type = holders.size() > holders.count(descriptor) ? F_WRLCK : F_UNLCK;
    }
    return 0;
  });
}

int ModelFileSystem::read_path_status(const fs::path& path, struct stat& status) {
  return perform_call(CallKind::status, path, [&] {
    const InodePointer inode = find_inode(path, true);
    if (inode) {
      status = make_status(*inode);
    }
    return inode ? 0 : ENOENT;
  });
}

int ModelFileSystem::check_access(const fs::path& path, int /*mode*/) {
  struct stat status{};
  return read_path_status(path, status);
}

int ModelFileSystem::list_names(const fs::path& directory, std::vector<std::string>& names) {
  return perform_call(CallKind::list, directory, [&] {
    const InodePointer inode = find_inode(directory);
    if (!inode || !inode->is_directory()) {
      return inode ? ENOTDIR : ENOENT;
    }
    names =
        random_->draw_sample(is_nfs_ ? get_name_cache().list_names(*inode, scheduler_->get_monotonic_time())
                                     : list_entry_names(*inode),
                             SIZE_MAX);
    return 0;
  });
}

int ModelFileSystem::create_directory(const fs::path& path, mode_t mode) {
  return perform_call(CallKind::mkdir, path, [&] { return add_name(path, make_inode(S_IFDIR | mode)); });
}

int ModelFileSystem::link_file(const fs::path& source, const fs::path& target) {
  return perform_call(CallKind::link, target, [&] {
    const InodePointer inode = find_inode(source);
    return inode ? add_name(target, inode) : ENOENT;
  });
}

int ModelFileSystem::rename_file(const fs::path& source, const fs::path& target) {
  return perform_call(CallKind::rename, target, [&] {
    const InodePointer source_directory = find_inode(source.parent_path());
    const InodePointer target_directory = find_inode(target.parent_path());
    const InodePointer inode = find_inode(source) ? source_directory->find_entry(source.filename()) : nullptr;
    if (!inode || !target_directory) {
      return ENOENT;
    }
    if (source_directory == target_directory) {
      change_names(*target_directory, {{source.filename(), nullptr}, {target.filename(), inode}});
    } else {
      change_names(*target_directory, {{target.filename(), inode}});
      change_names(*source_directory, {{source.filename(), nullptr}});
    }
    return 0;
  });
}

int ModelFileSystem::remove_file(const fs::path& path) {
  return perform_call(CallKind::remove, path, [&] {
    const InodePointer directory = find_inode(path.parent_path());
    const InodePointer inode = find_inode(path) ? directory->find_entry(path.filename()) : nullptr;
    if (!inode || !inode->entries.empty()) {
      return inode ? ENOTEMPTY : ENOENT;
    }
    change_names(*directory, {{path.filename(), nullptr}});
    return 0;
  });
}

std::optional<std::chrono::nanoseconds> ModelFileSystem::read_server_change_time(int descriptor) {
  const OpenFile& file = open_files_.at(descriptor);
  const int result = perform_call(CallKind::status, file.path, [&] {
    get_name_cache().revalidate_directory(*file.inode, scheduler_->get_monotonic_time());
    return 0;
  });
  return result == 0 ? std::optional(file.inode->change_time) : std::nullopt;
}

int ModelFileSystem::touch_file(int descriptor) {
  const OpenFile& file = open_files_.at(descriptor);
  return perform_call(CallKind::status, file.path, [&] {
    change_names(*file.inode, {});
    return 0;
  });
}

void ModelFileSystem::drop_cached_pages(int descriptor) {
  OpenFile& file = open_files_.at(descriptor);
  file.cached_data.reset();
  get_name_cache().forget_listing(*file.inode);
}

}  // namespace lifeline::detail::succession
