#include "problem.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <ranges>

namespace uts {
namespace {

/// Declares an option whose value is a key of `choices`, in any letter case.
template <typename T>
void add_choice(lifeline::Arguments& arguments, std::string name, std::string_view help, T& target,
                const std::map<std::string, T>& choices) {
  const std::string keys = fmt::format("{}", fmt::join(std::views::keys(choices), ", "));
  arguments.add_parser(
      std::move(name), fmt::format("{}: {}", help, keys), [=, &target](std::string_view text) {
        const auto choice = std::ranges::find_if(
            choices, [&](const auto& entry) { return boost::iequals(entry.first, text); });
        if (choice == choices.end()) {
          throw lifeline::InputError(fmt::format("expected one of {}, got '{}'", keys, text));
        }
        target = choice->second;
      });
}

template <typename Enum>
void add_enum(lifeline::Arguments& arguments, std::string name, std::string help, Enum& target,
              Enum maximum) {
  arguments.add_parser(std::move(name), std::move(help), [=, &target](std::string_view text) {
    target = static_cast<Enum>(lifeline::parse_number(text, 0, static_cast<int>(maximum)));
  });
}

}  // namespace

void Problem::declare_arguments(lifeline::Arguments& arguments) {
  add_choice(arguments, "--tree", "A named tree, whose parameters the other flags override", parameters,
             get_named_trees());
  add_enum(arguments, "-t", "Tree type: 0 binomial, 1 geometric (default), 2 hybrid, 3 balanced",
           parameters.type, TreeType::balanced);
  add_enum(arguments, "-a", "Geometric shape: 0 linear (default), 1 power law, 2 cyclic, 3 fixed",
           parameters.shape, Shape::fixed);
  arguments.add("-d", "Depth parameter of geometric, hybrid and balanced trees (default 6)", parameters.depth,
                0, INT32_MAX);
  arguments.add("-b", "Branching factor of the root (default 4)", parameters.branching_factor, 0, INT32_MAX);
  arguments.add("-r", "Seed of the root (default 0)", parameters.root_seed);
  arguments.add("-q", "Probability that a binomial node has children (default 0.234375)",
                parameters.parent_probability, 0, 1);
  arguments.add("-m", "Child count of a binomial node that has children (default 4)",
                parameters.binomial_child_count, 0, INT32_MAX);
  arguments.add("-f", "Fraction of -d at which a hybrid tree becomes binomial (default 0.5)",
                parameters.geometric_fraction, 0, INT32_MAX);
  arguments.add("-g", "Number of times that each node is hashed (default 1)", parameters.hash_repeat_count, 1,
                INT32_MAX);
  arguments.add("--task-duration-us",
                "Run one task at a time through the simple interface, for this much thread CPU time each",
                task_duration_us, 0, 3.6e9);
  add_choice(arguments, "--kernel", "The widest hash kernel that a node may select (default avx512)",
             widest_kernel, {{"scalar", Kernel::scalar}, {"avx2", Kernel::avx2}, {"avx512", Kernel::avx512}});
}

std::variant<BatchedSearch, TimedSearch> Problem::make_search() const {
  if (task_duration_us) {
    const std::chrono::duration<double, std::micro> task_duration(*task_duration_us);
    return TimedSearch{Tree(parameters), std::chrono::round<std::chrono::nanoseconds>(task_duration)};
  }
  return BatchedSearch{Tree(parameters), select_kernel(widest_kernel)};
}

}  // namespace uts
