// Implements Program for a user's problem type.
//
// A search without set-up code has one phase. Otherwise set-up phases and search phases alternate. The root
// of a set-up phase runs the set-up code, and its result is the PhaseOutcome, so the network thread runs none
// of it.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "lifeline/detail/derived_data.hpp"
#include "lifeline/detail/json.hpp"
#include "lifeline/detail/search_bag.hpp"
#include "lifeline/input_file.hpp"

namespace lifeline::detail {

/// Returns a bag whose only entry calls `set_up`, and whose result is the outcome that `set_up` returns.
std::unique_ptr<WorkerBag> make_set_up_bag(std::function<PhaseOutcome()> set_up);

/// The network thread leaves encoded results of this size or more to another thread.
inline constexpr std::size_t min_background_size = std::size_t{256} << 10U;

/// From this size on, set-up code that calls no object runs where the result was combined. As the input of a
/// phase, the result would be copied and replicated first (journal/large-results.md).
inline constexpr std::size_t min_direct_set_up_size = std::size_t{16} << 20U;

PendingValue<PhaseOutcome> compute_in_background(std::function<PhaseOutcome()> compute_outcome);

/// Wraps `accumulator` so that large partial results are merged on a temporary thread, and delay no heartbeat
/// or steal. The start_encoding() of `accumulator` must return a ready value.
std::unique_ptr<ResultAccumulator> make_background_accumulator(
    std::unique_ptr<ResultAccumulator> accumulator);

template <typename Result>
class SearchAccumulator final : public ResultAccumulator {
 public:
  void merge(BytesView partial_result) override {
    if (is_search_result(partial_result)) {
      get_result().combine_other_leaves(get_result().merge_containers(Decoder(partial_result.substr(1))));
    } else if (!partial_result.empty()) {
      set_up_result_ = SharedBytes::retain_range(partial_result);
    }
  }

  /// The deltas of one checkpoint hold different partitions, so their threads rarely need the same lock.
  void merge_batch(std::vector<std::vector<SharedBytes>> batch) override {
    constexpr std::size_t min_parallel_batch_size = 8;  // Below that, each merge has its own parallel loop.
    const auto has_search_result = [](const std::vector<SharedBytes>& fragments) {
      return !fragments.empty() && is_search_result(fragments.front().get_view());
    };
    if (batch.size() < min_parallel_batch_size || !std::ranges::all_of(batch, has_search_result)) {
      return ResultAccumulator::merge_batch(std::move(batch));
    }
    FlatResult<Result>& result = get_result();
    std::vector<std::unique_ptr<Result>> other_leaves(batch.size());
    run_parallel_loop(
        batch.size(),
        [&](std::size_t index) {
          const SharedBytes bytes = join_fragments(std::move(batch[index]));
          other_leaves[index] = result.merge_containers(Decoder(bytes.get_view().substr(1)));
        },
        [&](std::size_t index) { result.combine_other_leaves(std::move(other_leaves[index])); });
  }

  [[nodiscard]] Bytes encode_result() const override {
    return result_ ? result_->encode_partitions({}) : Bytes(set_up_result_.get_view());
  }

  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const override {
    return make_ready_value(result_ ? SharedBytes(encode_result()) : set_up_result_);
  }

 private:
  static bool is_search_result(BytesView partial_result) {
    return !partial_result.empty() && Decoder(partial_result).read<ResultKind>() != ResultKind::set_up;
  }

  FlatResult<Result>& get_result() {
    if (!result_) {
      result_ = std::make_unique<FlatResult<Result>>();
    }
    return *result_;
  }

  std::unique_ptr<FlatResult<Result>> result_;
  SharedBytes set_up_result_;
};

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

  static bool is_set_up(const Phase& phase) { return (phase.index % 2 == 0) == HasSetUp<Search>; }

  /// Whether finish_phase() runs the user's `report`, which may take any time.
  static bool finishes_with_report(const Phase& phase) {
    return !is_set_up(phase) && !HasNextRound<Search> && !HasSetUpReport<Search>;
  }

  static Round decode_round(BytesView input) { return input.empty() ? Round{} : decode<Round>(input); }

  /// Another thread frees a large result, which takes as long as decoding it.
  static std::shared_ptr<Result> decode_result(BytesView bytes) {
    std::shared_ptr<Result> result(new Result(), [size = bytes.size()](Result* released) {
      std::unique_ptr<Result> owner(released);
      if (size >= min_background_size) {
        std::thread([owner = std::move(owner)] {}).detach();
      }
    });
    if (!bytes.empty()) {
      Decoder decoder(bytes.substr(1));
      decode_flat_result(decoder, *result);
    }
    return result;
  }

