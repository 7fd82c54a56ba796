#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "membership/failure_detector.hpp"

namespace lifeline::detail {

/// Asks other members, the witnesses, to ping suspects, and keeps each one's latest reply. A missing reply
/// is evidence of nothing, so an outage of this node cannot make a suspect appear silent (R3).
class SuspectProber {
 public:
  using ReplyHandler = std::function<void(NodeId witness, const ProbeReply& reply)>;

  SuspectProber(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                ReplyHandler on_reply);

  /// Sends a request to each witness that is a key of `suspects_by_witness`. The replies replace the earlier
  /// ones, so the caller repeats all suspects at every retry interval.
  void request_probes(const std::map<NodeId, std::vector<NodeId>>& suspects_by_witness);

  /// Whether this node and a majority of the voters, which includes it, find `suspect` silent for a quarter
  /// of a lease.
  [[nodiscard]] bool is_silent_to_majority(NodeId suspect) const;

  /// When `suspect` last answered this node or a witness; nothing if it is responsive to none of them.
  [[nodiscard]] std::optional<Time> find_answer_time(NodeId suspect) const;

  /// The longest round trip to `suspect` that this node or a witness knows.
  [[nodiscard]] Duration get_round_trip(NodeId suspect) const;

  /// Whether a witness that is still replying has reported on `suspect`.
  [[nodiscard]] bool has_report(NodeId suspect) const;

  /// Whether `witness` has replied recently. Requests are counted, so that a short stall of this node is no
  /// outage.
  [[nodiscard]] bool is_replying(NodeId witness) const;

 private:
  struct Witness {
    Time contact_start_time{};  ///< Since then, it has been replying.
    Time last_reply_time{};
    std::uint32_t unanswered_round_count = 0;  ///< Calls of request_probes() since its last reply.
    ProbeReply reply;
  };

  void on_probe_request(const Sender& sender, const ProbeRequest& request);
  void on_probe_reply(const Sender& sender, ProbeReply reply);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  ReplyHandler on_reply_;
  std::map<NodeId, Witness> witnesses_;
};

}  // namespace lifeline::detail
