#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include <mutex>
#include "lifeline/detail/object_types.hpp"
#include "lifeline/detail/round_root.hpp"
#include "lifeline/detail/search_traits.hpp"
#include "lifeline/detail/worker_result.hpp"

namespace lifeline::detail {

/// A private bag is cut into chunks of about this size once it is twice as large (journal/worker-pool.md).
inline constexpr std::size_t target_chunk_size = 8192;

/// A chunk holds a few entries even if they exceed the target size, but not beyond this size. A thief then
/// waits only for the task that it is about to run (journal/large-tasks.md).
inline constexpr std::size_t max_shared_chunk_size = std::size_t{256} << 10U;

/// Several threads encode a bag of this size, since no other worker gets its tasks until that is done.
inline constexpr std::size_t min_parallel_bag_size = std::size_t{16} << 20U;

/// The WorkerBag of a search phase.
template <typename Search>
class SearchBag : public WorkerBag {
 public:
  using Bag = BagOf<Search>;
  using Result = typename Search::Result;
  using Round = RoundOf<Search>;

  /// `workers` is needed if the search has `make_worker`. Without `root`, the bag calls `make_root` itself.
  SearchBag(const Search& search, std::shared_ptr<const Round> round,
            std::shared_ptr<const ResultIdentity<Result>> result_identity, WorkerService* service,
            bool has_solution_file = false, const ThreadWorkers* workers = nullptr,
            std::shared_ptr<RoundRoot<Search>> root = nullptr)
      : search_(&search),
        round_(std::move(round)),
        root_(std::move(root)),
        service_(service),
        workers_(workers),
        has_solution_file_(has_solution_file),
        result_(std::move(result_identity)) {
    if constexpr (is_inspectable) {
      records_.track_tasks(bag_.get_task_number());
    }
  }

  void load_chunk(BytesView chunk) override {
    if constexpr (HasBounds<Search>) {
      BoundRank& bound = bound_state_.bag_bound;
      bound = std::min(bag_.size() == 0 ? BoundRank::infeasible : bound, read_chunk_bound(chunk));
    }
    if (chunk.empty()) {
      bag_.merge(root_ ? root_->take_bag() : make_root_bag(*search_, *round_));
      return;
    }
    const BytesView chunk_result = take_chunk_result(chunk);
    Decoder decoder(chunk);
    const auto kind = decoder.read<ChunkKind>();
    if (kind == ChunkKind::records) {
      const auto format = decoder.read<RecordFormat>();
      return load_records(format, decoder.get_remainder());
    }
    if (kind == ChunkKind::bounded_bag) {
      decoder.read<BoundRank>();
    }
    auto bag = decoder.read<Bag>();
    record_entry_size(bag, chunk.size() - decoder.get_remainder().size());
    bag_.merge(std::move(bag));
    if (kind == ChunkKind::bag_and_result) {
      load_result(decoder);
    }
    Decoder result_decoder(chunk_result);
    if (!chunk_result.empty()) {
      result_decoder.read<ResultKind>();
      load_result(result_decoder);
    }
    if (!decoder.get_remainder().empty() || !result_decoder.get_remainder().empty()) {
      throw DecodeError("a bag's or task's `decode` read fewer bytes than its `encode` wrote");
    }
  }

  std::uint64_t process_tasks(const YieldCondition& condition) override {
    return run_batch(condition,
                     [this](const Search& search, auto& context) { return bag_.process(search, context); });
  }

  [[nodiscard]] bool has_finished_round() const override { return control_.has_finished_round; }
  [[nodiscard]] bool is_empty() const override { return bag_.size() == 0; }
  [[nodiscard]] std::uint64_t estimate_encoded_size() const override { return estimate_size(bag_.size()); }

  void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) override {
    const std::size_t old_count = output.size();
    spill_bag(bag_, output);
    const std::size_t spilled_count = std::min<std::size_t>(output.size() - old_count, share_count);
    divide_bag(bag_, share_count - static_cast<std::uint32_t>(spilled_count), output);
  }

  void isolate_next_task(std::vector<EncodedBag>& output) override { isolate_top(bag_, output); }

