// Decides a formula in DIMACS format with the SAT solver CaDiCaL. A cube is a list of assumed literals. A
// task refutes one cube, and halves the parts that exceed a conflict limit, so that it can hand over the
// rest.
#include <cadical.hpp>
#include <cstdio>
#include <lifeline/lifeline.hpp>
#include <numeric>

using Cube = std::vector<int>;

/// One thread's solver. The clauses that it learns from one cube speed up the next.
class Solver : CaDiCaL::ClauseIterator {
 public:
  explicit Solver(std::string dimacs_text) {
    solver_.set("quiet", 1);
    const std::shared_ptr<FILE> file(::fmemopen(dimacs_text.data(), dimacs_text.size(), "r"), std::fclose);
    int variable_count = 0;
    if (const char* error = solver_.read_dimacs(file.get(), "line", variable_count)) {
      throw lifeline::InputError(error);
    }
    occurrence_counts_.resize(variable_count + 1);
    solver_.traverse_clauses(*this);
    variables_.resize(variable_count);
    std::iota(variables_.begin(), variables_.end(), 1);
    std::ranges::sort(variables_, std::greater(),
                      [this](int variable) { return std::pair(occurrence_counts_[variable], -variable); });
  }

  /// Returns whether `cube` has a model, or nothing if the solver reaches the limit or is told to stop.
  std::optional<bool> solve_cube(const Cube& cube, int conflict_limit, std::function<bool()> should_stop) {
    Terminator terminator(std::move(should_stop));
    for (const int literal : cube) {
      solver_.assume(literal);
    }
    solver_.limit("conflicts", conflict_limit);
    solver_.connect_terminator(&terminator);
    const int status = solver_.solve();
    solver_.disconnect_terminator();
    return status == 0 ? std::nullopt : std::optional(status == 10);
  }

  /// Appends the halves of `cube` to `cubes`, or `cube` itself if it assigns all variables.
  void split_cube(Cube cube, std::vector<Cube>& cubes) const {
    if (cube.size() < variables_.size()) {
      cube.push_back(variables_[cube.size()]);
      cubes.push_back(cube);
      cube.back() = -cube.back();
    }
    cubes.push_back(std::move(cube));
  }

  /// Requires that solve_cube() has returned true.
  Cube get_model() {
    Cube model;
    for (int variable = 1; std::cmp_less_equal(variable, variables_.size()); ++variable) {
      model.push_back(solver_.val(variable) > 0 ? variable : -variable);
    }
    return model;
  }

 private:
  struct Terminator : CaDiCaL::Terminator {
    explicit Terminator(std::function<bool()> function) : should_stop(std::move(function)) {}
    bool terminate() override { return should_stop(); }

    std::function<bool()> should_stop;
  };

  bool clause(const std::vector<int>& literals) override {
    for (const int literal : literals) {
      ++occurrence_counts_[std::abs(literal)];
    }
    return true;
  }

  CaDiCaL::Solver solver_;
  std::vector<int> occurrence_counts_;
  std::vector<int> variables_;  // The most frequent first.
};

struct CubeAndConquer {
  using Task = Cube;
  using Result = lifeline::Minimum<Cube>;  // Several tasks may find a model at once.
  struct Report {
    bool is_satisfiable;
    std::optional<Cube> witness;
  };

  std::string dimacs_text;
  int conflict_limit = 10'000;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add_file("file", "A formula in DIMACS format", [this](std::string_view contents) {
      dimacs_text = std::string(contents) + '\n';
      static_cast<void>(make_worker());  // Reports a malformed file before the job starts.
    });
    arguments.add("--conflict-limit", "A cube that needs more conflicts is halved", conflict_limit, 1,
                  1 << 30);
  }

  [[nodiscard]] Solver make_worker() const { return Solver(dimacs_text); }
  static Task make_root() { return {}; }

  void execute(const Task& task, Solver& solver, lifeline::Context<CubeAndConquer>& context) const {
    // An interrupted call is wasted, so the solver goes on for as long as a leaving node allows.
    const auto is_deadline_near = [&] {
      const auto deadline = context.get_leave_deadline();
      return deadline && std::chrono::steady_clock::now() + std::chrono::milliseconds(500) > *deadline;
    };
    std::vector<Cube> cubes{task};
    do {
      Cube cube = std::move(cubes.back());
      cubes.pop_back();
      const std::optional<bool> has_model = solver.solve_cube(cube, conflict_limit, is_deadline_near);
      if (!has_model) {
        solver.split_cube(std::move(cube), cubes);
      } else if (*has_model) {
        context.get_result().add(solver.get_model());
        return context.finish();
      }
    } while (!cubes.empty() && !context.should_split());
    for (Cube& cube : cubes) {
      context.spawn(std::move(cube));
    }
  }

  static Report report(const Result& result) { return {result.value.has_value(), result.value}; }
};

int main(int argc, char** argv) {
  return lifeline::run_main<CubeAndConquer>(argc, argv);
}
