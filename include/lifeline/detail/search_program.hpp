// Implements Program for a user's problem type.
//
// A search without set-up code has one phase. Otherwise set-up phases and search phases alternate. The root
// of a set-up phase runs the set-up code, and its result is the PhaseOutcome, so the network thread runs none
// of it.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <numeric>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>

#include "lifeline/detail/derived_data.hpp"
#include "lifeline/detail/json.hpp"
#include "lifeline/detail/object_types.hpp"
#include "lifeline/detail/round_generators.hpp"
#include "lifeline/detail/search_accumulator.hpp"
#include "lifeline/detail/search_bag.hpp"
#include "lifeline/input_file.hpp"

namespace lifeline::detail {

/// Returns a bag whose only entry calls `set_up`, and whose result is the outcome that `set_up` returns.
std::unique_ptr<WorkerBag> make_set_up_bag(std::function<PhaseOutcome()> set_up);

/// Calls `set_up`, which returns whether a round follows. Throws InputError if it has then changed a static
/// variable that the round reads. `encode_root` calls that round's `make_root`, and `make_bag` returns a bag
/// for its tasks. Both run only in forked children.
void call_with_set_up_check(const std::function<bool()>& set_up, const std::function<Bytes()>& encode_root,
                            const std::function<std::unique_ptr<WorkerBag>(WorkerService*)>& make_bag);

/// From this size on, set-up code that calls no object runs where the result was combined. As the input of a
/// phase, the result would be copied and replicated first (journal/large-results.md).
inline constexpr std::size_t min_direct_set_up_size = std::size_t{16} << 20U;

PendingValue<PhaseOutcome> compute_in_background(std::function<PhaseOutcome()> compute_outcome);

/// Runs `job`, which is user code and must not throw, on the thread pool.
void run_in_background(std::function<void()> job);

/// The result of Program::find_instance_conflict for a search that has more than one phase.
inline constexpr const char* rounds_conflict = "rounds or set-up code";

/// Encoded results whose combination is the result of a phase.
using ResultParts = std::span<const BytesView>;

inline std::size_t count_part_bytes(ResultParts parts) {
  return std::transform_reduce(parts.begin(), parts.end(), std::size_t{0}, std::plus(), std::ranges::size);
}

/// Implements ProgressReporter::abridge_results for a BranchAndBound.
template <typename Search, typename Result = typename Search::Result>
Bytes abridge_solutions(const Search& search, const std::vector<SharedBytes>& results, BytesView incumbent,
                        std::size_t max_size) {
  SearchAccumulator<Result> accumulator;
  accumulator.merge(encode(ResultKind::search, search.convert_incumbent(incumbent)));
  for (const SharedBytes& result : results) {
    accumulator.merge(result.get_view());
  }
  Bytes encoding = accumulator.encode_result();
  while (encoding.size() > max_size) {
    auto [kind, result] = decode<std::pair<ResultKind, Result>>(encoding);
    if (result.solutions.empty()) {
      break;
    }
    result.abridge_solutions();
    encoding = encode(kind, result);
  }
  return encoding;
}

/// False if `T`, one of its alternatives, or the space of a skeleton has `is_thread_safe = false`.
template <typename T>
constexpr bool declares_thread_safety() {
  LIFELINE_ASSERT_OPTIONAL(T, is_thread_safe, "static constexpr bool is_thread_safe",
                           LIFELINE_IS_FLAG(T, is_thread_safe));
  if constexpr (LIFELINE_IS_FLAG(T, is_thread_safe)) {
    if (!T::is_thread_safe) {
      return false;
    }
  }
  if constexpr (SkeletonSearch<T>) {
    return declares_thread_safety<std::remove_cvref_t<decltype(std::declval<const T&>().tie_parts())>>();
  } else if constexpr (is_specialization<T, std::tuple> || is_specialization<T, std::variant>) {
    return []<template <typename...> typename List, typename... Parts>(List<Parts...>*) {
      return (declares_thread_safety<std::remove_cvref_t<Parts>>() && ...);
    }(static_cast<T*>(nullptr));
  } else {
    return true;
  }
}

template <typename Search>
std::unique_ptr<WorkerBag> make_search_bag(const Search& search, auto... arguments) {
  if constexpr (requires { search.make_worker_bag(search, arguments...); }) {
    return search.make_worker_bag(search, std::move(arguments)...);
  } else {
    return std::make_unique<SearchBag<Search>>(search, std::move(arguments)...);
  }
}

/// The phases of one search.
template <typename Search>
struct SearchPhases {
  using Result = typename Search::Result;
  using Round = RoundOf<Search>;

