// Checks a history of operations on integer objects for linearizability, in O(n log n) time.
//
// The general problem is NP-complete. Here every object starts at 0, no operation lowers it, and each returns
// the value that it found. So the values determine the order of the updates, and it remains to check that
// they form one chain and that the order respects real time. register_history.hpp checks the objects that
// `write` and `update_min` can lower. An object uses those two, or the other updates.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace lifeline::detail::simulator {

struct HistoryEntry {
  enum class Kind : std::uint32_t {
    read,
    fetch_add,  ///< `operand` is positive.
    update_max,
    compare_exchange,  ///< Expects `operand` - 1, and writes `operand`.
    write,             ///< `observed` is unused.
    update_min,
  };
  static constexpr std::int64_t no_reply = INT64_MAX;

  std::uint32_t object = 0;
  Kind kind = Kind::read;
  std::int64_t operand = 0;
  std::int64_t observed = 0;
  std::int64_t invocation_ns = 0;
  /// An operation without a reply may take effect at any time after its invocation, or never.
  std::int64_t reply_ns = no_reply;

  [[nodiscard]] std::int64_t get_resulting_value() const;
  [[nodiscard]] bool has_reply() const { return reply_ns != no_reply; }
  [[nodiscard]] std::string describe_violation(const std::string& cause) const;
};

/// Whether the workloads apply `write` and `update_min` to `object`.
inline bool is_overwritten_object(std::uint32_t object) {
  return object % 8 >= 6;
}

/// Returns a description of the first violation. The check is exact if every `fetch_add` has a reply.
/// Otherwise it accepts any increase that the sum of the unanswered addends covers.
std::optional<std::string> find_linearizability_violation(std::vector<HistoryEntry> history);

}  // namespace lifeline::detail::simulator
