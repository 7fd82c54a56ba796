#pragma once

#include <functional>
#include <optional>
#include <set>

#include "membership/messages.hpp"
#include "membership/messenger.hpp"

namespace lifeline::detail {

/// The acceptor and the proposer of the single-decree Paxos instance that decides the next view.
class Consensus {
 public:
  /// Runs on the proposer that has decided `delta`.
  using DecisionHandler = std::function<void(const SharedBytes& delta)>;

  Consensus(MemberContext& context, Messenger& messenger, DecisionHandler on_decision);

  /// Starts the instance of the next epoch.
  void on_view();

  /// Proposes `delta` until a view is decided, which may be another proposer's. Requires !is_proposing().
  void propose_delta(SharedBytes delta);

  /// Gives up the current proposal, when another voter coordinates.
  void abandon_proposal() { proposal_.reset(); }

  [[nodiscard]] bool is_proposing() const { return proposal_.has_value(); }

  /// The value that this voter has accepted for the next epoch; empty if none.
  [[nodiscard]] const SharedBytes& get_accepted_delta() const { return acceptor_.accepted_delta; }

  /// Whether this voter accepted a value a while ago. Its proposer may have given up, and a much later
  /// proposal would then adopt it, with evictions whose cause has long ended.
  [[nodiscard]] bool is_decision_overdue();

  void poll();

 private:
  enum class Stage : std::uint8_t { backoff, prepare, accept };

  struct Proposal {
    SharedBytes delta;
    Stage stage = Stage::backoff;
    Ballot ballot;
    Ballot highest_accepted;
    std::set<NodeId> replied_voters;
    Time retry_time{};
  };

  void on_prepare(const Sender& sender, const Prepare& prepare);
  void on_promise(const Sender& sender, const Promise& promise);
  void on_accept(const Sender& sender, const Accept& accept);
  void on_accepted(const Sender& sender, const Accepted& accepted);
  bool check_instance(const Sender& sender);
  bool count_reply(const Sender& sender, Stage stage, Ballot promised);
  [[nodiscard]] bool has_majority(const Proposal& proposal) const;
  void enter_stage(Proposal& proposal, Stage stage);
  void send_requests(Proposal& proposal);

  MemberContext& context_;
  Messenger& messenger_;
  DecisionHandler on_decision_;
  Promise acceptor_;
  Time decision_deadline_ = never;
  std::optional<Proposal> proposal_;
  std::uint32_t next_round_ = 0;  ///< Above every round that this node has used or seen in this instance.
};

}  // namespace lifeline::detail
