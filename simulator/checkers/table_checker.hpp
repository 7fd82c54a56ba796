#pragma once

#include <array>
#include <map>
#include <memory>

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Makes tasks read and insert table entries, and checks what they get. Even and odd phases use different
/// tables, so that each phase can stand for the set-up code that destroys the table of the next.
class TableChecker {
 public:
  /// Starts an operation about every `interval`. Requires a workload that uses objects.
  TableChecker(Cluster& cluster, Duration interval);
  TableChecker(const TableChecker&) = delete;
  TableChecker& operator=(const TableChecker&) = delete;

 private:
  /// A table between two calls of `destroy`.
  struct Incarnation {
    ObjectAddress address;
    std::uint64_t id = 0;
    std::map<std::uint64_t, Bytes> seen_entries;  ///< By key: the first value that a task has got.
  };

  enum class Destruction : std::uint8_t { skipped, due, running, complete };

  void start_operations();
  void begin_phase(std::uint64_t phase_index);
  std::shared_ptr<Incarnation> make_incarnation(std::optional<ObjectAddress> address = {});
  void start_destruction(Process& process);
  void start_entry_call(Process& process, std::uint64_t phase_index, std::uint64_t key, Opcode opcode);
  void check_result(const Call& call, std::uint64_t phase_index, std::uint64_t key, bool was_seen);
  void check_replicas(const ObjectKey& key, std::uint64_t phase_index) const;

  Cluster* cluster_;
  Duration interval_;
  std::uint64_t phase_index_ = 0;
  std::array<std::shared_ptr<Incarnation>, 2> tables_;
  std::map<std::uint64_t, std::shared_ptr<Incarnation>> incarnations_;  ///< By phase index.
  Destruction destruction_ = Destruction::skipped;                      ///< In the latest phase.
  std::uint64_t serial_number_ = 0;
  std::size_t call_count_ = 0;
};

}  // namespace lifeline::detail::simulator
