// A recursion that was ported with its habits: global variables, a `main` of its own, and a library with
// process-wide state. The variable MAIN_FORM selects the form of `main`.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cfenv>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <lifeline/lifeline.hpp>
#include <map>
#include <regex>
#include <sstream>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

// NOLINTBEGIN(*-avoid-non-const-global-variables, cert-err58-cpp)
long global_weight = 0;
bool global_flag = false;
std::vector<long> global_weights(64);
std::vector<long> appended_weights;
long search_count = 0;
thread_local long thread_weight = 0;
std::atomic<bool> is_solver_interrupted = false;
// NOLINTEND(*-avoid-non-const-global-variables, cert-err58-cpp)

std::vector<long>& get_singleton() {
  static std::vector<long> weights;
  return weights;
}

/// The first call selects the value.
long get_first_weight(long weight = 0) {
  static const long first_weight = weight;
  return first_weight;
}

long get_mapped_weight(long weight = 0) {
  static const std::map<int, long> weights{{0, weight}};
  return weights.at(0);
}

/// Returns 1, with the help of constants that differ between processes or have padding.
long get_unit() {
  static const std::time_t start_time = std::time(nullptr);
  static const int descriptor = ::open("/dev/null", O_RDONLY | O_CLOEXEC);
  static const int salt = std::rand();  // NOLINT(concurrency-mt-unsafe, cert-msc*)
  static const auto table = [] {
    std::vector<std::pair<char, long>> entries(100, {'a', 1});
    // Like stale bytes, this padding differs between the parser and a task, and is equal in all trials.
    for (auto& entry : entries) {
      std::memset(&entry.first + 1, ::gettid() == ::getpid() ? 1 : 2, sizeof(long) - 1);
    }
    return entries;
  }();
  return start_time > 0 && descriptor >= 0 && salt >= 0 ? table.back().second : 0;
}

long map_first_digit(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  void* const memory = ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, descriptor, 0);
  const long digit = *static_cast<const char*>(memory) - '0';
  ::munmap(memory, 1);
  ::close(descriptor);
  return digit;
}

long sum_static_weights() {
  return get_first_weight() + get_mapped_weight() + global_weight + (global_flag ? 1 : 0) +
         global_weights.back() + std::ssize(appended_weights) + std::ssize(get_singleton());
}

/// Stands for a solver that catches the signals to end early. Returns 1 unless it has been interrupted.
long run_solver(std::string_view library) {
  const auto interrupt = [](int /*signal_number*/) { is_solver_interrupted = true; };
  is_solver_interrupted = false;
  struct sigaction action{};
  action.sa_handler = interrupt;
  struct sigaction previous_action{};
  ::sigaction(SIGINT, &action, &previous_action);
  const auto previous_handler = std::signal(SIGTERM, interrupt);
  if (library == "raising") {
    std::ignore = std::raise(SIGINT);
    return is_solver_interrupted ? 1 : 0;
  }
  if (library == "resetting") {
    std::ignore = std::signal(SIGINT, SIG_DFL);
  }
  std::ofstream("solving") << '\n';
  while (!is_solver_interrupted && !std::filesystem::exists("finish")) {
    std::this_thread::sleep_for(5ms);
  }
  ::sigaction(SIGINT, &previous_action, nullptr);
  std::ignore = std::signal(SIGTERM, previous_handler);
  return is_solver_interrupted ? 0 : 1;
}

long count_upward_roundings() {
  const volatile double divisor = 3;
  const volatile double quotient = 1 / divisor;
  return static_cast<long double>(quotient) * 3 >= 1 ? 1 : 0;
}

template <int ChildCount>
struct LeafSum {
  using Task = int;  ///< The height of the subtree.
  using Result = long;

  int height;
  long weight;
  std::string library;

  [[nodiscard]] Task make_root() const { return height; }

  void execute(Task task, lifeline::Context<LeafSum>& context) const {
    if (task == 0 && library == "constants") {
      return context.add(get_unit() + get_first_weight());
    }
    if (task == 0) {
      const bool has_solver = library == "restoring" || library == "resetting" || library == "raising";
      return context.add(has_solver ? run_solver(library)
                                    : weight + sum_static_weights() + count_upward_roundings());
    }
    for (int index = 0; index < ChildCount; ++index) {
      context.spawn(task - 1);
    }
  }
};

