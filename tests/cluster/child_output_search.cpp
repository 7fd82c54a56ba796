// Reads the output of one child process in `report`, in set-up code or in a task. The result is 1, or 1000 if
// that child was killed.
#include <csignal>
#include <cstdio>
#include <string>
#include <variant>

#include "lifeline/lifeline.hpp"

namespace {

struct ChildSearch {
  using Task = int;
  struct Result {
    std::int64_t value = 0;
    std::string padding;

    void combine(const Result& other) {
      value += other.value;
      padding += other.padding;
    }
  };

  std::string mode;
  std::string command;

  [[nodiscard]] std::int64_t read_child_value() const {
    FILE* const output = ::popen(command.c_str(), "re");
    const bool has_output = std::fgetc(output) != EOF;
    ::pclose(output);
    if (!has_output && mode == "throwing-report") {
      throw std::runtime_error("the child process failed");
    }
    return has_output ? 1 : 1000;
  }

  static Task make_root() { return 0; }

  void execute(Task /*task*/, auto& context) const {
    context.add(
        {.value = mode == "task" ? read_child_value() : 0,
         .padding = std::string(mode == "set-up" ? lifeline::detail::min_direct_set_up_size : 0, 'x')});
  }

  [[nodiscard]] auto get_derived_data() const { return std::tie(mode); }
};

struct ReportSearch : ChildSearch {
  [[nodiscard]] std::int64_t report(const Result& result) const {
    return mode == "task" ? result.value : read_child_value();
  }
};

/// Its result is so large that the coordinator runs the set-up code.
struct RoundSearch : ChildSearch {
  using Round = std::int64_t;

  std::optional<Round> set_up_next_round(Round value, const Result& /*result*/,
                                         lifeline::SetupContext& /*context*/) const {
    return value == 0 ? std::optional(read_child_value()) : std::nullopt;
  }
  static Round report(Round value, const Result& /*result*/) { return value; }
};

struct ChildProblem {
  ChildSearch search;
  bool ignores_child_signal = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("mode", "report, throwing-report, set-up or task", search.mode);
    arguments.add("command", "The shell command of the child", search.command);
    arguments.add_flag("--ignore-sigchld", "Each node ignores SIGCHLD", ignores_child_signal);
  }

  [[nodiscard]] std::variant<ReportSearch, RoundSearch> make_search() const {
    if (ignores_child_signal) {
      std::ignore = std::signal(SIGCHLD, SIG_IGN);
    }
    if (search.mode == "set-up") {
      return RoundSearch{search};
    }
    return ReportSearch{search};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ChildProblem>(argc, argv);
}
