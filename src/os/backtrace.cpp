#include "os/backtrace.hpp"

#include <fmt/format.h>
#include <link.h>

#include <boost/core/demangle.hpp>
#include <optional>
#include <system_error>

#include "os/elf_file.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

/// The names of template instances can fill a screen.
constexpr std::size_t max_name_size = 200;

struct CodeLocation {
  std::filesystem::path path;  ///< Empty for the executable.
  std::uintptr_t offset = 0;
};

std::optional<CodeLocation> find_location(std::uintptr_t address) {
  for (const dl_phdr_info& object : list_loaded_objects()) {
    const std::uintptr_t offset = address - object.dlpi_addr;
    for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      if (segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz) {
        return CodeLocation{object.dlpi_name, offset};
      }
    }
  }
  return std::nullopt;
}

std::string find_function_name(const CodeLocation& location) {
  try {
    const ElfFile file(location.path.empty() ? executable_link : location.path);
    return boost::core::demangle(file.find_function_name(location.offset).value_or("?").c_str());
  } catch (const std::system_error&) {  // The file is deleted, or is the kernel's own library.
    return "?";
  }
}

}  // namespace

std::string format_backtrace(std::span<void* const> frames) {
  std::string text;
  for (void* const frame : frames) {
    // A return address may be past the end of its function, or on the next line.
    if (const std::optional<CodeLocation> location =
            find_location(reinterpret_cast<std::uintptr_t>(frame) - 1)) {
      text +=
          fmt::format("\n  {} ({}+{:#x})", find_function_name(*location).substr(0, max_name_size),
                      (location->path.empty() ? get_executable_path() : location->path).filename().string(),
                      location->offset);
    }
  }
  return text;
}

}  // namespace lifeline::detail
