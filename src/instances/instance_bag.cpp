// A chunk is a range of instances that have not started, or a *piece*: a chunk of one instance's own bag. A
// worker divides a range until it holds one instance, so no instance waits behind the task of another.
#include "instances/instance_bag.hpp"

#include <fmt/format.h>

#include <bit>
#include <variant>

#include "instances/instance_access.hpp"
#include "instances/instance_results.hpp"
#include "instances/instance_thread.hpp"
#include "lifeline/detail/key_record.hpp"
#include "lifeline/objects/record.hpp"
#include "lifeline/skeletons/root_state.hpp"
#include "os/program_fingerprint.hpp"
#include "os/signals.hpp"
#include "os/system.hpp"
#include "program/instance_verification.hpp"
#include "wire/hash.hpp"
#include "wire/invariant.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

constexpr InstanceIndex range_part_count = 16;
/// An instance that ends sooner is not worth a second `make_search`, or the messages of its records.
constexpr Duration min_age_for_split = std::chrono::milliseconds(20);
/// The precision of a ledger's bounds, in their distance from the first one. It limits the ledger's size.
constexpr int bound_bit_count = 10;

// Snapshots store these encodings.

struct InstanceRange {
  InstanceIndex begin = 0;
  InstanceIndex end = 0;

  [[nodiscard]] InstanceIndex get_count() const { return end - begin; }
};

struct PieceHeader {
  InstanceIndex index = 0;
  LedgerEntry entry = root_ledger_entry;
  BoundRank first_bound = BoundRank::unbounded;  ///< The first one that an ancestor has had.
  /// R168: the hashes of the build and of the derived data with which the instance has started.
  std::uint64_t program_hash = 0;
  std::uint64_t search_fingerprint = 0;
};

/// A piece's header is followed by the chunk of the instance's bag.
Bytes encode_chunk_header(const std::variant<InstanceRange, PieceHeader>& header) {
  return encode(ChunkKind::bag, header);
}

BoundRank round_bound(BoundRank bound, BoundRank first_bound) {
  const std::uint64_t distance = to_number(bound) - to_number(first_bound);
  const int dropped_bit_count = std::max(static_cast<int>(std::bit_width(distance)) - bound_bit_count, 0);
  return BoundRank{to_number(first_bound) + (distance >> dropped_bit_count << dropped_bit_count)};
}

/// The record by which a task that has thrown or called `finish` ends its instance. Other workers see its
/// value only once that task has committed (R27).
GlobalRef<MaximumRecord<std::uint8_t>> get_end_record() {
  static const GlobalRef<MaximumRecord<std::uint8_t>> record("lifeline.instance_end");
  return record;
}

/// Rethrows the exception that is being handled if it is a std::bad_alloc that may not recur in a new worker
/// process.
void retry_failed_allocation() {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    if (const TaskOrigin* const origin = get_thread_role().origin;
        origin != nullptr && origin->may_end_process) {
      throw;
    }
  } catch (...) {  // NOLINT(bugprone-empty-catch): the caller handles it.
  }
}

/// The tasks of one instance that a worker holds.
struct Piece {
  Piece(const PieceHeader& piece_header, WorkerService* service)
      : header(piece_header), access(piece_header.index, service) {}

  PieceHeader header;  ///< Of the chunk that the next publication consumes.
  InstanceAccess access;
  std::shared_ptr<const Program> program;
  std::unique_ptr<WorkerBag> bag;
  /// All that the instance has published, while this worker has run all of its tasks.
  std::optional<InstanceResult> private_total;
  Time start_time = get_monotonic_time();
  bool has_thread = false;  ///< An InstanceThread has been started for this piece.
};

class InstanceBag final : public WorkerBag {
 public:
  InstanceBag(std::shared_ptr<const InstanceSet> instances, WorkerService* service)
      : instances_(std::move(instances)), service_(service) {}

