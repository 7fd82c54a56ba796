// The reference for `--order best-first`: one thread with a std::priority_queue, on the same tree. It prints
// the seconds, the bound, the count of expanded states and the size of the queue whenever the bound improves.
#include <chrono>
#include <iostream>
#include <queue>

#include "flow_shop.hpp"

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: flow-shop-priority-queue INSTANCE OBJECTIVE_LIMIT FINAL_BOUND\n";
    return 2;
  }
  FlowShop shop{.instance = lifeline::parse_number<int>(argv[1], 21, 30)};
  const int limit = shop.options.objective_limit.emplace(lifeline::parse_number<int>(argv[2]));
  const int final_bound = lifeline::parse_number<int>(argv[3]);
  shop.validate();

  using State = FlowShop::State;
  const auto is_later = [](const State& left, const State& right) { return left.bound > right.bound; };
  std::priority_queue<State, std::vector<State>, decltype(is_later)> queue;
  queue.push(shop.make_root());
  const auto start_time = std::chrono::steady_clock::now();
  std::uint64_t expansion_count = 0;
  for (int bound = 0; !queue.empty() && bound < final_bound; ++expansion_count) {
    State parent = queue.top();
    queue.pop();
    if (parent.bound > bound) {
      bound = parent.bound;
      std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count() << ' '
                << bound << ' ' << expansion_count << ' ' << queue.size() << '\n';
    }
    for (State child; shop.make_next_child(parent, child, limit);) {
      queue.push(child);
    }
  }
}
