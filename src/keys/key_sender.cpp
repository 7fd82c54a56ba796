#include "keys/key_sender.hpp"

#include "keys/record_queue.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

// journal/unique-tasks.md has the measurements behind the constants.
constexpr std::size_t min_full_flight_bytes = std::size_t{2} << 20U;
constexpr std::size_t max_full_flight_bytes = std::size_t{16} << 20U;
constexpr std::size_t flights_per_window = 4;
constexpr std::size_t window_bytes_per_worker = std::size_t{256} << 10U;

/// Beyond this many flights, one that is not full starts only if the links have capacity, and after
/// `extra_flight_interval` plus the time of a few flights. A silent node keeps all flights open.
constexpr std::size_t max_partial_flight_count = 2;
constexpr Duration extra_flight_interval = std::chrono::milliseconds(20);
/// A block costs about a quarter of this at each end, which bounds the cost of partial flights on many nodes.
constexpr Duration min_interval_per_block = std::chrono::microseconds(20);
constexpr std::size_t free_block_count = 16;

/// Equals what RecordKeeper keeps in the task shard, so a silent node pauses no search with few keys.
constexpr std::size_t max_overdue_bytes = std::size_t{1} << 20U;

}  // namespace

KeySender::KeySender(MemberContext& context, Messenger& messenger, Workers& workers,
                     KeyStreams::LocalHandler deliver_locally)
    : context_(context),
      flow_control_(messenger.get_flow_control()),
      workers_(workers),
      streams_(context, messenger, std::move(deliver_locally),
               std::bind_front(&KeySender::on_acknowledgement, this)) {}

void KeySender::on_view() {
  const View& view = context_.get_view();
  const Member& self = *view.find_member(context_.get_self());
  pool_requester_.on_view();
  full_flight_bytes_ =
      std::clamp(view.members.size() * record_block_size, min_full_flight_bytes, max_full_flight_bytes);
  window_bytes_ =
      (flights_per_window * full_flight_bytes_) + (self.process.worker_count * window_bytes_per_worker);
  if (const auto count =
          static_cast<std::size_t>(std::ranges::count(view.shards, ShardKind::keys, &ShardConfig::kind));
      std::exchange(partition_count_, count) != count) {
    routing_.reset();
  }
  if (self.task_shard == ShardId::none || view.is_round_finished) {
    discard_records();  // The view has rolled back all tasks whose records are not acknowledged.
  }
  check_invariant(std::exchange(phase_index_, view.phase.index) == view.phase.index || is_empty(),
                  "a phase ends only after all key records are acknowledged");
  std::map<Ticket, RecordBlocks> split_blocks;
  for (FlightBlock& block : streams_.on_view()) {
    split_blocks[block.flight_id].push_back(std::move(block.records));
  }
  for (auto& [flight_id, blocks] : split_blocks) {
    start_routing(flight_id, std::move(blocks));
  }
}

void KeySender::discard_records() {
  streams_.clear();
  routing_jobs_.clear();
  flights_.clear();
  queued_blocks_.clear();
  queued_bytes_ = unacknowledged_bytes_ = buffer_bytes_ = 0;
}

bool KeySender::is_acknowledged(Ticket ticket) const {
  return ticket < (flights_.empty() ? get_first_queued_ticket() : flights_.begin()->first);
}

SpawnTracker::Ticket KeySender::collect_records() {
  for (RecordBlock& block : workers_.take_key_records()) {
    add_records(std::move(block));
  }
  return collected_count_;
}

SpawnTracker::Ticket KeySender::add_records(RecordBlock block) {
  queued_bytes_ += block.bytes.size();
  unacknowledged_bytes_ += block.bytes.size();
  queued_blocks_.push_back(std::move(block));
  context_.wake_at(context_.get_time());
  return ++collected_count_;
}

// The blocks of a flight mix its tickets, so the result can include records of other tickets.
std::optional<RecordBlocks> KeySender::list_unacknowledged_records(Ticket after, Ticket last,
                                                                   std::size_t max_bytes) const {
  if (flow_control_.is_congested()) {
    return std::nullopt;  // Their log entry would only add to the load that delays them.
  }
  std::size_t byte_count = 0;
  std::set<Ticket> flight_ids;
  for (const auto& [id, flight] : flights_) {
    if (id <= last && flight.last_ticket > after) {
      flight_ids.insert(id);
      byte_count += flight.unacknowledged_bytes;
    }
  }
  RecordBlocks blocks;
  for (Ticket ticket = std::max(after + 1, get_first_queued_ticket());
       ticket <= last && byte_count <= max_bytes; ++ticket) {
    byte_count += blocks.emplace_back(queued_blocks_.at(ticket - get_first_queued_ticket())).bytes.size();
  }
  if (byte_count > max_bytes) {
    return std::nullopt;
  }
  for (const RoutingJob& job : routing_jobs_) {
    if (flight_ids.contains(job.flight_id)) {
      blocks.insert(blocks.end(), job.blocks.begin(), job.blocks.end());
    }
  }
  RecordQueue joined_blocks;
  streams_.visit_blocks([&](const FlightBlock& block) {
    if (flight_ids.contains(block.flight_id)) {
      joined_blocks.push_block(block.records);
    }
  });
  std::ranges::copy(joined_blocks.get_blocks(), std::back_inserter(blocks));
  return blocks;
}

