#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "launcher/command_line.hpp"
#include "lifeline/detail/program.hpp"
#include "storage/result_document.hpp"

namespace lifeline::detail {

/// The command line of `APP check`.
struct CheckSettings {
  std::uint32_t trial_count = 3;
  std::optional<std::uint64_t> schedule_seed;
  Duration schedule_duration{};  ///< Zero derives it from the sequential search.
  std::set<std::string> ignored_fields{"witness"};
  double tolerance = 1e-9;
};

void add_check_options(CLI::App& command, CheckSettings& settings);

/// Runs a search with the given encoded problem in this thread. Called once.
using SequentialRunner = std::function<ResultDocument(const Bytes& problem)>;

/// Runs `APP check`: the sequential search, then the same search on node processes under random faults.
ExitCode run_check(const CheckSettings& settings, const Program& program,
                   const ArgumentValues& problem_values, const SequentialRunner& run_reference);

}  // namespace lifeline::detail
