// Identifiers and units that all protocol layers share.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <type_traits>

#include "lifeline/detail/bytes.hpp"
#include "wire/ordinal.hpp"

namespace lifeline::detail {

/// Assigned by the view that admits a node, from 1 upward. Never reused in a run.
enum class NodeId : std::uint32_t { none = 0 };

/// Assigned by the view that creates a shard, from 0 upward. Never reused in a job, so ids are sparse.
enum class ShardId : std::uint32_t { none = UINT32_MAX };

/// A random number that identifies one run of a job.
enum class RunId : std::uint64_t { none = 0 };

/// A random number that identifies a process for one run, across the node ids that it holds.
enum class ProcessNonce : std::uint64_t { none = 0 };

/// The sequence number of a view in its run, from 1.
using Epoch = Ordinal<struct EpochTag>;

/// One primary's tenure of a shard. Its number is that of the epoch in which it began.
using Term = Ordinal<struct TermTag>;

constexpr Term make_term(Epoch first_epoch) {
  return Term(to_number(first_epoch));
}

/// "HOST:PORT" of a node, or the name that the transport gave to a client's connection.
using Address = std::string;

using Duration = std::chrono::nanoseconds;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

/// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
using Time = std::chrono::nanoseconds;
inline constexpr Time never = Time::max();

/// Messages in one lane arrive in order unless the connection breaks. `control` overtakes `data`.
enum class Lane : std::uint8_t { control, data };

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_number(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace lifeline::detail
