// Finds the length of the shortest addition chain for `target`, with one round per length.
#include <lifeline/lifeline.hpp>

struct AdditionChains {
  std::uint64_t target = 0;

  struct Round {
    std::size_t length = 0;
  };
  using Task = std::vector<std::uint64_t>;  // An ascending chain that starts with 1.
  using Result = lifeline::Minimum<Task>;   // The lexicographically first chain that reaches `target`.
  struct Report {
    std::size_t length;
    Result chain;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("target", "The last number of the chain", target, 1, 1'000'000);
  }

  static Task make_root() { return {1}; }

  void execute(const Task& chain, lifeline::Context<AdditionChains>& context) const {
    const std::size_t step_count = context.get_round().length + 1 - chain.size();
    if (chain.back() == target) {
      context.get_result().add(chain);
    }
    for (std::size_t left = 0; step_count > 0 && left < chain.size(); ++left) {
      for (std::size_t right = left; right < chain.size(); ++right) {
        const std::uint64_t sum = chain[left] + chain[right];
        if (sum > chain.back() && sum <= target && sum << (step_count - 1) >= target) {
          Task child = chain;
          child.push_back(sum);
          context.spawn(std::move(child));
        }
      }
    }
  }

  static std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                lifeline::SetupContext& /*context*/) {
    return result.value ? std::nullopt : std::optional(Round{round.length + 1});
  }

  static Report report(const Round& round, const Result& result) { return {round.length, result}; }
};

int main(int argc, char** argv) {
  return lifeline::run_main<AdditionChains>(argc, argv);
}
