#pragma once

#include <functional>
#include <map>

#include "membership/view.hpp"

namespace lifeline::detail::simulator {

/// Gives all nodes one copy of each view, and checks that they agree on the content of every epoch.
class SharedViews final : public ViewFactory {
 public:
  /// `on_new_view` is called when the first node learns a view.
  explicit SharedViews(std::function<void(const ViewPointer&)> on_new_view)
      : on_new_view_(std::move(on_new_view)) {}

  ViewPointer make_successor(const View& view, const ViewDelta& delta) override;
  ViewPointer adopt_view(View view) override;
  SharedBytes adopt_delta(RunId run_id, Epoch epoch, SharedBytes delta) override;

 private:
  struct Record {
    std::weak_ptr<const View> view;
    std::size_t view_hash = 0;
    std::optional<std::size_t> delta_hash;
  };

  std::function<void(const ViewPointer&)> on_new_view_;
  std::map<std::pair<RunId, Epoch>, Record> records_;
  std::map<std::pair<RunId, Epoch>, SharedBytes> recent_deltas_;
};

}  // namespace lifeline::detail::simulator
