#pragma once

#include <map>
#include <optional>
#include <vector>

#include "node/result_writer_role.hpp"
#include "values/value_service.hpp"

namespace lifeline::detail {

struct ResultQuery {
  static constexpr MessageType type = MessageType::result_query;
  static constexpr Lane lane = Lane::control;
};

/// Answers a ResultQuery, and is sent again to whoever has asked when it changes. The fields only become
/// true.
struct ResultStatus {
  static constexpr MessageType type = MessageType::result_status;
  static constexpr Lane lane = Lane::control;
  bool needs_no_source = false;        ///< The sender has the result and its confirmation, or needs neither.
  bool has_failed = false;             ///< The sender cannot store the result, or its write hangs.
  bool has_ended_writer_role = false;  ///< The sender has failed, or `has_final_result` is decided.
  bool has_final_result = false;       ///< See Node::end_result_writer_role.

  friend bool operator==(const ResultStatus&, const ResultStatus&) = default;
};

/// Decides which member stores the outcome of a job, and keeps a large result available until it is stored
/// (R24).
///
/// A node without the shared directory stores its own copy, in a job with clients only once the shared one
/// has the result (R133). Of the others, a node writes only after all of its predecessors have exited, fallen
/// silent or failed, so a slow disk does not add writers. Only a node that stores the result downloads it,
/// unless it has to relay it to one that does.
class ResultHandover {
 public:
  ResultHandover(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                 ValueService& values);

  void on_view(NodeId tree_parent, const WatchedNodes& neighbors);

  /// Requires that the run has ended. `log_writer` is the member that writes this node's client log, or
  /// `none` if this node holds no reply to a client.
  void poll(NodeId log_writer);

  [[nodiscard]] const ResultWriterRole& get_writer_role() const { return writer_role_; }

  /// The owner has seen the outcome in the job directory if `is_stored`, and has given up otherwise.
  void end_writer_role(bool is_stored, bool is_final);

  /// R204: whether the shared job directory holds this run's result for good. A node's own directory does not
  /// count.
  [[nodiscard]] bool has_final_result() const { return has_final_result_; }

  /// Whether this node may exit, as of the latest poll.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  struct Peer {
    ResultStatus status;
    Time query_time{};
  };

  void on_query(const Sender& sender, const ResultQuery& query);
  void on_status(const Sender& sender, const ResultStatus& status);
  void update_writer_role();
  [[nodiscard]] bool poll_turn();
  /// Returns true once `has_final_result_` is true, or is no longer expected.
  [[nodiscard]] bool poll_confirmation();
  /// Returns whether each of `nodes` has exited, is silent, or has reported that `flag` is true.
  [[nodiscard]] bool poll_peers(const std::vector<NodeId>& nodes, bool ResultStatus::* flag);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  ValueService& values_;
  NodeId tree_parent_ = NodeId::none;
  std::vector<NodeId> neighbors_;
  std::vector<NodeId> earlier_writers_;
  bool waits_for_parent_ = false;
  bool is_broadcast_ = false;  ///< Some member stores its own copy, so the result spreads over the tree.
  bool needs_confirmation_ = false;
  Time confirmation_deadline_ = never;
  bool has_turn_ = false;
  Value result_;
  Time download_start_time_ = never;
  Time write_deadline_ = never;
  ResultWriterRole writer_role_;
  std::optional<bool> is_stored_;
  bool has_final_result_ = false;  ///< See Node::end_result_writer_role.
  bool is_complete_ = false;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, std::optional<ResultStatus>> sent_statuses_;  ///< By the node that has asked.
};

}  // namespace lifeline::detail
