// Each worker of a space with moves needs a root state of its own. A `make_root` that fills a static table
// must not run again beside tasks, so the workers then get copies (journal/state-outside-the-problem.md).
#pragma once

#include <memory>
#include <mutex>

#include "lifeline/detail/derived_data.hpp"
#include "lifeline/detail/round_root.hpp"
#include "lifeline/skeletons/spaces.hpp"

namespace lifeline::detail {

/// Whether T consists of numbers and standard containers, so that its copy shares no memory with it.
template <typename T, typename... Ancestors>
consteval bool has_deep_copy() {
  if constexpr ((std::is_same_v<T, Ancestors> || ...) || Number<T> || is_bitset<T>) {
    return true;
  } else if constexpr (constexpr Listing listing = get_listing<T>();
                       listing == Listing::word || listing == Listing::nothing ||
                       listing == Listing::optional || listing == Listing::variant ||
                       listing == Listing::tuple || listing == Listing::range) {
    return !std::ranges::view<T> && []<typename... Parts>(TypeList<Parts...>) {
      return (has_deep_copy<std::remove_cvref_t<Parts>, T, Ancestors...>() && ...);
    }(list_derived_parts<T>());
  } else if constexpr (listing == Listing::fields && !is_user_encoding(get_encoding<T>())) {
    return []<typename... Parts>(TypeList<Parts...>) {
      return (has_deep_copy<std::remove_cvref_t<Parts>, T, Ancestors...>() && ...);
    }(list_derived_parts<T>());
  } else {
    return false;
  }
}

template <typename State>
concept DeeplyCopyable = std::copy_constructible<State> && Serializable<State> && has_deep_copy<State>();

/// Thread-safe.
template <typename Space>
class RootStates {
  using State = typename Space::State;

 public:
  /// Precedes the first task of the process, and requires that no other search runs in it.
  void allow_copies() const {
    if constexpr (AppliesMoves<Space>) {
      if constexpr (DeeplyCopyable<State>) {
        shared_ = std::make_shared<Shared>();
      }
    }
  }

  [[nodiscard]] State make_state(const Space& space) const {
    if constexpr (DeeplyCopyable<State>) {
      if (shared_) {
        const std::scoped_lock lock(shared_->mutex);
        if (!shared_->has_first_state) {
          return make_first_state(space);
        }
        if (shared_->original) {
          return *shared_->original;
        }
      }
    }
    return space.make_root();
  }

 private:
  struct Shared {
    std::mutex mutex;
    bool has_first_state = false;
    std::unique_ptr<const State> original;  ///< Null if each worker calls `make_root`.
  };

  State make_first_state(const Space& space) const {
    std::unique_ptr<State> state;
    const auto make_root = [&] { state = std::make_unique<State>(space.make_root()); };
    const bool needs_copies = call_with_copy_check(make_root, [&] { return encode(*state); });
    shared_->has_first_state = true;
    if (!needs_copies) {
      return std::move(*state);
    }
    shared_->original = std::move(state);
    return *shared_->original;
  }

  mutable std::shared_ptr<Shared> shared_;
};

}  // namespace lifeline::detail