  /// The input of a set-up phase after a search phase.
  struct CompletedRound {
    BytesView round;
    BytesView result;  ///< Only ResultKind::set_up if the set-up code has run, and `round` is the next one.
  };

  /// See Program::find_instance_conflict.
  static constexpr const char* instance_conflict =
      HasSetUp<Search> || HasNextRound<Search> || HasSetUpReport<Search> ? rounds_conflict
      : requires { requires Search::has_keyed_states; }                  ? "`get_key`"
                                                                         : nullptr;

  static bool is_set_up(const Phase& phase) { return (phase.index % 2 == 0) == HasSetUp<Search>; }

  /// Whether finish_phase() runs the user's `report`, which may take any time.
  static bool finishes_with_report(const Phase& phase) {
    return !is_set_up(phase) && !HasNextRound<Search> && !HasSetUpReport<Search>;
  }

  static Round decode_round(BytesView input) {
    const BytesView round = remove_generator_states(input);
    return round.empty() ? Round{} : decode<Round>(round);
  }

  /// Another thread frees a large result, which takes as long as decoding it.
  static std::shared_ptr<Result> decode_result(ResultParts parts) {
    std::shared_ptr<Result> result(new Result(), [size = count_part_bytes(parts)](Result* released) {
      const auto delete_result = [released] { delete released; };  // NOLINT(*-owning-memory)
      size >= min_large_result_size ? run_in_background(delete_result) : delete_result();
    });
    std::vector<Decoder> decoders;
    for (const BytesView part : parts) {
      if (!part.empty()) {
        decoders.emplace_back(part.substr(1));
      }
    }
    if (!decoders.empty()) {
      decode_flat_result(decoders, *result);
    }
    return result;
  }

  static PhaseOutcome make_final_outcome(const auto& report) {
    PhaseOutcome outcome{.output = SharedBytes(format_json(report))};
    verify_mapped_files();
    return outcome;
  }

  static PhaseOutcome report_result(const Search& search, const Round& round, const Result& result) {
    if constexpr (requires { search.report(round, result); }) {
      return make_final_outcome(search.report(round, result));
    } else if constexpr (requires { search.report(result); }) {
      return make_final_outcome(search.report(result));
    } else {
      return make_final_outcome(result);
    }
  }

  /// Returns the encoded round that `set_up` returns, if any.
  static std::optional<Bytes> encode_next_round(const Search& search, const auto& set_up) {
    std::optional<Bytes> encoding;
    const auto encode_round = [&] {
      if (const std::optional<Round> round = set_up()) {
        encoding = encode(*round);
      }
      return encoding.has_value();
    };
    std::optional<ThreadWorkers> workers;
    const auto make_bag = [&](WorkerService* service) {
      return make_search_bag(search, std::make_shared<const Round>(decode_round(*encoding)),
                             std::make_shared<const ResultIdentity<Result>>(), service, true,
                             &workers.emplace());
    };
    call_with_set_up_check(
        encode_round, [&] { return encode(make_root_bag(search, decode_round(*encoding))); }, make_bag);
    return encoding;
  }

  static PhaseOutcome run_set_up(const Search& search, const Phase& phase, WorkerService* service,
                                 RoundGenerators& generators) {
    check_mapped_files();
    SetupContext context(service);
    if constexpr (HasSetUp<Search>) {
      if (phase.index == 0) {
        const auto set_up = [&] { return std::optional<Round>(std::in_place, search.set_up(context)); };
        return generators.call_set_up({}, {}, [&] {
          return PhaseOutcome{.is_final = false, .output = SharedBytes(*encode_next_round(search, set_up))};
        });
      }
    }
    const auto completed = decode<CompletedRound>(phase.input.get_view());
    if (completed.result == encode(ResultKind::set_up)) {
      return {.is_final = false, .output = SharedBytes::retain_range(completed.round)};
    }
    return continue_after_round(search, completed.round, {&completed.result, 1}, context, generators);
  }

