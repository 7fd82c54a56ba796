// Properties of the solvers' parsers that hold for every input, for the fuzzer and the seeded tests.
#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "clique/graph_file.hpp"
#include "common/line_reader.hpp"
#include "ising/instance.hpp"
#include "knapsack/instance.hpp"

namespace solvers {

inline std::string format_input(const clique::Graph& graph) {
  std::string text = fmt::format("p edge {} {}\n", graph.vertex_count, graph.edges.size());
  for (const auto& [first, second] : graph.edges) {
    text += fmt::format("e {} {}\n", first + 1, second + 1);
  }
  return text;
}

inline std::string format_input(const knapsack::Instance& instance) {
  std::string text = fmt::format("{} {}\n", instance.items.size(), instance.capacity);
  for (const auto& [profit, weight] : instance.items) {
    text += fmt::format("{} {}\n", profit, weight);
  }
  return text;
}

inline std::string format_input(const ising::Instance& instance) {
  std::string text = fmt::format("{} {}\n", instance.spin_count, instance.couplings.size());
  for (const auto& [first, second, strength] : instance.couplings) {
    text += fmt::format("{} {} {}\n", first + 1, second + 1,
                        ising::format_energy(strength, instance.decimal_count));
  }
  return text;
}

/// Throws std::logic_error unless `parse_input` either names a line in an InputError, or returns a value that
/// survives formatting and parsing.
inline void check_parser(auto parse_input, std::string_view contents) {
  std::string clean_text;
  try {
    clean_text = format_input(parse_input(contents));
  } catch (const InputError& error) {
    if (!std::string_view(error.what()).starts_with("line ")) {
      throw std::logic_error(fmt::format("the error names no line: {}", error.what()));
    }
    return;
  }
  if (format_input(parse_input(clean_text)) != clean_text) {
    throw std::logic_error("the parsed value changes in a round trip: " + clean_text);
  }
}

inline void check_parsers(std::string_view contents) {
  check_parser(clique::parse_graph, contents);
  check_parser([](std::string_view text) { return knapsack::parse_instance(text); }, contents);
  check_parser([](std::string_view text) { return ising::parse_instance(text); }, contents);
}

}  // namespace solvers
