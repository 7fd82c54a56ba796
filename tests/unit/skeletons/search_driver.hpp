#pragma once

#include <random>
#include <vector>

#include "lifeline/skeletons.hpp"
#include "object_access/worker_access.hpp"

namespace lifeline::testing {

inline std::shared_ptr<detail::WorkerService> make_service() {
  auto service = detail::make_sequential_access();
  service->begin_phase({});
  return service;
}

template <typename Search>
struct SearchOutcome {
  typename Search::Result result{};
  std::uint64_t task_count = 0;
  std::shared_ptr<detail::WorkerService> service = make_service();  ///< Holds the incumbent.
  detail::BoundState bound_state{};
};

/// Runs at most `task_limit` tasks of `bag`, and adds their result to `outcome`.
template <typename Search>
void process_bag(const Search& search, typename Search::Bag& bag, std::uint64_t task_limit,
                 SearchOutcome<Search>& outcome) {
  const std::atomic<std::uint32_t> signal = 0;
  const detail::RoundOf<Search> round{};
  typename Search::Result result{};
  BagContext<Search> context({.signal = &signal, .task_limit = task_limit}, result, round,
                             outcome.service.get(), false, nullptr, &outcome.bound_state);
  outcome.task_count += bag.process(search, context);
  lifeline::combine(outcome.result, detail::decode<typename Search::Result>(detail::encode(result)));
}

template <typename Search>
SearchOutcome<Search> run_in_order(const Search& search) {
  SearchOutcome<Search> outcome;
  auto bag = search.make_root_bag();
  process_bag(search, bag, std::numeric_limits<std::uint64_t>::max(), outcome);
  return outcome;
}

template <typename Bag>
Bag split_randomly(Bag& bag, std::mt19937& random) {
  if constexpr (requires { bag.split_top(1); }) {
    if (bag.size() > 1 && random() % 4 == 0) {
      return bag.split_top(1 + random() % (bag.size() - 1));
    }
  }
  return bag.split();
}

/// Runs the search as up to 8 bags that are processed, split, merged and encoded in a random order.
template <typename Search>
SearchOutcome<Search> run_with_steals(const Search& search, typename Search::Bag root,
                                      std::shared_ptr<detail::WorkerService> service, unsigned seed) {
  using Bag = typename Search::Bag;
  std::mt19937 random(seed);
  SearchOutcome<Search> outcome{.service = std::move(service)};
  std::vector<Bag> bags;
  bags.push_back(std::move(root));
  while (!bags.empty()) {
    std::swap(bags[random() % bags.size()], bags.back());
    Bag& bag = bags.back();
    process_bag(search, bag, 1 + random() % 4, outcome);
    if (bag.size() == 0 || bags.size() == 8) {
      if (bags.size() > 1) {
        bags.front().merge(std::move(bag));
      }
      bags.pop_back();
    } else if (const Bag share = split_randomly(bag, random); share.size() > 0) {
      bags.push_back(detail::decode<Bag>(detail::encode(share)));
    }
  }
  return outcome;
}

template <typename Search>
SearchOutcome<Search> run_with_steals(const Search& search, unsigned seed) {
  return run_with_steals(search, search.make_root_bag(), make_service(), seed);
}

}  // namespace lifeline::testing
