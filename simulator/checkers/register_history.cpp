#include "checkers/register_history.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

namespace lifeline::detail::simulator {
namespace {

using Kind = HistoryEntry::Kind;

/// The extreme times of a set of operations.
struct TimeBounds {
  std::int64_t first_reply_ns = INT64_MAX;
  std::int64_t last_invocation_ns = INT64_MIN;

  void add_operation(const HistoryEntry& entry) {
    first_reply_ns = std::min(first_reply_ns, entry.reply_ns);
    last_invocation_ns = std::max(last_invocation_ns, entry.invocation_ns);
  }
};

struct ValueUses {
  std::vector<const HistoryEntry*> readers;  ///< They found the value and did not change it.
  const HistoryEntry* successor = nullptr;   ///< The `update_min` that replaced it.
};

using UsesByValue = std::unordered_map<std::int64_t, ValueUses>;

/// Removes the chain that starts with `write` from `uses`, and adds its operations to `bounds`.
std::optional<std::string> check_chain(const HistoryEntry& write, UsesByValue& uses, TimeBounds& bounds) {
  for (const HistoryEntry* producer = &write; producer != nullptr;) {
    const auto entry = uses.extract(producer->operand);
    const ValueUses value = entry ? std::move(entry.mapped()) : ValueUses{};
    if (producer->reply_ns < bounds.last_invocation_ns) {
      return producer->describe_violation("but a later operation found an older value: stale read");
    }
    bounds.add_operation(*producer);
    const std::int64_t value_start_ns = bounds.last_invocation_ns;
    for (const HistoryEntry* reader : value.readers) {
      if (reader->reply_ns < value_start_ns) {
        return reader->describe_violation(
            fmt::format("which was not stored before {} ns: stale read", value_start_ns));
      }
      bounds.add_operation(*reader);
    }
    producer = value.successor;
  }
  return std::nullopt;
}

/// The chains can be ordered unless two of them must each precede the other.
std::optional<std::string> check_chain_order(std::vector<TimeBounds> chains, std::uint32_t object) {
  std::ranges::sort(chains, {}, &TimeBounds::first_reply_ns);
  std::vector<std::int64_t> prefix_maxima{INT64_MIN};  // Of `last_invocation_ns`.
  for (auto chain = chains.begin(); chain != chains.end(); ++chain) {
    const auto end = std::ranges::lower_bound(chains.begin(), chain, chain->last_invocation_ns, {},
                                              &TimeBounds::first_reply_ns);
    if (prefix_maxima.at(static_cast<std::size_t>(end - chains.begin())) > chain->first_reply_ns) {
      return fmt::format(
          "object {}: a value that was overwritten by {} ns was found later: stale read or lost write",
          object, chain->first_reply_ns);
    }
    prefix_maxima.push_back(std::max(prefix_maxima.back(), chain->last_invocation_ns));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_register_violation(std::span<const HistoryEntry> history) {
  const HistoryEntry creation{.kind = Kind::write, .invocation_ns = INT64_MIN, .reply_ns = INT64_MIN};
  std::vector<const HistoryEntry*> writes{&creation};
  UsesByValue uses;
  for (const HistoryEntry& entry : history) {
    if (entry.kind == Kind::write || (entry.kind == Kind::update_min && !entry.has_reply())) {
      writes.push_back(&entry);
    } else if (entry.has_reply() && entry.get_resulting_value() == entry.observed) {
      uses[entry.observed].readers.push_back(&entry);
    } else if (entry.has_reply() && std::exchange(uses[entry.observed].successor, &entry) != nullptr) {
      return entry.describe_violation("but another update replaced that value: lost update");
    }
  }
  std::vector<TimeBounds> chains;
  for (const HistoryEntry* write : writes) {
    if (std::optional<std::string> violation = check_chain(*write, uses, chains.emplace_back())) {
      return violation;
    }
  }
  if (!uses.empty()) {
    const ValueUses& value = uses.begin()->second;
    return (value.readers.empty() ? value.successor : value.readers.front())
        ->describe_violation("but no update leads there");
  }
  return check_chain_order(std::move(chains), history.front().object);
}

}  // namespace lifeline::detail::simulator
