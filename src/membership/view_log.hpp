#pragma once

#include <deque>
#include <functional>

#include "membership/messages.hpp"
#include "membership/messenger.hpp"

namespace lifeline::detail {

/// Whether a learner needs a copy whose pieces can delay the views.
bool has_large_copy(const View& view);

/// Installs decided views, keeps the recent deltas, and exchanges them with lagging or leading nodes.
class ViewLog {
 public:
  /// `on_install(previous_view, source)` runs after each change of the view, which may skip epochs.
  using InstallHandler = std::function<void(const View&, NodeId)>;

  ViewLog(MemberContext& context, Messenger& messenger, ViewFactory& factory, InstallHandler on_install);

  /// Installs the view that this node has decided.
  void install_decision(const SharedBytes& delta);

  /// Sends the views after `epoch` to `recipient`.
  void push_views(NodeId recipient, Epoch epoch);

  /// Asks `sender`, whose epoch is higher, for its views, unless a recent request is unanswered.
  void request_views(const Sender& sender);

 private:
  void on_view_request(const Sender& sender, const ViewRequest& request);
  void on_view_update(const Sender& sender, const ViewUpdate& update);
  void install_update(const ViewUpdate& update, NodeId source);
  void append_delta(const SharedBytes& delta);
  [[nodiscard]] ViewUpdate make_update(Epoch epoch) const;

  MemberContext& context_;
  Messenger& messenger_;
  ViewFactory& factory_;
  InstallHandler on_install_;
  std::deque<SharedBytes> deltas_;  ///< The last one produced the current view.
  std::size_t delta_byte_count_ = 0;
  Time next_request_time_{};
  unsigned unanswered_request_count_ = 0;
};

}  // namespace lifeline::detail
