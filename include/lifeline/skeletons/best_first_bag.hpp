// The WorkerBag of a branch-and-bound with `--order best-first` (journal/best-first.md).
#pragma once

#include "lifeline/detail/search_bag.hpp"
#include "lifeline/skeletons/state_bounds.hpp"
#include "lifeline/skeletons/state_queue.hpp"

namespace lifeline::detail {

/// The search's bag is the *stack*: the states that are being expanded. A child whose bound is worse than
/// theirs moves to a private queue. Each publication sorts that queue into chunks, whose priority is their
/// bound, so the node's chunks are its part of the job's queue.
///
/// While the queues of the node exceed their memory limit, all children stay on the stack.
template <typename Search, typename Space>
class BestFirstBag final : public SearchBag<Search> {
  using Base = SearchBag<Search>;
  using Bag = typename Search::Bag;
  using Queue = StateQueue<typename Bag::QueueEntry>;
  using Base::bag_;
  using Base::bound_state_;

 public:
  BestFirstBag(const Space& space, std::uint64_t memory_limit, auto&&... arguments)
      : Base(std::forward<decltype(arguments)>(arguments)...), space_(&space), memory_limit_(memory_limit) {}

  void load_chunk(BytesView chunk) override {
    const std::size_t previous_size = bag_.size();
    Base::load_chunk(chunk);
    queue_.begin_expansion(bag_.size() - previous_size);
  }

  std::uint64_t process_tasks(const YieldCondition& condition) override {
    signals_ = condition.task_signals;
    if (bag_.size() == 0) {
      start_next_state();
    }
    // The visitor reads the bound once, so it must also hold for the states that follow from the queue.
    stack_bound_ =
        std::exchange(bound_state_.bag_bound, std::min(bound_state_.bag_bound, queue_.get_bound()));
    is_full_ = queue_.get_size() + get_pool_size() >= memory_limit_;
    const std::uint64_t task_count = this->run_batch(condition, [this](const Search& search, auto& context) {
      return bag_.process(search, context, *this);
    });
    bound_state_.bag_bound = std::max(bound_state_.bag_bound, stack_bound_);
    return task_count;
  }

  [[nodiscard]] bool is_empty() const override { return bag_.size() == 0 && queue_.is_empty(); }
  [[nodiscard]] std::uint64_t estimate_encoded_size() const override {
    return Base::estimate_encoded_size() + queue_.get_size();
  }

  [[nodiscard]] BoundRank compute_bound() override {
    return std::min(bag_.size() == 0 ? BoundRank::infeasible : Base::compute_bound(), queue_.get_bound());
  }

  [[nodiscard]] OrderRequest get_order_request() const override {
    if (queue_.get_size() >= max_private_size && signals_ != nullptr) {
      return OrderRequest::publish_tasks;
    }
    if (queue_.has_dive_item()) {
      return OrderRequest::keep_tasks;
    }
    return bag_.size() == 0 && has_earlier_chunk(queue_.get_bound()) ? OrderRequest::load_chunk
                                                                     : OrderRequest::none;
  }

  void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) override {
    const std::size_t old_count = output.size();
    release_queue(output);
    if (output.size() == old_count) {
      Base::split_shares(share_count, output);
    }
  }

  void isolate_next_task(std::vector<EncodedBag>& output) override {
    release_queue(output);
    Base::isolate_next_task(output);
  }

  /// A stack that is ahead of all chunks holds the job's bound back, so other workers get a part of it.
  void release_all_tasks(std::vector<EncodedBag>& output) override {
    if (bag_.size() > 0 && signals_ != nullptr &&
        get_priority(bound_state_.bag_bound) < signals_->earliest_priority.load(relaxed)) {
      Base::split_shares(1, output);
    }
    output.push_back(spill_and_encode(output));
    bag_.discard_tasks();
  }

  EncodedBag spill_and_encode(std::vector<EncodedBag>& output) override {
    release_queue(output);
    return Base::spill_and_encode(output);
  }

  [[nodiscard, gnu::cold]] std::string describe_next_task() const override {
    return bag_.size() > 0 ? Base::describe_next_task() : std::string();
  }

  // The stack calls the remaining functions.