  void load_chunk(BytesView chunk) override {
    check_invariant(is_empty(), "the bag of instances holds one chunk");
    record_restart_count();
    if (chunk.empty()) {
      range_ = {0, instances_->get_count()};
      return;
    }
    Decoder decoder(chunk.substr(sizeof(ChunkKind)));
    const auto header = decoder.read<std::variant<InstanceRange, PieceHeader>>();
    if (const auto* const range = std::get_if<InstanceRange>(&header)) {
      range_ = *range;
    } else {
      resume_instance(std::get<PieceHeader>(header), decoder.get_remainder());
    }
  }

  std::uint64_t process_tasks(const YieldCondition& condition) override {
    task_signals_ = condition.task_signals;
    record_restart_count();
    // A node's worker first publishes the rest of the range. A single thread runs all of it in turn.
    if (!piece_ && range_.get_count() > 0 && (range_.get_count() == 1 || condition.task_signals == nullptr)) {
      start_instance(range_.begin++);
    }
    std::uint64_t task_count = 0;
    call_user_code([&] {
      if (is_shared() && get_end_record().get_cached_bound(piece_->access) > 0) {
        return end_piece();
      }
      const RootCallWrapper wrapper([this](const auto& make_root) { call_make_root(make_root); });
      task_count = piece_->bag->is_empty() ? 0 : piece_->bag->process_tasks(condition);
      get_delta().task_count += task_count;
      if (piece_->private_total) {
        piece_->private_total->task_count += task_count;
      }
      check_features();
      if (piece_->bag->has_finished_round()) {
        end_other_pieces();
      }
      if (piece_->bag->is_empty() || piece_->bag->has_finished_round()) {
        end_piece();
      }
    });
    return task_count;
  }

  [[nodiscard]] bool is_empty() const override { return !piece_ && range_.get_count() == 0; }

  [[nodiscard]] std::uint64_t estimate_encoded_size() const override {
    return sizeof(PieceHeader) + (piece_ ? piece_->bag->estimate_encoded_size() : 0);
  }

  void split_shares(std::uint32_t share_count, std::vector<EncodedBag>& output) override {
    release_range(output);
    if (piece_ && (is_shared() || get_monotonic_time() >= piece_->start_time + min_age_for_split)) {
      release_pieces(output,
                     [&](std::vector<EncodedBag>& bags) { piece_->bag->split_shares(share_count, bags); });
    }
  }

  void isolate_next_task(std::vector<EncodedBag>& output) override {
    release_range(output);
    release_pieces(output, [&](std::vector<EncodedBag>& bags) { piece_->bag->isolate_next_task(bags); });
  }

  void release_all_tasks(std::vector<EncodedBag>& output) override {
    release_pieces(output, [&](std::vector<EncodedBag>& bags) { piece_->bag->release_all_tasks(bags); });
    call_user_code([&] { end_piece(); });
    if (range_.get_count() > 0) {
      output.push_back({encode_chunk_header(std::exchange(range_, {}))});
    }
  }

  EncodedBag spill_and_encode(std::vector<EncodedBag>& output) override {
    release_range(output);
    EncodedBag held_bag;
    release_pieces(output,
                   [&](std::vector<EncodedBag>& bags) { held_bag = piece_->bag->spill_and_encode(bags); });
    if (!piece_) {
      return {encode_chunk_header(range_)};
    }
    const PieceHeader header = create_piece(held_bag);
    get_delta().ledger.subtract_token(std::exchange(piece_->header, header).entry);
    return held_bag;
  }

  [[nodiscard]] BoundRank compute_bound() override {
    BoundRank bound = BoundRank::unbounded;
    call_on_instance_thread([&] { bound = piece_->bag->compute_bound(); });
    return bound;
  }

  [[nodiscard]] OrderRequest get_order_request() const override {
    return range_.get_count() > 1 ? OrderRequest::publish_tasks : OrderRequest::none;
  }

