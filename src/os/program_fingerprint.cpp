#include "os/program_fingerprint.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
#include <link.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <future>
#include <set>
#include <span>

#include "os/elf_file.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// The C and C++ runtimes, allocators, and the dependencies of this library. They hold no search code, and
/// their patch levels differ between machines.
constexpr const char* platform_library_pattern =
    "@(linux-vdso*|ld|ld64|ld-linux*|libc|libm|libmvec|libdl|librt|libpthread|libresolv|libnss_*|libutil|"
    "libstdc++|libc++|libc++abi|libgcc_s|libunwind|libatomic|libgomp|libomp|lib[alt]san|libubsan|libjemalloc|"
    "libtcmalloc*|libmimalloc|libssl|libcrypto|libz|libzstd|libfmt|libxxhash|libhwy)?(-[0-9]*).so*";

/// For a larger section the build id is trusted, since reading it over NFS would delay a join by seconds.
constexpr std::size_t max_hashed_section_size = std::size_t{64} << 20U;
constexpr std::size_t block_size = std::size_t{1} << 20U;
constexpr std::size_t min_size_per_thread = 2 * block_size;
constexpr std::size_t max_thread_count = 4;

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

/// Returns the concatenated fingerprints of `blocks`, which do not depend on `thread_count`.
std::string hash_blocks(const std::vector<BytesView>& blocks, std::size_t thread_count) {
  std::vector<std::string> fingerprints(blocks.size());
  std::atomic<std::size_t> next_index = 0;
  const auto hash_next_blocks = [&] {
    for (std::size_t index = next_index++; index < blocks.size(); index = next_index++) {
      fingerprints[index] = compute_fingerprint(blocks[index]);
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < thread_count) {
    helpers.push_back(std::async(hash_next_blocks));  // Deferred if no thread can start.
  }
  hash_next_blocks();
  std::ranges::for_each(helpers, &std::future<void>::get);
  return fmt::to_string(fmt::join(fingerprints, ""));
}

/// Reads the file, because a debugger's breakpoints and the relocations change the memory. The build id is
/// that of the loaded code, so a file that was replaced after loading matches neither build.
std::string compute_object_fingerprint(const dl_phdr_info& object, const std::filesystem::path& path,
                                       bool may_use_threads) {
  const ElfFile file(path);
  const BytesView build_id = find_build_id(object);
  std::string description(build_id);
  std::vector<BytesView> blocks;
  std::size_t hashed_size = 0;
  for (const BytesView section : file.list_loaded_sections()) {
    description += fmt::format(",{}", section.size());
    if (build_id.empty() || section.size() <= max_hashed_section_size) {
      for (std::size_t offset = 0; offset < section.size(); offset += block_size) {
        blocks.push_back(section.substr(offset, block_size));
      }
      hashed_size += section.size();
    }
  }
  const std::size_t thread_count =
      may_use_threads
          ? std::min({hashed_size / min_size_per_thread, get_allowed_cpus().size(), max_thread_count})
          : 1;
  return compute_fingerprint(description + hash_blocks(blocks, thread_count));
}

std::string compute_program_fingerprint(bool may_use_threads) {
  const std::vector<dl_phdr_info> libraries = list_loaded_objects();
  std::set<std::string> library_fingerprints;
  for (const dl_phdr_info& library : libraries) {
    if (*library.dlpi_name != '\0' && !is_ignored_library(library.dlpi_name)) {
      library_fingerprints.insert(compute_object_fingerprint(library, library.dlpi_name, may_use_threads));
    }
  }
  std::string fingerprint = compute_object_fingerprint(libraries.front(), executable_link, may_use_threads);
  for (const std::string& library_fingerprint : library_fingerprints) {
    fingerprint = compute_fingerprint(fingerprint.append(library_fingerprint));
  }
  return fingerprint;
}

std::string& get_program_identity() {
  static auto* const identity = new std::string();  // A task may outlive `main`.
  return *identity;
}

/// `open_library` returns nothing for a library that is omitted.
std::vector<ProgramObject> open_objects(const auto& open_library) {
  std::vector<ProgramObject> objects;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    if (objects.empty() || (*object.dlpi_name != '\0' && !is_ignored_library(object.dlpi_name))) {
      if (std::optional<ElfFile> file = objects.empty() ? ElfFile(executable_link) : open_library(object)) {
        objects.push_back({*std::move(file), object.dlpi_addr, object.dlpi_tls_data});
      }
    }
  }
  return objects;
}

}  // namespace

void set_program_identity(std::string identity) {
  get_program_identity() = std::move(identity);
}

std::string get_program_fingerprint(bool may_use_threads) {
  static const auto* const fingerprint = new std::string(compute_program_fingerprint(may_use_threads));
  return compute_fingerprint(*fingerprint + get_program_identity());
}

std::vector<ProgramObject> open_program_objects() {
  return open_objects([](const dl_phdr_info& library) { return std::optional(ElfFile(library.dlpi_name)); });
}

std::vector<ProgramObject> open_unchanged_objects(bool includes_libraries) {
  return open_objects([includes_libraries](const dl_phdr_info& library) -> std::optional<ElfFile> {
    try {
      const auto file = includes_libraries ? std::optional(ElfFile(library.dlpi_name)) : std::nullopt;
      return file && file->is_loaded_as(library) ? file : std::nullopt;
    } catch (const std::system_error&) {
      return std::nullopt;
    }
  });
}

std::set<std::string> list_imported_symbols() {
  std::set<std::string> symbols;
  for (const ProgramObject& object : open_program_objects()) {
    std::ranges::move(object.file.list_imported_symbols(), std::inserter(symbols, symbols.end()));
  }
  return symbols;
}

}  // namespace lifeline::detail