template <int ChildCount>
struct Problem {
  int height = 0;
  long weight = 0;
  std::string storage;
  std::string library;
  std::string weight_path;
  lifeline::InputFile file;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "The height of the tree", height);
    arguments.add("--global", "A weight in a global variable", global_weight);
    arguments.add_flag("--global-flag", "Adds 1 to the weight", global_flag);
    arguments.add("--library", "What `make_search` or the solver of a leaf does", library);
    arguments.add("--weight-path", "A file that `make_search` reads", weight_path);
    arguments.add("--file", "A file that is only mapped", file);
    arguments.add_file("--storage", "A file that names where the weight 1 goes",
                       [this](std::string_view text) { parse_storage(std::string(text)); });
  }

  void parse_storage(const std::string& text) {
    static const std::regex name_pattern("[a-z_]+");
    static const std::map<std::string, long> weights{{"field", 1}};
    std::istringstream stream(text);
    std::getline(stream, storage);
    std::clog << "the storage is " << storage << ' ' << 1.5 << '\n';
    if (!std::regex_match(storage, name_pattern)) {
      throw lifeline::InputError("expected a name");
    }
    if (weights.contains(storage)) {
      weight = weights.at(storage);
    } else if (storage == "scalar") {
      global_weight = 1;
    } else if (storage == "element") {
      global_weights.back() = 1;
    } else if (storage == "appended") {
      appended_weights.push_back(1);
    } else if (storage == "singleton") {
      get_singleton().push_back(1);
    } else if (storage == "thread") {
      std::thread([this] { weight = 1; }).join();
    } else if (storage == "exception") {
      try {
        weight = std::stol(storage);
      } catch (const std::invalid_argument&) {
        weight = 1;
      }
    } else if (storage == "initializer") {
      [[maybe_unused]] static const long initialized_weight = global_weight = 1;
    } else if (storage == "argument") {
      get_first_weight(1);
    } else if (storage == "map_argument") {
      get_mapped_weight(1);
    } else if (storage == "constants") {
      weight = get_unit() + get_first_weight();
    } else if (storage == "seed") {
      std::srand(7);  // NOLINT(cert-msc*)
    } else if (storage == "rounding") {
      std::fesetround(FE_UPWARD);
    }
    [[maybe_unused]] static const std::string late_constant(100, ' ');
  }

  void validate() const {
    if (storage == "validate") {
      global_weight = 1;
    }
  }

  [[nodiscard]] LeafSum<ChildCount> make_search() const {
    LeafSum<ChildCount> search{.height = height, .weight = weight, .library = library};
    if (library == "reseeding") {
      std::srand(7);  // NOLINT(cert-msc*)
    }
    if (library == "drawing" || library == "reseeding") {
      search.weight = std::rand() % 100;  // NOLINT(concurrency-mt-unsafe, cert-msc*)
    }
    if (library == "mapping") {
      search.weight = map_first_digit(weight_path);
    } else if (!weight_path.empty()) {
      std::ifstream(weight_path) >> search.weight;
    }
    if (library == "rounding") {
      std::fesetround(FE_UPWARD);
    }
    search_count += library == "counting" ? 1 : 0;
    return search;
  }

  [[nodiscard]] static auto get_derived_data() { return std::tie(lifeline::ignore_task_writes); }
};

/// Its `make_root` appends to the tables that `tables` names, and each leaf adds their lengths.
struct RootTables {
  using Task = int;  ///< The height of the subtree.
  using Result = long;

  int height = 0;
  std::string tables;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "The height of the tree", height);
    arguments.add("tables", "static, thread_local or both", tables);
  }

  [[nodiscard]] Task make_root() const {
    if (tables != "thread_local") {
      appended_weights.push_back(1);
    }
    thread_weight += tables != "static" ? 1 : 0;
    return height;
  }

  static void execute(Task task, auto& context) {
    if (task == 0) {
      std::this_thread::sleep_for(1ms);
      context.add(std::ssize(appended_weights) + thread_weight + global_weight);
    }
    for (int index = 0; index < 2 && task > 0; ++index) {
      context.spawn(task - 1);
    }
  }
};

/// The weight of each round is in a global variable. The result is the sum of the rounds 1 to 3.
struct RootRounds {
  using Task = int;
  using Result = long;

  struct Round {
    long weight = 1;
    long earlier_sum = 0;
  };

  int height = 0;
  bool is_set_up_writer = false;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("height", "The height of the tree", height);
    arguments.add_flag("--set-up", "Set-up code stores the weight, instead of `make_root`", is_set_up_writer);
  }

  static void execute(Task task, lifeline::Context<RootRounds>& context) {
    RootTables::execute(task, context);
  }

  [[nodiscard]] Task make_root(const Round& round) const {
    if (!is_set_up_writer || round.weight == 1) {
      global_weight = round.weight;
    }
    return height;
  }

  std::optional<Round> set_up_next_round(const Round& round, Result sum,
                                         lifeline::SetupContext& /*context*/) const {
    if (is_set_up_writer) {
      global_weight = round.weight + 1;
    }
    return round.weight < 3 ? std::optional(Round{round.weight + 1, round.earlier_sum + sum}) : std::nullopt;
  }

  static long report(const Round& round, Result sum) { return round.earlier_sum + sum; }
};

