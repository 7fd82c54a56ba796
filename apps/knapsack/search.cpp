#include "knapsack/search.hpp"

#include "knapsack/least_witness.hpp"

namespace solvers::knapsack {

Space::Tables::Tables(const Space& space)
    : relaxation(*space.instance_, !space.lists_all_solutions_),
      core(relaxation, space.max_entry_count_),
      initial_solution{core.get_best_profit(), relaxation.get_packed_items(core.get_best_flips())},
      upper_bound(core.get_upper_bound()) {
  if (space.lists_all_solutions_) {
    core = CoreTable(relaxation, 0);
  } else if (core.is_solved()) {
    return;
  }
  for (BundleIndex index = 0; index < relaxation.bundles.size(); ++index) {
    if (!core.is_in_core(index)) {
      branch_bundles.push_back(index);
    }
  }
  // On equal costs, additions and removals alternate, which keeps the weight near the capacity.
  std::ranges::sort(branch_bundles, {}, [&](BundleIndex index) {
    return std::tuple(relaxation.get_reduced_cost(relaxation.get_flip(index)),
                      std::abs(std::int64_t{index} - relaxation.break_index), index);
  });
  Item extreme = core.get_extremes();
  extremes.resize(branch_bundles.size());
  for (std::size_t rank = branch_bundles.size(); rank-- > 0;) {
    const Item flip = relaxation.get_flip(branch_bundles[rank]);
    extreme = extreme + Item{std::max<Value>(flip.profit, 0), std::min<std::int64_t>(flip.weight, 0)};
    extremes[rank] = extreme;
  }
}

const Space::Tables& Space::get_tables() const {
  LazyTables& lazy = *lazy_tables_;
  // The acquire load pairs with the release store below, which follows the construction.
  if (!lazy.is_ready.load(std::memory_order_acquire)) [[unlikely]] {
    const std::scoped_lock lock(lazy.mutex);
    if (!lazy.tables) {
      lazy.tables.emplace(*this);
      lazy.is_ready.store(true, std::memory_order_release);
    }
  }
  return *lazy.tables;
}

bool Space::make_next_child(State& parent, State& child, Value threshold) const {
  const Tables& tables = get_tables();
  if (parent.next_rank == tables.branch_bundles.size()) {
    return false;
  }
  const Item extreme = parent.change + tables.extremes[parent.next_rank];
  if (extreme.profit < threshold || extreme.weight > tables.relaxation.capacity) {
    return false;
  }
  const BundleIndex index = tables.branch_bundles[parent.next_rank++];
  child.change = parent.change + tables.relaxation.get_flip(index);
  if (!tables.relaxation.can_reach(child.change, threshold)) {
    return false;  // The later flips cost at least as much.
  }
  child.flips = parent.flips;
  child.flips.push_back(index);
  child.next_rank = parent.next_rank;
  return true;
}

Space::Value Space::get_proven_bound(const State& state) const {
  const Tables& tables = get_tables();
  const Value initial_profit = tables.initial_solution.value;  // The tree may lack that solution.
  if (state.next_rank == tables.branch_bundles.size()) {
    return initial_profit;
  }
  const Relaxation& relaxation = tables.relaxation;
  const Item change = state.change + relaxation.get_flip(tables.branch_bundles[state.next_rank]);
  const Int128 bound =
      (relaxation.scaled_bound - relaxation.get_reduced_cost(change)) / relaxation.price.weight;
  return static_cast<Value>(std::max<Int128>(bound, initial_profit));
}

std::optional<Space::Value> Space::evaluate_witness(const Witness& witness) const {
  if (std::ranges::adjacent_find(witness, std::greater_equal()) != witness.end()) {
    throw InputError("the witness must list its items in ascending order, each once");
  }
  Item total;
  for (const ItemIndex index : witness) {
    if (index >= instance_->items.size() ||
        instance_->items[index].weight > instance_->capacity - total.weight) {
      return std::nullopt;
    }
    total = total + instance_->items[index];
  }
  return total.profit;
}

std::optional<Space::Value> Space::get_value(const State& state) const {
  const CoreTable::Entry* const entry = get_tables().core.find_entry(state.change.weight);
  return entry != nullptr ? std::optional(entry->total.profit + state.change.profit) : std::nullopt;
}

Space::Witness Space::get_witness(const State& state) const {
  const Tables& tables = get_tables();
  std::vector<BundleIndex> flips = tables.core.get_flips(*tables.core.find_entry(state.change.weight));
  flips.insert(flips.end(), state.flips.begin(), state.flips.end());
  return tables.relaxation.get_packed_items(flips);
}

Search::Report Search::report(Result result) const {
  const auto& [space, options] = tie_parts();
  if (options.is_deterministic && !options.has_list() && !result.solutions.empty()) {
    const auto& [profit, witness] = *result.solutions.begin();
    result.solutions = {{profit, find_least_witness(space.get_instance(), witness)}};
  }
  return BranchAndBound::report(result);
}

void Problem::declare_arguments(lifeline::Arguments& arguments) {
  const auto selection = std::make_shared<std::string>();
  arguments.add("--select", "The name or number of the instance, if the file has several", *selection);
  arguments.add_file(
      "file", "`item_count capacity`, then `profit weight` lines; or a file of kplib or Pisinger",
      [this, selection](std::string_view contents) { instance = parse_instance(contents, *selection); });
  options.declare_arguments(arguments);
}

}  // namespace solvers::knapsack