// The window alone would let the fast partitions run ahead, until it holds only blocks for the slowest one.
// Those can stem from minutes of work, for which no checkpoint commits (R42), and which a leave or a crash
// repeats.
bool KeySender::is_backlogged() const {
  if (unacknowledged_bytes_ >= window_bytes_) {
    return true;
  }
  const Time overdue_time = context_.get_time() - (2 * context_.get_settings().checkpoint_interval);
  std::size_t overdue_bytes = 0;
  for (auto entry = flights_.begin(); entry != flights_.end() && entry->second.start_time <= overdue_time;
       ++entry) {
    overdue_bytes += entry->second.unacknowledged_bytes;
  }
  // On congested links, a checkpoint keeps no record.
  const bool is_checkpoint_blocked = overdue_bytes > (flow_control_.is_congested() ? 0 : max_overdue_bytes);
  if (is_checkpoint_blocked) {
    context_.trace_branch("overdue_keys_pause_workers");
  }
  return is_checkpoint_blocked;
}

void KeySender::poll(Report& report, const std::set<NodeId>& paused_nodes) {
  collect_records();
  if (is_empty()) {
    return;
  }
  if (partition_count_ == 0) {
    report.needs_key_pool = pool_requester_.is_request_due();
    return;
  }
  if (paused_nodes.contains(context_.get_self())) {
    context_.trace_branch("key_flights_paused");
    return;
  }
  while (is_flight_due()) {
    start_flight();
  }
  for (auto job = routing_jobs_.begin(); job != routing_jobs_.end();) {
    if (job->strand) {
      job->strand->run_completions();
    }
    if (job->result) {
      finish_routing(*job);
    }
    job = job->result ? routing_jobs_.erase(job) : std::next(job);
  }
  streams_.poll(paused_nodes);
}

bool KeySender::is_flight_due() {
  if (queued_blocks_.empty() || unacknowledged_bytes_ - queued_bytes_ >= window_bytes_) {
    return false;
  }
  if (queued_bytes_ >= full_flight_bytes_) {
    return true;
  }
  // Small flights would otherwise fill the links with packets, which delays the nodes that have a backlog.
  const Duration delivery_time = flow_control_.get_delivery_time();
  if (flights_.size() >= max_partial_flight_count) {
    return !flow_control_.is_congested() && context_.is_due(partial_flight_time_) &&
           context_.is_due(last_flight_time_ + extra_flight_interval + (12 * delivery_time));
  }
  return context_.is_due(partial_flight_time_) &&
         (flights_.empty() || context_.is_due(last_flight_time_ + delivery_time - extra_flight_interval));
}

void KeySender::start_flight() {
  if (buffer_bytes_ >= 4 * window_bytes_) {
    streams_.copy_blocks();
    for (auto& [id, flight] : flights_) {
      buffer_bytes_ -= std::exchange(flight.buffer_bytes, 0);
    }
  }
  const Ticket id = get_first_queued_ticket();
  RecordBlocks blocks;
  std::size_t byte_count = 0;
  for (; !queued_blocks_.empty() && byte_count < full_flight_bytes_; queued_blocks_.pop_front()) {
    byte_count += blocks.emplace_back(std::move(queued_blocks_.front())).bytes.size();
  }
  check_invariant(byte_count > 0, "a block of key records is not empty");
  queued_bytes_ -= byte_count;
  buffer_bytes_ += byte_count;
  flights_[id] = {.last_ticket = id + blocks.size() - 1,
                  .start_time = context_.get_time(),
                  .unacknowledged_bytes = byte_count,
                  .buffer_bytes = byte_count};
  last_flight_time_ = context_.get_time();
  start_routing(id, std::move(blocks));
}

void KeySender::start_routing(Ticket flight_id, RecordBlocks blocks) {
  if (!routing_) {
    routing_ = std::make_shared<const KeyRouting>(context_.get_view());
  }
  RoutingJob& job = routing_jobs_.emplace_back();
  job.flight_id = flight_id;
  job.blocks = std::move(blocks);
  job.routing = routing_;
  std::size_t byte_count = 0;
  for (const RecordBlock& block : job.blocks) {
    byte_count += block.bytes.size();
  }
  if (byte_count <= max_inline_record_bytes) {
    job.result = routing_->route_blocks(job.blocks);
    return;
  }
  const auto result = std::make_shared<RoutedBlocks>();
  job.strand.emplace(context_.get_environment().get_executor())
      .post_operation(
          [routing = routing_, input = job.blocks, result] { *result = routing->route_blocks(input); },
          byte_count, [&job, result] { job.result = std::move(*result); });
}

void KeySender::finish_routing(RoutingJob& job) {
  if (job.routing != routing_) {
    return start_routing(job.flight_id, std::move(job.blocks));
  }
  RoutedBlocks& blocks = job.result.value();
  for (auto& [partition, block] : blocks) {
    streams_.add_block(partition, {.records = std::move(block), .flight_id = job.flight_id});
  }
  const auto charged_count =
      static_cast<Duration::rep>(std::max(blocks.size(), free_block_count) - free_block_count);
  partial_flight_time_ = context_.get_time() + (charged_count * min_interval_per_block);
}

void KeySender::on_acknowledgement(const FlightBlock& block) {
  Flight& flight = flights_.at(block.flight_id);
  unacknowledged_bytes_ -= block.records.bytes.size();
  flight.unacknowledged_bytes -= block.records.bytes.size();
  if (flight.unacknowledged_bytes == 0) {
    buffer_bytes_ -= flight.buffer_bytes;
    flights_.erase(block.flight_id);
  }
}

}  // namespace lifeline::detail
