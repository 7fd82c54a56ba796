#include "keys/key_sender.hpp"

#include "keys/record_queue.hpp"
#include "topology/copy_order.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

// journal/unique-tasks.md has the measurements behind the constants.
constexpr std::size_t min_full_flight_bytes = std::size_t{2} << 20U;
constexpr std::size_t max_full_flight_bytes = std::size_t{16} << 20U;
constexpr std::size_t flights_per_window = 4;
constexpr std::size_t window_bytes_per_worker = std::size_t{256} << 10U;

/// More flights than this are in progress only if they are full.
constexpr std::size_t max_partial_flight_count = 2;
/// A batch costs about a quarter of this at each end, which bounds the cost of partial flights on many nodes.
constexpr Duration min_interval_per_batch = std::chrono::microseconds(80);
constexpr std::size_t free_batch_count = 4;

}  // namespace

KeySender::KeySender(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                     Workers& workers, std::function<void(KeyData)> deliver_locally)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      workers_(workers),
      deliver_locally_(std::move(deliver_locally)) {
  messenger.register_handler(this, &KeySender::on_key_receipt);
}

void KeySender::on_view() {
  const View& view = context_.get_view();
  const Member& self = *view.find_member(context_.get_self());
  is_paused_ = !find_rescue_nodes(view).empty();
  full_flight_bytes_ =
      std::clamp(view.members.size() * record_block_size, min_full_flight_bytes, max_full_flight_bytes);
  window_bytes_ =
      (flights_per_window * full_flight_bytes_) + (self.process.worker_count * window_bytes_per_worker);
  const KeyStreamId previous_id = std::exchange(stream_id_, get_key_stream_id(view));
  if (self.task_shard == ShardId::none) {
    // The view has rolled back all tasks whose records are not acknowledged.
    restart_flights();
    queued_blocks_.clear();
    queued_bytes_ = unacknowledged_bytes_ = 0;
    acknowledged_count_ = collected_count_;
  } else if (stream_id_ != previous_id) {
    check_invariant(is_empty() || stream_id_.phase_index == previous_id.phase_index,
                    "a phase ends only after all key records are acknowledged");
    restart_flights();
  }
}

