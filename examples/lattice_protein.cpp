// Folds a chain of H and P beads on the square lattice so that the most pairs of H beads touch. It uses a
// bound, a lookup table and an accumulator together. Try: lattice_protein run HPHPPHHPHPPHPHHPPHPH
#include <lifeline/lifeline.hpp>

struct LatticeProtein {
  std::string beads;
  lifeline::GlobalRef<lifeline::MaximumRecord<int, std::vector<int>>> best{"incumbent"};
  lifeline::GlobalRef<lifeline::Accumulator<lifeline::Histogram<int>>> pruned{"pruned_lengths"};

  struct Round {
    lifeline::GlobalRef<lifeline::Constant<std::vector<int>>> max_gains;  // Of the beads from an index on.
  };
  struct Task {
    std::vector<int> sites{0, 1};  // 1000 * y + x of each bead so far.
    int contact_count = 0;
  };
  using Result = lifeline::Sum<>;
  struct Report {
    lifeline::MaximumRecord<int, std::vector<int>> best;
    lifeline::Histogram<int> pruned_lengths;
  };

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("beads", "Such as HPHPPH", beads); }
  void validate() const {
    if (beads.size() < 2 || beads.size() > 400 || beads.find_first_not_of("HP") != std::string::npos) {
      throw lifeline::InputError("beads: expected 2 to 400 letters H and P");
    }
  }

  Round set_up(lifeline::SetupContext& context) const {
    std::vector<int> max_gains(beads.size() + 1);
    for (std::size_t index = beads.size(); index-- > 0;) {
      max_gains[index] = max_gains[index + 1] + (beads[index] == 'P' ? 0 : 2 + (index + 1 == beads.size()));
    }
    return {{context, max_gains}};
  }

  static Task make_root() { return {}; }

  void execute(const Task& task, lifeline::Context<LatticeProtein>& context) const {
    const std::size_t length = task.sites.size();
    if (task.contact_count + context.get_round().max_gains.get_value(context)[length] <=
        best.get_cached_bound(context)) {
      return pruned.add(context, static_cast<int>(length));
    }
    if (length == beads.size()) {
      return best.propose(context, task.contact_count, task.sites);
    }
    for (const int step : {1, -1, 1000, -1000}) {
      const int site = task.sites.back() + step;
      if (std::ranges::count(task.sites, site) == 0) {
        Task child = task;
        child.sites.push_back(site);
        for (std::size_t other = 0; other + 1 < length && beads[length] == 'H'; ++other) {
          const int distance = std::abs(site - task.sites[other]);
          child.contact_count += beads[other] == 'H' && (distance == 1 || distance == 1000) ? 1 : 0;
        }
        context.spawn(std::move(child));
      }
    }
  }

  Report report(const Result& /*result*/, lifeline::SetupContext& context) const {
    return {best.read(context), pruned.read(context)};
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<LatticeProtein>(argc, argv);
}
