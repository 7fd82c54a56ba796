// An object's address is a hash of its name. The process remembers names for its error messages.
#pragma once

#include <optional>
#include <string>

#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

/// From now on make_named_address() remembers every name, not only the first few thousand.
void remember_all_object_names();

/// Sets the result of has_version_1_names(). It must precede the construction of the search.
void set_version_1_names(bool has_old_names);

/// `id_high` is from the object's address, or is the group of a table's entry.
std::optional<std::string> find_object_name(std::uint64_t id_high);

/// Returns a phrase such as `the object "distance/7"`.
std::string describe_object(std::uint64_t id_high);

}  // namespace lifeline::detail
