#include "processes/proxy_bag.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <mutex>
#include <thread>

namespace lifeline::detail {
namespace {

/// Fewer entries are cheaper in a delta than in the node's table.
constexpr std::size_t min_detached_entry_count = 1024;

bool may_end_process() {
  const TaskOrigin* const origin = get_thread_role().origin;
  return origin != nullptr && origin->may_end_process;
}

/// Combines the encoded results of a node's worker processes, so that a checkpoint holds each key once.
class EncodedResultTable final : public ResultTable {
 public:
  explicit EncodedResultTable(std::unique_ptr<ResultAccumulator> accumulator)
      : accumulator_(std::move(accumulator)) {}

  void merge_result(Bytes result) {
    const std::scoped_lock lock(mutex_);
    while (accumulator_->is_congested()) {  // The other workers wait too, which bounds the memory.
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    accumulator_->merge_fragments({SharedBytes(std::move(result))});
  }

  std::vector<Bytes> take_deltas() override {
    std::vector<Bytes> deltas;
    deltas.push_back(accumulator_->encode_result());
    return deltas;
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<ResultAccumulator> accumulator_;
};

class ProxyBag final : public WorkerBag {
 public:
  ProxyBag(const Program& program, std::shared_ptr<WorkerProcess> process, const Phase& phase,
           WorkerService* service, std::shared_ptr<const SharedSignals> signals)
      : program_(&program),
        process_(std::move(process)),
        signals_(std::move(signals)),
        execution_number_(phase.execution_number),
        objects_(static_cast<ObjectAccess*>(service), process_->get_cells()) {
    change_bag(process_->prepare_bag(phase, service != nullptr));
  }

  void set_cache_epoch(std::uint64_t cache_epoch) override { cache_epoch_ = cache_epoch; }
  void load_chunk(BytesView chunk) override {
    change_bag(LoadChunk{SharedBytes::retain_range(chunk), cache_epoch_, may_end_process()});
  }

  std::uint64_t process_tasks(const YieldCondition& condition) override {
    const bool is_signaled = condition.signal == &signals_->signal;
    objects_.update_cells();
    return change_bag(ProcessTasks{.task_limit = condition.task_limit,
                                   .expected_signal =
                                       is_signaled ? std::optional(condition.expected_signal) : std::nullopt,
                                   .execution_number = condition.execution_number,
                                   .split_time = condition.split_time.time_since_epoch(),
                                   .start_time = condition.start_time.time_since_epoch(),
                                   .may_end_process = may_end_process()})
        .task_count;
  }

  void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) override {
    release_bags(SplitShares{share_count}, output);
  }
  void isolate_next_task(std::vector<EncodedBag>& output) override {
    release_bags(BagOperation::isolate_next_task, output);
  }
  void release_all_tasks(std::vector<EncodedBag>& output) override {
    release_bags(BagOperation::release_all_tasks, output);
  }
  EncodedBag spill_and_encode(std::vector<EncodedBag>& output) override {
    return release_bags(BagOperation::spill_and_encode, output);
  }

  Bytes take_result() override { return std::exchange(fetch_output().result, {}); }

  ResultDelta take_result_delta() override {
    Bytes result = take_result();
    if (output_entry_count_ < min_detached_entry_count) {
      return {.bytes = std::move(result)};
    }
    detached_result_ = std::move(result);
    return {.detached_entry_count = std::exchange(output_entry_count_, 0)};
  }

  [[nodiscard]] std::unique_ptr<ResultTable> make_result_table() const override {
    return std::make_unique<EncodedResultTable>(program_->make_accumulator());
  }

  void insert_detached_part(ResultTable& table) override {
    static_cast<EncodedResultTable&>(table).merge_result(std::exchange(detached_result_, {}));
  }

  Bytes take_solutions() override { return std::exchange(fetch_output().solutions, {}); }
  RecordBlocks take_key_records() override { return std::exchange(fetch_output().key_records, {}); }
  Bytes take_deferred_updates() override { return std::exchange(fetch_output().deferred_updates, {}); }

  [[nodiscard]] bool is_empty() const override { return status_.is_empty; }
  [[nodiscard]] bool is_ordered() const override { return status_.is_ordered; }
  [[nodiscard]] OrderRequest get_order_request() const override { return status_.order_request; }
  [[nodiscard]] bool is_plain_stack() const override { return status_.is_plain_stack; }
  [[nodiscard]] bool is_set_up() const override { return status_.is_set_up; }
  [[nodiscard]] bool has_finished_round() const override { return status_.has_finished_round; }
  [[nodiscard]] std::uint64_t estimate_encoded_size() const override { return status_.encoded_size; }
  [[nodiscard]] std::size_t count_result_entries() const override { return status_.result_entry_count; }
  [[nodiscard]] std::size_t get_solution_size() const override { return status_.solution_size; }
  [[nodiscard]] std::size_t get_key_record_size() const override { return status_.key_record_size; }

  [[nodiscard]] TaskDescription describe_running_task() const override { return failed_task_; }
  [[nodiscard]] Bytes encode_running_task() const override { return objects_.get_running_task(); }
  [[nodiscard]] std::string describe_next_task() const override {
    return get_reply<Bytes>(process_->send_request(DescribeNextTask{}));
  }

 private:
  BagReply change_bag(const WorkerRequest& request) {
    ChildMessage::Content content;
    try {
      content = process_->send_request(request, &objects_, [this] { return is_abandoned(); });
    } catch (const ProcessLost& lost) {
      objects_.finish_calls();
      throw ProcessLost(lost.get_end(), objects_.take_change_flag());
    }
    if (const auto* exception = std::get_if<UserException>(&content)) {
      failed_task_ = exception->task;
    }
    auto reply = get_reply<BagReply>(std::move(content));
    output_entry_count_ = std::exchange(status_, reply.status).result_entry_count;
    output_ = std::exchange(reply.output, std::nullopt);
    if (output_) {
      objects_.take_change_flag();
    }
    return reply;
  }

  /// Returns the bag that is still held.
  EncodedBag release_bags(const WorkerRequest& request, std::vector<EncodedBag>& output) {
    BagReply reply = change_bag(request);
    std::ranges::move(reply.released_bags, std::back_inserter(output));
    return std::move(reply.held_bag);
  }

  BagOutput& fetch_output() {
    if (!output_) {
      change_bag(BagOperation::take_output);
    }
    return output_.value();
  }

  [[nodiscard]] bool is_abandoned() const {
    return execution_number_ != 0 && signals_->task_signals.execution_number != execution_number_;
  }

  const Program* program_;
  std::shared_ptr<WorkerProcess> process_;
  std::shared_ptr<const SharedSignals> signals_;
  std::uint64_t execution_number_;
  ObjectProxy objects_;
  std::uint64_t cache_epoch_ = 0;
  BagStatus status_;
  /// From the latest reply. A caller that publishes takes all its parts before the next request.
  std::optional<BagOutput> output_;
  std::size_t output_entry_count_ = 0;  ///< Of the maps and sets in the result of `output_`.
  Bytes detached_result_;
  TaskDescription failed_task_;
};

}  // namespace

std::unique_ptr<WorkerBag> make_proxy_bag(const Program& program, std::shared_ptr<WorkerProcess> process,
                                          const Phase& phase, WorkerService* service,
                                          std::shared_ptr<const SharedSignals> signals) {
  return std::make_unique<ProxyBag>(program, std::move(process), phase, service, std::move(signals));
}

}  // namespace lifeline::detail
