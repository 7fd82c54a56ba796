// Usage: structures-openmp FILE LINE_COUNT STEP_COUNT
//
// Writes the lines of structures.hpp with plain OpenMP. Each thread formats a buffer, reserves its range of
// the file with an atomic addition, and writes it. The file is synced once, at the end.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <cstdio>
#include <span>
#include <string>
#include <vector>

#include "structures.hpp"

int main(int argc, char** argv) {
  const std::span arguments(argv, static_cast<std::size_t>(argc));
  if (arguments.size() != 4) {
    static_cast<void>(std::fputs("usage: structures-openmp FILE LINE_COUNT STEP_COUNT\n", stderr));
    return 2;
  }
  const int file = ::open(arguments[1], O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
  const std::uint64_t line_count = std::stoull(arguments[2]);
  const std::uint64_t step_count = std::stoull(arguments[3]);
  constexpr std::uint64_t lines_per_write = 16384;
  constexpr std::size_t max_line_size = 80;
  std::atomic<off_t> file_size = 0;
  std::atomic<bool> has_failed = false;
#pragma omp parallel default(shared)
  {
    std::vector<char> buffer(lines_per_write * max_line_size);
#pragma omp for schedule(dynamic)
    for (std::uint64_t begin = 0; begin < line_count; begin += lines_per_write) {
      char* end = buffer.data();
      for (std::uint64_t index = begin; index < std::min(begin + lines_per_write, line_count); ++index) {
        char separator = '[';
        for (const std::uint64_t number : structures::make_structure(index, step_count)) {
          *end++ = separator;
          end = std::to_chars(end, buffer.data() + buffer.size(), number).ptr;
          separator = ',';
        }
        *end++ = ']';
        *end++ = '\n';
      }
      const ssize_t size = end - buffer.data();
      if (::pwrite(file, buffer.data(), static_cast<std::size_t>(size), file_size.fetch_add(size)) != size) {
        has_failed = true;
      }
    }
  }
  if (has_failed || ::fdatasync(file) != 0) {
    static_cast<void>(std::fputs("structures-openmp: cannot write FILE\n", stderr));
    return 1;
  }
  return 0;
}