  void release_all_tasks(std::vector<EncodedBag>& output) override {
    if constexpr (has_priority) {
      isolate_top(bag_, output);
    }
    output.push_back(spill_and_encode(output));
    if constexpr (requires { bag_.discard_tasks(); }) {
      bag_.discard_tasks();
    } else {
      bag_ = Bag{};
    }
  }

  [[nodiscard]] BoundRank compute_bound() override {
    if constexpr (HasBounds<Search>) {
      bound_state_.bag_bound = search_->tighten_bound(bag_, bound_state_.bag_bound);
    }
    return bound_state_.bag_bound;
  }

  [[nodiscard]] bool is_ordered() const override { return has_priority; }
  [[nodiscard]] bool is_plain_stack() const override { return can_split_top && !has_priority; }

  EncodedBag spill_and_encode(std::vector<EncodedBag>& output) override {
    spill_bag(bag_, output);
    return encode_bag(bag_);
  }

  Bytes take_result() override { return result_.take_encoding(); }
  ResultDelta take_result_delta() override { return result_.take_delta(); }

  [[nodiscard]] std::size_t count_result_entries() const override {
    return count_container_entries(result_.get_value());
  }

  [[nodiscard]] std::unique_ptr<ResultTable> make_result_table() const override {
    return result_.make_table();
  }
  void insert_detached_part(ResultTable& table) override { result_.insert_detached_part(table); }

  Bytes take_solutions() override { return records_.take_solutions(); }
  [[nodiscard]] std::size_t get_solution_size() const override { return records_.get_solution_size(); }

  RecordBlocks take_key_records() override { return records_.take_blocks(); }
  RecordBlocks take_completed_key_records() override { return records_.take_completed_blocks(); }
  [[nodiscard]] std::size_t get_key_record_size() const override { return records_.get_byte_count(); }

  [[nodiscard]] bool allows_inspection() const override { return is_inspectable; }

  /// The held chunk carries an unpublished result that is not detached, because the worker's later delta will
  /// contain it too.
  std::optional<RunningTask> isolate_running_task(std::vector<EncodedBag>& output) override {
    if constexpr (is_inspectable) {
      if (auto inspection = bag_.inspect_running_task(result_.get_value());
          inspection && !records_.is_writing()) {
        released_task_count_ = inspection->stack.size() - 1;
        isolate_top(inspection->stack, output);
        EncodedBag held_bag = encode_bag(inspection->stack);
        const std::optional<Bytes> result = SmallResult<Result>
                                                ? encode(ResultKind::search, *inspection->result)
                                                : result_.encode_unless_large();
        if (result) {
          append_chunk_result(held_bag.bytes, *result);
        }
        return RunningTask{.bag = std::move(held_bag),
                           .result = result ? ResultDelta() : result_.make_large_delta(),
                           .completed_task_count = inspection->completed_task_count,
                           .solutions = records_.take_completed_solutions()};
      }
    }
    return std::nullopt;
  }

  void remove_released_tasks() override {
    if constexpr (is_inspectable) {
      bag_.remove_bottom(released_task_count_);
    }
  }

  [[nodiscard, gnu::cold]] TaskDescription describe_running_task() const override {
    TaskDescription description;
    if constexpr (requires { &Bag::get_running_task; }) {
      if (const auto* task = bag_.get_running_task()) {
        description.json = describe_value(*task);
        description.chunk = encode_running_task();
      }
    }
    return description;
  }

  [[nodiscard]] Bytes encode_running_task() const override {
    if constexpr (is_inspectable) {
      return encode(ChunkKind::bag, Bag(std::vector<typename Bag::Task>(1, *bag_.get_running_task())));
    } else {
      return {};
    }
  }

  [[nodiscard, gnu::cold]] std::string describe_next_task() const override {
    if constexpr (HasBag<Search>) {
      return describe_value(bag_);
    } else {
      return describe_value(bag_.get_next_task());
    }
  }

 protected:
  std::uint64_t run_batch(const YieldCondition& condition, const auto& process) {
    BagContext<Search> context(condition, result_.begin_change(), *round_, service_, has_solution_file_,
                               &records_, &bound_state_, &control_);
    if constexpr (HasWorker<Search>) {
      control_.worker = std::addressof(workers_->get_worker(*search_));
    }
    records_.begin_batch(condition);
    const std::uint64_t task_count = process(*search_, context);
    control_.split_policy.end_batch(bag_.size());
    return task_count;
  }