  static PhaseOutcome report_result(const Search& search, const Round& round, const Result& result) {
    if constexpr (requires { search.report(round, result); }) {
      return {.output = SharedBytes(format_json(search.report(round, result)))};
    } else if constexpr (requires { search.report(result); }) {
      return {.output = SharedBytes(format_json(search.report(result)))};
    } else {
      return {.output = SharedBytes(format_json(result))};
    }
  }

  static PhaseOutcome run_set_up(const Search& search, const Phase& phase, WorkerService* service) {
    check_mapped_files();
    SetupContext context(service);
    if constexpr (HasSetUp<Search>) {
      if (phase.index == 0) {
        return {.is_final = false, .output = SharedBytes(encode(search.set_up(context)))};
      }
    }
    const auto completed = decode<CompletedRound>(phase.input.get_view());
    if (completed.result == encode(ResultKind::set_up)) {
      return {.is_final = false, .output = SharedBytes::retain_range(completed.round)};
    }
    return continue_after_round(search, completed, context);
  }

  static PhaseOutcome continue_after_round(const Search& search, const CompletedRound& completed,
                                           SetupContext& context) {
    const Round round = decode_round(completed.round);
    const std::shared_ptr<Result> decoded_result = decode_result(completed.result);
    const Result& result = *decoded_result;
    if constexpr (HasNextRound<Search>) {
      if (const std::optional<Round> next_round = search.set_up_next_round(round, result, context)) {
        return {.is_final = false, .output = SharedBytes(encode(*next_round))};
      }
    }
    if constexpr (requires { search.report(round, result, context); }) {
      return {.output = SharedBytes(format_json(search.report(round, result, context)))};
    } else if constexpr (HasSetUpReport<Search>) {
      return {.output = SharedBytes(format_json(search.report(result, context)))};
    } else {
      return report_result(search, round, result);
    }
  }

  static PhaseOutcome finish_phase(const Search& search, const Phase& phase, BytesView result) {
    if (is_set_up(phase)) {
      return decode<std::pair<ResultKind, PhaseOutcome>>(result).second;
    }
    if constexpr (HasNextRound<Search> || HasSetUpReport<Search>) {
      if (!has_set_up_calls && result.size() >= min_direct_set_up_size) {
        check_mapped_files();
        SetupContext context(nullptr);
        PhaseOutcome outcome = continue_after_round(search, {phase.input.get_view(), result}, context);
        if (!outcome.is_final) {
          outcome.output =
              SharedBytes(encode(CompletedRound{outcome.output.get_view(), encode(ResultKind::set_up)}));
        }
        return outcome;
      }
      Bytes output;
      reserve_more_bytes(output, phase.input.size() + result.size());
      Encoder(output).write(CompletedRound{phase.input.get_view(), result});
      return {.is_final = false, .output = SharedBytes(std::move(output))};
    } else {
      check_mapped_files();
      return report_result(search, decode_round(phase.input.get_view()), *decode_result(result));
    }
  }
};

template <typename Problem>
class SearchProgram final : public Program, public std::enable_shared_from_this<SearchProgram<Problem>> {
 public:
  [[nodiscard]] std::vector<ArgumentDescription> describe_arguments() const override {
    Problem problem{};
    std::string solution_path;
    return declare_arguments(problem, solution_path).get_descriptions();
  }

