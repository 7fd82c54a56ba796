#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "lifeline/detail/application.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// At most `piece_bytes` of an encoded result.
struct ResultFragment {
  std::uint64_t phase_index = 0;
  std::uint64_t index = 0;  ///< 0 discards the fragments of an earlier, incomplete attempt.
  bool is_last = false;
  SharedBytes bytes;
};

/// Returns fragment `index` of `result`. An empty result has one fragment.
ResultFragment make_result_fragment(std::uint64_t phase_index, const SharedBytes& result,
                                    std::uint64_t index);

struct ReceivedFragment {
  ShardId source = ShardId::none;  ///< `none` for a shard's own result, in a capture.
  ResultFragment fragment;
};

/// The part of a task shard's state that holds the combined result of its completed tasks, in one phase.
class PartialResult {
 public:
  explicit PartialResult(const Application& application) : application_(&application) {}

  /// Discards the result if it belongs to a phase before `phase_index`.
  void advance_phase(std::uint64_t phase_index);

  void merge_delta(BytesView delta);
  void merge_fragments(std::vector<SharedBytes> fragments);

  /// Stores the fragment, and merges the result of `source` once it is complete.
  void receive_fragment(ShardId source, ResultFragment fragment);
  void discard_fragments(ShardId source) { fragments_.erase(source); }
  [[nodiscard]] std::vector<ReceivedFragment> list_fragments() const;

  /// Resets the result to the identity, and frees its memory.
  void clear_value();

  [[nodiscard]] std::uint64_t get_phase_index() const { return phase_index_; }
  [[nodiscard]] bool has_value(std::uint64_t phase_index) const {
    return accumulator_ != nullptr && phase_index == phase_index_;
  }
  [[nodiscard]] bool is_congested() const { return accumulator_ != nullptr && accumulator_->is_congested(); }

  /// The size of the largest encoding that was merged. The value's own size is unknown until it is encoded.
  [[nodiscard]] std::uint64_t get_min_size() const {
    return std::max<std::uint64_t>(min_size_,
                                   accumulator_ != nullptr ? accumulator_->get_expanded_size() : 0);
  }

  /// Increases with each change of the value. It is not replicated.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

  /// Encodes the current value, perhaps on another thread.
  [[nodiscard]] PendingValue<SharedBytes> start_encoding() const;

  /// Returns the result of phase `phase_index`, or nothing while another thread encodes it.
  std::optional<SharedBytes> poll_encoding(std::uint64_t phase_index);

  /// Like poll_encoding(), but waits.
  [[nodiscard]] Bytes encode_value(std::uint64_t phase_index) const;

 private:
  ResultAccumulator& begin_change();

  const Application* application_;
  std::uint64_t phase_index_ = 0;
  std::uint64_t revision_ = 0;
  std::uint64_t min_size_ = 0;
  std::unique_ptr<ResultAccumulator> accumulator_;  ///< Null while the value is the identity.
  PendingValue<SharedBytes> encoding_;              ///< Of `revision_`, or empty.
  std::map<ShardId, std::vector<SharedBytes>> fragments_;
};

}  // namespace lifeline::detail
