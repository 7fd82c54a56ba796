#include "program/construction_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "lifeline/detail/derived_data.hpp"
#include "os/static_variables.hpp"
#include "wire/runtime_section.hpp"

namespace lifeline::detail {
namespace {

constexpr std::array generator_names{"`rand` or `random`", "`drand48`, `lrand48` or `mrand48`"};

std::atomic<bool> has_undeclared_search = false;
LIFELINE_RUNTIME_SECTION constinit std::array<std::atomic<bool>, generator_names.size()>
    is_generator_changed{};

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
      used_generator_name_ = generator_names[index];
    }
  }

  void verify_generators() const {
    if (used_generator_name_ != nullptr) {
      throw InputError(fmt::format(
          "`make_search` or `make_root` calls {}, whose state has changed in a parser of the arguments, in "
          "`validate`, or since the first call of `run_main`. The nodes would lack that state, so store the "
          "seed in a field of the problem, and seed the generator in `make_search`",
          used_generator_name_));
    }
  }

 private:
  std::array<bool, generator_names.size()> is_private_{};  ///< The nodes lack the generator's state.
  const char* used_generator_name_ = nullptr;
};

}  // namespace

void note_undeclared_search(bool is_undeclared) {
  has_undeclared_search = is_undeclared;
}

void note_generator_call(LibraryGenerator generator, bool is_seed) {
  const auto index = static_cast<std::size_t>(generator);
  if (current_verification != nullptr) {
    current_verification->note_call(index, is_seed);
  }
  if (!is_generator_changed[index]) {
    is_generator_changed[index] = true;
  }
}

void mark_initial_generators() {
  std::ranges::fill(is_generator_changed, false);
}

void verify_construction(Program& program, BytesView problem, bool has_nodes, bool is_required) {
  Verification verification(has_nodes);  // NOLINT(misc-const-correctness): the generators' calls change it.
  if (!is_required && !verification.has_private_generator() &&
      !(has_undeclared_search && StaticVariables::has_only_sections())) {
    return;
  }
  program.load_problem(problem);
  try {
    program.construct_search();
  } catch (const InputError&) {
    throw;
  } catch (const std::exception&) {
    if (is_required) {  // Otherwise the job reports it as its failure.
      throw;
    }
  }
  verification.verify_generators();
}

bool is_verifying_construction() {
  return current_verification != nullptr;
}

}  // namespace lifeline::detail
