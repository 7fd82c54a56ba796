// The code that all generated programs share. It stands for the user's code, and calls nothing of the
// library.
#pragma once

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <chrono>
#include <cmath>
#include <complex>
#include <csignal>
#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <tuple>
#include <unordered_map>
#include <unordered_set>
#include <variant>
#include <vector>

namespace generated {

/// reference_tree.py has the same function, and the same tree.
inline std::uint64_t mix_bits(std::uint64_t bits) {
  for (int round = 0; round < 2; ++round) {
    bits = (bits ^ (bits >> 31U)) * 0x9E3779B97F4A7C15ULL + 0x632BE59BD9B4E019ULL;
  }
  return bits ^ (bits >> 32U);
}

struct Node {
  static constexpr int max_depth = 7;

  std::uint64_t id = 0;
  int depth = 0;

  [[nodiscard]] unsigned get_child_count() const {
    return depth == max_depth ? 0 : depth < 2 ? 5 : mix_bits(id) % 5;
  }
  [[nodiscard]] Node get_child(unsigned index) const { return {mix_bits(id + index + 1), depth + 1}; }
  [[nodiscard]] std::uint64_t get_bits(std::uint64_t salt) const { return mix_bits(id ^ salt); }
};

/// The options with which a run slows the tasks down, and crashes one at the worst moment.
struct Pacing {
  int task_duration_us = 0;
  std::string crash_marker_path;

  void declare_arguments(auto& arguments) {
    arguments.add("--sleep-us", "Duration of a task", task_duration_us);
    arguments.add("--crash-marker", "Crash once, and create this file", crash_marker_path);
  }

  void sleep_in_task() const { std::this_thread::sleep_for(std::chrono::microseconds(task_duration_us)); }

  /// Waits first, so that the task's updates have reached other nodes.
  void crash_once() const {
    if (!crash_marker_path.empty() && ::open(crash_marker_path.c_str(), O_CREAT | O_EXCL, 0600) >= 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      std::raise(SIGKILL);
    }
  }
};

enum class Color : std::uint8_t { red, green, blue };

/// Has padding for most arguments.
template <typename First, typename Second>
struct Fields {
  First first{};
  Second second{};

  friend bool operator==(const Fields&, const Fields&) = default;
};

template <typename T>
class CustomEncoding {
 public:
  CustomEncoding() = default;
  explicit CustomEncoding(T value) : value_(std::move(value)) {}

  void encode(auto& encoder) const { encoder.write(value_); }
  void decode(auto& decoder) { decoder.read_into(value_); }
  friend bool operator==(const CustomEncoding&, const CustomEncoding&) = default;

 private:
  T value_{};
};

// The next three types hold state that a codec can overlook.

struct DerivedVector : std::vector<int> {
  int extra_field = 0;

  friend bool operator==(const DerivedVector& left, const DerivedVector& right) {
    return std::ranges::equal(left, right) && left.extra_field == right.extra_field;
  }
};

struct RotatedOrder {
  unsigned offset = 0;

  bool operator()(unsigned left, unsigned right) const { return left - offset < right - offset; }
};

class PointerHolder {
 public:
  static inline const std::array<int, 4> targets{};

  PointerHolder() = default;
  explicit PointerHolder(std::size_t index) : target(&targets[index % targets.size()]) {}
  friend bool operator==(const PointerHolder&, const PointerHolder&) = default;

  const int* target = nullptr;
};

struct XorChecksum {
  std::uint64_t bits = 0;

  void combine(const XorChecksum& other) { bits ^= other.bits; }
};

struct OrMask {
  std::uint64_t bits = 0;

  void combine(const OrMask& other) { bits |= other.bits; }
};

template <typename T, template <typename...> typename Template>
inline constexpr bool is_instance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool is_instance<Template<Arguments...>, Template> = true;

/// Returns a value that depends only on `seed`. `variant` selects among equal values with different
/// representations: the sign of zero, the order of insertions and the count of buckets.
template <typename T>
T make_sample(std::uint64_t seed, std::uint64_t variant = 0) {
  const std::uint64_t bits = mix_bits(seed);
  const auto make_part = [&]<typename Part>(std::type_identity<Part>, std::uint64_t index) {
    return make_sample<std::remove_const_t<Part>>(bits + index, variant);
  };
  if constexpr (std::is_same_v<T, bool> || std::is_enum_v<T>) {
    return static_cast<T>(bits % 2);
  } else if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(bits);
  } else if constexpr (std::is_floating_point_v<T>) {
    return bits % 3 != 0 ? static_cast<T>(bits % 4096) / 8 : variant % 2 == 0 ? T{0} : -T{0};
  } else if constexpr (requires {
                         T().flip();
                         T().count();
                       }) {
    return T(bits);
  } else if constexpr (is_instance<T, std::complex>) {
    return {make_sample<typename T::value_type>(bits, variant), 1};
  } else if constexpr (is_instance<T, std::optional>) {
    return bits % 3 == 0 ? T() : T(make_part(std::type_identity<typename T::value_type>(), 0));
  } else if constexpr (is_instance<T, std::variant>) {
    return bits % 2 == 0 ? T(std::in_place_index<0>,
                             make_part(std::type_identity<std::variant_alternative_t<0, T>>(), 0))
                         : T(std::in_place_index<1>,
                             make_part(std::type_identity<std::variant_alternative_t<1, T>>(), 0));
  } else if constexpr (is_instance<T, CustomEncoding>) {
    return [&]<typename Part>(CustomEncoding<Part>*) {
      return T(make_sample<Part>(bits, variant));
    }(static_cast<T*>(nullptr));
  } else if constexpr (std::is_same_v<T, PointerHolder>) {
    return T(bits);
  } else if constexpr (std::is_same_v<T, DerivedVector>) {
    return {make_sample<std::vector<int>>(bits), static_cast<int>(bits % 100)};
  } else if constexpr (std::is_same_v<T, std::set<unsigned, RotatedOrder>>) {
    return T({1U, 5U, 9U}, RotatedOrder{static_cast<unsigned>(bits % 10)});
  } else if constexpr (requires { typename T::key_type; }) {
    // The keys are integers or strings. Sorted and distinct, they give equal containers in either order.
    std::set<typename T::key_type> keys;
    for (std::uint64_t index = 0; index < bits % 6; ++index) {
      keys.insert(make_part(std::type_identity<typename T::key_type>(), index));
    }
    std::vector ordered_keys(keys.begin(), keys.end());
    if (variant % 2 == 1) {
      std::ranges::reverse(ordered_keys);
    }
    T container;
    if constexpr (requires { container.rehash(1); }) {
      container.rehash(variant % 3 * 20);
    }
    for (const auto& key : ordered_keys) {
      if constexpr (requires { typename T::mapped_type; }) {
        container.emplace(key, make_part(std::type_identity<typename T::mapped_type>(),
                                         std::hash<typename T::key_type>()(key)));
      } else {
        container.insert(key);
      }
    }
    return container;
  } else if constexpr (requires(T sequence) { sequence.clear(); }) {
    T sequence;
    for (std::uint64_t index = 0; index < bits % 4; ++index) {
      sequence.push_back(make_part(std::type_identity<typename T::value_type>(), index));
    }
    return sequence;
  } else {
    T pair{};  // Or a tuple, an array or Fields, each with two elements.
    auto& [first, second] = pair;
    first = make_part(std::type_identity<std::remove_reference_t<decltype(first)>>(), 0);
    second = make_part(std::type_identity<std::remove_reference_t<decltype(second)>>(), 1);
    return pair;
  }
}

}  // namespace generated
