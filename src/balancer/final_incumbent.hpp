#pragma once

#include <exception>
#include <map>

#include "objects/object_service.hpp"

namespace lifeline::detail {

/// Brings a solution that a client has proposed into the result, even if no task has adopted it
/// (journal/bugs/acknowledged-proposal-not-in-result.md).
///
/// The home of the record `incumbent` reads it for the last wave, and from then on holds the clients' updates
/// of it, until another wave or view. So the result has every update that the home has executed.
class FinalIncumbent {
 public:
  /// Does nothing if `reporter` is null.
  FinalIncumbent(MemberContext& context, Replication& replication, ObjectService& objects,
                 std::shared_ptr<const ProgressReporter> reporter);

  /// Call it for each wave and view.
  void resume_proposals();

  /// Holds further proposals. The value is empty unless this node is the home.
  std::optional<SharedBytes> poll_home_record();

  /// Converts `record` into a partial result. Rethrows an exception of the user's code.
  std::optional<SharedBytes> poll_result_part(const SharedBytes& record);

 private:
  struct Conversion {
    SharedBytes record;
    SharedBytes result{};
    std::exception_ptr error{};
  };

  /// A search that accepts proposals has only one search phase.
  [[nodiscard]] bool accepts_proposals() const { return reporter_ && context_.get_view().phase.index == 0; }

  MemberContext& context_;
  Replication& replication_;
  ObjectService& objects_;
  std::shared_ptr<const ProgressReporter> reporter_;
  std::map<ShardId, ObjectMachine::PendingResult<Bytes>> reads_;
  Strand strand_;
  std::shared_ptr<Conversion> conversion_;  ///< The latest operation of `strand_` completes it.
};

}  // namespace lifeline::detail
