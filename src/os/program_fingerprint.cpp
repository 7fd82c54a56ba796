#include "os/program_fingerprint.hpp"

#include <fmt/format.h>
#include <fnmatch.h>
#include <link.h>

#include <cstdlib>
#include <cstring>
#include <set>
#include <span>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// The C and C++ runtimes, allocators, and the dependencies of this library. They hold no search code, and
/// their patch levels differ between machines.
constexpr const char* platform_library_pattern =
    "@(linux-vdso*|ld|ld64|ld-linux*|libc|libm|libmvec|libdl|librt|libpthread|libresolv|libnss_*|libutil|"
    "libstdc++|libc++|libc++abi|libgcc_s|libunwind|libatomic|libgomp|libomp|lib[alt]san|libubsan|libjemalloc|"
    "libtcmalloc*|libmimalloc|libssl|libcrypto|libz|libzstd|libfmt|libxxhash|libhwy)?(-[0-9]*).so*";

bool is_ignored_library(const std::filesystem::path& path) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the program has not started its threads.
  const char* user_pattern = std::getenv("LIFELINE_IGNORED_LIBRARIES");
  const auto is_match = [&](const std::string& pattern) {
    return ::fnmatch(pattern.c_str(), path.filename().c_str(), FNM_EXTMATCH) == 0;
  };
  // The patterns stay separate, because fnmatch() takes a group with an unbalanced bracket as literal text.
  return is_match(platform_library_pattern) ||
         (user_pattern != nullptr && is_match(fmt::format("@({})", user_pattern)));
}

/// Returns the linker's hash of the library, or nothing if it has none.
BytesView find_build_id(const dl_phdr_info& library) {
  for (const auto& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    const auto align_offset = [mask = segment.p_align == 8 ? 7U : 3U](std::size_t offset) {
      return (offset + mask) & ~std::size_t{mask};
    };
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    const char* notes = reinterpret_cast<const char*>(library.dlpi_addr + segment.p_vaddr);
    ElfW(Nhdr) header{};
    for (std::size_t offset = 0; segment.p_type == PT_NOTE && offset + sizeof(header) <= segment.p_memsz;) {
      std::memcpy(&header, notes + offset, sizeof(header));
      const BytesView name(notes + offset + sizeof(header), header.n_namesz);
      offset = align_offset(offset + sizeof(header) + header.n_namesz);
      if (header.n_type == NT_GNU_BUILD_ID && name == BytesView(ELF_NOTE_GNU, sizeof(ELF_NOTE_GNU))) {
        return {notes + offset, header.n_descsz};
      }
      offset = align_offset(offset + header.n_descsz);
    }
  }
  return {};
}

std::string compute_program_fingerprint() {
  std::vector<dl_phdr_info> libraries;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t /*size*/, void* list) {
        static_cast<std::vector<dl_phdr_info>*>(list)->push_back(*library);
        return 0;
      },
      &libraries);
  std::set<std::string> library_fingerprints;
  for (const dl_phdr_info& library : libraries) {
    if (*library.dlpi_name != '\0' && !is_ignored_library(library.dlpi_name)) {
      // A build id describes the loaded code even after the file is replaced, and spares reading the file.
      const BytesView build_id = find_build_id(library);
      library_fingerprints.insert(build_id.empty() ? compute_file_fingerprint(library.dlpi_name)
                                                   : compute_fingerprint(build_id));
    }
  }
  // The first object is the executable. Hashing its file takes over 1 ms at each start.
  const BytesView program_build_id = find_build_id(libraries.front());
  std::string fingerprint = program_build_id.empty()
                                ? compute_file_fingerprint(executable_link)
                                : compute_fingerprint(fmt::format(
                                      "{}{}", program_build_id, std::filesystem::file_size(executable_link)));
  for (const std::string& library_fingerprint : library_fingerprints) {
    fingerprint = compute_fingerprint(fingerprint.append(library_fingerprint));
  }
  return fingerprint;
}

}  // namespace

const std::string& get_program_fingerprint() {
  static const std::string fingerprint = compute_program_fingerprint();
  return fingerprint;
}

}  // namespace lifeline::detail
