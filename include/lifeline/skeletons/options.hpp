#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "lifeline/arguments.hpp"
#include "lifeline/serialization.hpp"

namespace lifeline {

/// In best-first order, workers expand the states with the best bounds in the whole job. A sixteenth of the
/// time goes into depth-first dives, which supply incumbents. A worker first probes a state depth-first with
/// a tighter threshold, and expands it only if that takes too long, so work is repeated.
enum class SearchOrder : std::uint8_t { depth_first, best_first };

/// The optional second argument of BranchAndBound. `window`, `best_count`, `target` and a gap exclude each
/// other, and the last two exclude `is_deterministic`. A space with `get_cost` allows no list and no
/// deterministic witness. Lists are ordered by value and then by witness, and equal solutions count once.
template <typename Value>
struct BranchAndBoundOptions {
  /// Also list the solutions within this distance of the optimum.
  std::optional<Value> window{};
  /// The longest list for `window`. The best solutions are kept, and a full list prunes.
  std::uint32_t max_solution_count = 1000;
  /// Return the least optimal witness, which is the same in every run. Off by default, because subtrees that
  /// can only tie must be searched (journal/skeletons.md); turn it on to compare the output of runs.
  bool is_deterministic = false;
  /// Stop all nodes at the first solution that is at least this good.
  std::optional<Value> target{};
  /// List this many of the best solutions.
  std::optional<std::uint32_t> best_count{};
  /// Finish once |value - bound| / max(|value|, |bound|) is at most this.
  std::optional<double> gap{};
  /// Finish once |value - bound| is at most this.
  std::optional<Value> absolute_gap{};
  /// Seek only solutions that are at least this good.
  std::optional<Value> objective_limit{};
  /// A window, the last value of a list and an objective limit include floating-point values up to this far
  /// beyond them. The default is at most 1e-12 * max(1, |value|), or 1e-5 times that maximum for a float, and
  /// less if all values of the search are small.
  std::optional<Value> tolerance{};
  /// The JSON text of a witness to start from, or of a result or status that contains one.
  std::optional<std::string> initial_solution{};
  /// Best-first tightens the proven bound soonest. Depth-first is the default, because it finds solutions and
  /// ends sooner (journal/best-first.md).
  SearchOrder order = SearchOrder::depth_first;
  /// A node whose best-first queue has this size searches depth-first.
  std::uint32_t queue_memory_mib = 128;

  /// Offers the fields as options. An option of the problem replaces one of these with the same name.
  void declare_arguments(Arguments& arguments) {
    declare_arguments(arguments, [](std::string_view text) { return parse_number<Value>(text); });
  }

  /// `parse_value` converts the text of the options that are objective values or differences of them.
  void declare_arguments(Arguments& arguments, const std::function<Value(std::string_view)>& parse_value) {
    const auto make_parser = [this](auto& field, const auto& parse_text) {
      return [this, &field, parse_text](std::string_view text) {
        field = parse_text(text);
        check_values();
      };
    };
    const auto parse_count = [](std::string_view text) { return parse_number<std::uint32_t>(text, 1); };
    const auto parse_gap = [](std::string_view text) { return parse_number<double>(text, 0, 1); };
    const std::size_t first_index = arguments.get_descriptions().size();
    arguments.add_parser("--window", "Also list the solutions within this distance of the optimum",
                         make_parser(window, parse_value));
    arguments.add_parser(
        "--max-solutions", "The longest list for --window (default 1000)", [=, this](std::string_view text) {
          max_solution_count = parse_count(text);
          check_condition(window.has_value(), "it needs --window; --best K lists the K best solutions");
        });
    arguments.add_flag("--deterministic", "Return the same witness in every run", is_deterministic);
    arguments.add_parser("--target", "Stop at the first solution that is at least this good",
                         make_parser(target, parse_value));
    arguments.add_parser("--best", "List this many of the best solutions",
                         make_parser(best_count, parse_count));
    arguments.add_parser("--gap", "Finish at this relative gap to the proven bound, such as 0.01",
                         make_parser(gap, parse_gap));
    arguments.add_parser("--absolute-gap", "Finish at this distance from the proven bound",
                         make_parser(absolute_gap, parse_value));
    arguments.add_parser("--objective-limit", "Seek only solutions that are at least this good",
                         make_parser(objective_limit, parse_value));
    if constexpr (std::is_floating_point_v<Value>) {
      arguments.add_parser("--objective-tolerance", "The absolute rounding error of values and bounds",
                           make_parser(tolerance, parse_value));
    }
    arguments.add_file("--initial-solution", "Start from the witness in this JSON file",
                       [this](std::string_view contents) { initial_solution = contents; });
    arguments.add_parser("--order",
                         "depth-first (default), or best-first, which tightens the proven bound sooner",
                         make_parser(order, parse_order));
    arguments.add_parser("--queue-memory-mib", "The size of a node's best-first queue (default 128)",
                         [=, this](std::string_view text) {
                           queue_memory_mib = parse_count(text);
                           check_condition(order == SearchOrder::best_first, "it needs --order best-first");
                         });
    arguments.mark_library_options(first_index,
                                   detail::encode(*this) != detail::encode(BranchAndBoundOptions()));
  }

