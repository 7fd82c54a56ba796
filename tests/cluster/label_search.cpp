// Waits until a file exists. Then it emits the value of the register "label", which is also the result.
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

using Label = lifeline::GlobalRef<lifeline::Register<std::int64_t>>;

struct LabelSearch {
  static constexpr bool emits_solutions = true;

  struct Round {};
  using Task = std::uint64_t;
  using Result = std::int64_t;

  std::string gate_path;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("gate_path", "The file that ends the wait", gate_path);
  }

  static Round set_up(lifeline::SetupContext& context) {
    Label("label").create(context, 1);
    return {};
  }

  [[nodiscard]] static Task make_root(const Round& /*round*/) { return 0; }

  void execute(const Task& wait_count, lifeline::Context<LabelSearch>& context) const {
    if (!std::filesystem::exists(gate_path)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      context.spawn(wait_count + 1);
      return;
    }
    const std::int64_t label = Label("label").read(context);
    context.add(label);
    context.emit(label);
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<LabelSearch>(argc, argv);
}
