// Passes each thread's worker to the members of a space with `make_worker`.
#pragma once

#include <utility>

#include "lifeline/detail/thread_workers.hpp"
#include "lifeline/skeletons/spaces.hpp"

namespace lifeline::detail {

/// Calls the member `name` of the space with the worker as a last argument if it takes that, or else without.
// clang-format off
#define LIFELINE_PASS_WORKER(name)                                                                          \
  template <typename... Arguments, typename Self = Space>                                                   \
    requires requires(const Self& space, WorkerOf<Self>& worker, Arguments&&... arguments) {                \
      space.name(std::forward<Arguments>(arguments)..., worker); }                                          \
  auto name(Arguments&&... arguments) const                                                                 \
      -> decltype(std::declval<const Self&>().name(std::declval<Arguments>()...,                            \
                                                   std::declval<WorkerOf<Self>&>())) {                      \
    return Space::name(std::forward<Arguments>(arguments)..., workers_.get_worker<Space>(*this));           \
  }                                                                                                         \
  template <typename... Arguments, typename Self = Space>                                                   \
    requires(!requires(const Self& space, WorkerOf<Self>& worker, Arguments&&... arguments) {               \
      space.name(std::forward<Arguments>(arguments)..., worker); })                                         \
  auto name(Arguments&&... arguments) const                                                                 \
      -> decltype(std::declval<const Self&>().name(std::declval<Arguments>()...)) {                         \
    return Space::name(std::forward<Arguments>(arguments)...);                                              \
  }
// clang-format on

/// `Space` as the skeletons see it: no member takes a worker.
template <typename Space>
class WorkerSpace : public Space {
 public:
  // NOLINTNEXTLINE(*-explicit-*): it stands in for the space.
  WorkerSpace(Space space) : Space(std::move(space)) {}

  LIFELINE_PASS_WORKER(make_next_child)
  LIFELINE_PASS_WORKER(make_cursor)
  LIFELINE_PASS_WORKER(make_next_move)
  LIFELINE_PASS_WORKER(visit)
  LIFELINE_PASS_WORKER(is_solution)
  LIFELINE_PASS_WORKER(get_bound)
  LIFELINE_PASS_WORKER(get_value)
  LIFELINE_PASS_WORKER(get_witness)
  LIFELINE_PASS_WORKER(get_initial_value)

 private:
  ThreadWorkers workers_;
};

#undef LIFELINE_PASS_WORKER

// An argument `{}` does not pass through WorkerSpace, so this repeats those checks of spaces.hpp.
// clang-format off
// NOLINTBEGIN(readability-function-cognitive-complexity, readability-else-after-return): a flat list of checks.
#define LIFELINE_COPIES_WORKER(name, ...) \
  requires { space.name(__VA_ARGS__, {}); requires !requires { space.name(__VA_ARGS__, WorkerReference<Worker>()); }; \
             space.name(__VA_ARGS__, worker); }

template <typename Space, typename Worker = WorkerOf<Space>, typename State = typename Space::State>
consteval bool check_worker_parameters() {
  LIFELINE_REQUIRE("a space with `make_worker` must not be final", Derivable<Space>)
  LIFELINE_REQUIRE("the members of a space must take the worker as `Worker&`",
      !requires(const Space& space, State& state, Worker& worker) {
        requires LIFELINE_COPIES_WORKER(make_next_child, state, state) || LIFELINE_COPIES_WORKER(make_cursor, state) ||
            LIFELINE_COPIES_WORKER(is_solution, state) || LIFELINE_COPIES_WORKER(get_bound, state) ||
            LIFELINE_COPIES_WORKER(get_value, state) || LIFELINE_COPIES_WORKER(get_witness, state) ||
            LIFELINE_COPIES_WORKER(get_initial_value, state) ||
            requires(typename Space::Result& result) { requires LIFELINE_COPIES_WORKER(visit, state, result); } ||
            requires(typename Space::Value value) { requires LIFELINE_COPIES_WORKER(make_next_child, state, state, value); }; })
  LIFELINE_REQUIRE("the parent, child, cursor, move or result that a member of a space changes must be a reference",
      !requires(const Space& space, State& state, Worker& worker) {
        requires requires { space.make_next_child({}, state, worker); } || requires { space.make_next_child(state, {}, worker); } ||
            requires { space.make_next_child({}, state, {}, worker); } || requires { space.make_next_child(state, {}, {}, worker); } ||
            requires { space.make_next_child({}, state); } || requires { space.make_next_child(state, {}); } ||
            requires { space.make_next_child({}, state, {}); } || requires { space.make_next_child(state, {}, {}); } ||
            requires { space.visit(state, {}, worker); } || requires { space.visit(state, {}); } ||
            requires(CursorOf<WorkerSpace<Space>>& cursor, typename Space::Move& move) {
              requires requires { space.make_next_move(state, {}, move, worker); } || requires { space.make_next_move(state, cursor, {}, worker); } ||
                  requires { space.make_next_move(state, {}, move, {}, worker); } || requires { space.make_next_move(state, cursor, {}, {}, worker); } ||
                  requires { space.make_next_move(state, {}, move); } || requires { space.make_next_move(state, cursor, {}); } ||
                  requires { space.make_next_move(state, {}, move, {}); } || requires { space.make_next_move(state, cursor, {}, {}); }; }; })
  return true;
}

#undef LIFELINE_COPIES_WORKER
// NOLINTEND(readability-function-cognitive-complexity, readability-else-after-return)
// clang-format on

template <typename Space>
consteval bool needs_worker_space() {
  if constexpr (HasWorker<Space>) {
    return check_worker_parameters<Space>() || Derivable<Space>;
  } else {
    static_assert(!declares_worker<Space>(), "lifeline: " LIFELINE_DESCRIBE_WORKER);
    return false;
  }
}

template <typename Space>
using SkeletonSpace = std::conditional_t<needs_worker_space<Space>(), WorkerSpace<Space>, Space>;

}  // namespace lifeline::detail
