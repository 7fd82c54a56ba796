// The files on a disk or on a file server, with no more durability than POSIX promises.
#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/random.hpp"

namespace lifeline::detail::succession {

struct Inode;
using InodePointer = std::shared_ptr<Inode>;

struct DataChange {
  std::uint64_t offset = 0;
  std::optional<std::string> bytes;  ///< Without them, the size becomes `offset`.

  void apply_to(std::string& data) const;
};

/// Names that change atomically. A null inode removes its name.
using NameChange = std::map<std::string, InodePointer>;

struct Inode {
  std::uint64_t number = 0;
  mode_t mode = 0;  ///< With the file type.
  std::uint32_t link_count = 0;
  Time change_time{};
  std::set<int> lock_descriptors;

  std::string data;
  std::string durable_data;
  std::vector<DataChange> unsynced_data_changes;

  std::map<std::string, InodePointer> entries;
  std::map<std::string, InodePointer> durable_entries;
  std::vector<NameChange> unsynced_name_changes;

  [[nodiscard]] bool is_directory() const;
  [[nodiscard]] InodePointer find_entry(const std::string& name) const;

  void change_data(DataChange change);
  void change_names(NameChange change);
  /// Like fsync(): it covers neither the name of this inode nor the files in it.
  void sync_changes();
  /// Like O_DSYNC, which covers no other write.
  void sync_change(const DataChange& change);
  /// Of the unsynced changes, a random subset of the writes survives, each up to a random sector, and a
  /// random prefix of the changes of each directory. Applies to the files below this one too.
  void lose_power(simulator::Random& random);
};

}  // namespace lifeline::detail::succession