  /// Returns the bound of `state`, which has just been visited, if it belongs into the queue.
  [[nodiscard]] std::optional<BoundRank> find_queued_bound(const typename Space::State& state,
                                                           auto& visitor) {
    if (is_full_) {
      return std::nullopt;
    }
    stack_bound_ = std::max(stack_bound_, bound_state_.bag_bound);  // The root's visit sets the latter.
    const BoundRank bound = compute_descendant_bound(*space_, state);
    return bound > stack_bound_ && visitor.is_relevant(ObjectiveOf<Space>::get_value(bound))
               ? std::optional(bound)
               : std::nullopt;
  }

  void push_state(BoundRank bound, typename Bag::QueueEntry entry) {
    queue_.push_item({bound, std::move(entry)});
  }

  /// Refills the empty stack from the queue, unless the worker has to act first.
  bool continue_from_queue() {
    const OrderRequest request = get_order_request();
    if (queue_.is_empty() || (request != OrderRequest::none && request != OrderRequest::keep_tasks)) {
      return false;
    }
    stack_bound_ = pop_state();
    return true;
  }

 private:
  static constexpr std::memory_order relaxed = std::memory_order_relaxed;
  /// A larger private queue would leave the cache, and hide too many states from the other workers.
  static constexpr std::size_t max_private_size = std::size_t{1} << 20U;
  /// A worker expands all states of a chunk, so a queue is cut into at least this many quantiles.
  static constexpr std::size_t min_chunk_count = 32;
  static constexpr std::size_t max_chunk_size = std::size_t{64} << 10U;

  static std::uint64_t get_priority(BoundRank bound) {
    return make_chunk_priority(static_cast<std::uint64_t>(bound));
  }

  [[nodiscard]] std::uint64_t compute_priority(const Bag& /*bag*/, BoundRank bound) const override {
    return get_priority(bound);
  }

  [[nodiscard]] std::uint64_t get_pool_size() const {
    return signals_ != nullptr ? signals_->available_size.load(relaxed) : 0;
  }

  [[nodiscard]] bool has_earlier_chunk(BoundRank bound) const {
    return signals_ != nullptr && signals_->earliest_priority.load(relaxed) < get_priority(bound);
  }

  BoundRank pop_state() {
    auto [bound, entry] = queue_.pop_item();
    bag_.push_entry(std::move(entry));
    return bound;
  }

  void start_next_state() { bound_state_.bag_bound = pop_state(); }

  /// Leaves an empty queue, and a stack that is not empty. A dive continues.
  void release_queue(std::vector<EncodedBag>& output) {
    if (bag_.size() > 0 && queue_.has_dive_item()) {
      output.push_back(Base::spill_and_encode(output));
      bag_.discard_tasks();
    }
    if (bag_.size() == 0 && !queue_.is_empty()) {
      start_next_state();
    }
    const std::size_t item_count = queue_.count_drained_items();
    const std::size_t chunk_item_count = std::max<std::size_t>(
        1, std::min(item_count / min_chunk_count, max_chunk_size / queue_.get_entry_size()));
    const auto first_index = static_cast<std::ptrdiff_t>(output.size());
    std::vector<typename Queue::Item> items;
    const auto encode_items = [&] {
      Bag share = bag_.make_empty_share();
      for (auto item = items.rbegin(); item != items.rend(); ++item) {
        share.push_entry(std::move(item->entry));
      }
      output.push_back(this->encode_chunk(share, items.front().bound));
      output.back().bytes.shrink_to_fit();
      items.clear();
    };
    queue_.drain_items([&](typename Queue::Item item) {
      items.push_back(std::move(item));
      if (items.size() == chunk_item_count) {
        encode_items();
      }
    });
    if (!items.empty()) {
      encode_items();
    }
    std::reverse(output.begin() + first_index, output.end());
  }

  const Space* space_;
  std::uint64_t memory_limit_;
  const TaskSignals* signals_ = nullptr;
  Queue queue_;
  BoundRank stack_bound_ = BoundRank::unbounded;  ///< During a batch.
  bool is_full_ = false;                          ///< At the start of the batch.
};

}  // namespace lifeline::detail
