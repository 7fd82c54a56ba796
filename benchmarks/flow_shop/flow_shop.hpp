// Minimizes the makespan of Taillard's permutation flow shop instances ta021 to ta030 (20 jobs, 20 machines).
// The bound is the one-machine bound. Each state appends a job to its prefix, or prepends one to its suffix,
// whichever leaves fewer children with a bound within the objective limit. If that limit is 1 below the
// optimum, no solution prunes, so every run has the same tree.
#pragma once

#include <algorithm>
#include <array>
#include <lifeline/skeletons.hpp>

struct FlowShop {
  using Value = int;
  static constexpr lifeline::Goal goal = lifeline::Goal::minimize;
  static constexpr int job_count = 20, machine_count = 20;
  using Times = std::array<int, machine_count>;
  using JobTimes = std::array<std::int16_t, 24>;  // One for each job, padded to whole vector registers.
  using Order = std::array<std::uint8_t, job_count>;

  int instance = 21;
  lifeline::BranchAndBoundOptions<Value> options;
  // Side 0 is the prefix. Side 1 is the suffix, whose machines are in reverse order.
  std::array<std::array<Times, job_count>, 2> durations{};
  std::array<Times, 2> min_start_times{};
  std::array<std::array<JobTimes, machine_count>, 2> machine_durations{};  // `durations`, transposed.

  struct State {
    std::array<Times, 2> completion_times;
    Times remaining_times;
    Order order;
    std::array<int, 2> scheduled_counts;
    std::array<int, job_count> children;  // 32 * bound + index in `order`, in ascending order.
    int side, child_count, next_child_index;
    Value bound;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("instance", "Taillard's instance number", instance, 21, 30);
    options.declare_arguments(arguments);
  }

  void validate() {
    constexpr std::array<std::int64_t, 10> seeds{479340445,  268827376,  1958948863, 918272953,  555010963,
                                                 2010851491, 1519833303, 1748670931, 1923497586, 1829909967};
    std::int64_t seed = seeds[instance - 21];
    for (int machine = 0; machine < machine_count; ++machine) {
      for (int job = 0; job < job_count; ++job) {
        seed = seed * 16807 % 2147483647;
        durations[0][job][machine] = durations[1][job][machine_count - 1 - machine] =
            1 + seed * 99 / 2147483647;
      }
    }
    for (int side = 0; side < 2; ++side) {
      min_start_times[side].fill(1'000'000);
      for (int job = 0; job < job_count; ++job) {
        for (int machine = 0, time = 0; machine < machine_count; time += durations[side][job][machine++]) {
          machine_durations[side][machine][job] = static_cast<std::int16_t>(durations[side][job][machine]);
          min_start_times[side][machine] = std::min(min_start_times[side][machine], time);
        }
      }
    }
  }

  [[nodiscard]] auto make_search() const { return lifeline::BranchAndBound(*this, options); }

  [[nodiscard]] std::optional<Value> evaluate_witness(const std::vector<int>& order) const {
    if (!std::ranges::is_permutation(order, make_root().order)) {
      return std::nullopt;
    }
    Times completion_times{};
    for (const int job : order) {
      append_job(completion_times, durations[0][job]);
    }
    return completion_times.back();
  }

  static void append_job(Times& completion_times, const Times& job_durations) {
    for (int machine = 0, time = 0; machine < machine_count; ++machine) {
      completion_times[machine] = time = std::max(time, completion_times[machine]) + job_durations[machine];
    }
  }

  [[nodiscard]] State make_root() const {
    State root{};
    root.child_count = -1;
    for (int job = 0; job < job_count; ++job) {
      root.order[job] = job;
      for (int machine = 0; machine < machine_count; ++machine) {
        root.remaining_times[machine] += durations[0][job][machine];
      }
    }
    return root;
  }

