#include "program/generator_states.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/round_generators.hpp"
#include "wire/runtime_section.hpp"

namespace lifeline::detail {
namespace {

using namespace std::string_view_literals;

/// It follows the states. The random bytes keep the problem of a Program from ending like this.
constexpr BytesView signature = "\x5b\xe7\x12\x9a\xc4\x38\x6d\xf1\x83\x2e\xb5\x47\xda\x60\x99\x01"sv;

using Rand48State = std::array<std::uint16_t, 3>;

// Job directories store this encoding.
struct GeneratorStates {
  std::vector<std::int32_t> random_words;
  std::optional<Rand48State> rand48_words;
};

constinit thread_local GeneratorScope* current_scope = nullptr;

constinit thread_local bool is_in_own_call = false;

/// Marks this file's calls of `seed48`, which pass through the linker's wrapper too.
class UnobservedCalls {
 public:
  UnobservedCalls() { is_in_own_call = true; }
  ~UnobservedCalls() { is_in_own_call = false; }
  UnobservedCalls(const UnobservedCalls&) = delete;
  UnobservedCalls& operator=(const UnobservedCalls&) = delete;
};

LIFELINE_RUNTIME_SECTION constinit std::mutex draw_mutex;

LIFELINE_RUNTIME_SECTION constinit std::atomic<bool> has_empty_suffix = false;

/// The `make_root` of a late bag can run beside set-up code.
LIFELINE_RUNTIME_SECTION constinit std::mutex states_mutex;

// NOLINTBEGIN(concurrency-mt-unsafe): only an abandoned task can draw at the same time.

/// glibc stores the type and the position in the first word of a state that it leaves.
std::vector<std::int32_t> read_random_state() {
  constexpr std::array<std::size_t, 5> word_count_by_type{2, 8, 16, 32, 64};
  std::array<std::int32_t, 2> temporary_state{};
  char* const state = ::setstate(reinterpret_cast<char*>(temporary_state.data()));
  std::uint32_t first_word = 0;
  std::memcpy(&first_word, state, sizeof(first_word));
  std::vector<std::int32_t> words(word_count_by_type.at(first_word % word_count_by_type.size()));
  std::memcpy(words.data(), state, words.size() * sizeof(std::int32_t));
  ::setstate(state);
  return words;
}

Rand48State read_rand48_state() {
  Rand48State words{};
  std::copy_n(::seed48(words.data()), words.size(), words.begin());
  ::seed48(words.data());
  return words;
}

}  // namespace

Bytes encode_generator_states(bool includes_random, bool includes_rand48) {
  const UnobservedCalls own_calls;
  const std::scoped_lock lock(states_mutex);
  Bytes suffix = encode(GeneratorStates{includes_random ? read_random_state() : std::vector<std::int32_t>(),
                                        includes_rand48 ? std::optional(read_rand48_state()) : std::nullopt});
  const auto size = static_cast<std::uint16_t>(suffix.size());
  return suffix.append(reinterpret_cast<const char*>(&size), sizeof(size)).append(signature);
}

BytesView remove_generator_states(BytesView encoding) {
  if (!encoding.ends_with(signature)) {
    return encoding;
  }
  std::uint16_t size = 0;
  const std::size_t end_offset = encoding.size() - signature.size() - sizeof(size);
  encoding.copy(reinterpret_cast<char*>(&size), sizeof(size), end_offset);
  return encoding.substr(0, end_offset - size);
}

BytesView restore_generator_states(BytesView problem) {
  const BytesView prefix = remove_generator_states(problem);
  if (prefix.size() == problem.size()) {
    return problem;
  }
  auto states = Decoder(problem.substr(prefix.size())).read<GeneratorStates>();
  if (states.random_words.empty() && !states.rand48_words) {
    has_empty_suffix = true;
  }
  const UnobservedCalls own_calls;
  const std::scoped_lock lock(states_mutex);
  if (!states.random_words.empty()) {
    static auto& random_words = *new std::vector<std::int32_t>();  // The C library keeps the pointer.
    ::setstate(reinterpret_cast<char*>(states.random_words.data()));
    random_words = std::move(states.random_words);
  }
  if (states.rand48_words) {
    ::seed48(states.rand48_words->data());
  }
  return prefix;
}

// NOLINTEND(concurrency-mt-unsafe)

bool has_process_seeds() {
  return has_empty_suffix;
}

GeneratorScope::GeneratorScope(std::function<void()> on_first_call)
    : outer_scope_(std::exchange(current_scope, this)), on_first_call_(std::move(on_first_call)) {}

GeneratorScope::~GeneratorScope() {
  current_scope = outer_scope_;
}

bool GeneratorScope::note_call() {
  if (!is_in_own_call && current_scope != nullptr) {
    current_scope->note_own_call();
  }
  return !is_in_own_call;
}

void GeneratorScope::note_own_call() const {
  if (std::exchange(has_call_, true)) {
    return;
  }
  if (outer_scope_ != nullptr) {
    outer_scope_->note_own_call();
  }
  if (on_first_call_) {
    on_first_call_();
  }
}

ExclusiveDraws::ExclusiveDraws(const std::function<void()>& prepare_states)
    : lock_(draw_mutex, std::defer_lock), scope_([this, prepare_states] {
        lock_.lock();
        prepare_states();
      }) {}

void restore_or_store_states(Bytes& states) {
  if (states.empty()) {
    states = encode_generator_states(true, true);
  } else {
    restore_generator_states(states);
  }
}

void call_with_equal_draws(Bytes& states, const std::function<void()>& make_root) {
  const ExclusiveDraws draws([&] { restore_or_store_states(states); });
  make_root();
}

}  // namespace lifeline::detail
