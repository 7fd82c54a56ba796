#pragma once

#include <set>
#include <string>
#include <vector>

#include "os/elf_file.hpp"

namespace lifeline::detail {

/// Tells apart the searches that one build can run. It is not thread-safe.
void set_program_identity(std::string identity);

/// Returns the fingerprint of that identity, of the executable, and of the shared libraries that are loaded
/// at the first call. It omits the platform's libraries, and those named in the variable
/// LIFELINE_IGNORED_LIBRARIES. Threads shorten the first call, but a process that has ever had one pays for
/// locks in `malloc`.
std::string get_program_fingerprint(bool may_use_threads = false);

/// Returns the symbols that the files of that fingerprint import, and that the user's plug-ins do.
std::set<std::string> list_imported_symbols();

struct ProgramObject {
  ElfFile file;
  std::uintptr_t load_address = 0;
  const void* thread_block = nullptr;  ///< The calling thread's variables, unless it has none yet.
};

/// Returns the executable, and then the loaded libraries that are neither the platform's nor ignored.
std::vector<ProgramObject> open_program_objects();

/// The same, but it omits a library whose file has been removed or replaced since it was loaded.
std::vector<ProgramObject> open_unchanged_objects(bool includes_libraries);

}  // namespace lifeline::detail
