#pragma once

#include <optional>

#include "replication/replication.hpp"
#include "values/committed_values.hpp"
#include "values/value_service.hpp"

namespace lifeline::detail {

/// Asks the root shard's primary to download an output of a phase from the sender, and to commit it.
struct OutputRequest {
  static constexpr MessageType type = MessageType::output_request;
  static constexpr Lane lane = Lane::control;
  std::uint64_t phase_index = 0;
  ValueId id;
};

/// Sent once the output is committed.
struct OutputReply {
  static constexpr MessageType type = MessageType::output_reply;
  static constexpr Lane lane = Lane::control;
  std::uint64_t phase_index = 0;
  ValueId id;
};

/// Takes the output of a phase from the coordinator into the root shard (R23), and from there to the nodes
/// that need it as the input of the next phase.
class PhaseValues {
 public:
  PhaseValues(MemberContext& context, Messenger& messenger, FailureDetector& detector,
              Replication& replication, ValueService& values);

  void on_view();
  void poll();

  /// Returns the current phase, or nothing while this node lacks its input.
  [[nodiscard]] std::optional<Phase> find_phase() const;

  /// Like find_phase(), and downloads an input that is not shared for as long as every poll calls this.
  std::optional<Phase> poll_phase();

  /// Returns the handle of `output` of the current phase once a view may name it.
  std::optional<ValueHandle> poll_output_handle(const SharedBytes& output);

 private:
  /// On the coordinator.
  struct Output {
    SharedBytes bytes;
    PendingValue<Value> pending_value;
    NodeId primary = NodeId::none;  ///< That got the latest request.
    Time retry_time{};
    std::optional<ValueId> committed_id;
  };

  /// On the root shard's primary.
  struct Commit {
    NodeId requester = NodeId::none;
    Value value;
  };

  void on_request(const Sender& sender, const OutputRequest& request);
  void on_reply(const Sender& sender, const OutputReply& reply);
  /// Returns whether the whole value is in the log.
  bool append_parts(Primary& root, const Commit& commit);
  [[nodiscard]] ValueCommand make_command() const;

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  Replication& replication_;
  ValueService& values_;
  std::uint64_t phase_index_ = 0;
  Value input_;
  std::optional<Output> output_;
  std::optional<Commit> commit_;
};

}  // namespace lifeline::detail
