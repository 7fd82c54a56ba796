#include "snapshots/storage_server.hpp"

#include <fmt/format.h>

#include "snapshots/segment_writers.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// A snapshot fails once a node's store has had work for this long without any progress.
constexpr Duration store_stall_timeout = std::chrono::seconds(60);

/// Enough to fill a link while some of the holders wait for a sync or a capture.
constexpr std::size_t max_permit_count = 4;

std::uint64_t estimate_snapshot_size(const View& view) {
  std::uint64_t byte_count = 0;
  for (const ShardConfig& shard : view.shards) {
    byte_count += shard.memory_bytes;
  }
  return byte_count;
}

}  // namespace

StorageServer::StorageServer(MemberContext& context, Messenger& messenger, SnapshotStore* store)
    : context_(context), messenger_(messenger), store_(store) {
  if (store_ != nullptr) {
    messenger.register_handler(this, &StorageServer::on_request);
    messenger.register_handler(this, &StorageServer::on_probe);
  }
}

void StorageServer::on_view() {
  const View& view = context_.get_view();
  if (const SnapshotId snapshot = view.recovery.get_running_snapshot(); snapshot != snapshot_) {
    snapshot_ = snapshot;
    has_failed_ = false;
    reset_writes();
    // The directory may be on the disk of one machine, which is small beside the memory of all.
    if (store_ != nullptr && snapshot_ != 0) {
      store_->begin_snapshot(snapshot_, view.has_seed_member() ? estimate_snapshot_size(view) / 4 * 5 : 0);
    }
  }
  awaited_senders_ =
      snapshot_ != 0 && store_ != nullptr ? list_segment_senders(context_) : std::set<NodeId>();
  std::erase_if(awaited_senders_, [this](NodeId id) { return finished_senders_.contains(id); });
  const auto has_departed = [&](NodeId id) { return view.find_member(id) == nullptr; };
  std::erase_if(senders_, [&](const auto& entry) { return has_departed(entry.first); });
  std::erase_if(permit_holders_, has_departed);
  std::erase_if(permit_requests_, [&](const RequestKey& key) { return has_departed(key.sender); });
}

void StorageServer::poll() {
  if (store_ == nullptr) {
    return;
  }
  process_completions();
  grant_permits();
  submit_sections();
  watch_store();
  acknowledge_records();
  serve_loads();
}

void StorageServer::execute_local_request(StorageRequestId id, StorageOperation operation) {
  check_invariant(store_ != nullptr, "only a node with the job directory is its own storage server");
  std::visit([&](auto& alternative) { execute_operation({context_.get_self(), id}, std::move(alternative)); },
             operation);
}

void StorageServer::request_sync() {
  needs_sync_ = true;
  submit_sections();
}

// The wait costs no time, since the snapshot needs the sections of those senders too.
void StorageServer::finish_sender(NodeId sender) {
  finished_senders_.insert(sender);
  awaited_senders_.erase(sender);
  sync_deadline_ = std::min(sync_deadline_, context_.get_time() + context_.get_settings().lease / 8);
  context_.wake_at(context_.get_time());
}

bool StorageServer::has_queued_local_write() const {
  return std::ranges::any_of(queued_writes_,
                             [this](const Write& write) { return write.key.sender == context_.get_self(); });
}

void StorageServer::on_request(const Sender& sender, StorageRequest request) {
  SenderState& state = senders_[sender.id];
  state.first_pending_id = std::max(state.first_pending_id, request.first_pending_id);
  state.requests.erase(state.requests.begin(), state.requests.lower_bound(state.first_pending_id));
  if (request.id >= state.first_pending_id && state.requests.try_emplace(request.id).second) {
    std::visit([&](auto& alternative) { execute_operation({sender.id, request.id}, std::move(alternative)); },
               request.operation);
  }
}

void StorageServer::on_probe(const Sender& sender, const StorageProbe& probe) {
  std::map<StorageRequestId, ReceivedRequest>& requests = senders_[sender.id].requests;
  StorageProbeReply probe_reply;
  for (const StorageRequestId id : probe.ids) {
    const auto entry = requests.find(id);
    if (entry == requests.end()) {
      probe_reply.missing_ids.push_back(id);
    } else if (ReceivedRequest& request = entry->second;
               request.reply && !messenger_.get_flow_control().is_in_transit(request.reply_time, sender.id)) {
      context_.trace_branch("storage_reply_repeated");
      request.reply_time = context_.get_time();
      messenger_.send(sender.id, *request.reply);
    }
  }
  if (!probe_reply.missing_ids.empty()) {
    messenger_.send(sender.id, probe_reply);
  }
}

