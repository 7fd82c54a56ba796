#pragma once

#include <filesystem>
#include <fstream>
#include <locale>

namespace lifeline::detail {

/// Opens a file of /proc or /sys. Its numbers do not follow the global locale, which the program may have
/// set.
inline std::ifstream open_kernel_file(const std::filesystem::path& path) {
  std::ifstream file;
  file.imbue(std::locale::classic());
  file.open(path);
  return file;
}

}  // namespace lifeline::detail
