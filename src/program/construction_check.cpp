#include "program/construction_check.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "lifeline/detail/derived_data.hpp"
#include "lifeline/detail/search_program.hpp"
#include "object_access/worker_access.hpp"
#include "os/forked_call.hpp"
#include "os/static_variables.hpp"
#include "program/function_statics.hpp"
#include "wire/runtime_section.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t generator_count = 2;

std::atomic<bool> has_undeclared_search = false;
LIFELINE_RUNTIME_SECTION constinit std::array<std::atomic<bool>, generator_count> is_generator_changed{};

class Verification;
constinit thread_local Verification* current_verification = nullptr;

class Verification {
 public:
  explicit Verification(bool has_nodes) {
    std::ranges::transform(is_generator_changed, is_private_.begin(),
                           [&](bool is_changed) { return has_nodes && is_changed; });
    current_verification = this;
  }
  ~Verification() { current_verification = nullptr; }
  Verification(const Verification&) = delete;
  Verification& operator=(const Verification&) = delete;

  [[nodiscard]] bool has_private_generator() const { return std::ranges::count(is_private_, true) > 0; }

  void note_call(std::size_t index, bool is_seed) {
    if (is_seed) {
      is_private_[index] = false;
    } else if (is_private_[index]) {
      has_private_draw_ = true;
    }
  }

  [[nodiscard]] bool has_private_draw() const { return has_private_draw_; }

  void note_worker_roots() { has_worker_roots_ = true; }
  [[nodiscard]] bool has_worker_roots() const { return has_worker_roots_; }

 private:
  std::array<bool, generator_count> is_private_{};  ///< The nodes lack the generator's state.
  bool has_private_draw_ = false;
  bool has_worker_roots_ = false;
};

/// Runs the set-up code of the first round, and its `make_root`.
void start_first_round(const Program& program) {
  const std::unique_ptr<WorkerService> service = make_sequential_access();
  service->begin_phase({});
  const std::unique_ptr<WorkerBag> bag = program.make_bag({}, service.get());
  if (bag->is_set_up()) {
    bag->load_chunk({});
    bag->process_tasks({});
    const Phase phase{.index = 1, .input = program.finish_phase({}, bag->take_result()).output};
    service->begin_phase(phase);
    std::ignore = program.make_bag(phase, service.get());
  }
}

}  // namespace

void note_undeclared_search(bool is_undeclared) {
  has_undeclared_search = is_undeclared;
}

void note_generator_call(LibraryGenerator generator, bool is_seed) {
  if (!GeneratorScope::note_call()) {
    return;
  }
  const auto index = static_cast<std::size_t>(generator);
  if (current_verification != nullptr) {
    current_verification->note_call(index, is_seed);
  }
  if (!is_generator_changed[index]) {
    is_generator_changed[index] = true;
  }
}

void note_worker_roots() {
  if (current_verification != nullptr) {
    current_verification->note_worker_roots();
  }
}

void mark_initial_generators() {
  std::ranges::fill(is_generator_changed, false);
}

Bytes encode_private_generators() {
  const auto& [is_random_changed, is_rand48_changed] = is_generator_changed;
  return is_random_changed || is_rand48_changed
             ? encode_generator_states(is_random_changed, is_rand48_changed)
             : Bytes();
}

PrivateDraws verify_construction(Program& program, BytesView problem, bool has_nodes, bool is_required) {
  Verification verification(has_nodes);  // NOLINT(misc-const-correctness): the generators' calls change it.
  if (!is_required && !verification.has_private_generator() &&
      !(has_undeclared_search && StaticVariables::has_only_sections())) {
    return PrivateDraws::none;
  }
  program.load_problem(problem);
  try {
    program.construct_search();
    if (verification.has_private_generator() && program.has_deferred_root()) {
      program.make_deferred_root();
    }
  } catch (const InputError&) {
    throw;
  } catch (const std::exception&) {
    if (is_required) {  // Otherwise the job reports it as its failure.
      throw;
    }
  }
  if (verification.has_private_generator() && !verification.has_private_draw() &&
      verification.has_worker_roots()) {
    const auto has_draw = [&] {
      bool is_first_batch = true;
      run_root_bag(get_bag_factory(program),
                   [&](WorkerBag& /*bag*/) { return std::exchange(is_first_batch, false); });
      return encode(verification.has_private_draw());
    };
    return call_in_forked_child(has_draw, {}) != encode(false) ? PrivateDraws::in_construction
                                                               : PrivateDraws::none;
  }
  if (verification.has_private_draw()) {
    return PrivateDraws::in_construction;
  }
  const char* const conflict =
      verification.has_private_generator() ? program.find_instance_conflict() : nullptr;
  return conflict != nullptr && std::string_view(conflict) == rounds_conflict
             ? PrivateDraws::possible_in_rounds
             : PrivateDraws::none;
}

bool may_draw_in_first_round(const Program& program) {
  const auto has_draw = [&] {
    Verification verification(true);  // NOLINT(misc-const-correctness): the generators' calls change it.
    start_first_round(program);
    return encode(verification.has_private_draw());
  };
  return call_in_forked_child(has_draw, {}) != encode(false);
}

bool is_verifying_construction() {
  return current_verification != nullptr;
}

}  // namespace lifeline::detail
