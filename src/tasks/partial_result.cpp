#include "tasks/partial_result.hpp"

#include "replication/shard_machine.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

ResultFragment make_result_fragment(std::uint64_t phase_index, const SharedBytes& result,
                                    std::uint64_t index) {
  return {.phase_index = phase_index,
          .index = index,
          .is_last = (index + 1) * piece_bytes >= result.size(),
          .bytes = SharedBytes::retain_range(result.get_view().substr(index * piece_bytes, piece_bytes))};
}

void PartialResult::advance_phase(std::uint64_t phase_index) {
  if (phase_index > phase_index_) {
    phase_index_ = phase_index;
    fragments_.clear();
    clear_value();
  }
}

void PartialResult::clear_value() {
  ++revision_;
  encoding_ = {};
  accumulator_.reset();
  min_size_ = 0;
}

ResultAccumulator& PartialResult::begin_change() {
  ++revision_;
  encoding_ = {};
  if (accumulator_ == nullptr) {
    accumulator_ = application_->make_accumulator();
  }
  return *accumulator_;
}

void PartialResult::merge_delta(BytesView delta) {
  min_size_ = std::max<std::uint64_t>(min_size_, delta.size());
  begin_change().merge(delta);
}

void PartialResult::merge_fragments(std::vector<SharedBytes> fragments) {
  std::uint64_t size = 0;
  for (const SharedBytes& fragment : fragments) {
    size += fragment.size();
  }
  min_size_ = std::max(min_size_, size);
  begin_change().merge_fragments(std::move(fragments));
}

void PartialResult::receive_fragment(ShardId source, ResultFragment fragment) {
  advance_phase(fragment.phase_index);
  check_invariant(fragment.phase_index == phase_index_, "no phase ends while a result is in transit");
  std::vector<SharedBytes>& received = fragments_[source];
  if (fragment.index == 0) {
    received.clear();
  }
  check_invariant(fragment.index == received.size(), "the fragments of a result arrive in order");
  received.push_back(std::move(fragment.bytes));
  if (fragment.is_last) {
    if (!received.front().empty()) {  // Empty bytes encode the identity.
      merge_fragments(std::move(received));
    }
    fragments_.erase(source);
  }
}

std::vector<ReceivedFragment> PartialResult::list_fragments() const {
  std::vector<ReceivedFragment> list;
  for (const auto& [source, received] : fragments_) {
    for (std::uint64_t index = 0; index < received.size(); ++index) {
      list.push_back({source, {.phase_index = phase_index_, .index = index, .bytes = received[index]}});
    }
  }
  return list;
}

PendingValue<SharedBytes> PartialResult::start_encoding() const {
  return accumulator_ != nullptr ? accumulator_->start_encoding() : make_ready_value(SharedBytes());
}

std::optional<SharedBytes> PartialResult::poll_encoding(std::uint64_t phase_index) {
  if (!has_value(phase_index)) {
    return SharedBytes();
  }
  if (!encoding_) {
    encoding_ = start_encoding();
  }
  return encoding_();
}

Bytes PartialResult::encode_value(std::uint64_t phase_index) const {
  return has_value(phase_index) ? accumulator_->encode_result() : Bytes();
}

}  // namespace lifeline::detail
