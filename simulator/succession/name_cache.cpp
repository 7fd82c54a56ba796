#include "succession/name_cache.hpp"

namespace lifeline::detail::succession {

std::vector<std::string> list_entry_names(const Inode& directory) {
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory.entries) {
    names.push_back(name);
  }
  return names;
}

InodePointer NameCache::find_entry(const Inode& directory, const std::string& name, Time now) {
  CachedDirectory& cached = directories_[directory.number];
  if (now >= cached.expiry_time) {
    revalidate_directory(directory, now);
  }
  return cached.entries.try_emplace(name, directory.find_entry(name)).first->second;
}

void NameCache::forget_entry(const Inode& directory, const std::string& name) {
  directories_[directory.number].entries.erase(name);
}

const std::vector<std::string>& NameCache::list_names(const Inode& directory, Time now) {
  revalidate_directory(directory, now);
  std::optional<std::vector<std::string>>& listing = directories_[directory.number].listing;
  return listing ? *listing : listing.emplace(list_entry_names(directory));
}

void NameCache::forget_listing(const Inode& directory) {
  directories_[directory.number].listing.reset();
}

void NameCache::revalidate_directory(const Inode& directory, Time now) {
  CachedDirectory& cached = directories_[directory.number];
  if (cached.change_time != directory.change_time) {
    cached = {.change_time = directory.change_time};
  }
  cached.expiry_time = now + random_->draw_duration(std::chrono::seconds(3), std::chrono::seconds(60));
}

void NameCache::record_change(const Inode& directory, Time previous_change_time, const NameChange& change) {
  CachedDirectory& cached = directories_[directory.number];
  if (cached.change_time != previous_change_time) {
    cached = {.expiry_time = cached.expiry_time};
  }
  cached.change_time = directory.change_time;
  for (const auto& [name, inode] : change) {
    cached.entries[name] = inode;
    cached.listing.reset();
  }
}

}  // namespace lifeline::detail::succession
