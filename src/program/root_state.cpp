#include "lifeline/skeletons/root_state.hpp"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "lifeline/detail/codec.hpp"
#include "os/forked_call.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "program/batch_scope.hpp"
#include "program/function_statics.hpp"
#include "program/generator_states.hpp"
#include "program/parser_check.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration max_trial_duration = std::chrono::milliseconds(100);

/// Calls `make_root`, and describes state of the whole process that it has changed, or returns an empty
/// string.
std::string find_shared_effect(const std::function<void()>& make_root) {
  const GeneratorScope generators;
  const std::optional<std::string> variable = find_static_write(make_root, true);
  return variable.value_or(generators.has_call() ? "the state of `rand` or `drand48`" : "");
}

struct TrialOutcome {
  std::uint64_t batch_count = 0;
  std::uint64_t hash = 0;  ///< Of the result and the remaining tasks.

  bool operator==(const TrialOutcome&) const = default;
};

/// Runs `batch_count` batches of one task from the root, or as many as fit into `max_trial_duration`.
/// `disturb` precedes the worker's own `make_root`, and follows its first task.
TrialOutcome run_trial(const Program& program, std::optional<std::uint64_t> batch_count,
                       const std::function<void()>& disturb) {
  disturb();
  TrialOutcome outcome;
  const TrialClock clock;
  run_root_bag(program, [&](WorkerBag& bag) {
    if (outcome.batch_count == 1) {
      disturb();
    }
    const bool has_ended = bag.is_empty() || bag.has_finished_round();
    if (!has_ended && (batch_count ? outcome.batch_count < *batch_count
                                   : outcome.batch_count < 2 || clock.get_duration() < max_trial_duration)) {
      ++outcome.batch_count;
      return true;
    }
    std::vector<EncodedBag> parts;
    const Bytes tasks = bag.is_empty() ? Bytes() : bag.spill_and_encode(parts).bytes;
    outcome.hash = hash_bytes(encode(bag.take_result(), bag.take_solutions(), tasks));
    return false;
  });
  return outcome;
}

}  // namespace

class RootStates::Check {
 public:
  explicit Check(const Program& program) : program_(&program) {}

  void call_make_root(const std::function<void()>& make_root) {
    if (is_in_trial_) {
      return make_root();
    }
    if (std::unique_lock lock(first_call_mutex_); !has_shared_effect_) {
      return make_first_call(make_root);
    }
    if (!*has_shared_effect_) {
      return make_root();
    }
    call_between_batches([&] {
      if (!harmful_effect_) {
        harmful_effect_ = find_harmful_effect(make_root);
      }
      if (!harmful_effect_->empty()) {
        throw InputError(fmt::format(
            "each call of `make_root` changes {}, and so the results of tasks. In a space with moves, each "
            "worker calls `make_root` for a state of its own, so fill static tables and draw random numbers "
            "in `make_search`",
            *harmful_effect_));
      }
      make_root();
    });
  }

 private:
  void make_first_call(const std::function<void()>& make_root) {
    const auto find_effect = [&] { return find_shared_effect(make_root); };
    bool has_effect = false;
    if (StaticVariables::has_only_sections()) {  // Here, the runtime's threads change them too.
      has_effect = call_in_forked_child(find_effect, {}) != "";
      const Time start_time = get_monotonic_time();
      make_root();
      call_duration_ = get_monotonic_time() - start_time;
    } else {
      const Time start_time = get_monotonic_time();
      has_effect = !find_effect().empty();
      call_duration_ = get_monotonic_time() - start_time;
    }
    has_shared_effect_ = has_effect;
    if (has_effect) {
      start_counting_batches();
    }
  }

  /// Describes what each call changes, if that changes the outcome of the first tasks. Otherwise, and if a
  /// trial fails, returns an empty string.
  std::string find_harmful_effect(const std::function<void()>& make_root) {
    std::string effect =
        call_in_forked_child([&] { return find_shared_effect(make_root); }, call_duration_).value_or("");
    const auto reference = effect.empty() ? std::nullopt : fork_trial(std::nullopt, [] {});
    if (!reference) {
      return {};
    }
    const auto disturbed = fork_trial(reference->batch_count, [&] { std::thread(make_root).join(); });
    // The third trial excludes an outcome that varies by itself.
    const bool is_harmful =
        disturbed && disturbed != reference && fork_trial(reference->batch_count, [] {}) == reference;
    return is_harmful ? effect : std::string();
  }

  std::optional<TrialOutcome> fork_trial(std::optional<std::uint64_t> batch_count,
                                         const std::function<void()>& disturb) {
    const auto run_on_new_thread = [&] {  // This one has the thread_local variables of a running worker.
      is_in_trial_ = true;
      TrialOutcome outcome;
      std::thread([&] { outcome = run_trial(*program_, batch_count, disturb); }).join();
      return encode(outcome);
    };
    const std::optional<Bytes> reply = call_in_forked_child(run_on_new_thread, 3 * call_duration_);
    return reply ? std::optional(decode<TrialOutcome>(*reply)) : std::nullopt;
  }

  const Program* program_;
  bool is_in_trial_ = false;  ///< Only a forked child sets it.
  std::mutex first_call_mutex_;
  std::optional<bool> has_shared_effect_;  ///< Of the first call. Constant afterwards, like its duration.
  Duration call_duration_{};
  std::optional<std::string> harmful_effect_;  ///< Guarded by call_between_batches().
};

void RootStates::enable_checks(const Program& program) const {
  check_ = std::make_shared<Check>(program);
}

void RootStates::call_with_check(const std::function<void()>& make_root) const {
  check_->call_make_root(make_root);
}

}  // namespace lifeline::detail
