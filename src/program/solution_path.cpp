#include <unistd.h>

#include <filesystem>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

std::string parse_solution_path(std::string_view text) {
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(text, error), error);
  if (error || !path.has_filename() ||
      (std::filesystem::exists(path, error) && !std::filesystem::is_regular_file(path, error))) {
    throw InputError("expected the path of a regular file, got '" + std::string(text) + "'");
  }
  if (!std::filesystem::is_directory(path.parent_path(), error) ||
      ::access(path.parent_path().c_str(), W_OK) != 0) {
    throw InputError(path.parent_path().string() + " is not a writable directory");
  }
  return path;
}

}  // namespace lifeline::detail
