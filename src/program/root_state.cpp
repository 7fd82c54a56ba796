#include "lifeline/skeletons/root_state.hpp"

#include <fmt/format.h>

#include <mutex>
#include <thread>

#include "lifeline/detail/round_generators.hpp"
#include "os/forked_call.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "program/batch_scope.hpp"
#include "program/construction_check.hpp"
#include "program/parser_check.hpp"
#include "program/task_trial.hpp"

namespace lifeline::detail {
namespace {

constinit thread_local const RootCallWrapper::Function* current_wrapper = nullptr;

}  // namespace

class RootStates::Check {
 public:
  explicit Check(const Program& program) : program_(&program) {}

  void call_make_root(const std::function<void()>& own_root) {
    const std::function<void()> make_root = [&] { call_with_equal_draws(generator_states_, own_root); };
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
            "worker calls `make_root` for a state of its own, so fill static tables in `make_search`",
            *harmful_effect_));
      }
      make_root();
    });
  }

 private:
  void make_first_call(const std::function<void()>& make_root) {
    const auto find_effect = [&] { return find_static_write(make_root, true).value_or(""); };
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
    const auto find_write = [&] { return find_static_write(make_root, true).value_or(""); };
    std::string effect = call_in_forked_child(find_write, call_duration_).value_or("");
    const auto make_trial = [&](const std::function<void()>& disturb) {
      return [this, disturb](std::optional<std::uint64_t> batch_count) {
        is_in_trial_ = true;
        disturb();
        TrialOutcome outcome;
        // This thread has the thread_local variables of a running worker.
        std::thread([&] { outcome = run_trial(get_bag_factory(*program_), batch_count, disturb); }).join();
        return outcome;
      };
    };
    const auto call_as_worker = [&] { std::thread(make_root).join(); };
    return !effect.empty() &&
                   do_outcomes_differ(make_trial([] {}), make_trial(call_as_worker), 3 * call_duration_)
               ? effect
               : std::string();
  }

  const Program* program_;
  bool is_in_trial_ = false;  ///< Only a forked child sets it.
  std::mutex first_call_mutex_;
  std::optional<bool> has_shared_effect_;  ///< Of the first call. Constant afterwards, like its duration.
  Duration call_duration_{};
  Bytes generator_states_;
  std::optional<std::string> harmful_effect_;  ///< Guarded by call_between_batches().
};

void RootStates::enable_checks(const Program& program) const {
  check_ = std::make_shared<Check>(program);
  note_worker_roots();
}

bool RootStates::has_check() const {
  return check_ || current_wrapper != nullptr;
}

void RootStates::call_with_check(const std::function<void()>& make_root) const {
  check_ ? check_->call_make_root(make_root) : (*current_wrapper)(make_root);
}

RootCallWrapper::RootCallWrapper(Function wrapper) : wrapper_(std::move(wrapper)) {
  current_wrapper = &wrapper_;
}

RootCallWrapper::~RootCallWrapper() {
  current_wrapper = nullptr;
}

}  // namespace lifeline::detail
