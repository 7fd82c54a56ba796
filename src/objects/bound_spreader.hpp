#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <vector>

#include "membership/messenger.hpp"
#include "object_store/messages.hpp"
#include "objects/gateway.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail {

/// Returns the current workers of `member`.
Proposer get_proposer(const MemberContext& context, NodeId member);

/// Returns the address under which the best pending value of the record at `address` is announced (R109).
ObjectAddress make_pending_address(ObjectAddress address);

/// Floods committed records along the tree, and passes them to the workers. All of it is soft state that
/// ends with the phase.
class BoundSpreader {
 public:
  BoundSpreader(MemberContext& context, Messenger& messenger, ObjectGateway& gateway);

  void on_view(const TreePosition& tree);
  void poll();

  /// `updates` must be committed at their home (R11), or have a pending address. `source` already has them.
  void merge_updates(std::uint64_t phase_index, const std::vector<BoundUpdate>& updates,
                     NodeId source = NodeId::none);

  /// Returns nothing unless a record of `type` has been announced at `address`, which is pending or has no
  /// home.
  [[nodiscard]] std::optional<BytesView> find_committed_record(const ObjectAddress& address,
                                                               TypeId type) const;

  [[nodiscard]] bool is_rolled_back(const Proposer& proposer) const;

 private:
  /// Numbers the changes of the entries from 1.
  using Revision = std::uint64_t;

  struct Entry {
    BoundUpdate update;
    NodeId source = NodeId::none;
  };

  void on_announcement(const Sender& sender, const BoundAnnouncement& announcement);
  /// Like is_rolled_back(), for the proposer of a record that the caller then discards.
  [[nodiscard]] bool should_discard(const Proposer& proposer) const;
  void send_repair();
  /// Sends one announcement with about `piece_bytes` of the entries after `revision`. Returns the revision of
  /// the last.
  Revision send_entries(NodeId node, Revision revision, bool is_repair);

  MemberContext& context_;
  Messenger& messenger_;
  ObjectGateway& gateway_;
  ProposerPredicate should_discard_ = std::bind_front(&BoundSpreader::should_discard, this);
  std::uint64_t phase_index_ = 0;
  std::map<Revision, Entry> entries_;  ///< By their latest change.
  boost::unordered_flat_map<ObjectAddress, std::map<Revision, Entry>::iterator, AddressHash> positions_;
  /// Includes those of all provisional records, here and in the gateway. The initial one counts as rolled
  /// back, and stands for the gateway's earlier proposer.
  std::set<Proposer> proposers_{Proposer{}};
  Revision last_revision_ = 0;
  std::vector<NodeId> tree_neighbors_;         ///< In the current view.
  std::map<NodeId, Revision> sent_revisions_;  ///< A neighbor has been sent all entries up to this.
  Revision repair_revision_ = 0;
  Time repair_time_{};
};

}  // namespace lifeline::detail
