#include "object_store/object_names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "wire/runtime_section.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_name_size = 200;
constexpr std::size_t max_default_name_count = 4096;

/// Tasks construct references, so a known name costs one load. Relaxed: the mutex guards the names.
class NameTable {
 public:
  void add_name(std::uint64_t id_high, BytesView name) {
    Bucket& bucket = get_bucket(id_high);
    const std::uint64_t id = bucket.recent_id.load(std::memory_order_relaxed);
    if (id == 0 || (id != id_high && is_unlimited_.load(std::memory_order_relaxed))) [[unlikely]] {
      const std::scoped_lock lock(mutex_);
      if (find_entry(id_high) == nullptr) {
        bucket.first_entry =
            new Entry{id_high, std::string(name.substr(0, max_name_size)), bucket.first_entry};
      }
      bucket.recent_id.store(id_high, std::memory_order_relaxed);
    }
  }

  std::optional<std::string> find_name(std::uint64_t id_high) {
    const std::scoped_lock lock(mutex_);
    const Entry* const entry = find_entry(id_high);
    return entry == nullptr ? std::nullopt : std::optional(entry->name);
  }

  void remove_limit() { is_unlimited_ = true; }

 private:
  /// Never freed, since tasks that outlive `main` construct references. Never changed either, since one that
  /// is allocated before `main` may count as the program's memory (os/initial_memory.hpp).
  struct Entry {
    std::uint64_t id_high = 0;
    std::string name;
    const Entry* next = nullptr;
  };

  struct Bucket {
    std::atomic<std::uint64_t> recent_id = 0;
    const Entry* first_entry = nullptr;
  };

  Bucket& get_bucket(std::uint64_t id_high) { return buckets_.at((id_high >> 1U) % buckets_.size()); }

  const Entry* find_entry(std::uint64_t id_high) {
    const Entry* entry = get_bucket(id_high).first_entry;
    while (entry != nullptr && entry->id_high != id_high) {
      entry = entry->next;
    }
    return entry;
  }

  std::array<Bucket, max_default_name_count> buckets_{};
  std::atomic<bool> is_unlimited_ = false;
  std::mutex mutex_;
};

// NOLINTBEGIN(*-avoid-non-const-global-variables)
LIFELINE_RUNTIME_SECTION constinit NameTable name_table;
constinit std::atomic<bool> serves_job = false;
constinit std::mutex sources_mutex;
/// The names that were made are valid for this range of versions. They change under `sources_mutex`.
constinit std::atomic<KeyVersion> min_valid_version = KeyVersion::version_1;
constinit std::atomic<KeyVersion> max_valid_version = latest_key_version;
// NOLINTEND(*-avoid-non-const-global-variables)

/// The instance is never destroyed, since a static client may outlive it.
std::vector<KeyVersionSource*>& get_sources() {
  static auto* const sources = new std::vector<KeyVersionSource*>();
  return *sources;
}

}  // namespace

ObjectAddress make_named_address(BytesView name) {
  const ObjectAddress address = make_address(name);
  name_table.add_name(address.id_high, name);
  return address;
}

void remember_all_object_names() {
  name_table.remove_limit();
}

std::optional<std::string> find_object_name(std::uint64_t id_high) {
  return name_table.find_name(id_high);
}

std::string describe_object(std::uint64_t id_high) {
  const std::optional<std::string> name = find_object_name(id_high);
  return name ? fmt::format("the object {:?}", *name) : fmt::format("the object with id {:016x}", id_high);
}

void set_served_key_version(KeyVersion version) {
  served_key_version = version;
  serves_job = true;
}

void add_key_version_source(KeyVersionSource& source) {
  const std::scoped_lock lock(sources_mutex);
  get_sources().push_back(&source);
}

void remove_key_version_source(KeyVersionSource& source) {
  const std::scoped_lock lock(sources_mutex);
  std::erase(get_sources(), &source);
}

bool may_have_names_before(KeyVersion version) {
  return !serves_job || served_key_version < version;
}

bool has_names_before(KeyVersion version) {
  if (serves_job) {
    return served_key_version < version;
  }
  const std::scoped_lock lock(sources_mutex);
  const std::optional<KeyVersion> job_version =
      get_sources().empty() ? std::nullopt : get_sources().back()->fetch_key_version();
  if (job_version.value_or(latest_key_version) >= version) {
    min_valid_version = std::max(min_valid_version.load(), version);
    return false;
  }
  max_valid_version =
      std::min(max_valid_version.load(), static_cast<KeyVersion>(static_cast<int>(version) - 1));
  return true;
}

bool has_version_dependent_names() {
  return min_valid_version != KeyVersion::version_1 || max_valid_version != latest_key_version;
}

bool are_names_valid_for(KeyVersion version) {
  return min_valid_version <= version && version <= max_valid_version;
}

}  // namespace lifeline::detail
