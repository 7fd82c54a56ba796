// The members that problems and searches may have, and the compile errors for those that they must have.
#pragma once

#include <optional>
#include <variant>

#include "lifeline/detail/requirements.hpp"
#include "lifeline/detail/task_stack.hpp"

namespace lifeline::detail {

template <typename Search>
concept HasBag = requires { typename Search::Bag; };

template <typename Search>
concept HasSetUp = requires { &Search::set_up; } ||
                   requires(const Search& search, SetupContext& context) { search.set_up(context); };

template <typename Search>
concept HasNextRound =
    requires { &Search::set_up_next_round; } ||
    requires(const Search& search, const RoundOf<Search>& round, const typename Search::Result& result,
             SetupContext& context) { search.set_up_next_round(round, result, context); };

/// The search's `report` reads objects, so it runs as set-up code after the last round.
template <typename Search>
concept HasSetUpReport = requires(const Search& search, const RoundOf<Search>& round,
                                  const typename Search::Result& result, SetupContext& context) {
  search.report(round, result, context);
} || requires(const Search& search, const typename Search::Result& result, SetupContext& context) {
  search.report(result, context);
};

template <typename Problem>
concept HasMakeSearch = requires { &Problem::make_search; };

template <typename Search>
auto make_root_bag(const Search& search, const RoundOf<Search>& round) {
  if constexpr (!HasBag<Search>) {
    std::vector<typename Search::Task> tasks;
    if constexpr (requires { search.make_root(round); }) {
      tasks.push_back(search.make_root(round));
    } else {
      tasks.push_back(search.make_root());
    }
    return TaskStack<Search>(std::move(tasks));
  } else if constexpr (requires { search.make_root_bag(round); }) {
    return typename Search::Bag(search.make_root_bag(round));
  } else {
    return typename Search::Bag(search.make_root_bag());
  }
}

template <typename Search>
using BagOf = decltype(make_root_bag(std::declval<const Search&>(), std::declval<const RoundOf<Search>&>()));

// clang-format off
// NOLINTBEGIN(readability-function-cognitive-complexity, readability-else-after-return): flat lists of checks.
template <typename Search>
consteval bool check_tasks() {
  LIFELINE_REQUIRE("the search needs a member type `Task` or `Bag`", requires { typename Search::Task; })
  LIFELINE_REQUIRE_SERIALIZABLE("Task", typename Search::Task)
  LIFELINE_REQUIRE("Task must be a movable type other than bool; remove `const` from its fields",
      std::movable<typename Search::Task> && !std::is_same_v<typename Search::Task, bool>)
  LIFELINE_REQUIRE("the search needs `Task make_root() const`",
      requires(const Search& search) { { search.make_root() } -> std::convertible_to<typename Search::Task>; } ||
      requires(const Search& search, const RoundOf<Search>& round) { search.make_root(round); })
  LIFELINE_REQUIRE("the search needs `void execute(const Task&, lifeline::Context<Search>&) const`",
      requires(const Search& search, typename Search::Task task, Context<Search>& context) { search.execute(task, context); } ||
      requires(const Search& search, typename Search::Task task, Context<Search>& context) { search.execute(std::move(task), context); })
  return true;
}

template <typename Search, typename Bag = typename Search::Bag>
consteval bool check_bag() {
  LIFELINE_REQUIRE_SERIALIZABLE("Bag", Bag)
  LIFELINE_REQUIRE("Bag needs `std::size_t size() const`", requires(const Bag& bag) { bag.size(); })
  LIFELINE_REQUIRE("Bag needs `Bag split()`", requires(Bag bag) { { bag.split() } -> std::same_as<Bag>; })
  LIFELINE_REQUIRE("Bag needs `void merge(Bag other)`", requires(Bag bag) { bag.merge(std::move(bag)); })
  LIFELINE_REQUIRE("Bag must be movable, and needs `std::uint64_t process(const Search&, lifeline::BagContext<Search>&)`",
      TaskBag<Bag, Search>)
  LIFELINE_REQUIRE("the search needs `Bag make_root_bag() const`",
      requires(const Search& search) { search.make_root_bag(); } ||
      requires(const Search& search, const RoundOf<Search>& round) { search.make_root_bag(round); })
  return true;
}

template <typename Search, typename Round = RoundOf<Search>>
consteval bool check_search() {
  LIFELINE_REQUIRE("the search needs a member type `Result`", requires { typename Search::Result; })
  LIFELINE_REQUIRE_SERIALIZABLE("Result", typename Search::Result)
  LIFELINE_REQUIRE("Result needs `void combine(const Result&)`, or fields that say how they combine: "
      "lifeline::Sum, Minimum, Maximum, Histogram, maps or sets", Combinable<typename Search::Result>)
  LIFELINE_REQUIRE_SERIALIZABLE("Round", Round)
  LIFELINE_REQUIRE("`set_up` must be declared as `Round set_up(lifeline::SetupContext&) const`",
      !HasSetUp<Search> ||
      requires(const Search& search, SetupContext& context) { { search.set_up(context) } -> std::same_as<Round>; })
  LIFELINE_REQUIRE("`set_up_next_round` must be declared as `std::optional<Round> "
      "set_up_next_round(const Round&, const Result&, lifeline::SetupContext&) const`",
      !HasNextRound<Search> ||
      requires(const Search& search, const Round& round, typename Search::Result result, SetupContext& context) {
        { search.set_up_next_round(round, std::as_const(result), context) } -> std::same_as<std::optional<Round>>; })
  LIFELINE_REQUIRE("`report` must be a const member that takes `(const Result&)` or `(const Round&, const Result&)`, "
      "and optionally a `lifeline::SetupContext&` after them",
      !requires { &Search::report; } || HasSetUpReport<Search> ||
      requires(const Search& search, const typename Search::Result& result) { search.report(result); } ||
      requires(const Search& search, const Round& round, const typename Search::Result& result) { search.report(round, result); })
  if constexpr (HasBag<Search>) {
    return check_bag<Search>();
  } else {
    return check_tasks<Search>();
  }
}

template <typename First, typename... Others>
consteval bool check_searches(std::type_identity<std::variant<First, Others...>> /*searches*/) {
  if constexpr (!(check_search<First>() && ... && check_search<Others>())) {
    return false;
  } else
  LIFELINE_REQUIRE("all searches that `make_search` can return must have the same Result",
      (std::is_same_v<typename First::Result, typename Others::Result> && ...))
  return true;
}

/// Returns a variant that holds the problem's search.
template <typename Problem>
auto make_searches(const Problem& problem) {
  if constexpr (!HasMakeSearch<Problem>) {
    return std::variant<Problem>(problem);
  } else if constexpr (is_specialization<decltype(problem.make_search()), std::variant>) {
    return problem.make_search();
  } else {
    return std::variant<decltype(problem.make_search())>(problem.make_search());
  }
}

template <typename Problem>
using SearchesOf = decltype(make_searches(std::declval<const Problem&>()));

template <typename Problem>
consteval bool check_problem() {
  LIFELINE_REQUIRE_SERIALIZABLE("the problem", Problem)
  LIFELINE_REQUIRE("`make_search` must be a const member without parameters",
      !HasMakeSearch<Problem> || requires(const Problem& problem) { problem.make_search(); })
  return check_searches(std::type_identity<SearchesOf<Problem>>());
}
// NOLINTEND(readability-function-cognitive-complexity, readability-else-after-return)
// clang-format on

}  // namespace lifeline::detail
