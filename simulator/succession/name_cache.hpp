#pragma once

#include "succession/model_disk.hpp"

namespace lifeline::detail::succession {

/// The names that one NFS 3 client has cached, present or absent. Those of a directory stay valid until the
/// client finds that its ctime has changed. It asks only when it opens the directory, or after 3 to 60 s.
class NameCache {
 public:
  explicit NameCache(simulator::Random& random) : random_(&random) {}

  /// May return a deleted inode.
  InodePointer find_entry(const Inode& directory, const std::string& name, Time now);
  void forget_entry(const Inode& directory, const std::string& name);
  const std::vector<std::string>& list_names(const Inode& directory, Time now);
  void forget_listing(const Inode& directory);
  void revalidate_directory(const Inode& directory, Time now);

  /// Follows this client's own change of `directory`, whose reply has the ctimes before and after it.
  void record_change(const Inode& directory, Time previous_change_time, const NameChange& change);

 private:
  struct CachedDirectory {
    Time change_time{};
    Time expiry_time{};
    std::map<std::string, InodePointer> entries;
    std::optional<std::vector<std::string>> listing;
  };

  simulator::Random* random_;
  std::map<std::uint64_t, CachedDirectory> directories_;
};

std::vector<std::string> list_entry_names(const Inode& directory);

}  // namespace lifeline::detail::succession
