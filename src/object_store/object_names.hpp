// An object's address is a hash of its name. The process remembers names for its error messages.
//
// Some names depend on the key version of the job. A node learns that with the job. A client asks the job,
// but only once it has such a name.
#pragma once

#include <optional>
#include <string>

#include "lifeline/detail/key_version.hpp"
#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

/// From now on make_named_address() remembers every name, not only the first few thousand.
void remember_all_object_names();

/// `id_high` is from the object's address, or is the group of a table's entry.
std::optional<std::string> find_object_name(std::uint64_t id_high);

/// Returns a phrase such as `the object "distance/7"`.
std::string describe_object(std::uint64_t id_high);

/// For a node. It must precede the construction of the search.
void set_served_key_version(KeyVersion version);

/// While an instance is registered, has_names_before() in a process that serves no job asks the latest one.
class KeyVersionSource {
 public:
  virtual ~KeyVersionSource() = default;

  /// Returns nothing if the job does not answer. Any thread may call it.
  virtual std::optional<KeyVersion> fetch_key_version() = 0;
};

void add_key_version_source(KeyVersionSource& source);
void remove_key_version_source(KeyVersionSource& source);

/// Whether this process, while it served no job, has made a name that depends on the key version.
bool has_version_dependent_names();

/// Whether all such names are those of a job with `version`.
bool are_names_valid_for(KeyVersion version);

}  // namespace lifeline::detail