  Bytes take_result() override {
    call_user_code([&] { collect_result(); });
    instances_->verify_task_writes();
    return std::exchange(delta_, {}).encode_results();
  }

  [[nodiscard]] TaskDescription describe_running_task() const override {
    return piece_
               ? TaskDescription{describe_task(piece_->bag ? piece_->bag->describe_running_task().json : "")}
               : TaskDescription{};
  }

  [[nodiscard]] std::string describe_next_task() const override {
    return piece_ ? describe_task(piece_->bag->describe_next_task())
                  : fmt::format(R"({{"instance":{}}})", range_.begin);
  }

 private:
  [[nodiscard]] bool is_shared() const { return piece_ && !piece_->private_total; }
  [[nodiscard]] InstanceResult& get_delta() { return delta_.instances[piece_->header.index]; }

  [[nodiscard]] std::string describe_task(const std::string& json) const {
    return fmt::format(R"({{"instance":{},"task":{}}})", piece_->header.index, json.empty() ? "null" : json);
  }

  /// The worker has just done so too, so it excuses each exception that is_node_stopping() passes on.
  void record_restart_count() {
    restart_count_ = task_signals_ == nullptr ? 0 : task_signals_->restart_count.load();
  }

  [[nodiscard]] bool is_node_stopping() const {
    return (task_signals_ != nullptr && task_signals_->has_halted_since(restart_count_)) ||
           is_leave_requested() || get_interrupt_count() > 0;
  }

  /// Does nothing without a piece.
  void call_on_instance_thread(const std::function<void()>& function) {
    if (!piece_) {
      return;
    }
    if (!instances_->needs_instance_threads()) {
      return function();
    }
    // Each bag of a space with moves calls `make_root`, which may append to a thread_local table.
    if (!std::exchange(piece_->has_thread, true)) {
      thread_.emplace();
      lacks_root_variables_ = true;
    }
    thread_->call_function(function);
  }

  /// Does nothing without a piece. An exception fails the piece's instance.
  void call_user_code(const std::function<void()>& function) {
    call_on_instance_thread([&] { call_or_fail_instance(function); });
  }

  void call_or_fail_instance(const std::function<void()>& function) {
    try {
      function();
    } catch (...) {
      if (is_node_stopping()) {
        throw;  // The notice may be its cause, so the node abandons the task, and another repeats it.
      }
      retry_failed_allocation();
      get_delta() = {.line = format_failed_line(piece_->header.index)};
      end_other_pieces();
      piece_.reset();
    }
  }

  void start_instance(InstanceIndex index) {
    piece_ = std::make_unique<Piece>(PieceHeader{.index = index, .program_hash = program_hash_}, service_);
    piece_->private_total.emplace();
    call_user_code([&] {
      load_piece({});
      piece_->header.search_fingerprint = piece_->program->get_search_fingerprint().value();
    });
  }

  void resume_instance(const PieceHeader& header, BytesView chunk) {
    piece_ = std::make_unique<Piece>(header, service_);
    piece_->access.share_records();
    call_user_code([&] {
      load_piece(chunk);
      if (header.program_hash == program_hash_ &&
          header.search_fingerprint != piece_->program->get_search_fingerprint()) {
        throw InputError(
            "two calls of `make_search` have derived different data from this instance's problem");
      }
      if (piece_->bag->is_empty()) {
        end_piece();
      }
    });
  }

  void load_piece(BytesView chunk) {
    if (instances_->needs_instance_threads()) {
      enable_thread_local_check();
    }
    piece_->program = instances_->acquire_program(piece_->header.index, is_shared());
    if (std::exchange(lacks_root_variables_, false) && !chunk.empty()) {
      call_make_root([&] { piece_->program->make_bag({}, &piece_->access)->load_chunk({}); });
    }
    piece_->bag = piece_->program->make_bag({}, &piece_->access);
    call_make_root([&] { piece_->bag->load_chunk(chunk); });
  }