void KeySender::restart_flights() {
  if (!routing_) {
    return;
  }
  routing_.reset();
  streams_.clear();
  for (; !flights_.empty(); flights_.pop_back()) {
    context_.trace_branch("key_flight_restarted");
    queued_blocks_.insert(queued_blocks_.begin(), flights_.back().blocks.begin(),
                          flights_.back().blocks.end());
  }
  queued_bytes_ = unacknowledged_bytes_;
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

std::optional<RecordBlocks> KeySender::list_unacknowledged_records(Ticket after, Ticket last,
                                                                   std::size_t max_bytes) const {
  RecordBlocks selected_blocks;
  std::size_t byte_count = 0;
  Ticket ticket = acknowledged_count_;
  const auto select_block = [&](const RecordBlock& block) {
    ++ticket;
    if (ticket > after && ticket <= last) {
      byte_count += block.bytes.size();
      selected_blocks.push_back(block);
    }
    return byte_count <= max_bytes;
  };
  const auto select_flight = [&](const Flight& flight) {
    return std::ranges::all_of(flight.blocks, select_block);
  };
  if (!std::ranges::all_of(flights_, select_flight) || !std::ranges::all_of(queued_blocks_, select_block)) {
    return std::nullopt;
  }
  check_invariant(ticket == collected_count_, "each ticket after the acknowledged ones has a block");
  return selected_blocks;
}

void KeySender::poll(Report& report) {
  collect_records();
  if (is_empty()) {
    return;
  }
  if (stream_id_.routing_epoch == 0) {
    report.needs_key_pool = true;
    return;
  }
  // R53: every flight crosses the links of the rescue copies, and each of those changes a primary, which
  // repeats all flights.
  if (is_paused_) {
    context_.trace_branch("key_flights_paused");
    return;
  }
  while (is_flight_due()) {
    start_flight();
  }
  for (Flight& flight : flights_) {
    if (flight.strand) {
      flight.strand->run_completions();
    }
  }
  for (auto& [primary, stream] : streams_) {
    if (!stream.batches.empty() && primary != NodeId::none) {
      poll_stream(primary, stream);
    }
  }
}

bool KeySender::is_flight_due() {
  if (queued_blocks_.empty() || unacknowledged_bytes_ - queued_bytes_ >= window_bytes_) {
    return false;
  }
  return queued_bytes_ >= full_flight_bytes_ ||
         (flights_.size() < max_partial_flight_count && context_.is_due(partial_flight_time_));
}

void KeySender::start_flight() {
  Flight& flight = flights_.emplace_back();
  for (; !queued_blocks_.empty() && flight.byte_count < full_flight_bytes_; queued_blocks_.pop_front()) {
    flight.byte_count += queued_blocks_.front().bytes.size();
    flight.blocks.push_back(std::move(queued_blocks_.front()));
  }
  queued_bytes_ -= flight.byte_count;
  if (!routing_) {
    routing_ = std::make_shared<const KeyRouting>(context_.get_view());
  }
  if (flight.byte_count <= max_inline_record_bytes) {
    return add_batches(flight, routing_->route_blocks(flight.blocks));
  }
  const auto batches = std::make_shared<std::map<NodeId, KeyBatch>>();
  flight.strand.emplace(context_.get_environment().get_executor())
      .post_operation(
          [routing = routing_, blocks = flight.blocks, batches] { *batches = routing->route_blocks(blocks); },
          flight.byte_count, [this, &flight, batches] { add_batches(flight, std::move(*batches)); });
}

void KeySender::add_batches(Flight& flight, std::map<NodeId, KeyBatch> batches) {
  flight.open_batch_count = batches.size();
  for (auto& [primary, batch] : batches) {
    streams_[primary].batches.emplace_back(std::move(batch), &flight);
  }
  const auto charged_count =
      static_cast<Duration::rep>(std::max(batches.size(), free_batch_count) - free_batch_count);
  partial_flight_time_ = context_.get_time() + (charged_count * min_interval_per_batch);
}

void KeySender::poll_stream(NodeId primary, Stream& stream) {
  SendWindow& window = stream.window;
  const auto send_batches = [&](std::vector<KeyBatch> batches) {
    const StreamPosition position = window.record_send(context_, batches.size());
    KeyData data{.stream = stream_id_, .position = position, .batches = std::move(batches)};
    if (primary == context_.get_self()) {
      deliver_locally_(std::move(data));
    } else {
      messenger_.send(primary, data);
    }
  };
  while (window.get_sent() - window.get_acknowledged() < stream.batches.size() &&
         !budget_.is_exhausted(context_)) {
    const KeyBatch& batch = stream.batches[window.get_sent() - window.get_acknowledged()].first;
    budget_.add_bytes(primary == context_.get_self() ? 0 : batch.records.size());
    send_batches({batch});
  }
  if (window.is_probe_due(context_)) {
    // R4: a link with pending traffic is watched, so that it is reported if it stays broken.
    detector_.watch_node(primary);
    send_batches({});
  }
}

void KeySender::on_key_receipt(const Sender& sender, const KeyReceipt& message) {
  const auto entry = streams_.find(sender.id);
  if (message.stream != stream_id_ || entry == streams_.end()) {
    context_.trace_branch("outdated_key_receipt_ignored");
    return;
  }
  Stream& stream = entry->second;
  std::uint64_t number = stream.window.get_acknowledged();
  check_invariant(message.receipt.received <= number + stream.batches.size(),
                  "a receipt counts only sent batches");
  stream.window.record_receipt(context_, message.receipt);
  for (; number < stream.window.get_acknowledged(); ++number) {
    --stream.batches.front().second->open_batch_count;
    stream.batches.pop_front();
  }
  for (; !flights_.empty() && flights_.front().open_batch_count == 0; flights_.pop_front()) {
    acknowledged_count_ += flights_.front().blocks.size();
    unacknowledged_bytes_ -= flights_.front().byte_count;
  }
}

}  // namespace lifeline::detail