  [[nodiscard]] Bytes parse_problem(const ArgumentValues& values) const override {
    Problem problem{};
    std::string solution_path;
    declare_arguments(problem, solution_path).parse_values(values);
    if constexpr (requires { &Problem::validate; }) {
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

  [[nodiscard]] bool can_emit_solutions() const override { return emits_solutions; }
  [[nodiscard]] std::string get_solution_path() const override { return solution_path_; }

  [[nodiscard]] std::unique_ptr<ResultAccumulator> make_accumulator() const override {
    return make_background_accumulator(
        std::make_unique<SearchAccumulator<typename std::variant_alternative_t<0, Searches>::Result>>());
  }

  [[nodiscard]] bool is_input_shared(std::uint64_t phase_index) const override {
    return [&]<typename... Search>(std::variant<Search...>*) {
      return !(SearchPhases<Search>::is_set_up({.index = phase_index, .input = {}}) && ...);
    }(static_cast<Searches*>(nullptr));
  }

  [[nodiscard]] PhaseOutcome finish_phase(const Phase& phase, BytesView result) const override {
    return std::visit(
        [&]<typename Search>(const Search& search) {
          return SearchPhases<Search>::finish_phase(search, phase, result);
        },
        get_searches());
  }

  [[nodiscard]] PendingValue<PhaseOutcome> start_finishing_phase(const Phase& phase,
                                                                 const SharedBytes& result) const override {
    const bool may_report = [&]<typename... Search>(std::variant<Search...>*) {
      return (SearchPhases<Search>::finishes_with_report(phase) || ...);
    }(static_cast<Searches*>(nullptr));
    if (!may_report && result.size() < min_background_size) {
      return Program::start_finishing_phase(phase, result);
    }
    return compute_in_background([self = this->shared_from_this(), phase, result] {
      static_cast<void>(self->get_verified_searches());
      return self->finish_phase(phase, result.get_view());
    });
  }

  [[nodiscard]] std::unique_ptr<WorkerBag> make_bag(const Phase& phase,
                                                    WorkerService* service) const override {
    return std::visit(
        [&]<typename Search>(const Search& search) -> std::unique_ptr<WorkerBag> {
          if (SearchPhases<Search>::is_set_up(phase)) {
            return make_set_up_bag([&search, phase, service] {
              const auto set_up = [&] { return SearchPhases<Search>::run_set_up(search, phase, service); };
              return service != nullptr ? service->run_set_up(phase, set_up) : set_up();
            });
          }
          return std::make_unique<SearchBag<Search>>(search, this->template get_round<Search>(phase), service,
                                                     !solution_path_.empty());
        },
        get_verified_searches());
  }

 private:
  using Searches = SearchesOf<Problem>;

  /// If true, the path of the solution file precedes the encoded problem.
  static constexpr bool emits_solutions = []<typename... Search>(std::variant<Search...>*) {
    return (EmitsSolutions<Search> || ...);
  }(static_cast<Searches*>(nullptr));

  static Arguments declare_arguments(Problem& problem, std::string& solution_path) {
    Arguments arguments;
    if constexpr (
        requires { &Problem::declare_arguments; } || requires { problem.declare_arguments(arguments); }) {
      problem.declare_arguments(arguments);
    }
    if constexpr (emits_solutions) {
      arguments.add_parser(
          solutions_option, "Write each solution to this file, as a line of JSON",
          [&solution_path](std::string_view text) { solution_path = parse_solution_path(text); });
    }
    return arguments;
  }

  /// The first caller, normally a worker, constructs the search.
  const Searches& get_searches() const {
    const std::scoped_lock lock(search_mutex_);
    if (!searches_) {
      auto problem = decode<Problem>(encoded_problem_.value().get_view());
      DerivedDataHasher hasher({reinterpret_cast<const char*>(&problem_), sizeof(problem_)},
                               sizeof(Searches));
      construct_searches(std::move(problem));
      if constexpr (HasMakeSearch<Problem> || DeclaresDerivedData<Problem>) {
        hash_derived_data(hasher, *searches_);
      }
      search_fingerprint_ = hasher.finish_hash();
    }
    return *searches_;
  }

  /// Not inlined, so that its temporaries are in the part of the stack that DerivedDataHasher has zeroed.
  [[gnu::noinline]] void construct_searches(Problem&& problem) const {
    if constexpr (HasMakeSearch<Problem>) {
      searches_.emplace(make_searches(problem_.emplace(std::move(problem))));
    } else {
      searches_.emplace(std::move(problem));
    }
  }

  /// May wait for the network thread.
  const Searches& get_verified_searches() const {
    const Searches& searches = get_searches();
    verify_search_fingerprint(search_fingerprint_);
    return searches;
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

  std::optional<SharedBytes> encoded_problem_;
  std::string solution_path_;
  mutable std::mutex search_mutex_;
  mutable std::optional<Problem> problem_;  ///< The search may point into it.
  mutable std::optional<Searches> searches_;
  mutable std::uint64_t search_fingerprint_ = 0;
  mutable std::mutex round_mutex_;
  mutable SharedBytes round_input_;
  mutable std::shared_ptr<const void> round_;
};

/// Returns the type-erased program of `Problem`.
template <typename Problem>
std::shared_ptr<Program> make_program() {
  if constexpr (check_problem<Problem>()) {
    record_static_rounding();
    return std::make_shared<SearchProgram<Problem>>();
  } else {
    return nullptr;
  }
}

}  // namespace lifeline::detail
