// The WorkerBag of a branch-and-bound with `--order best-first` (journal/best-first.md).
#pragma once

#include "lifeline/detail/search_bag.hpp"
#include "lifeline/skeletons/probe_policy.hpp"
#include "lifeline/skeletons/root_state.hpp"
#include "lifeline/skeletons/state_bounds.hpp"
#include "lifeline/skeletons/state_queue.hpp"

namespace lifeline::detail {

/// The search's bag is the *stack*: the state that is being expanded, and its descendants with the same
/// bound. All other states are in a private queue. Each publication sorts that into chunks, whose priority is
/// their bound, so the node's chunks are its part of the job's queue.
///
/// While the queues of the node exceed their memory limit, the search is depth-first. All children stay on
/// the stack, and so does a loaded chunk. The chunks of a stack then precede all others, the newest first, so
/// no worker starts a further descent while one is unfinished.
template <typename Search, typename Space>
class BestFirstBag final : public SearchBag<Search> {
  using Base = SearchBag<Search>;
  using Bag = typename Search::Bag;
  using Entry = typename Bag::QueueEntry;
  using Item = typename StateQueue<Entry>::Item;
  using Values = ObjectiveOf<Space>;
  using Clock = ProbePolicy::Clock;
  using Seconds = ProbePolicy::Seconds;
  using Base::bag_;
  using Base::bound_state_;

 public:
  BestFirstBag(const Space& space, std::uint64_t memory_limit, auto&&... arguments)
      : Base(std::forward<decltype(arguments)>(arguments)...), space_(&space), memory_limit_(memory_limit) {}

  void load_chunk(BytesView chunk) override {
    queue_stack();
    Base::load_chunk(chunk);
    if (!is_queue_full()) {
      queue_stack();
    }
  }

  /// The visits of a probe count as tasks only if it is the last one of its state. So each state counts once.
  std::uint64_t process_tasks(const YieldCondition& condition) override {
    signals_ = condition.task_signals;
    const Clock::time_point end_time = Clock::now() + max_batch_duration;
    YieldCondition remainder = condition;
    std::uint64_t total_count = 0;
    do {
      const std::uint64_t task_count = process_next_state(remainder);
      total_count += task_count;
      remainder.task_limit -= std::min(remainder.task_limit, std::max<std::uint64_t>(task_count, 1));
    } while (remainder.task_limit > 0 && !is_empty() && !this->has_finished_round() &&
             condition.signal->load(relaxed) == condition.expected_signal &&
             get_order_request() == OrderRequest::none && Clock::now() < end_time);
    return total_count;
  }

  [[nodiscard]] bool is_empty() const override { return bag_.size() == 0 && queue_.get_item_count() == 0; }
  [[nodiscard]] std::uint64_t estimate_encoded_size() const override {
    return Base::estimate_encoded_size() + queue_.get_size();
  }

  [[nodiscard]] BoundRank compute_bound() override {
    return std::min(bag_.size() == 0 ? BoundRank::infeasible : Base::compute_bound(), queue_.get_bound());
  }

  [[nodiscard]] OrderRequest get_order_request() const override {
    if (queue_.get_size() >= max_private_size) {
      return OrderRequest::publish_tasks;
    }
    const BoundRank bound = is_stack_lent_ ? bound_state_.bag_bound : queue_.get_bound();
    return (bag_.size() == 0 || is_stack_lent_) && get_earliest_priority() < get_priority(bound)
               ? OrderRequest::load_chunk
               : OrderRequest::none;
  }

  void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) override {
    queue_.get_item_count() > 0 && bag_.size() + queue_.get_item_count() > 1
        ? release_queue(output)
        : Base::split_shares(share_count, output);
  }

  void isolate_next_task(std::vector<EncodedBag>& output) override {
    release_queue(output);
    Base::isolate_next_task(output);
  }

