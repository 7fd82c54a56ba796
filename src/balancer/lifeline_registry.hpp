#pragma once

#include <map>
#include <vector>

#include "membership/messenger.hpp"

namespace lifeline::detail {

/// A node's lifelines, and the requests that they keep for it.
class LifelineRegistry {
 public:
  LifelineRegistry(MemberContext& context, Messenger& messenger) : context_(context), messenger_(messenger) {}

  void on_view();

  [[nodiscard]] const std::vector<NodeId>& get_lifelines() const { return lifelines_; }

  /// A registration can be lost with a connection, so all are forgotten once per `interval`. Returns true if
  /// that has just happened, except for the first time.
  bool expire_registrations(Duration interval);

  /// Registers on the lifelines that keep no request with at most `hop_count`, one per `interval`.
  void register_demand(std::uint8_t hop_count, Duration interval);

  /// A transfer answers all requests that its sender keeps.
  void record_transfer(NodeId sender) { hop_counts_.erase(sender); }

  void clear_registrations() { hop_counts_.clear(); }

 private:
  MemberContext& context_;
  Messenger& messenger_;
  std::vector<NodeId> lifelines_;
  std::map<NodeId, std::uint8_t> hop_counts_;  ///< Of the registrations.
  Time expiry_time_{};
  Time next_registration_time_{};
};

}  // namespace lifeline::detail
