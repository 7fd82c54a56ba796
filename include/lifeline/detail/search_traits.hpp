// The members that problems and searches may have, and the compile errors for missing and misdeclared ones.
#pragma once

#include <optional>
#include <variant>

#include "lifeline/detail/requirements.hpp"
#include "lifeline/detail/task_stack.hpp"

namespace lifeline::detail {

template <typename Search>
concept HasBag = requires { typename Search::Bag; };

template <typename Search>
concept HasSetUp = requires(const Search& search, SetupContext& context) { search.set_up(context); };

template <typename Search>
concept HasNextRound =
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
concept HasMakeSearch = requires(const Problem& problem) { problem.make_search(); };

/// An overload that is not const must not lose to a const one with other parameters.
template <typename Search, typename... Parameters>
concept HasMutableReport = requires(Search& search, Parameters&... arguments) {
  search.report(arguments...);
} && !requires(const Search& search, Parameters&... arguments) { search.report(arguments...); };

template <typename Search, typename... Parameters>
concept HasReport = requires(const Search& search, Parameters&... arguments) {
  { search.report(arguments...) } -> NonVoid;
};

template <typename Search, typename Round = const RoundOf<Search>,
          typename Result = const typename Search::Result>
concept HasValidReport =
    (HasReport<Search, Round, Result, SetupContext> || HasReport<Search, Result, SetupContext> ||
     HasReport<Search, Round, Result> || HasReport<Search, Result>) &&
    !HasMutableReport<Search, Round, Result, SetupContext> &&
    (HasSetUpReport<Search> ||
     (!HasMutableReport<Search, Result, SetupContext> && !HasMutableReport<Search, Round, Result>));

template <typename T>
concept HasPriority = Integer<std::remove_cvref_t<decltype(std::declval<const T&>().get_priority())>>;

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

// An argument `{}` binds to a copy or a const reference, and not to a parameter that the member can change.
// clang-format off
// NOLINTBEGIN(readability-function-cognitive-complexity, readability-else-after-return): flat lists of checks.
template <typename Search, typename Task = typename Search::Task>
consteval bool check_task_members() {
  LIFELINE_REQUIRE("the search needs `void execute(const Task&, lifeline::Context<Search>&) const`; only a search with "
      "`make_worker` gets a `Worker&`", HasWorker<Search> || ExecutesTask<Search, Task&> || ExecutesTask<Search, Task&&>)
  LIFELINE_REQUIRE("a search with `make_worker` needs `void execute(const Task&, Worker&, lifeline::Context<Search>&) const`",
      (ExecutesTask<Search, Task&> || ExecutesTask<Search, Task&&>) &&
      !requires(const Search& search, Task task, Context<Search>& context) {
        search.execute(std::move(task), {}, context);
        requires !requires { search.execute(std::move(task), WorkerReference<WorkerOf<Search>>(), context); }; })
  LIFELINE_REQUIRE("`execute` must return void, because a task returns nothing to its parent; pass the value to `context.add`",
      !requires { requires NonVoid<ExecuteResult<Search, Task&>>; } && !requires { requires NonVoid<ExecuteResult<Search, Task&&>>; })
  LIFELINE_REQUIRE_OPTIONAL(Task, get_priority, "std::uint64_t get_priority() const", HasPriority<Task>)
  LIFELINE_REQUIRE_OPTIONAL(Search, preserves_spawn_order, "static constexpr bool preserves_spawn_order",
      LIFELINE_IS_FLAG(Search, preserves_spawn_order))
  return true;
}

template <typename Search>
consteval bool check_tasks() {
  LIFELINE_REQUIRE("the search needs a member type `Task` or `Bag`", requires { typename Search::Task; })
  LIFELINE_REQUIRE_SERIALIZABLE("Task", typename Search::Task)
  LIFELINE_REQUIRE("Task must be a movable type other than bool; remove `const` from its fields",
      std::movable<typename Search::Task> && !std::is_same_v<typename Search::Task, bool>)
  LIFELINE_REQUIRE("the search needs `Task make_root() const`",
      requires(const Search& search) { { search.make_root() } -> std::convertible_to<typename Search::Task>; } ||
      requires(const Search& search, const RoundOf<Search>& round) { search.make_root(round); })
  LIFELINE_REQUIRE("`make_root` with a round must be declared as `Task make_root(const Round&) const`",
      requires(const Search& search, const RoundOf<Search>& round) { search.make_root(round); } ||
      !requires(Search& search, RoundOf<Search>& round) { search.make_root(round); })
  return check_task_members<Search>();
}

template <typename Search, typename Bag = typename Search::Bag>
consteval bool check_bag() {
  LIFELINE_REQUIRE_SERIALIZABLE("Bag", Bag)
  LIFELINE_REQUIRE("Bag needs `std::size_t size() const`", requires(const Bag& bag) { bag.size(); })
  LIFELINE_REQUIRE("Bag needs `Bag split()`", requires(Bag bag) { { bag.split() } -> std::same_as<Bag>; })
  LIFELINE_REQUIRE("Bag needs `void merge(Bag other)`", requires(Bag bag) { { bag.merge(std::move(bag)) } -> NoCopyOf<Bag>; })
  LIFELINE_REQUIRE("Bag must be movable, and needs `std::uint64_t process(const Search&, lifeline::BagContext<Search>&)`",
      TaskBag<Bag, Search>)
  LIFELINE_REQUIRE("the search needs `Bag make_root_bag() const`",
      requires(const Search& search) { search.make_root_bag(); } ||
      requires(const Search& search, const RoundOf<Search>& round) { search.make_root_bag(round); })
  LIFELINE_REQUIRE("`make_root_bag` with a round must be declared as `Bag make_root_bag(const Round&) const`",
      requires(const Search& search, const RoundOf<Search>& round) { search.make_root_bag(round); } ||
      !requires(Search& search, RoundOf<Search>& round) { search.make_root_bag(round); })
  LIFELINE_REQUIRE_OPTIONAL(Bag, split_top, "Bag split_top(std::size_t count)",
      requires(Bag bag, std::size_t count) { { bag.split_top(count) } -> std::same_as<Bag>; })
  LIFELINE_REQUIRE_OPTIONAL(Bag, get_priority, "std::uint64_t get_priority() const",
      HasPriority<Bag> || LibraryAdapter<Bag>)
  return true;
}

template <typename Search>
consteval bool check_search() {
  LIFELINE_REQUIRE("the search needs a member type `Result`", requires { typename Search::Result; })
  LIFELINE_REQUIRE_SERIALIZABLE("Result", typename Search::Result)
  LIFELINE_REQUIRE("Result needs `void combine(const Result&)`, or fields that say how they combine: "
      "lifeline::Sum, Minimum, Maximum, Histogram, maps or sets", Combinable<typename Search::Result>)
  LIFELINE_REQUIRE_OPTIONAL(Search, Round, "struct Round", requires { typename Search::Round; })  // NOLINT(*-identifier-naming)
  LIFELINE_REQUIRE_SERIALIZABLE("Round", RoundOf<Search>)
  LIFELINE_REQUIRE_OPTIONAL(Search, set_up, "Round set_up(lifeline::SetupContext&) const",
      requires(const Search& search, SetupContext& context) { { search.set_up(context) } -> std::same_as<RoundOf<Search>>; })
  LIFELINE_REQUIRE_OPTIONAL(Search, set_up_next_round,
      "std::optional<Round> set_up_next_round(const Round&, const Result&, lifeline::SetupContext&) const",
      requires(const Search& search, const RoundOf<Search>& round, const typename Search::Result& result, SetupContext& context) {
        { search.set_up_next_round(round, result, context) } -> std::same_as<std::optional<RoundOf<Search>>>; })
  LIFELINE_REQUIRE_OPTIONAL(Search, report, "Report report([const Round&,] const Result& [, lifeline::SetupContext&]) const",
      HasValidReport<Search>)
  LIFELINE_REQUIRE_OPTIONAL(Search, emits_solutions, "static constexpr bool emits_solutions", LIFELINE_IS_FLAG(Search, emits_solutions))
  LIFELINE_REQUIRE_OPTIONAL(Search, stops_at_target, "bool stops_at_target() const",
      requires(const Search& search) { { search.stops_at_target() } -> std::convertible_to<bool>; })
  LIFELINE_REQUIRE(LIFELINE_DESCRIBE_WORKER, HasWorker<Search> || !declares_worker<Search>())
  LIFELINE_REQUIRE_OPTIONAL(Search, Bag, "struct Bag", HasBag<Search>)  // NOLINT(*-identifier-naming)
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
  LIFELINE_REQUIRE_OPTIONAL(Problem, declare_arguments, "void declare_arguments(lifeline::Arguments&)",
      requires(Problem& problem, Arguments& arguments) {
        problem.declare_arguments(arguments);
        requires !requires { problem.declare_arguments({}); }; })
  LIFELINE_REQUIRE_OPTIONAL(Problem, validate, "void validate()",
      requires(Problem& problem) { { problem.validate() } -> std::same_as<void>; })
  LIFELINE_REQUIRE_OPTIONAL(Problem, make_search, "Search make_search() const",
      requires(const Problem& problem) { { problem.make_search() } -> NonVoid; })
  return check_searches(std::type_identity<SearchesOf<Problem>>());
}
// NOLINTEND(readability-function-cognitive-complexity, readability-else-after-return)
// clang-format on

}  // namespace lifeline::detail
