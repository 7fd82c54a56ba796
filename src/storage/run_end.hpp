// What follows a run that ends without ending its job. All members derive it from the run's last view.
#pragma once

#include <random>
#include <string>
#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

enum class RunEndKind : std::uint8_t {
  suspended,   ///< On request. The run's nodes exit, and a node that starts later resumes the job.
  vacated,     ///< The run has no staying member. Any node resumes the job.
  restarting,  ///< The staying members are founding the next run.
  blocked,     ///< Release 0.3.0 found a restart marker. The job needs `lifeline restart`.
  unreadable,  ///< The founder could not read the saved work. A node that starts later tries again.
};

struct RunEnd {
  RunEndKind kind = RunEndKind::suspended;
  std::string cause;

  /// Whether the run was claimed, and its founder has refused to start it.
  [[nodiscard]] bool is_refusal() const {
    return kind == RunEndKind::blocked || kind == RunEndKind::unreadable;
  }
};

/// Requires a view that has ended in a state that is not final.
RunEnd make_run_end(const View& view);

/// True if `view` has ended, and its staying members go on to a new run.
bool is_restarting(const View& view);

/// Returns the member that founds the next run because no staying member has the job directory, or `none`.
/// R214: that run starts from the root tasks, so there is none if a client may have been answered.
NodeId find_private_founder(const View& view);

/// Returns the addresses of up to 16 random members. Leaving members are included only if no other remains.
std::vector<Address> sample_contacts(const View& view, std::mt19937_64& random_generator);

/// Returns sample_contacts, and the members that are the first to be in the next run.
std::vector<Address> sample_successor_contacts(const View& view, std::mt19937_64& random_generator);

}  // namespace lifeline::detail