/// Its first task builds a table from the problem.
template <bool IsConstant>
struct LazyTable {
  using Task = int;
  using Result = long;

  long weight = 0;

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("weight", "The result", weight); }
  static Task make_root() { return 0; }

  void execute(Task /*task*/, lifeline::Context<LazyTable>& context) const {
    static const std::vector<long> table{IsConstant ? 1 : weight};
    context.add(table.front() * (IsConstant ? weight : 1));
  }
};

template <bool IsConstant>
struct DeclaredLazyTable {
  long weight = 0;

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("weight", "The result", weight); }
  [[nodiscard]] LazyTable<IsConstant> make_search() const { return {weight}; }

  [[nodiscard]] static auto get_derived_data() {
    if constexpr (IsConstant) {
      return std::tie(lifeline::ignore_task_writes);
    } else {
      return std::tie();
    }
  }
};

/// The first task of each thread stores the weight.
struct ThreadTable {
  using Task = int;
  using Result = long;

  long weight = 0;

  void declare_arguments(lifeline::Arguments& arguments) { arguments.add("weight", "The result", weight); }
  static Task make_root() { return 0; }

  void execute(Task /*task*/, lifeline::Context<ThreadTable>& context) const {
    thread_weight = thread_weight == 0 ? weight : thread_weight;
    context.add(thread_weight);
  }
};

struct ThreadLocalProblem {
  [[nodiscard]] static LazyTable<true> make_search() { return {thread_weight = 1}; }
  [[nodiscard]] static auto get_derived_data() { return std::tie(thread_weight); }
};

int run_fixed_job(const char* program, const char* height, const char* library) {
  const std::string directory = std::string("job-") + height;
  const std::array arguments{program,           "run",       "--nodes", "2",   "--workers", "1", "--job-dir",
                             directory.c_str(), "--library", library,   height};
  return lifeline::run_main<Problem<2>>(static_cast<int>(arguments.size()), arguments.data());
}

int run_sweep(const char* program, std::string_view form) {
  std::ofstream("preparations", std::ios::app) << '+';
  const int exit_code = run_fixed_job(program, "4", "counting");
  std::cout << "between the jobs\n" << std::flush;
  global_weight = form == "global_sweep" ? 2 : 1;
  std::srand(7);  // NOLINT(cert-msc*)
  if (form == "rounding_sweep") {
    std::fesetround(FE_UPWARD);
  }
  return exit_code != 0 ? exit_code
                        : run_fixed_job(program, "5", form == "seed_sweep" ? "drawing" : "counting");
}

/// Bounds the chain of processes if nodes become launchers.
bool is_nested_too_deeply() {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  const char* const text = std::getenv("NESTING");
  const std::string nesting = std::string(text != nullptr ? text : "") + '+';
  ::setenv("NESTING", nesting.c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
  return nesting.size() > 3;
}

}  // namespace

int main(int argc, char** argv) {
  const char* const variable = std::getenv("MAIN_FORM");  // NOLINT(concurrency-mt-unsafe)
  const std::string_view form = variable != nullptr ? variable : "";
  if (is_nested_too_deeply()) {
    return 3;
  }
  if (form.ends_with("sweep")) {
    global_weight = 1;
    if (argc > 1 && form != "naive_sweep") {
      return lifeline::run_main<Problem<2>>(argc, argv);
    }
    return run_sweep(argv[0], form);
  }
  if (form == "root_tables") {
    return lifeline::run_main<RootTables>(argc, argv);
  }
  if (form == "root_rounds") {
    return lifeline::run_main<RootRounds>(argc, argv);
  }
  if (form == "thread_table") {
    return lifeline::run_main<ThreadTable>(argc, argv);
  }
  if (form == "lazy_table") {
    return lifeline::run_main<LazyTable<false>>(argc, argv);
  }
  if (form == "constant_lazy_table") {
    return lifeline::run_main<DeclaredLazyTable<true>>(argc, argv);
  }
  if (form == "declared_lazy_table") {
    return lifeline::run_main<DeclaredLazyTable<false>>(argc, argv);
  }
  if (form == "thread_local") {
    return lifeline::run_main<ThreadLocalProblem>(argc, argv);
  }
  if (form == "last_argument") {
    global_weight = std::stol(argv[argc - 1]);
  }
  if (form == "standard_input") {
    std::cin >> global_weight;
  }
  if (form == "environment") {
    global_weight = std::stol(std::getenv("WEIGHT"));  // NOLINT(concurrency-mt-unsafe)
  }
  if (form == "own_option" && argc > 2 && std::string_view(argv[argc - 2]) == "--own") {
    global_weight = std::stol(argv[argc - 1]);
    argc -= 2;
  }
  const int exit_code = lifeline::run_main<Problem<2>>(argc, argv);
  return form == "two_types" && exit_code == 0 ? lifeline::run_main<Problem<3>>(argc, argv) : exit_code;
}
