#include "lifeline/detail/round_generators.hpp"

#include "os/forked_call.hpp"
#include "program/generator_states.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

BytesView get_states(BytesView round) {
  return round.substr(remove_generator_states(round).size());
}

Bytes encode_present_states() {
  return encode_generator_states(true, true);
}

/// Returns the states that `make_root` leaves in a process that starts `round`.
Bytes find_states_after_root(BytesView round, const std::function<void()>& make_root) {
  const auto repeat_root = [&] {
    restore_generator_states(round);
    make_root();
    return encode_present_states();
  };
  return call_in_forked_child(repeat_root, {}).value_or(Bytes(get_states(round)));
}

}  // namespace

// The states are restored only for a call of a generator, so that tasks otherwise keep those of their
// process.
void RoundGenerators::call_make_root(BytesView round, const std::function<void()>& make_root) {
  const GeneratorScope generators([round] { restore_generator_states(round); });
  make_root();
  if (generators.has_call() || !get_states(round).empty()) {
    const std::scoped_lock lock(mutex_);
    root_round_ = hash_bytes(round);
    generator_round_ = generators.has_call() ? root_round_ : generator_round_;
  }
}

PhaseOutcome RoundGenerators::call_set_up(BytesView round, const std::function<void()>& make_root,
                                          const std::function<PhaseOutcome()>& set_up) {
  const std::optional<Bytes> states = find_set_up_states(round, make_root);
  const GeneratorScope generators([&] {
    // A round without states does not show whether its `make_root` draws.
    const bool may_lack_root = make_root && states && states->empty();
    restore_generator_states(may_lack_root ? find_states_after_root(round, make_root) : states.value_or(""));
    const std::scoped_lock lock(mutex_);
    set_up_round_ = hash_bytes(round);
    set_up_states_ = encode_present_states();
  });
  if (has_process_seeds() && get_states(round).empty()) {
    GeneratorScope::note_call();  // From the next round on, all processes continue the sequence of this one.
  }
  PhaseOutcome outcome = set_up();
  const bool has_present_states = generators.has_call() || !states;
  if (!outcome.is_final && (has_present_states || !states->empty())) {
    outcome.output = SharedBytes(Bytes(outcome.output.get_view()) +
                                 (has_present_states ? encode_present_states() : *states));
    const std::scoped_lock lock(mutex_);
    generator_round_ =
        has_present_states ? std::optional(hash_bytes(outcome.output.get_view())) : std::nullopt;
    root_round_.reset();
  }
  return outcome;
}

std::optional<Bytes> RoundGenerators::find_set_up_states(BytesView round,
                                                         const std::function<void()>& make_root) {
  Bytes round_states(get_states(round));
  {
    const std::scoped_lock lock(mutex_);
    if (round_states.empty() && !root_round_ && !set_up_round_) {
      return round_states;
    }
    const std::uint64_t round_hash = hash_bytes(round);
    if (root_round_ == round_hash) {
      return generator_round_ == round_hash ? std::nullopt : std::optional(round_states);
    }
    if (set_up_round_ == round_hash) {
      return set_up_states_;
    }
  }
  return round_states.empty() ? round_states : find_states_after_root(round, make_root);
}

}  // namespace lifeline::detail