  /// Whether the result lists solutions.
  [[nodiscard]] bool has_list() const { return window || best_count; }
  /// Whether the search may finish before it has proven the optimum.
  [[nodiscard]] bool has_gap() const { return gap || absolute_gap; }

  /// Returns the number of solutions to keep. One more than a window lists shows whether it is truncated.
  [[nodiscard]] std::uint64_t get_list_capacity() const {
    return window ? max_solution_count + 1ULL : best_count.value_or(1);
  }

  /// Throws InputError if a field is out of range, or two fields exclude each other.
  void check_values() const {
    for (const std::optional<Value>& value : {target, objective_limit}) {
      check_condition(!value || !detail::is_nan(*value),
                      "the target and the objective limit must not be NaN");
    }
    check_distance(window, "the window");
    check_distance(absolute_gap, "the absolute gap");
    check_distance(tolerance, "the tolerance");
    check_condition(!gap || (!detail::is_nan(*gap) && *gap >= 0 && *gap <= 1), "the gap must be from 0 to 1");
    check_condition(best_count != 0U, "the number of best solutions must not be 0");
    const std::array modes{window.has_value(), best_count.has_value(), target.has_value(), has_gap()};
    check_condition(std::ranges::count(modes, true) <= 1,
                    "--window, --best, --target and a gap cannot be combined with each other");
    check_condition(!is_deterministic || (!target && !has_gap()),
                    "a target or a gap cannot be combined with a deterministic witness");
  }

  /// Stored problems contain this encoding. The fields after `target` follow only if one of them is set.
  void encode(Encoder& encoder) const {
    const bool is_extended =
        std::apply([](const auto&... fields) { return (fields.has_value() || ...); }, tie_extension(*this));
    const bool is_best_first = order == SearchOrder::best_first;
    const auto flags = static_cast<std::uint8_t>((is_deterministic ? 1U : 0U) | (is_extended ? 2U : 0U) |
                                                 (is_best_first ? 4U : 0U));
    encoder.write(std::tie(window, max_solution_count, flags, target));
    if (is_extended) {
      encoder.write(tie_extension(*this));
    }
    if (is_best_first) {
      encoder.write(queue_memory_mib);
    }
  }

  /// Reads what encode() wrote.
  void decode(Decoder& decoder) {
    *this = {};
    std::uint8_t flags = 0;
    auto fields = std::tie(window, max_solution_count, flags, target);
    decoder.read_into(fields);
    is_deterministic = (flags & 1U) != 0;
    if (auto extension = tie_extension(*this); (flags & 2U) != 0) {
      decoder.read_into(extension);
    }
    if ((flags & 4U) != 0) {
      order = SearchOrder::best_first;
      decoder.read_into(queue_memory_mib);
    }
  }

 private:
  static auto tie_extension(auto& self) {
    return std::tie(self.best_count, self.gap, self.absolute_gap, self.objective_limit, self.tolerance,
                    self.initial_solution);
  }

  static SearchOrder parse_order(std::string_view text) {
    check_condition(text == "depth-first" || text == "best-first",
                    "expected depth-first or best-first, got '" + std::string(text) + "'");
    return text == "best-first" ? SearchOrder::best_first : SearchOrder::depth_first;
  }

  static void check_condition(bool condition, const std::string& message) {
    if (!condition) {
      throw InputError(message);
    }
  }

  static void check_distance(std::optional<Value> distance, const std::string& name) {
    check_condition(!distance || (!detail::is_nan(*distance) && *distance >= Value{}),
                    name + " must not be negative or NaN");
  }
};

}  // namespace lifeline
