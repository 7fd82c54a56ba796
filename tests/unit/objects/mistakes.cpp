// Each macro selects a use of a global reference that must not compile.
#include <lifeline/lifeline.hpp>
#include <unordered_set>

struct Counter {
  static constexpr std::string_view name = "counter";
  int count = 0;
};

struct Increment {
  static constexpr std::string_view name = "increment";
  static void apply(Counter& counter) { ++counter.count; }
};

struct Search {
  using Task = int;
  using Result = int;
  struct Round {};

  lifeline::GlobalRef<lifeline::Register<int>> integer{"integer"};

  static Task make_root() { return 0; }

  static Round set_up([[maybe_unused]] lifeline::SetupContext& context) {
#ifdef CACHED_BOUND_IN_SET_UP
    static_cast<void>(lifeline::GlobalRef<lifeline::MinimumRecord<int>>("best").get_cached_bound(context));
#endif
    return {};
  }

  void execute(const Task& /*task*/, [[maybe_unused]] lifeline::Context<Search>& context) const {
#if defined(WRITE_IN_TASK)
    integer.write(context, 1);
#elif defined(FETCH_ADD_IN_TASK)
    integer.fetch_add(context, 1);
#elif defined(COMPARE_EXCHANGE_IN_TASK)
    integer.compare_exchange(context, 0, 1);
#elif defined(APPLY_IN_TASK)
    lifeline::GlobalRef<Counter>("counter").apply(context, Increment{});
#elif defined(PREVIOUS_VALUE_IN_TASK)
    context.add(integer.update_min(context, 1) > 1 ? 1 : 0);
#elif defined(ELEMENT_OF_SET_ACCUMULATOR)
    lifeline::GlobalRef<lifeline::Accumulator<std::unordered_set<int>>>("items").add(context, 42);
#elif defined(DESTROY_IN_TASK)
    integer.destroy(context);
#endif
  }
};

int main(int argc, char** argv) {
  return lifeline::run_main<Search>(argc, argv);
}
