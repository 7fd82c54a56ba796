#include "succession/model_disk.hpp"

#include <sys/stat.h>

namespace lifeline::detail::succession {
namespace {

constexpr std::uint64_t sector_size = 512;

void apply_name_change(const NameChange& change, std::map<std::string, InodePointer>& entries) {
  for (const auto& [name, inode] : change) {
    if (inode) {
      entries[name] = inode;
    } else {
      entries.erase(name);
    }
  }
}

/// The size may reach the disk without the data.
void apply_torn_change(DataChange change, std::string& data, simulator::Random& random) {
  if (change.bytes && random.draw_boolean(0.5)) {
    const std::uint64_t end_offset = change.offset + change.bytes->size();
    if (random.draw_boolean(0.5)) {
      data.resize(std::max<std::uint64_t>(data.size(), end_offset));
    }
    const std::uint64_t torn_offset =
        random.draw_integer(change.offset, end_offset) / sector_size * sector_size;
    if (torn_offset <= change.offset) {
      return;
    }
    change.bytes->resize(torn_offset - change.offset);
  }
  change.apply_to(data);
}

}  // namespace

void DataChange::apply_to(std::string& data) const {
  if (!bytes) {
    return data.resize(offset);
  }
  data.resize(std::max<std::uint64_t>(data.size(), offset + bytes->size()));
  data.replace(offset, bytes->size(), *bytes);
}

bool Inode::is_directory() const {
  return S_ISDIR(mode);
}

InodePointer Inode::find_entry(const std::string& name) const {
  const auto entry = entries.find(name);
  return entry == entries.end() ? nullptr : entry->second;
}

void Inode::change_data(DataChange change) {
  change.apply_to(data);
  unsynced_data_changes.push_back(std::move(change));
}

void Inode::change_names(NameChange change) {
  for (const auto& [name, inode] : change) {
    if (const InodePointer replaced_inode = find_entry(name)) {
      --replaced_inode->link_count;
    }
    if (inode) {
      ++inode->link_count;
    }
  }
  apply_name_change(change, entries);
  unsynced_name_changes.push_back(std::move(change));
}

void Inode::sync_changes() {
  for (const DataChange& change : std::exchange(unsynced_data_changes, {})) {
    change.apply_to(durable_data);
  }
  for (const NameChange& change : std::exchange(unsynced_name_changes, {})) {
    apply_name_change(change, durable_entries);
  }
}

void Inode::sync_change(const DataChange& change) {
  change.apply_to(durable_data);
  std::erase_if(unsynced_data_changes, [&change](const DataChange& other) {
    return other.offset == change.offset && other.bytes == change.bytes;
  });
}

// NOLINTNEXTLINE(misc-no-recursion)
void Inode::lose_power(simulator::Random& random) {
  for (DataChange& change : std::exchange(unsynced_data_changes, {})) {
    if (random.draw_boolean(0.5)) {
      apply_torn_change(std::move(change), durable_data, random);
    }
  }
  data = durable_data;
  const std::size_t change_count = unsynced_name_changes.size();
  unsynced_name_changes.resize(
      random.draw_element<std::size_t>({0, change_count, random.draw_integer<std::size_t>(0, change_count)}));
  sync_changes();
  entries = durable_entries;
  for (const auto& [name, inode] : entries) {
    inode->link_count = 0;
    inode->lose_power(random);
  }
  for (const auto& [name, inode] : entries) {
    ++inode->link_count;  // All links of a file are in one directory.
  }
}

}  // namespace lifeline::detail::succession