  bool make_next_child(State& parent, State& child, Value threshold) const {
    if (parent.child_count < 0) {
      rank_children(parent, threshold);
    }
    if (parent.next_child_index == parent.child_count ||
        parent.children[parent.next_child_index] / 32 > threshold) {
      return false;
    }
    const int entry = parent.children[parent.next_child_index++], side = parent.side,
              job = parent.order[entry % 32];
    child = parent;
    child.bound = entry / 32;
    child.child_count = -1;
    child.next_child_index = 0;
    const int count = child.scheduled_counts[side]++;
    std::swap(child.order[entry % 32], child.order[side == 0 ? count : job_count - 1 - count]);
    append_job(child.completion_times[side], durations[side][job]);
    for (int machine = 0; machine < machine_count; ++machine) {
      child.remaining_times[machine] -= durations[0][job][machine];
    }
    return true;
  }

  // The bound for each job as the next one of `side`. All jobs at once cost less than the unscheduled ones in
  // turn.
  [[nodiscard]] JobTimes compute_job_bounds(int side, const Times& start_times,
                                            const Times& tail_times) const {
    JobTimes times{}, bounds{};
    for (int machine = 0; machine < machine_count; ++machine) {
      const auto start_time = static_cast<std::int16_t>(start_times[machine]),
                 tail_time = static_cast<std::int16_t>(tail_times[machine]);
      for (std::size_t job = 0; job < times.size(); ++job) {
        const std::int16_t time = std::max(times[job], start_time);
        bounds[job] = std::max(bounds[job], static_cast<std::int16_t>(time + tail_time));
        times[job] = static_cast<std::int16_t>(time + machine_durations[side][machine][job]);
      }
    }
    return bounds;
  }

  void rank_children(State& state, Value threshold) const {
    const int begin = state.scheduled_counts[0], end = job_count - state.scheduled_counts[1];
    const auto get_start_times = [&](int side) -> const Times& {
      return state.scheduled_counts[side] == 0 ? min_start_times[side] : state.completion_times[side];
    };
    std::array<std::array<Value, job_count>, 2> bounds;
    std::array<std::pair<int, Value>, 2>
        scores{};  // The number of pruned children, and the sum of the bounds.
    for (int side = 0; side < 2; ++side) {
      const Times& start_times = get_start_times(side);
      Times tail_times;
      for (int machine = 0, mirror = machine_count - 1; mirror >= 0; ++machine, --mirror) {
        tail_times[machine] =
            state.remaining_times[side == 0 ? machine : mirror] + get_start_times(1 - side)[mirror];
      }
      const JobTimes job_bounds = compute_job_bounds(side, start_times, tail_times);
      for (int index = begin; index < end; ++index) {
        const Value bound = job_bounds[state.order[index]];
        bounds[side][index] = bound;
        scores[side].first += bound > options.objective_limit.value_or(threshold) ? 1 : 0;
        scores[side].second += bound;
      }
    }
    state.side = scores[0] < scores[1];
    state.child_count = 0;
    for (int index = begin; index < end; ++index) {
      if (bounds[state.side][index] <= threshold) {
        state.children[state.child_count++] = 32 * bounds[state.side][index] + index;
      }
    }
    std::sort(state.children.begin(), state.children.begin() + state.child_count);
  }

  static Value get_bound(const State& state) { return state.bound; }

  // The bound of the next child, if that is known or the state is the root. Children beyond a threshold were
  // dropped, and the skeleton accounts for them.
  [[nodiscard]] Value get_proven_bound(const State& state) const {
    constexpr Value worst_value = std::numeric_limits<Value>::max();
    if (state.child_count < 0 && state.bound > 0) {
      return state.bound;
    }
    State parent = state;
    if (parent.child_count < 0) {
      rank_children(parent, worst_value);
    }
    return parent.next_child_index < parent.child_count ? parent.children[parent.next_child_index] / 32
                                                        : worst_value;
  }

  [[nodiscard]] std::optional<Value> get_value(const State& state) const {
    if (state.scheduled_counts[0] + state.scheduled_counts[1] < job_count) {
      return std::nullopt;
    }
    Value makespan = 0;
    for (int machine = 0, mirror = machine_count - 1; mirror >= 0; ++machine, --mirror) {
      makespan = std::max(makespan, state.completion_times[0][machine] + state.completion_times[1][mirror]);
    }
    return makespan;
  }

  static std::vector<int> get_witness(const State& state) { return {state.order.begin(), state.order.end()}; }
};