  void call_make_root(const std::function<void()>& make_root) const {
    instances_->call_make_root(piece_->header.index, make_root);
  }

  void check_features() const {
    piece_->access.check_operations();
    if (piece_->bag->get_key_record_size() > 0) {
      throw InputError(describe_instance_conflict("`spawn_unique` or `spawn_if_better`"));
    }
  }

  void end_other_pieces() {
    if (is_shared()) {
      get_end_record().propose(piece_->access, 1);
    }
  }

  /// Moves the result of the piece's tasks to the delta.
  void collect_result() {
    Bytes result = piece_->bag->take_result();
    if (piece_->private_total) {
      piece_->private_total->results.add_part(result, *piece_->program);
    }
    get_delta().results.add_part(std::move(result), *piece_->program);
  }

  /// Consumes the piece, and discards the tasks that its bag still has.
  void end_piece() {
    collect_result();
    get_delta().ledger.subtract_token(piece_->header.entry);
    if (piece_->private_total) {  // No other node need construct the search for its `report`.
      get_delta() = {
          .line = format_finished_line(piece_->header.index, *piece_->private_total, *piece_->program)};
    }
    piece_.reset();
  }

  /// Keeps the first part of the range.
  void release_range(std::vector<EncodedBag>& output) {
    const InstanceIndex part_size = (range_.get_count() + range_part_count - 1) / range_part_count;
    while (range_.get_count() > (piece_ ? 0 : part_size)) {
      const InstanceIndex begin = range_.end - std::min(part_size, range_.get_count());
      output.push_back({encode_chunk_header(InstanceRange{begin, std::exchange(range_.end, begin)})});
    }
  }

  /// `release_bags` takes them from the piece's bag.
  void release_pieces(std::vector<EncodedBag>& output,
                      const std::function<void(std::vector<EncodedBag>&)>& release_bags) {
    std::vector<EncodedBag> bags;
    call_user_code([&] { release_bags(bags); });
    if (!piece_ || bags.empty()) {
      return;
    }
    piece_->private_total.reset();
    piece_->access.share_records();
    for (EncodedBag& bag : bags) {
      create_piece(bag);
      output.push_back(std::move(bag));
    }
  }

  /// Turns `bag` into a chunk that descends from the held one, and returns its header.
  PieceHeader create_piece(EncodedBag& bag) {
    PieceHeader header = piece_->header;
    const BoundRank bound = std::max(read_chunk_bound(bag.bytes), header.entry.bound);
    header.first_bound = header.first_bound == BoundRank::unbounded ? bound : header.first_bound;
    header.entry.bound = round_bound(bound, header.first_bound);
    for (std::uint64_t& word : header.entry.token) {
      word = hash_pair(token_seed_, ++token_word_count_);
    }
    get_delta().ledger.add_token(header.entry);
    bag.bytes.insert(0, encode_chunk_header(header));
    bag.priority = 0;  // With priorities, one hard instance would take all workers from those that wait.
    return header;
  }

  std::shared_ptr<const InstanceSet> instances_;
  WorkerService* service_;
  const TaskSignals* task_signals_ = nullptr;
  std::uint64_t restart_count_ = 0;
  std::uint64_t program_hash_ = hash_bytes(get_program_fingerprint());
  std::uint64_t token_seed_ = generate_random_number();
  std::uint64_t token_word_count_ = 0;
  InstanceRange range_;
  std::optional<InstanceThread> thread_;  ///< The piece's bag may point to its variables.
  bool lacks_root_variables_ = false;  ///< `thread_` has not called `make_root`, which may set its variables.
  std::unique_ptr<Piece> piece_;
  InstanceResults delta_;  ///< Since the last take_result().
};

}  // namespace

std::unique_ptr<WorkerBag> make_instance_bag(std::shared_ptr<const InstanceSet> instances,
                                             WorkerService* service) {
  return std::make_unique<InstanceBag>(std::move(instances), service);
}

}  // namespace lifeline::detail