  /// A stack that is ahead of all chunks holds the job's bound back, so other workers get a part of it.
  void release_all_tasks(std::vector<EncodedBag>& output) override {
    if (bag_.size() > 0 && get_priority(bound_state_.bag_bound) < get_earliest_priority()) {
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

  // The stack calls the next two functions.

  /// Returns the bound of `state`, which has just been visited, if it belongs into the queue. Below a probed
  /// state, many have a weaker bound than the stack, and must be probed in turn.
  [[nodiscard]] std::optional<BoundRank> find_queued_bound(const typename Space::State& state,
                                                           auto& visitor) {
    const BoundRank bound = compute_descendant_bound(*space_, state);
    return bound != bound_state_.bag_bound && visitor.is_relevant(Values::get_value(bound))
               ? std::optional(std::max(bound, bound_state_.bag_bound))
               : std::nullopt;
  }

  void push_state(BoundRank bound, Entry&& entry) { queue_.push_item(bound, std::move(entry)); }

 private:
  static constexpr std::memory_order relaxed = std::memory_order_relaxed;
  /// A larger private queue would leave the cache, and hide too many states from the other workers.
  static constexpr std::size_t max_private_size = std::size_t{1} << 20U;
  /// All states of a chunk get its bound, so a queue is cut into at least this many quantiles.
  static constexpr std::size_t min_chunk_count = 32;
  static constexpr std::size_t max_chunk_size = std::size_t{64} << 10U;
  /// Any number of descendants may have the stack's bound. Once they have queued this many states, the stack
  /// returns to the queue, where each of its states needs a probe before it adds more.
  static constexpr std::size_t max_stack_output_count = 256;
  /// The task limit does not bound the time of a batch, since most probes complete no task.
  static constexpr std::chrono::milliseconds max_batch_duration{4};

  struct ProbeOutcome {
    std::uint64_t task_count = 0;
    bool is_complete = false;
    bool has_pruned_by_limit = false;
  };

  /// The search as the stack sees it during a probe.
  struct LimitedSearch {
    const Search& search;
    const Space& space_;             // NOLINT(*-identifier-naming): as in the search.
    const RootStates& root_states_;  // NOLINT(*-identifier-naming): likewise.
    ProbeLimit<typename Space::Value>& limit;

    std::uint64_t call_with_visitor(auto& context, auto& summary, const auto& traverse) const {
      auto visitor = search.make_visitor(context, summary);
      visitor.set_probe_limit(limit);
      return traverse(std::move(visitor));
    }
  };

  static std::uint64_t get_priority(BoundRank bound) {
    return make_chunk_priority(static_cast<std::uint64_t>(bound));
  }

  [[nodiscard]] std::uint64_t compute_priority(const Bag& /*bag*/, BoundRank bound) const override {
    return get_priority(is_queue_full() ? BoundRank::unbounded : bound);
  }

  [[nodiscard]] std::uint64_t get_earliest_priority() const {
    return signals_ != nullptr ? signals_->earliest_priority.load(relaxed) : UINT64_MAX;
  }

  /// Returns the bytes of the node's available chunks and of the private queue.
  [[nodiscard]] std::uint64_t get_queued_size() const {
    return (signals_ != nullptr ? signals_->available_size.load(relaxed) : 0) + queue_.get_size();
  }

  [[nodiscard]] bool is_queue_full() const { return get_queued_size() >= memory_limit_; }

  /// Continues the stack, or else probes or expands the best queued state.
  std::uint64_t process_next_state(const YieldCondition& condition) {
    if (is_stack_lent_) {
      queue_stack();
    }
    if (bag_.size() == 0) {
      if (drop_excluded_queue(condition)) {
        return 0;
      }
      Item item = queue_.pop_item();
      if (const std::optional<std::uint64_t> task_count = probe_item(item, condition)) {
        return *task_count;
      }
      start_item(std::move(item));
    }
    return is_queue_full() ? Base::process_tasks(condition) : expand_stack(condition);
  }

  void queue_stack() {
    bag_.take_entries([this](Entry&& entry) { queue_.push_item(bound_state_.bag_bound, std::move(entry)); });
    is_stack_lent_ = false;
  }

  /// Returns true after it has emptied a queue whose best item is pruned. A state with moves would otherwise
  /// be reached first.
  bool drop_excluded_queue(const YieldCondition& condition) {
    bool is_excluded = false;
    if constexpr (AppliesMoves<Space>) {
      bound_state_.bag_bound = queue_.get_bound();
      this->run_batch(condition, [&](const Search& search, auto& context) {
        auto visitor = search.make_visitor(context, bag_.get_summary());
        visitor.update_threshold();
        is_excluded = visitor.excludes_bag();
        return std::uint64_t{0};
      });
    }
    if (is_excluded) {
      queue_ = {};
    }
    return is_excluded;
  }

  void start_item(Item item) {
    bound_state_.bag_bound = item.bound;
    bag_.push_entry(std::move(item.entry));
    stack_output_count_ = 0;
  }

  std::uint64_t expand_stack(const YieldCondition& condition) {
    const Clock::time_point start_time = Clock::now();
    const std::size_t old_count = queue_.get_item_count();
    const std::uint64_t task_count = this->run_batch(condition, [this](const Search& search, auto& context) {
      return bag_.process(search, context, *this);
    });
    policy_.record_expansion((queue_.get_item_count() - old_count) * queue_.get_entry_size(), task_count,
                             Clock::now() - start_time);
    stack_output_count_ += queue_.get_item_count() - old_count;
    if (stack_output_count_ >= max_stack_output_count) {
      queue_stack();
    }
    return task_count;
  }

  /// Returns the count of completed tasks if a probe has finished `item`, or has returned it to the queue.
  std::optional<std::uint64_t> probe_item(Item& item, const YieldCondition& condition) {
    if (item.bound == BoundRank::unbounded) {  // Such as the root, whose visit starts the search.
      return std::nullopt;
    }
    if (const std::optional<Seconds> timeout = policy_.find_dive_timeout(Clock::now())) {
      if (const ProbeOutcome dive = run_probe(item, BoundRank::infeasible, *timeout, condition);
          dive.is_complete) {
        return dive.task_count;
      }
    }
    const std::optional<Seconds> timeout = policy_.find_probe_timeout(get_queued_size(), memory_limit_);
    if (!timeout) {
      return std::nullopt;
    }
    const BoundRank limit = policy_.get_limit(item.bound);
    const ProbeOutcome probe = run_probe(item, limit, *timeout, condition);
    if (probe.is_complete && !probe.has_pruned_by_limit) {
      return probe.task_count;
    }
    if (policy_.is_calibration_due()) {
      const BoundRank earlier_limit{static_cast<std::uint64_t>(item.bound) - 1};
      policy_.record_calibration(run_probe(item, earlier_limit, *timeout, condition).task_count,
                                 probe.task_count);
    }
    if (!probe.is_complete) {
      return std::nullopt;
    }
    const BoundRank bound = Values::get_rank(Values::get_next_worse(Values::get_value(limit)).value());
    queue_.push_item(std::max(bound, item.bound), std::move(item.entry));
    return 0;
  }

  /// Searches a copy of `item` on the stack, which is empty before and afterwards.
  ProbeOutcome run_probe(const Item& item, BoundRank limit, Seconds timeout,
                         const YieldCondition& condition) {
    if constexpr (std::is_trivially_copyable_v<Entry>) {
      start_item(item);
    } else {
      start_item({item.bound, decode<Entry>(encode(item.entry))});
    }
    ProbeLimit<typename Space::Value> probe_limit{Values::get_value(limit)};
    const auto process = [&](const Search& search, auto& context) {
      return bag_.process(LimitedSearch{search, *space_, search.root_states_, probe_limit}, context);
    };
    const std::atomic<std::uint32_t> constant_signal = 0;
    YieldCondition batch{
        .signal = &constant_signal, .task_limit = 4, .inspection_mutex = condition.inspection_mutex};
    const Clock::time_point start_time = Clock::now();
    ProbeOutcome outcome;
    do {
      outcome.task_count += this->run_batch(batch, process);
      batch.task_limit = std::max<std::uint64_t>(4, outcome.task_count / 2);
      outcome.is_complete = bag_.size() == 0;
    } while (!outcome.is_complete &&
             policy_.may_continue(outcome.task_count, Clock::now() - start_time, timeout) &&
             !condition.is_leaving());
    bag_.discard_tasks();
    outcome.has_pruned_by_limit = probe_limit.has_pruned;
    return outcome;
  }

  /// Leaves an empty queue, and a stack that is not empty.
  void release_queue(std::vector<EncodedBag>& output) {
    if (bag_.size() == 0) {
      start_item(queue_.pop_item());
      is_stack_lent_ = true;
    }
    const std::size_t chunk_item_count = std::max<std::size_t>(
        1, std::min(queue_.get_item_count() / min_chunk_count, max_chunk_size / queue_.get_entry_size()));
    const auto first_index = static_cast<std::ptrdiff_t>(output.size());
    while (queue_.get_item_count() > 0) {
      const BoundRank bound = queue_.get_bound();
      Bag share = bag_.make_empty_share();
      for (std::size_t count = std::min(chunk_item_count, queue_.get_item_count()); count > 0; --count) {
        share.push_entry(queue_.pop_item().entry);
      }
      output.push_back(this->encode_chunk(share, bound));
      output.back().bytes.shrink_to_fit();
      output.back().priority = get_priority(bound);
    }
    std::reverse(output.begin() + first_index, output.end());
  }

  const Space* space_;
  std::uint64_t memory_limit_;
  const TaskSignals* signals_ = nullptr;
  StateQueue<Entry> queue_;
  ProbePolicy policy_;
  std::size_t stack_output_count_ = 0;  ///< The states that the stack has queued.
  bool is_stack_lent_ =
      false;  ///< It holds the best state only for a publication, and that may need a probe.
};

}  // namespace lifeline::detail
