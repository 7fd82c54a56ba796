#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/tool_messages.hpp"
#include "runtime/node_log.hpp"
#include "runtime/result_exchange.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {

inline constexpr const char* interrupt_cause = "a node was interrupted";

struct SessionOptions {
  std::uint32_t run_number = 0;  ///< In the shared job directory; 0 without one.
  std::string token;
  JobId job_id;  ///< If it is unknown, the session takes that of the first member that answers.
  bool is_original_directory = false;           ///< See the function of that name.
  std::vector<Address> contacts;                ///< Empty for a founder.
  std::optional<Duration> remaining_join_time;  ///< Counts from run_node(). Empty for a founder.
  std::optional<Address> previous_address;      ///< Set if the process has been a member of a run.
  unsigned failed_start_count = 0;              ///< See get_start_timeout.
  bool is_established = false;                  ///< The run is known to be past its start. See StartWatch.
  RunLiveness liveness;                         ///< What an earlier session has observed of this run.
  std::optional<Duration> lease;                ///< Of the run, if the contact file names it.
  /// The processes of an earlier run that may continue it without the job directory (R130).
  std::vector<Address> superseded_members;
  RunRank min_run_rank;         ///< The session joins no earlier run.
  Address last_writer_address;  ///< SessionEnd::last_writer_address of the previous session.
};

struct SessionEnd {
  enum class Reason : std::uint8_t {
    run_ended,     ///< The `outcome` of `view` says how.
    end_reported,  ///< The run ended while this node was no member. `summary` says how.
    left,
    leave_timeout,
    quorum_lost,
    join_refused,
    join_timeout,
    join_interrupted,   ///< The run fell silent during the join. The next session continues with `liveness`.
    lacks_input_files,  ///< The process must map those of `summary` before it joins.
    superseded,         ///< There is a stored result, a stored end of this run, a later run or another job.
    run_dead,           ///< See RunLiveness. Its members may only be paused or cut off.
    start_failed,       ///< Like `run_dead`, for a run that never tolerated a crash. See StartWatch.
    signal,             ///< A signal arrived before the join, or a second Ctrl-C after it.
  };

  Reason reason = Reason::run_ended;
  std::string cause;
  NodeId last_node_id = NodeId::none;  ///< `none` if the process never became a member.
  NodeStatistics statistics;
  ViewPointer view;  ///< The latest one, if any.
  JobDefinition job;
  RunSummary summary;
  bool has_logged_requests = false;  ///< The node may hold replies to clients.
  Address last_writer_address;       ///< Of the latest known member with the job directory. May be empty.
  RunLiveness liveness;
  Duration remaining_join_time{};  ///< The timeout starts again while the run is silent.
};

/// One process's part in one run. RunSession is the real one.
class Session {
 public:
  virtual ~Session() = default;

  /// R168: precedes found_run() in a process that has not been a member. Returns false after a signal,
  /// or once `is_superseded`, which it calls periodically, returns true.
  virtual bool wait_for_search(const JobDefinition& job, const RestoredState& state,
                               const std::function<bool()>& is_superseded) = 0;
  virtual void found_run(JobDefinition job, RestoredState state) = 0;

  /// Joins the run unless found_run() was called, and serves it until the session's end is known.
  virtual SessionEnd run_node() = 0;

  /// Stays until the neighbors know how the run ended, if it did, and until another thread has completed the
  /// role of get_result_exchange(), if the job has ended. Then delivers the queued messages and closes the
  /// connections.
  virtual void close_session() = 0;

  virtual ResultExchange& get_result_exchange() = 0;
  [[nodiscard]] virtual const Address& get_address() const = 0;
};

}  // namespace lifeline::detail