void StorageServer::send_reply(NodeId recipient, StorageReply reply) {
  if (recipient == context_.get_self()) {
    return on_local_reply_(std::move(reply));
  }
  const auto sender = senders_.find(recipient);
  if (sender != senders_.end() && sender->second.requests.contains(reply.id)) {
    messenger_.send(recipient, reply);
    ReceivedRequest& request = sender->second.requests.at(reply.id);
    request = {.reply = std::move(reply), .reply_time = context_.get_time()};
  }
}

void StorageServer::execute_operation(RequestKey key, SectionWrite write) {
  if (write.snapshot != snapshot_ || has_failed_) {
    return;
  }
  if (write.is_last) {
    finish_sender(key.sender);
  }
  if (write.sections.empty()) {
    return send_reply(key.sender, {.id = key.id});
  }
  if (key.sender != context_.get_self()) {
    context_.trace_branch("remote_sections_written");
    needs_sync_ |= !write.is_last;
  }
  queued_writes_.push_back({.key = key, .sections = std::move(write.sections)});
  // Further requests of the same batch of messages share the sync.
  key.sender == context_.get_self() ? submit_sections() : context_.wake_at(context_.get_time());
}

void StorageServer::execute_operation(RequestKey key, PermitChange change) {
  if (change.snapshot != snapshot_ || has_failed_) {
    return;
  }
  if (change.is_release) {
    permit_holders_.erase(key.sender);
    send_reply(key.sender, {.id = key.id});
  } else {
    permit_requests_.push_back(key);
  }
  grant_permits();
}

void StorageServer::grant_permits() {
  for (; !permit_requests_.empty() && permit_holders_.size() < max_permit_count;
       permit_requests_.pop_front()) {
    const RequestKey& key = permit_requests_.front();
    permit_holders_.insert(key.sender);
    send_reply(key.sender, {.id = key.id});
  }
}

void StorageServer::execute_operation(RequestKey key, LogWrite write) {
  if (key.sender != context_.get_self()) {
    context_.trace_branch("remote_records_written");
  }
  log_writes_.emplace_back(store_->get_client_log().append_records(std::move(write.records)), key);
}

void StorageServer::execute_operation(RequestKey key, ManifestWrite write) {
  if (write.manifest.id != snapshot_ || has_failed_) {
    return;
  }
  if (key.sender != context_.get_self()) {
    context_.trace_branch("remote_manifest_written");
  }
  is_writing_manifest_ = true;
  store_->write_manifest(std::move(write.manifest));
  context_.wake_at(context_.get_time());
}

// A read without a load was sent before its sender had received the last event.
void StorageServer::execute_operation(RequestKey key, ShardRead read) {
  auto load = std::ranges::find(loads_, key.sender, &Load::sender);
  if (read.index == 0 && (load == loads_.end() || load->id < read.load_id)) {
    std::erase_if(loads_, [&](const Load& other) { return other.sender == key.sender; });
    load = loads_.insert(loads_.end(), {.sender = key.sender, .id = read.load_id, .shard = read.shard});
  }
  if (load != loads_.end() && load->id == read.load_id) {
    load->requests.emplace(read.index, key.id);
    context_.wake_at(context_.get_time());
  }
}

void StorageServer::process_completions() {
  for (const StoreCompletion& completion : store_->take_completions()) {
    if (completion.kind == StoreCompletion::Kind::manifest) {
      is_writing_manifest_ &= completion.snapshot != snapshot_;
      outcomes_.push_back({.snapshot = completion.snapshot, .error = completion.error});
    } else if (completion.snapshot == snapshot_ && !has_failed_ &&
               completion.extent.writer == context_.get_self()) {  // The store outlives a node id.
      completion.error ? fail_snapshot(*completion.error) : complete_section(completion);
    }
  }
}

void StorageServer::complete_section(const StoreCompletion& completion) {
  check_invariant(unsynced_count_ > 0, "a store completes each section once");
  --unsynced_count_;
  syncing_count_ -= std::min<std::size_t>(syncing_count_, 1);
  Write& write = begun_writes_.front();
  check_invariant(write.sections.at(write.extents.size()).shard == completion.shard,
                  "a store completes its sections in order");
  write.extents.push_back(completion.extent);
  if (write.extents.size() == write.sections.size()) {
    Write complete_write = std::move(write);
    begun_writes_.pop_front();
    send_reply(complete_write.key.sender,
               {.id = complete_write.key.id, .extents = std::move(complete_write.extents)});
  }
}

