// Keys and the hashes of names cannot be converted, so a job keeps the form of keys with which it began
// (docs/snapshot-format.md).
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <string>
#include <utility>

namespace lifeline::detail {

/// The snapshot format version of the release that began a job. Snapshots store these numbers.
enum class KeyVersion : std::uint8_t {
  version_1 = 1,  ///< In names, -0.0 differs from 0.0, and a 128-bit integer is its bytes.
  version_2 = 2,  ///< A spawned integer is its 8 or 16 bytes. A class in a name is its std::string_view.
  version_3 = 3,
};

inline constexpr KeyVersion latest_key_version = KeyVersion::version_3;

// NOLINTBEGIN(*-avoid-non-const-global-variables)

/// Of the job that this process serves. Relaxed: a node sets it before it starts user code.
inline std::atomic<KeyVersion> served_key_version = latest_key_version;

/// Set if the program has a name or a table key whose form in version 1 can differ from the later one.
inline bool has_version_1_dependent_names = false;

template <typename Key>
inline const bool version_1_dependence_registration = (has_version_1_dependent_names = true);

/// Returns why a job of this program that began before version 3 may be wrong, or an empty string.
using DefectFinder = std::string (*)();

struct RegisteredDefectFinder {
  DefectFinder find_defect;
  const RegisteredDefectFinder* next;
};

/// Changes only during static initialization.
inline const RegisteredDefectFinder* first_defect_finder = nullptr;

// NOLINTEND(*-avoid-non-const-global-variables)

/// Taking the address of this variable registers the function.
template <DefectFinder Finder>
inline const RegisteredDefectFinder defect_finder_registration{
    Finder, std::exchange(first_defect_finder, &defect_finder_registration<Finder>)};

/// Returns text such as "`Board`".
template <typename T>
std::string describe_type() {
  const std::string signature = static_cast<const char*>(__PRETTY_FUNCTION__);
  const std::size_t begin = signature.find("T = ") + 4;
  return '`' + signature.substr(begin, std::min(signature.find(';', begin), signature.size() - 1) - begin) +
         '`';
}

/// Whether the job began before `version`, and so has the names of that time. Call it only for a name that
/// depends on this: in a client it waits for the job.
bool has_names_before(KeyVersion version);

/// False if has_names_before() is known to be false. It never waits.
bool may_have_names_before(KeyVersion version);

inline bool has_spawn_keys_before(KeyVersion version) {
  return served_key_version.load(std::memory_order_relaxed) < version;
}

}  // namespace lifeline::detail