  static PhaseOutcome continue_after_round(const Search& search, BytesView encoded_round, ResultParts parts,
                                           SetupContext& context, RoundGenerators& generators) {
    const Round round = decode_round(encoded_round);
    const std::shared_ptr<Result> result = decode_result(parts);
    return generators.call_set_up(
        encoded_round, [&] { make_root_bag(search, round); },
        [&] { return call_next_set_up(search, round, *result, context); });
  }

  static PhaseOutcome call_next_set_up(const Search& search, const Round& round, const Result& result,
                                       SetupContext& context) {
    if constexpr (HasNextRound<Search>) {
      const auto set_up = [&] { return search.set_up_next_round(round, result, context); };
      if (std::optional<Bytes> next_round = encode_next_round(search, set_up)) {
        return {.is_final = false, .output = SharedBytes(*std::move(next_round))};
      }
    }
    if constexpr (requires { search.report(round, result, context); }) {
      return make_final_outcome(search.report(round, result, context));
    } else if constexpr (HasSetUpReport<Search>) {
      return make_final_outcome(search.report(result, context));
    } else {
      return report_result(search, round, result);
    }
  }

  /// Requires at least one of `parts`.
  static PhaseOutcome finish_phase(const Search& search, const Phase& phase, ResultParts parts,
                                   RoundGenerators& generators) {
    if (std::ranges::any_of(parts, is_result_list)) {
      const Bytes result = combine_parts(parts);
      const BytesView part = result;
      return finish_phase(search, phase, {&part, 1}, generators);
    }
    if (is_set_up(phase)) {
      const auto part = std::ranges::max_element(parts, {}, &BytesView::size);
      return decode<std::pair<ResultKind, PhaseOutcome>>(*part).second;
    }
    if constexpr (HasNextRound<Search> || HasSetUpReport<Search>) {
      if (!has_set_up_calls && count_part_bytes(parts) >= min_direct_set_up_size) {
        check_mapped_files();
        SetupContext context(nullptr);
        PhaseOutcome outcome =
            continue_after_round(search, phase.input.get_view(), parts, context, generators);
        if (!outcome.is_final) {
          check_mapped_files();
          outcome.output =
              SharedBytes(encode(CompletedRound{outcome.output.get_view(), encode(ResultKind::set_up)}));
        }
        return outcome;
      }
      const Bytes combined_parts = parts.size() > 1 ? combine_parts(parts) : Bytes();
      const BytesView result = parts.size() > 1 ? combined_parts : parts.front();
      Bytes output;
      reserve_more_bytes(output, phase.input.size() + result.size());
      Encoder(output).write(CompletedRound{phase.input.get_view(), result});
      return {.is_final = false, .output = SharedBytes(std::move(output))};
    } else {
      check_mapped_files();
      return report_result(search, decode_round(phase.input.get_view()), *decode_result(parts));
    }
  }