// One sync runs at a time, and the next covers all sections that have arrived meanwhile.
void StorageServer::submit_sections() {
  if (sync_deadline_ != never && (awaited_senders_.empty() || context_.is_due(sync_deadline_))) {
    sync_deadline_ = never;
    needs_sync_ = true;
  }
  while (true) {
    const bool is_write_open =
        !begun_writes_.empty() && begun_writes_.back().begun_count < begun_writes_.back().sections.size();
    if (!is_write_open && queued_writes_.empty()) {
      break;
    }
    if (store_->is_congested()) {
      return;
    }
    if (!is_write_open) {
      begun_writes_.push_back(std::move(queued_writes_.front()));
      queued_writes_.pop_front();
    }
    Write& write = begun_writes_.back();
    ShardSection& section = write.sections[write.begun_count++];
    ++unsynced_count_;
    store_->write_section(
        {.run_id = context_.get_view().run_id, .snapshot = snapshot_, .shard = section.shard},
        context_.get_self(), std::exchange(section.pieces, {}));
  }
  if (syncing_count_ == 0 && std::exchange(needs_sync_, false) && unsynced_count_ > 0) {
    context_.trace_branch("sections_synced");
    syncing_count_ = unsynced_count_;
    store_->sync_sections();
  }
}

void StorageServer::fail_snapshot(std::string error) {
  has_failed_ = true;
  reset_writes();
  outcomes_.push_back({.snapshot = snapshot_, .error = std::move(error)});
}

void StorageServer::reset_writes() {
  permit_holders_.clear();
  permit_requests_.clear();
  queued_writes_.clear();
  begun_writes_.clear();
  unsynced_count_ = syncing_count_ = 0;
  needs_sync_ = is_writing_manifest_ = false;
  finished_senders_.clear();
  sync_deadline_ = stall_deadline_ = never;
}

// Slowness never fails a snapshot, but a store that hangs would keep every later one from starting.
void StorageServer::watch_store() {
  if (queued_writes_.empty() && begun_writes_.empty() && !is_writing_manifest_) {
    stall_deadline_ = never;
  } else if (const std::uint64_t count = store_->get_progress_count();
             count != progress_count_ || stall_deadline_ == never) {
    progress_count_ = count;
    stall_deadline_ = context_.schedule_after(store_stall_timeout);
  } else if (context_.is_due(stall_deadline_)) {
    context_.trace_branch("snapshot_store_stalled");
    fail_snapshot(fmt::format("node {} could not write to the job directory for {:g} s",
                              to_number(context_.get_self()), to_seconds(store_stall_timeout)));
  }
}

void StorageServer::acknowledge_records() {
  while (!log_writes_.empty() && log_writes_.front().first <= store_->get_client_log().get_durable_count()) {
    const RequestKey key = log_writes_.front().second;
    log_writes_.pop_front();
    send_reply(key.sender, {.id = key.id});
  }
}

void StorageServer::serve_loads() {
  while (!loads_.empty() && serve_load(loads_.front())) {
    loads_.pop_front();
  }
}

/// Returns whether the load has ended. A view never gives a shard back to a node id that it took it from.
bool StorageServer::serve_load(Load& load) {
  const View& view = context_.get_view();
  if (const ShardConfig* shard = view.find_shard(load.shard);
      shard == nullptr || shard->loader != load.sender) {
    return true;
  }
  if (!std::exchange(load.has_begun, true)) {
    if (load.sender != context_.get_self()) {
      context_.trace_branch("remote_shard_read");
    }
    store_->begin_load(view.restored_snapshot, load.shard);
  }
  while (load.requests.contains(load.next_index)) {
    std::optional<LoadEvent> event = store_->take_load_event();
    if (!event) {
      break;
    }
    const bool is_last = event->is_last();
    load.event_bytes += event->get_size();
    load.events.push_back(std::move(*event));
    if (is_last || load.event_bytes >= piece_bytes) {
      load.event_bytes = 0;
      send_reply(load.sender, {.id = load.requests.extract(load.next_index++).mapped(),
                               .events = std::exchange(load.events, {})});
    }
    if (is_last) {
      return true;
    }
  }
  return false;
}

}  // namespace lifeline::detail
