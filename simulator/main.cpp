#include <CLI/CLI.hpp>
#include <thread>

#include "seed_sweep.hpp"

namespace lifeline::detail::simulator {
namespace {

struct SweepArguments {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned thread_count = std::max(std::thread::hardware_concurrency(), 1U);
  TraceLevel trace_level = TraceLevel::none;
};

void add_sweep_options(CLI::App& command, SweepArguments& arguments) {
  command.add_option("--seed", arguments.first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  CLI::Option* count =
      command.add_option("--count", arguments.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  command.add_option("--threads", arguments.thread_count)->check(CLI::Range(1, 1024));
  const std::map<std::string, TraceLevel> levels{{"events", TraceLevel::events},
                                                 {"messages", TraceLevel::messages}};
  command.add_option("--trace", arguments.trace_level, "Print what happens in one seed")
      ->transform(CLI::CheckedTransformer(levels))
      ->option_text("events|messages")
      ->excludes(count);
}

int run_sweep(const SweepArguments& arguments,
              const std::function<SimulationReport(std::uint64_t)>& simulate) {
  const SweepSummary summary =
      sweep_seeds(arguments.first_seed, arguments.seed_count, arguments.thread_count, simulate);
  fmt::print("{}", format_summary(summary));
  return summary.failures.empty() ? 0 : 1;
}

int run_command_line(int argument_count, char** argument_values) {
  CLI::App app("Runs the lifeline protocol deterministically in a simulated cluster.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  SweepArguments sweep;
  CLI::App* random = app.add_subcommand("random", "Run jobs with random settings and faults");
  add_sweep_options(*random, sweep);
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return run_sweep(sweep,
                   [&](std::uint64_t seed) { return run_random_simulation(seed, {sweep.trace_level}); });
}

}  // namespace
}  // namespace lifeline::detail::simulator

int main(int argument_count, char** argument_values) {
  try {
    return lifeline::detail::simulator::run_command_line(argument_count, argument_values);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