  static Bytes combine_parts(ResultParts parts) {
    SearchAccumulator<Result> accumulator;
    for (const BytesView part : parts) {
      accumulator.merge(part);
    }
    return accumulator.encode_result();
  }
};

template <typename Problem>
class SearchProgram final : public Program,
                            public ProgressReporter,
                            public std::enable_shared_from_this<SearchProgram<Problem>> {
 public:
  explicit SearchProgram(ProblemRole role = ProblemRole::job) : role_(role) {
    if (role == ProblemRole::job) {
      note_undeclared_search(HasMakeSearch<Problem> && static_declaration == StaticDeclaration::absent);
    }
  }

  [[nodiscard]] std::vector<ArgumentDescription> describe_arguments() const override {
    Problem problem{};
    std::string solution_path;
    return declare_arguments(problem, solution_path).get_descriptions();
  }

  [[nodiscard]] Bytes parse_problem(const ArgumentValues& values) const override {
    Problem problem{};
    std::string solution_path;
    const Arguments arguments = declare_arguments(problem, solution_path);
    arguments.parse_values(values);
    using Search = std::variant_alternative_t<0, Searches>;
    if constexpr (std::variant_size_v<Searches> == 1 && requires { Search::check_option(""); }) {
      for (std::size_t index = 0; index < values.size(); ++index) {
        if (values[index] && arguments.get_descriptions()[index].is_library_option) {
          Search::check_option(arguments.get_descriptions()[index].name);
        }
      }
    }
    if constexpr (requires { problem.validate(); }) {
      problem.validate();
    }
    return emits_solutions ? encode(solution_path, problem) : encode(problem);
  }

  void load_problem(BytesView problem) override {
    if (!encoded_problem_) {
      Decoder decoder(problem);
      solution_path_ = emits_solutions ? decoder.read<std::string>() : "";
      encoded_problem_ = SharedBytes::retain_range(decoder.get_remainder());
    }
  }

  [[nodiscard]] Bytes encode_problem_input(BytesView encoded_problem) const override {
    Decoder decoder(encoded_problem);
    if constexpr (emits_solutions) {
      decoder.read<std::string>();
    }
    const auto problem = decode<Problem>(decoder.get_remainder());
    if constexpr (requires { problem.tie_parsed_input(); }) {
      return encode_contents(problem.tie_parsed_input());
    } else {
      return encode_contents(problem);
    }
  }

  [[nodiscard]] bool stops_at_target() const override {
    return std::visit(
        [](const auto& search) -> bool {
          if constexpr (requires { search.stops_at_target(); }) {
            return search.stops_at_target();
          } else {
            return false;
          }
        },
        get_searches());
  }

  [[nodiscard]] bool is_best_first() const override {
    if constexpr (has_chunk_bounds) {
      return has_searches() &&
             std::visit([](const auto& search) { return search.is_best_first(); }, *searches_);
    } else {
      return false;
    }
  }

  void construct_search() const override { get_searches(); }
  [[nodiscard]] bool has_deferred_root() const override {
    return has_searches() && defers_root_ && has_only_root();
  }
  void make_deferred_root() const override { make_only_root(); }

  [[nodiscard]] std::optional<std::uint64_t> get_search_fingerprint() const override {
    return has_searches() ? std::optional(search_fingerprint_) : std::nullopt;
  }

  [[nodiscard]] bool is_thread_safe() const override {
    return declares_thread_safety<Problem>() && declares_thread_safety<Searches>();
  }

  [[nodiscard]] std::vector<std::string> get_template_command() const override {
    if constexpr (requires { Problem::get_template_command(); }) {
      return Problem::get_template_command();
    } else {
      return {};
    }
  }

  [[nodiscard]] std::shared_ptr<Program> make_instance_program(ProblemRole role) const override {
    return std::make_shared<SearchProgram>(role);
  }

  [[nodiscard]] const char* find_instance_conflict() const override {
    constexpr std::array conflicts = []<typename... Search>(std::variant<Search...>*) {
      return std::array{SearchPhases<Search>::instance_conflict...};
    }(static_cast<Searches*>(nullptr));
    if (has_searches()) {
      return conflicts.at(get_searches().index());
    }
    return std::ranges::count(conflicts, nullptr) == 0 ? conflicts.front() : nullptr;
  }

  [[nodiscard]] Bytes combine_results(ResultParts results) const override {
    return SearchPhases<std::variant_alternative_t<0, Searches>>::combine_parts(results);
  }

  [[nodiscard]] bool can_emit_solutions() const override { return emits_solutions; }
  [[nodiscard]] std::string get_solution_path() const override { return solution_path_; }

  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return make_background_accumulator(std::make_unique<SearchAccumulator<Result>>());
  }

  [[nodiscard]] bool is_input_shared(std::uint64_t phase_index) const override {
    return [&]<typename... Search>(std::variant<Search...>*) {
      return !(SearchPhases<Search>::is_set_up({.index = phase_index, .input = {}}) && ...);
    }(static_cast<Searches*>(nullptr));
  }

  [[nodiscard]] std::shared_ptr<const ProgressReporter> find_progress_reporter() const override {
    return has_chunk_bounds ? this->shared_from_this() : nullptr;
  }

  [[nodiscard]] Bytes abridge_results(const std::vector<SharedBytes>& results, BytesView incumbent,
                                      std::size_t max_size) const override {
    if constexpr (has_chunk_bounds) {
      return std::visit(
          [&](const auto& search) { return abridge_solutions(search, results, incumbent, max_size); },
          get_searches());
    } else {
      return {};
    }
  }

