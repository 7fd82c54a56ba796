#include "program/task_trial.hpp"

#include <dlfcn.h>
#include <sys/auxv.h>

#include <stdexcept>

#include "lifeline/detail/codec.hpp"
#include "os/forked_call.hpp"
#include "program/generator_states.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration max_trial_duration = std::chrono::milliseconds(100);

}  // namespace

bool is_runtime_in_executable() {
  Dl_info runtime{};
  Dl_info executable{};
  const auto* const headers = reinterpret_cast<const void*>(::getauxval(AT_PHDR));  // NOLINT(*-no-int-to-ptr)
  return ::dladdr(&max_trial_duration, &runtime) != 0 && ::dladdr(headers, &executable) != 0 &&
         runtime.dli_fbase == executable.dli_fbase;
}

TrialOutcome run_trial(const BagFactory& make_bag, std::optional<std::uint64_t> batch_count,
                       const std::function<void()>& after_first_batch) {
  TrialOutcome outcome;
  std::optional<TrialClock> clock;  // The first batch may include `make_root` and `make_worker`.
  std::optional<GeneratorScope> task_draws;
  run_root_bag(make_bag, [&](WorkerBag& bag) {
    if (outcome.batch_count == 1) {
      clock.emplace();
      task_draws.emplace();
      if (after_first_batch) {
        after_first_batch();
      }
    }
    const bool is_within_limit = batch_count ? outcome.batch_count < *batch_count
                                             : !clock || clock->get_duration() < max_trial_duration;
    if (is_within_limit && !bag.is_empty() && !bag.has_finished_round()) {
      ++outcome.batch_count;
      return true;
    }
    std::vector<EncodedBag> parts;
    const Bytes tasks = bag.is_empty() ? Bytes() : bag.spill_and_encode(parts).bytes;
    outcome.hash = hash_bytes(encode(bag.take_result(), bag.take_solutions(), tasks));
    return false;
  });
  if (task_draws && task_draws->has_call()) {  // Forks share the generator, so a repetition would not vary.
    throw std::runtime_error("the outcome depends on random numbers");
  }
  return outcome;
}

bool do_outcomes_differ(const TrialFunction& reference, const TrialFunction& variant,
                        Duration expected_duration) {
  const auto fork_trial = [&](const TrialFunction& function, std::optional<std::uint64_t> batch_count) {
    const std::optional<Bytes> reply =
        call_in_forked_child([&] { return encode(function(batch_count)); }, expected_duration);
    return reply ? std::optional(decode<TrialOutcome>(*reply)) : std::nullopt;
  };
  const std::optional<TrialOutcome> expected = fork_trial(reference, std::nullopt);
  if (!expected) {
    return false;
  }
  const std::optional<TrialOutcome> actual = fork_trial(variant, expected->batch_count);
  return actual && actual != expected && fork_trial(reference, expected->batch_count) == expected;
}

}  // namespace lifeline::detail
