#include "core/shared_views.hpp"

#include "core/check.hpp"
#include "lifeline/detail/codec.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t recent_delta_count = 64;

template <typename Value>
std::size_t compute_hash(const Value& value) {
  return hash_bytes(encode(value));
}

}  // namespace

ViewPointer SharedViews::make_successor(const View& view, const ViewDelta& delta) {
  const std::pair key(view.run_id, delta.epoch);
  const std::size_t delta_hash = compute_hash(delta);
  if (const auto entry = records_.find(key);
      entry != records_.end() && entry->second.delta_hash == delta_hash) {
    if (ViewPointer successor = entry->second.view.lock()) {
      return successor;
    }
  }
  ViewPointer successor = adopt_view(apply_delta(view, delta));
  records_[key].delta_hash = delta_hash;
  return successor;
}

ViewPointer SharedViews::adopt_view(View view) {
  const std::size_t view_hash = compute_hash(view);
  const auto [entry, is_new] =
      records_.try_emplace({view.run_id, view.epoch}, Record{.view_hash = view_hash});
  check_property(entry->second.view_hash == view_hash, "view agreement",
                 "two nodes have different views for epoch {}", to_number(view.epoch));
  ViewPointer shared = entry->second.view.lock();
  if (!shared) {
    shared = std::make_shared<const View>(std::move(view));
    entry->second.view = shared;
  }
  if (is_new) {
    on_new_view_(shared);
  }
  return shared;
}

SharedBytes SharedViews::adopt_delta(RunId run_id, Epoch epoch, SharedBytes delta) {
  if (recent_deltas_.size() > recent_delta_count) {
    recent_deltas_.erase(recent_deltas_.begin());
  }
  return recent_deltas_.try_emplace({run_id, epoch}, std::move(delta)).first->second;
}

}  // namespace lifeline::detail::simulator