  [[nodiscard]] SearchProgress report_progress(const Phase& phase, BytesView result,
                                               ProgressBounds bounds) const override {
    return std::visit(
        [&]<typename Search>(const Search& search) -> SearchProgress {
          if constexpr (has_chunk_bounds) {
            if (SearchPhases<Search>::is_set_up(phase)) {
              return {};
            }
            return search.report_progress(SearchPhases<Search>::decode_round(phase.input.get_view()),
                                          *SearchPhases<Search>::decode_result({&result, 1}), bounds);
          } else {
            return {};
          }
        },
        get_searches());
  }

  [[nodiscard]] Proposal evaluate_proposal(std::string_view json_text) const override {
    return std::visit(
        [&]<typename Search>(const Search& search) -> Proposal {
          if constexpr (has_chunk_bounds && std::is_same_v<RoundOf<Search>, NoRound>) {
            return search.evaluate_proposal(json_text);
          } else {
            throw InputError("a search with rounds takes a witness only at its start");
          }
        },
        get_searches());
  }

  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override {
    return finish_phase_from_parts(phase, {&result, 1});
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override {
    const bool may_report = [&]<typename... Search>(std::variant<Search...>*) {
      return (SearchPhases<Search>::finishes_with_report(phase) || ...);
    }(static_cast<Searches*>(nullptr));
    if (has_searches() && !may_report && result.size() < min_large_result_size &&
        !is_result_list(result.get_view())) {
      return Program::start_finishing_phase(phase, result);
    }
    return start_finishing_parts(phase, {result});
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_parts(
      const Phase& phase, std::vector<SharedBytes> parts) const override {
    return compute_in_background([self = this->shared_from_this(), phase, parts = std::move(parts)] {
      std::vector<BytesView> views(parts.size());
      std::ranges::transform(parts, views.begin(), &SharedBytes::get_view);
      return self->finish_phase_from_parts(phase, views);
    });
  }

  /// A worker's frames hold a few dozen bags while it divides one. A value on the heap, such as a witness or
  /// an element of a map, is copied to the stack too.
  [[nodiscard]] std::size_t get_value_stack_size() const override {
    constexpr std::size_t max_further_copies_size = std::size_t{256} << 20U;
    const std::size_t heap_values_size =
        (8 * max_decoded_type_size) + std::min(24 * max_decoded_type_size, max_further_copies_size);
    return std::max(heap_values_size, []<typename... Search>(std::variant<Search...>*) {
      return (8 *
              (sizeof(Problem) + sizeof(Result) + std::max({sizeof(Search) + sizeof(RoundOf<Search>)...}))) +
             (48 * std::max({sizeof(BagOf<Search>)...}));
    }(static_cast<Searches*>(nullptr)));
  }

  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                    WorkerService* service) const override {
    return std::visit(
        [&]<typename Search>(const Search& search) -> std::unique_ptr<WorkerBag> {
          prepare_user_thread();
          if (SearchPhases<Search>::is_set_up(phase)) {
            return make_set_up_bag([this, &search, phase, service] {
              const auto set_up = [&] {
                return SearchPhases<Search>::run_set_up(search, phase, service, generators_);
              };
              return service != nullptr ? service->run_set_up(phase, set_up) : set_up();
            });
          }
          auto root = shares_root() ? prepare_root(search, phase) : nullptr;
          if (shares_root() && !root) {
            return make_set_up_bag([]() -> PhaseOutcome { throw std::logic_error("the round has ended"); });
          }
          return make_search_bag(search, this->template get_round<Search>(phase), get_result_identity(),
                                 service, !solution_path_.empty(), &workers_, std::move(root));
        },
        get_searches());
  }

 private:
  using Searches = SearchesOf<Problem>;
  using Result = typename std::variant_alternative_t<0, Searches>::Result;

  static constexpr StaticDeclaration static_declaration =
      get_static_declaration<Problem>(std::type_identity<Searches>());

  /// If true, the path of the solution file precedes the encoded problem.
  static constexpr bool emits_solutions = []<typename... Search>(std::variant<Search...>*) {
    return (EmitsSolutions<Search> || ...);
  }(static_cast<Searches*>(nullptr));

  static constexpr bool has_chunk_bounds = []<typename... Search>(std::variant<Search...>*) {
    return (HasBounds<Search> && ...);
  }(static_cast<Searches*>(nullptr));

  static Arguments declare_arguments(Problem& problem, std::string& solution_path) {
    Arguments arguments;
    if constexpr (requires { problem.declare_arguments(arguments); }) {
      problem.declare_arguments(arguments);
      arguments.remove_overridden_options();
    }
    if constexpr (emits_solutions) {
      arguments.add_parser(
          solutions_option, "Write each solution to this file, as a line of JSON",
          [&solution_path](std::string_view text) { solution_path = parse_solution_path(text); });
    }
    return arguments;
  }

  [[nodiscard]] PhaseOutcome finish_phase_from_parts(const Phase& phase, ResultParts parts) const {
    return std::visit(
        [&]<typename Search>(const Search& search) {
          return SearchPhases<Search>::finish_phase(search, phase, parts, generators_);
        },
        get_searches());
  }

  std::shared_ptr<const ResultIdentity<Result>> get_result_identity() const {
    const std::scoped_lock lock(round_mutex_);
    if (!result_identity_) {
      result_identity_ = std::make_shared<ResultIdentity<Result>>();
    }
    return result_identity_;
  }

  /// The first caller constructs the search. After an exception, a second attempt would bypass R168.
  const Searches& get_searches() const {
    if (has_searches()) {
      return *searches_;
    }
    const std::scoped_lock lock(search_mutex_);
    if (!has_searches() && !construction_error_) {
      try {
        construct_and_hash_searches();
      } catch (const std::exception&) {
        construction_error_ = std::current_exception();
      }
    }
    if (construction_error_) {
      std::rethrow_exception(construction_error_);
    }
    return *searches_;
  }

  void construct_and_hash_searches() const {
    auto problem = decode<Problem>(encoded_problem_.value().get_view());
    if constexpr (ignores_task_writes<Problem>()) {
      waive_task_write_check(role_);
    }
    const auto make_root = [this] {
      if (!defers_root_) {
        make_only_root();
      }
    };
    if constexpr (HasMakeSearch<Problem>) {
      problem_.emplace(std::move(problem));
      const auto construct = [this] {
        zero_stack(sizeof(Searches));
        call_make_search();
      };
      call_with_static_check(construct, make_root, static_declaration, role_);
      reject_ignored_options();
      search_fingerprint_ = compute_search_fingerprint(*problem_);
    } else {
      searches_.emplace(std::move(problem));
      make_root();
      search_fingerprint_ = compute_search_fingerprint(std::get<0>(*searches_));
    }
    has_searches_.store(true, std::memory_order_release);
  }

  /// Without rounds, `make_root` completes the construction. So `combine` and `report` can read the static
  /// variables that it sets, and the nodes compare the declared ones.
  void make_only_root() const {
    if (has_only_root()) {
      std::visit([&](const auto& search) { prepare_root(search, {}); }, *searches_);
    }
  }

  [[nodiscard]] bool has_only_root() const {
    return std::visit(
        [&]<typename Search>(const Search& /*search*/) {
          return shares_root() && !HasSetUp<Search> && !HasNextRound<Search>;
        },
        *searches_);
  }

  /// Instances must not use static variables, and an interpreter has its own check.
  [[nodiscard]] bool shares_root() const {
    return role_ == ProblemRole::job && !requires { Problem::get_template_command(); };
  }

  /// Requires shares_root(). Returns null if the round has ended, and the tasks of another one read the
  /// variables. A phase without an execution number is not from a worker, and so may be outdated.
  template <typename Search>
  std::shared_ptr<RoundRoot<Search>> prepare_root(const Search& search, const Phase& phase) const {
    std::unique_lock lock = lock_root_mutex(root_mutex_);
    auto root = std::static_pointer_cast<RoundRoot<Search>>(root_);
    const bool is_other_round = phase.index != root_phase_.index || phase.input != root_phase_.input;
    if (is_other_round && phase.execution_number < root_phase_.execution_number) {
      return nullptr;
    }
    if (!root || is_other_round) {
      if constexpr (requires { search.enable_root_checks(*this); }) {
        if (!root) {
          search.enable_root_checks(*this);
        }
      }
      const auto round = get_round<Search>(phase);
      generators_.call_make_root(phase.input.get_view(), [&] {
        root_ = root = std::make_shared<RoundRoot<Search>>(search, round, root_effects_);
      });
      root_phase_ = phase;
    }
    root_phase_.execution_number = std::max(root_phase_.execution_number, phase.execution_number);
    lock.unlock();
    root->prepare_thread();
    return root;
  }

  /// Throws InputError if the problem has BranchAndBoundOptions that are set, and its skeleton has none.
  void reject_ignored_options() const {
    std::visit(
        [this](const auto& search) {
          if constexpr (requires { search.has_options(); }) {
            if (!search.has_options() && has_library_values()) {
              throw InputError(
                  "options such as --best would have no effect, because `make_search` does not pass the "
                  "BranchAndBoundOptions to the skeleton; return `lifeline::BranchAndBound(space, options)`");
            }
          }
        },
        *searches_);
  }

  [[nodiscard]] bool has_library_values() const {
    if (std::ranges::none_of(describe_arguments(), &ArgumentDescription::is_library_option)) {
      return false;
    }
    auto problem = decode<Problem>(encoded_problem_.value().get_view());
    std::string solution_path;
    return declare_arguments(problem, solution_path).has_library_values();
  }

  /// Not inlined, so that its temporaries are in the part of the stack that zero_stack() has cleared.
  [[gnu::noinline]] void call_make_search() const { searches_.emplace(make_searches(*problem_)); }

  [[nodiscard]] std::uint64_t compute_search_fingerprint(const Problem& problem) const {
    DerivedDataHasher hasher({reinterpret_cast<const char*>(std::addressof(problem)), sizeof(problem)});
    // A process may have loaded the problem from a job that never admitted it.
    hasher.add_bytes(encoded_problem_.value().get_view());
    hasher.add_bytes(solution_path_);
    if (role_ == ProblemRole::instance) {
      hasher.omit_math_library();  // The sample instance has compared it.
    }
    if constexpr (DeclaresDerivedData<Problem>) {
      hash_derived_data(hasher, problem);
    }
    if constexpr (HasMakeSearch<Problem>) {
      hash_derived_data(hasher, *searches_);
    }
    return hasher.finish_hash();
  }

  [[nodiscard]] bool has_searches() const {
    // Acquire: pairs with the store after the construction, which publishes `search_fingerprint_`.
    return has_searches_.load(std::memory_order_acquire);
  }

  /// The workers share one decoded copy, because a round may hold large tables.
  template <typename Search>
  std::shared_ptr<const RoundOf<Search>> get_round(const Phase& phase) const {
    const std::scoped_lock lock(round_mutex_);
    if (!round_ || round_input_ != phase.input) {
      round_ =
          std::make_shared<const RoundOf<Search>>(SearchPhases<Search>::decode_round(phase.input.get_view()));
      round_input_ = phase.input;
    }
    return std::static_pointer_cast<const RoundOf<Search>>(round_);
  }

  ProblemRole role_;
  bool defers_root_ = !is_thread_safe() || forces_worker_processes();
  std::optional<SharedBytes> encoded_problem_;
  std::string solution_path_;
  mutable std::mutex search_mutex_;
  mutable std::optional<Problem> problem_;  ///< The search may point into it.
  mutable std::optional<Searches> searches_;
  ThreadWorkers workers_;  ///< They may point into the search.
  mutable std::atomic<bool> has_searches_ = false;
  mutable std::uint64_t search_fingerprint_ = 0;
  mutable std::exception_ptr construction_error_;
  mutable std::mutex round_mutex_;
  mutable SharedBytes round_input_;
  mutable std::shared_ptr<const void> round_;
  mutable std::shared_ptr<const ResultIdentity<Result>> result_identity_;
  mutable std::mutex root_mutex_;
  mutable Phase root_phase_;
  mutable RootEffects root_effects_;
  mutable RoundGenerators generators_;
  mutable std::shared_ptr<void> root_;  ///< A RoundRoot. It may point into the search.
};

/// Returns the type-erased program of `Problem`.
template <typename Problem>
std::shared_ptr<Program> make_program() {
  if constexpr (!check_problem<Problem>()) {  // NOLINT(bugprone-branch-clone): the second check requires the
                                              // first.
    return nullptr;
  } else if constexpr (check_derived_data<Problem>(std::type_identity<SearchesOf<Problem>>())) {
    return std::make_shared<SearchProgram<Problem>>();
  } else {
    return nullptr;
  }
}

}  // namespace lifeline::detail
