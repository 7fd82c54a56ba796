#pragma once

#include <map>
#include <vector>

#include "membership/messenger.hpp"
#include "objects/gateway.hpp"
#include "objects/messages.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {

/// Floods committed records along the tree, and passes them to the workers. All of it is soft state that
/// ends with the phase.
class BoundSpreader {
 public:
  BoundSpreader(MemberContext& context, Messenger& messenger, ObjectGateway& gateway);

  void on_view(const TreePosition& tree);
  void poll();

  /// `updates` must be committed at their home (R11). `source` already has them.
  void merge_updates(std::uint64_t phase_index, const std::vector<BoundUpdate>& updates,
                     NodeId source = NodeId::none);

 private:
  struct Entry {
    BoundUpdate update;
    bool is_unsent = false;
    NodeId source = NodeId::none;
  };

  void on_announcement(const Sender& sender, const BoundAnnouncement& announcement);
  [[nodiscard]] bool is_rolled_back(const Proposer& proposer) const;
  void send_entries(NodeId node, bool includes_sent_entries);

  MemberContext& context_;
  Messenger& messenger_;
  ObjectGateway& gateway_;
  ProposerPredicate is_rolled_back_ = std::bind_front(&BoundSpreader::is_rolled_back, this);
  std::uint64_t phase_index_ = 0;
  std::map<ObjectAddress, Entry> entries_;
  bool has_unsent_entries_ = false;
  std::vector<NodeId> tree_neighbors_;  ///< In the current view.
  std::vector<NodeId> neighbors_;       ///< They have been sent all entries.
  Time repair_time_{};
};

}  // namespace lifeline::detail
