#include "schedule/schedule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <iterator>
#include <span>
#include <sstream>
#include <string>
#include <utility>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/text_file.hpp"

namespace lifeline::detail {
namespace {

template <typename Value, std::size_t Size>
using NameTable = std::array<std::pair<std::string_view, Value>, Size>;

constexpr NameTable<RuleKind, 5> rule_kinds{{{"join", RuleKind::join},
                                             {"leave", RuleKind::leave},
                                             {"crash", RuleKind::crash},
                                             {"pause", RuleKind::pause},
                                             {"churn", RuleKind::churn}}};
constexpr NameTable<Selection, 6> selections{{{"random", Selection::random},
                                              {"oldest", Selection::oldest},
                                              {"newest", Selection::newest},
                                              {"contiguous", Selection::contiguous},
                                              {"coordinator", Selection::coordinator},
                                              {"voters", Selection::voters}}};
constexpr NameTable<double, 5> nanoseconds_per_unit{
    {{"", 1e9}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}}};
constexpr double max_duration_ns = 365 * 24 * 3600e9;

template <typename Value, std::size_t Size>
std::optional<Value> find_by_name(const NameTable<Value, Size>& table, std::string_view name) {
  const auto entry = std::ranges::find(table, name, &std::pair<std::string_view, Value>::first);
  return entry == table.end() ? std::nullopt : std::optional(entry->second);
}

/// Removes a leading number from `text`.
template <typename Number>
std::optional<Number> take_number(std::string_view& text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(static_cast<std::size_t>(end - text.data()));
  return error == std::errc{} ? std::optional(number) : std::nullopt;
}

std::uint64_t parse_integer(std::string_view word) {
  std::string_view suffix = word;
  const auto number = take_number<std::uint64_t>(suffix);
  if (!number || !suffix.empty()) {
    throw ScheduleError(fmt::format("'{}' is not a non-negative integer", word));
  }
  return *number;
}

Duration parse_duration(std::string_view word) {
  std::string_view unit = word;
  const auto number = take_number<double>(unit);
  const auto scale = find_by_name(nanoseconds_per_unit, unit);
  const bool is_valid = number && scale && *number >= 0 && *number * *scale <= max_duration_ns;
  if (!is_valid) {
    throw ScheduleError(
        fmt::format("'{}' is not a time of at most one year, such as 250ms, 1.5s, 3m or 6h", word));
  }
  return Duration(std::llround(*number * *scale));
}

NodeAmount parse_amount(std::string_view word) {
  if (word == "all") {
    return {.unit = NodeAmount::Unit::all};
  }
  std::string_view suffix = word;
  const double value = take_number<double>(suffix).value_or(0);
  const bool is_percentage = suffix == "%";
  const bool is_count = suffix.empty() && value == std::floor(value);
  const bool is_valid = (is_percentage || is_count) && value > 0 && value <= max_scheduled_node_count;
  if (!is_valid) {
    throw ScheduleError(fmt::format(
        "'{}' is neither a node count from 1 to {}, a percentage, 'all', a selection (random, oldest, "
        "newest, contiguous, coordinator, voters) nor an option such as every=30s",
        word, max_scheduled_node_count));
  }
  return {.unit = is_percentage ? NodeAmount::Unit::percent : NodeAmount::Unit::nodes, .value = value};
}

/// The words of a rule after its action. They may come in any order.
struct RuleArguments {
  std::optional<NodeAmount> amount;
  std::optional<Selection> selection;
  std::optional<Duration> notice;
  std::optional<Duration> pause_duration;
  std::optional<Duration> period;
  std::optional<std::uint64_t> occurrence_count;
};

template <typename Value>
void assign_once(std::optional<Value>& argument, Value value, std::string_view word) {
  if (std::exchange(argument, value)) {
    throw ScheduleError(fmt::format("'{}' repeats an earlier argument", word));
  }
}

void parse_argument(std::string_view word, RuleArguments& arguments) {
  const std::size_t separator = word.find('=');
  const std::string_view key = word.substr(0, separator);
  const std::string_view value = word.substr(separator + 1);
  if (const auto selection = find_by_name(selections, word)) {
    assign_once(arguments.selection, *selection, word);
  } else if (separator == std::string_view::npos) {
    assign_once(arguments.amount, parse_amount(word), word);
  } else if (key == "notice") {
    assign_once(arguments.notice, parse_duration(value), word);
  } else if (key == "for") {
    assign_once(arguments.pause_duration, parse_duration(value), word);
  } else if (key == "every") {
    assign_once(arguments.period, parse_duration(value), word);
  } else if (key == "repeat") {
    assign_once(arguments.occurrence_count, parse_integer(value), word);
  } else {
    throw ScheduleError(fmt::format("unknown option '{}'; expected notice, for, every or repeat", key));
  }
}

void reject_if(bool condition, const char* message) {
  if (condition) {
    throw ScheduleError(message);
  }
}

void validate_arguments(RuleKind kind, const RuleArguments& arguments) {
  const bool selects_all = arguments.amount && arguments.amount->unit == NodeAmount::Unit::all;
  reject_if(kind == RuleKind::join && (arguments.selection || selects_all),
            "join takes a node count or a percentage, and no selection");
  reject_if(kind == RuleKind::churn && (arguments.selection || arguments.amount),
            "churn takes neither a node count nor a selection");
  reject_if(kind == RuleKind::churn && !arguments.period, "churn requires every=TIME");
  reject_if(kind == RuleKind::pause && !arguments.pause_duration, "pause requires for=TIME");
  reject_if(kind != RuleKind::pause && arguments.pause_duration, "only pause takes for=TIME");
  reject_if(kind != RuleKind::leave && kind != RuleKind::churn && arguments.notice,
            "only leave and churn take notice=TIME");
  reject_if(arguments.period && *arguments.period < std::chrono::milliseconds(1),
            "every=TIME must be at least 1ms");
  reject_if(arguments.occurrence_count && !arguments.period, "repeat=COUNT requires every=TIME");
  reject_if(arguments.occurrence_count == 0U, "repeat=COUNT must be at least 1");
}

ScheduleRule parse_rule(std::span<const std::string> words) {
  ScheduleRule rule{.time = parse_duration(words[0])};
  const std::string action = words.size() > 1 ? words[1] : "";
  const auto kind = find_by_name(rule_kinds, action);
  if (!kind) {
    throw ScheduleError(
        fmt::format("unknown action '{}'; expected join, leave, crash, pause or churn", action));
  }
  RuleArguments arguments;
  for (const std::string& word : words.subspan(2)) {
    parse_argument(word, arguments);
  }
  validate_arguments(*kind, arguments);
  rule.kind = *kind;
  rule.selection = arguments.selection.value_or(rule.selection);
  rule.amount = arguments.amount.value_or(NodeAmount{
      .unit = rule.selection == Selection::voters ? NodeAmount::Unit::all : NodeAmount::Unit::nodes});
  rule.notice = arguments.notice.value_or(rule.notice);
  rule.pause_duration = arguments.pause_duration.value_or(Duration{});
  if (arguments.period) {
    rule.period = *arguments.period;
    rule.occurrence_count = arguments.occurrence_count;
  }
  return rule;
}

std::vector<std::string> split_into_lowercase_words(std::string line) {
  std::ranges::transform(line, line.begin(), [](unsigned char letter) { return std::tolower(letter); });
  std::istringstream stream(line.substr(0, line.find('#')));
  return {std::istream_iterator<std::string>(stream), {}};
}

}  // namespace