  [[nodiscard]] virtual std::uint64_t compute_priority(const Bag& bag, BoundRank /*bound*/) const {
    if constexpr (has_priority) {
      return make_chunk_priority(bag.get_priority());
    } else {
      return 0;
    }
  }

  [[nodiscard]] EncodedBag encode_chunk(const Bag& bag, BoundRank bound) const {
    EncodedBag encoded{.bytes = {}, .priority = compute_priority(bag, bound)};
    encoded.bytes.reserve(estimate_size(std::min(bag.size(), 2 * get_chunk_entry_count())) + 16);
    Encoder encoder(encoded.bytes);
    if constexpr (HasBounds<Search>) {
      encoder.write(std::pair(ChunkKind::bounded_bag, bound));
    } else {
      encoder.write(ChunkKind::bag);
    }
    encoder.write(bag);
    return encoded;
  }

  Bag bag_{};               // NOLINT(*-non-private-member-variables-in-classes)
  BoundState bound_state_;  // NOLINT(*-non-private-member-variables-in-classes)

 private:
  static constexpr bool is_inspectable = requires { requires !HasBag<Search> && Bag::allows_inspection(); };
  static constexpr bool has_priority = requires(const Bag& bag) { bag.get_priority(); };
  static constexpr bool can_split_top = requires(Bag bag) { bag.split_top(std::size_t{1}); };

  template <typename T>
  static std::string describe_value(const T& value) {
    return is_printable<T>() ? format_json_if_printable(value) : std::string();
  }

  void load_result(Decoder& decoder) {
    const auto result = std::make_unique<Result>();
    decoder.read_into(*result);
    lifeline::combine(result_.begin_change(), std::move(*result));
  }

  void load_records(RecordFormat format, BytesView records) {
    std::vector<SpawnedOf<Search>> tasks;
    tasks.reserve(format == RecordFormat::words ? records.size() / word_size : 0);
    visit_records(format, records, [&](const KeyRecord& record, BytesView /*encoding*/) {
      BytesView bytes = record.get_task_bytes();
      if constexpr (is_raw<SpawnedOf<Search>>()) {
        std::memcpy(static_cast<void*>(&tasks.emplace_back()), take_bytes(bytes, sizeof(tasks[0])).data(),
                    sizeof(tasks[0]));
      } else {
        Decoder(bytes).read_into(tasks.emplace_back());
      }
    });
    if constexpr (HasBag<Search>) {
      for (Bag& bag : tasks) {
        bag_.merge(std::move(bag));
      }
    } else {
      bag_.merge(Bag(std::move(tasks)));
    }
  }

  void record_entry_size(const Bag& bag, std::size_t encoded_size) {
    entry_size_ =
        static_cast<double>(encoded_size) / static_cast<double>(std::max<std::size_t>(1, bag.size()));
  }

  static std::size_t clamp_to_size(double value) { return static_cast<std::size_t>(std::min(value, 0x1p62)); }

  [[nodiscard]] std::size_t estimate_size(std::size_t entry_count) const {
    return clamp_to_size(static_cast<double>(entry_count) * entry_size_);
  }

  [[nodiscard]] std::size_t estimate_entry_count(std::size_t size) const {
    return clamp_to_size(static_cast<double>(size) / entry_size_);
  }

  EncodedBag encode_bag(const Bag& bag) {
    EncodedBag encoded = encode_chunk(bag);
    record_entry_size(bag, encoded.bytes.size());
    return encoded;
  }

  [[nodiscard]] EncodedBag encode_chunk(const Bag& bag) const {
    if constexpr (HasBounds<Search>) {
      return encode_chunk(bag, search_->tighten_bound(bag, bound_state_.bag_bound));
    } else {
      return encode_chunk(bag, BoundRank::unbounded);
    }
  }

  void isolate_top(Bag& bag, std::vector<EncodedBag>& output) {
    spill_bag(bag, output);
    if constexpr (can_split_top) {
      if (bag.size() > 1) {
        // Chunks that double in size keep the depth-first order, and each task is encoded O(log size) times.
        keep_top(bag, 1, 2, output);
      }
    }
    for (Bag share = bag.split(); share.size() > 0; share = bag.split()) {
      output.push_back(encode_bag(share));
    }
  }

