#include "ising/problem.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <lifeline/detail/derived_data.hpp>
#include <memory>

#include "ising/elimination.hpp"

namespace solvers::ising {
namespace {

Convention parse_convention(std::string_view text) {
  if (!boost::iequals(text, "plus") && !boost::iequals(text, "minus")) {
    throw lifeline::InputError(fmt::format("expected `plus` or `minus`, got '{}'", text));
  }
  return boost::iequals(text, "plus") ? Convention::plus : Convention::minus;
}

Convention get_default_convention(std::string_view path) {
  return boost::iends_with(path, ".sg") || boost::iends_with(path, ".gsg") ? Convention::minus
                                                                           : Convention::plus;
}

void check_spin_count(SpinIndex spin_count, std::string_view subject, std::string_view condition) {
  if (spin_count > max_dense_spin_count) {
    throw lifeline::InputError(fmt::format("{} has {} spins, but the limit is {} {}", subject, spin_count,
                                           max_dense_spin_count, condition));
  }
}

/// One tree repeats the search of the largest component for each state of the others that it cannot prune.
bool fits_one_tree(const Instance& instance) {
  constexpr std::size_t max_other_spin_count = 24;
  std::size_t largest_size = 0;
  for (const Component& component : find_components(instance)) {
    largest_size = std::max(largest_size, component.spins.size());
  }
  return instance.spin_count <= max_dense_spin_count &&
         instance.spin_count <= largest_size + max_other_spin_count;
}

}  // namespace

void Problem::declare_arguments(lifeline::Arguments& arguments) {
  const auto stated_convention = std::make_shared<std::optional<Convention>>();
  arguments.add_parser(
      "--convention",
      "`plus` or `minus`: the energy is that sign times the sum of J s s (default: minus for "
      ".sg and .gsg files, otherwise plus)",
      [=](std::string_view text) { *stated_convention = parse_convention(text); });
  arguments.add_file("file", "`spin_count coupling_count`, then `i j coupling` lines with 1-based spins",
                     [this, stated_convention](std::string_view contents, std::string_view path) {
                       convention = stated_convention->value_or(get_default_convention(path));
                       instance = parse_instance(contents, convention);
                     });
  options.declare_arguments(
      arguments, [this](std::string_view text) { return parse_energy(text, instance.decimal_count); });
}

void Problem::validate() {
  if (options.has_list()) {
    check_spin_count(instance.spin_count, "the instance", "with --window or --best");
  } else {
    elimination_order = find_elimination_order(instance);
  }
  if (elimination_order) {
    return;
  }
  const std::vector<Component> components = find_components(instance);
  separates_components = components.size() > 1;
  for (const auto& [spins, part] : components) {
    if (part.spin_count > max_dense_spin_count && !(separates_components && find_elimination_order(part))) {
      check_spin_count(part.spin_count, fmt::format("the connected component of spin {}", spins.front() + 1),
                       "for couplings that are too interconnected for variable elimination");
    }
  }
}

std::variant<Search, ComponentSearch> Problem::make_search() const {
  if (separates_components && !(lifeline::detail::is_constructing_instance() && fits_one_tree(instance))) {
    return ComponentSearch(instance, options, convention);
  }
  Options search_options = options;
  if (elimination_order && options.has_gap()) {  // Elimination is exact, so the result should say so.
    search_options.gap = 0;
    search_options.absolute_gap = 0;
  }
  return Search(Space(instance, elimination_order, options.is_deterministic), search_options, convention);
}

void Problem::encode(lifeline::Encoder& encoder) const {
  encoder.write(instance);
  encoder.write(options);
  encoder.write(elimination_order);
  if (convention != Convention::plus || separates_components) {
    encoder.write(convention);
    encoder.write(separates_components);
  }
}

void Problem::decode(lifeline::Decoder& decoder) {
  decoder.read_into(instance);
  decoder.read_into(options);
  decoder.read_into(elimination_order);
  if (!decoder.get_remainder().empty()) {
    decoder.read_into(convention);
    decoder.read_into(separates_components);
  }
}

}  // namespace solvers::ising
