#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "succession/succession_simulation.hpp"

int main(int argc, char** argv) {
  using namespace lifeline::detail::succession;
  CLI::App command("Simulates the succession of the runs of a job on a faulty job directory");
  SuccessionOptions options;
  std::uint64_t seed_count = 1;
  std::string trace_level;
  command.add_option("--seed", options.seed, "The first seed");
  command.add_option("--count", seed_count, "The number of seeds");
  command.add_flag("--seed-members", options.has_seed_members,
                   "Add members without the shared job directory");
  command.add_option("--trace", trace_level, "Print the events, or also each file call")
      ->check(CLI::IsMember({"events", "calls"}));
  try {
    command.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return command.exit(error) == 0 ? 0 : 2;
  }
  options.trace = trace_level.empty() ? nullptr : &std::cout;
  options.traces_calls = trace_level == "calls";
  SuccessionOutcome total;
  std::uint64_t failure_count = 0;
  for (std::uint64_t index = 0; index < seed_count; ++index, ++options.seed) {
    const SuccessionOutcome outcome = simulate_succession(options);
    if (outcome.violation) {
      ++failure_count;
      std::cout << fmt::format("seed {}: {}\n", options.seed, *outcome.violation) << std::flush;
    }
    total.call_count += outcome.call_count;
    total.run_count += outcome.run_count;
    total.private_run_count += outcome.private_run_count;
    total.acknowledgement_count += outcome.acknowledgement_count;
  }
  std::cout << fmt::format(
      "{} of {} seeds failed; {} runs ({} private), {} acknowledged updates, {} file calls\n", failure_count,
      seed_count, total.run_count, total.private_run_count, total.acknowledgement_count, total.call_count);
  return failure_count == 0 ? 0 : 1;
}
