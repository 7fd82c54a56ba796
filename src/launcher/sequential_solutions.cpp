#include "launcher/sequential_solutions.hpp"

#include "storage/solution_file.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t sequential_write_size = std::size_t{8} << 20U;

}  // namespace

SequentialOutcome run_sequential_with_solutions(const Program& program, const JobDefinition& job,
                                                SolutionDigest& digest) {
  if (job.solutions.path.empty()) {
    return run_sequential(program);
  }
  const SolutionFile file(job);
  digest = file.open_file({});
  std::vector<SharedBytes> blocks;
  std::uint64_t unwritten_size = 0;
  const auto write_blocks = [&] {
    digest.merge(file.write_blocks(
        {.offset = digest.size, .min_file_size = digest.size, .blocks = std::exchange(blocks, {})}));
    unwritten_size = 0;
  };
  SequentialOutcome outcome = run_sequential(program, nullptr, [&](Bytes lines) {
    unwritten_size += lines.size();
    blocks.emplace_back(std::move(lines));
    if (unwritten_size >= sequential_write_size) {
      write_blocks();
    }
  });
  write_blocks();
  file.publish_file(digest);
  file.remove_parts();
  return outcome;
}

}  // namespace lifeline::detail
