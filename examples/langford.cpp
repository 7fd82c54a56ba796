// Counts the Langford sequences of the pairs 1 1, 2 2, ..., n n: k numbers lie between the two copies of k.
#include <lifeline/skeletons.hpp>

struct Langford {
  int pair_count = 0;

  struct State {
    std::uint64_t free_slots;    // Bit 0 is the first free slot.
    std::uint64_t unused_pairs;  // Bit k + 1 stands for the pair k, whose second copy is in that slot.
    std::uint64_t choices;       // The pairs that the remaining children put in the first free slot.
  };
  struct Result {
    lifeline::Sum<> sequence_count;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("pair_count", "n", pair_count, 1, 31);
  }
  [[nodiscard]] auto make_search() const { return lifeline::Enumeration(*this); }

  [[nodiscard]] State make_root() const {
    const std::uint64_t slots = (1ULL << (2 * pair_count)) - 1;
    const std::uint64_t pairs = ((1ULL << pair_count) - 1) << 2U;
    return {slots, pairs, slots & pairs};
  }

  static bool make_next_child(State& parent, State& child) {
    const std::uint64_t pair = parent.choices & -parent.choices;
    parent.choices ^= pair;
    const std::uint64_t slots = parent.free_slots ^ pair ^ 1U;
    child.free_slots = slots >> (std::countr_zero(slots) % 64);
    child.unused_pairs = parent.unused_pairs ^ pair;
    child.choices = child.free_slots & child.unused_pairs;
    return pair != 0;
  }

  static void visit(const State& state, Result& result) {
    result.sequence_count.add(state.unused_pairs == 0 ? 1 : 0);
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<Langford>(argc, argv);
}
