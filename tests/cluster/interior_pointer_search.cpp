// A skeleton without `get_derived_data`, whose `make_search` writes to the heap through a static pointer.
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <lifeline/skeletons.hpp>
#include <vector>

namespace {

// NOLINTNEXTLINE(*-avoid-non-const-global-variables)
int* volatile weight_pointer = nullptr;

/// The result is the process id of the node that visits the root.
struct ProcessWeight {
  struct State {};
  using Result = std::int64_t;

  [[nodiscard]] auto make_search() const {
    *weight_pointer = ::getpid();
    return lifeline::Enumeration(*this);
  }

  [[nodiscard]] static State make_root() { return {}; }
  static bool make_next_child(State& /*parent*/, State& /*child*/) { return false; }
  static void visit(const State& /*state*/, Result& result) { result += *weight_pointer; }
};

}  // namespace

int main(int argc, char** argv) {
  std::vector<int> weights(1000);
  const bool is_interior = std::getenv("HAS_INTERIOR_POINTER") != nullptr;
  weight_pointer = &weights[is_interior ? weights.size() / 2 : 0];
  return lifeline::run_main<ProcessWeight>(argc, argv);
}