  /// Removes up to `share_count` shares from `bag` by repeated halving.
  void divide_bag(Bag& bag, std::uint32_t share_count, std::vector<EncodedBag>& output) {
    while (share_count > 0) {
      Bag share = bag.split();
      if (share.size() == 0) {
        return;
      }
      const std::uint32_t nested_count = (share_count - 1) / 2;
      divide_bag(share, nested_count, output);
      output.push_back(encode_bag(share));
      share_count -= nested_count + 1;
    }
  }

  [[nodiscard]] std::size_t get_chunk_entry_count() const {
    return std::max(std::clamp<std::size_t>(estimate_entry_count(max_shared_chunk_size), 1, 4),
                    estimate_entry_count(target_chunk_size));
  }

  void spill_bag(Bag& bag, std::vector<EncodedBag>& output) {
    // The children of a task may be far larger than the entries that were encoded last.
    if constexpr (requires { bag.sample_entry_size(); }) {
      entry_size_ = bag.size() > 1 ? static_cast<double>(bag.sample_entry_size()) : entry_size_;
    } else if (HasBag<Search> && bag.size() > 2 * get_chunk_entry_count()) {
      // A few bytes may stand for any number of entries, as those of a range do.
      encode_bag(bag);
    }
    cut_bag(bag, get_chunk_entry_count(), output);
  }

  void cut_bag(Bag& bag, std::size_t entry_count, std::vector<EncodedBag>& output) {
    while (bag.size() > 2 * entry_count) {
      if constexpr (can_split_top) {
        if (estimate_size(bag.size()) >= min_parallel_bag_size) {
          spill_in_parallel(bag, entry_count, output);
        } else {
          keep_top(bag, entry_count, 1, output);
        }
      } else {
        const std::size_t size = bag.size();
        Bag share = bag.split();
        if (share.size() == 0) {
          return;
        }
        if (share.size() < size) {
          cut_bag(share, entry_count, output);
        }
        output.push_back(encode_bag(share));
      }
    }
  }

  /// Keeps the top `count` entries. The chunk below them has `count` entries too, and each further chunk is
  /// `growth_factor` times as large as the one above it.
  void keep_top(Bag& bag, std::size_t count, std::size_t growth_factor, std::vector<EncodedBag>& output) {
    Bag top = bag.split_top(count);
    const auto first_index = static_cast<std::ptrdiff_t>(output.size());
    for (; bag.size() > count; count *= growth_factor) {
      output.push_back(encode_bag(bag.split_top(count)));
    }
    output.push_back(encode_bag(bag));
    std::reverse(output.begin() + first_index, output.end());
    bag = std::move(top);
  }

  /// Like keep_top() without growth. The threads take turns to cut a part off the top, and each frees its
  /// parts.
  void spill_in_parallel(Bag& bag, std::size_t count, std::vector<EncodedBag>& output) {
    Bag top = bag.split_top(count);
    const std::size_t first_index = output.size();
    output.resize(first_index + ((bag.size() + count - 1) / count));
    const std::size_t chunks_per_iteration =
        std::max<std::size_t>(1, estimate_entry_count(max_shared_chunk_size) / count);
    std::size_t end_index = output.size();
    std::mutex mutex;
    run_parallel_loop(((end_index - first_index) / chunks_per_iteration) + 1, [&](std::size_t /*iteration*/) {
      std::vector<std::pair<std::size_t, Bag>> parts;
      for (const std::scoped_lock lock(mutex);
           parts.size() < chunks_per_iteration && end_index > first_index;) {
        parts.emplace_back(--end_index,
                           bag.size() > count ? bag.split_top(count) : std::exchange(bag, Bag{}));
      }
      for (const auto& [index, part] : parts) {
        output[index] = encode_chunk(part);
      }
    });
    bag = std::move(top);
  }

  const Search* search_;
  std::shared_ptr<const Round> round_;
  std::shared_ptr<RoundRoot<Search>> root_;
  WorkerService* service_;
  const ThreadWorkers* workers_;
  bool has_solution_file_;
  RecordBuffer records_;
  TaskControl control_;
  WorkerResult<Result> result_;
  std::size_t released_task_count_ = 0;
  double entry_size_ = 32;  ///< Encoded bytes per entry in the last encoded or loaded bag.
};

}  // namespace lifeline::detail