std::uint32_t NodeAmount::get_node_count(std::uint32_t initial_node_count) const {
  const double count = unit == Unit::percent ? std::round(value * initial_node_count / 100) : value;
  return unit == Unit::all
             ? max_scheduled_node_count
             : static_cast<std::uint32_t>(std::clamp<double>(count, 1, max_scheduled_node_count));
}

bool Schedule::selects_roles() const {
  return std::ranges::any_of(rules, [](const ScheduleRule& rule) {
    return rule.selection == Selection::coordinator || rule.selection == Selection::voters;
  });
}

Schedule parse_schedule(std::string_view text) {
  try {
    text = decode_text_file(text);
  } catch (const InputError& error) {
    throw ScheduleError(error.what());
  }
  Schedule schedule;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::vector<std::string> words = split_into_lowercase_words(std::string(take_line(text)));
    if (words.empty()) {
      continue;
    }
    try {
      if (words[0] == "seed") {
        reject_if(words.size() != 2, "seed takes one integer");
        schedule.random_seed = parse_integer(words[1]);
      } else {
        schedule.rules.push_back(parse_rule(words));
      }
    } catch (const ScheduleError& error) {
      throw ScheduleError(fmt::format("line {}: {}", line_number, error.what()));
    }
  }
  return schedule;
}

}  // namespace lifeline::detail
