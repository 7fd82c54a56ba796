#include "snapshots/storage_client.hpp"

#include <algorithm>

#include "snapshots/segment_writers.hpp"

namespace lifeline::detail {
namespace {

/// The sections that a member keeps for another member's sync.
constexpr std::size_t max_pending_section_bytes = std::size_t{8} << 20U;

/// Further records wait, and then share a request.
constexpr std::size_t max_log_batch_count = 16;

/// Each reply has about a piece.
constexpr std::uint64_t max_read_ahead_count = 16;

/// Joins the extents that follow one another in a file.
std::vector<FileExtent> merge_extents(const std::vector<FileExtent>& extents) {
  std::vector<FileExtent> merged;
  for (const FileExtent& extent : extents) {
    if (!merged.empty() && merged.back().snapshot == extent.snapshot &&
        merged.back().writer == extent.writer && merged.back().offset + merged.back().size == extent.offset) {
      merged.back().size += extent.size;
    } else {
      merged.push_back(extent);
    }
  }
  return merged;
}

}  // namespace

StorageClient::StorageClient(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                             StorageServer& server)
    : context_(context), messenger_(messenger), detector_(detector), server_(server) {
  messenger.register_handler(this, &StorageClient::on_reply);
  messenger.register_handler(this, &StorageClient::on_probe_reply);
  server.set_local_handler([this](StorageReply reply) { complete_request(std::move(reply)); });
}

template <typename Operation>
void StorageClient::drop_requests() {
  std::erase_if(requests_,
                [](const auto& entry) { return std::holds_alternative<Operation>(entry.second.operation); });
}

void StorageClient::on_view() {
  const View& view = context_.get_view();
  if (const SnapshotId snapshot = view.recovery.get_running_snapshot(); snapshot != snapshot_) {
    snapshot_ = snapshot;
    drop_requests<SectionWrite>();
    drop_requests<PermitChange>();
    drop_requests<ManifestWrite>();
    open_request_ = {};
    pending_section_bytes_ = 0;
    needs_sync_ = has_unsynced_local_sections_ = is_permit_requested_ = false;
    permit_issuer_ = NodeId::none;
    written_shards_.clear();
    unconfirmed_pieces_.clear();
  }
  piece_index_.on_view(view);
  choose_writer();
  if (const ShardConfig* shard = load_ ? view.find_shard(load_->shard) : nullptr;
      shard == nullptr || shard->loader != context_.get_self()) {
    drop_requests<ShardRead>();
    load_.reset();
  }
  redirect_requests();
}

// The local server may complete a request at once, which erases it.
void StorageClient::redirect_requests() {
  for (auto next = requests_.begin(); next != requests_.end() && writer_ != NodeId::none;) {
    auto& [id, request] = *next++;
    if (context_.get_view().find_member(request.recipient) == nullptr &&
        !std::holds_alternative<ShardRead>(request.operation)) {
      context_.trace_branch("storage_request_redirected");
      request.recipient = writer_;
      send_request(id, request);
    }
  }
}

// A leaver is the writer only if no staying member has the directory. The planner then keeps it (R213).
void StorageClient::choose_writer() {
  const View& view = context_.get_view();
  if (const Member* self = view.find_member(context_.get_self());
      self != nullptr && self->process.has_shared_directory) {
    writer_ = self->id;
    return;
  }
  const Member* first_holder = view.find_directory_holder();
  std::vector<NodeId> candidates;
  for (const Member& member : view.members) {
    if (member.process.has_shared_directory && member.is_leaving == first_holder->is_leaving) {
      candidates.push_back(member.id);
    }
  }
  writer_ =
      candidates.empty() ? NodeId::none : candidates[to_number(context_.get_self()) % candidates.size()];
}

void StorageClient::poll() {
  submit_sections();
  submit_records();
  send_probes();
}

StorageRequestId StorageClient::submit_request(PendingRequest request) {
  const StorageRequestId id = next_id_++;
  send_request(id, requests_.emplace(id, std::move(request)).first->second);
  return id;
}

void StorageClient::send_request(StorageRequestId id, PendingRequest& request) {
  if (request.recipient == context_.get_self()) {
    // A moved-from variant keeps its alternative, and a ShardRead its fields.
    return server_.execute_local_request(id, std::move(request.operation));
  }
  request.send_time = context_.get_time();
  messenger_.send(
      request.recipient,
      StorageRequest{.id = id, .first_pending_id = requests_.begin()->first, .operation = request.operation});
  if (probe_time_ == never) {
    probe_interval_ = context_.get_settings().get_retry_interval();
    probe_time_ = context_.schedule_after(probe_interval_);
  }
}

void StorageClient::on_reply(const Sender& sender, StorageReply reply) {
  detector_.record_round_trip(sender.id);
  probe_interval_ = context_.get_settings().get_retry_interval();
  complete_request(std::move(reply));
}

void StorageClient::complete_request(StorageReply reply) {
  const auto entry = requests_.find(reply.id);
  if (entry == requests_.end() || reply.extents.size() != entry->second.targets.size()) {
    return;
  }
  const PendingRequest request = std::move(requests_.extract(entry).mapped());
  context_.wake_at(context_.get_time());
  if (const auto* read = std::get_if<ShardRead>(&request.operation); read != nullptr && load_) {
    load_->replies.emplace(read->index, std::move(reply.events));
  } else if (std::holds_alternative<LogWrite>(request.operation)) {
    for (; !log_batches_.empty() && !requests_.contains(log_batches_.front().id); log_batches_.pop_front()) {
      durable_count_ += log_batches_.front().record_count;
    }
  } else if (const auto* change = std::get_if<PermitChange>(&request.operation)) {
    if (!change->is_release) {
      is_permit_requested_ = false;
      permit_issuer_ = request.recipient;
    }
  } else {
    pending_section_bytes_ -= request.byte_count;
    for (std::size_t index = 0; index < request.targets.size(); ++index) {
      const auto& [write, extent_index] = request.targets[index];
      write->shard.extents[extent_index] = reply.extents[index];
      --write->pending_count;
      complete_shard(*write);
    }
  }
}

// A timeout only probes, so a slow link or disk gets no duplicates.
void StorageClient::send_probes() {
  if (probe_time_ == never || !context_.is_due(probe_time_)) {
    return;
  }
  const JobSettings& settings = context_.get_settings();
  std::map<NodeId, StorageProbe> probes;
  bool has_remote_request = false;
  for (const auto& [id, request] : requests_) {
    has_remote_request |= request.recipient != context_.get_self();
    if (request.recipient != context_.get_self() &&
        context_.get_view().find_member(request.recipient) != nullptr &&
        request.send_time + settings.get_retry_interval() <= context_.get_time() &&
        !messenger_.get_flow_control().is_in_transit(request.send_time, request.recipient)) {
      probes[request.recipient].ids.push_back(id);
    }
  }
  for (const auto& [recipient, probe] : probes) {
    detector_.watch_link(recipient);  // R4
    messenger_.send(recipient, probe);
  }
  if (!probes.empty()) {
    probe_interval_ = std::min(2 * probe_interval_, settings.lease / 4);
  }
  probe_time_ = has_remote_request ? context_.schedule_after(probe_interval_) : never;
}

void StorageClient::on_probe_reply(const Sender& sender, const StorageProbeReply& reply) {
  for (const StorageRequestId id : reply.missing_ids) {
    if (const auto entry = requests_.find(id);
        entry != requests_.end() && entry->second.recipient == sender.id &&
        !messenger_.get_flow_control().is_in_transit(entry->second.send_time, sender.id)) {
      context_.trace_branch("storage_request_repeated");
      send_request(id, entry->second);
    }
  }
}

void StorageClient::begin_shard(ShardId shard) {
  shard_write_ = std::make_shared<ShardWrite>(ShardWrite{.shard = {.shard = shard}});
}

void StorageClient::append_piece(SharedBytes piece) {
  if (piece.size() < PieceIndex::min_piece_size) {
    return append_to_section(std::move(piece));
  }
  ShardWrite& write = *shard_write_;
  const PieceHash hash = hash_piece(piece.get_view());
  write.large_pieces.emplace_back(hash, write.shard.extents.size());
  write.has_open_section = false;
  if (const std::optional<FileExtent> extent =
          piece_index_.find_extent(write.shard.shard, hash, piece.size())) {
    context_.trace_branch("stored_piece_reused");
    write.shard.extents.push_back(*extent);
  } else {
    append_to_section(std::move(piece));
    write.has_open_section = false;
  }
}

void StorageClient::append_to_section(SharedBytes piece) {
  auto& sections = std::get<SectionWrite>(open_request_.operation).sections;
  if (!std::exchange(shard_write_->has_open_section, true) || sections.empty()) {
    sections.push_back({.shard = shard_write_->shard.shard});
    open_request_.targets.push_back({.write = shard_write_, .index = shard_write_->shard.extents.size()});
    shard_write_->shard.extents.emplace_back();
    ++shard_write_->pending_count;
  }
  open_request_.byte_count += piece.size();
  sections.back().pieces.push_back(std::move(piece));
  submit_sections();
}

void StorageClient::end_shard() {
  shard_write_->is_ended = true;
  complete_shard(*std::exchange(shard_write_, nullptr));
}

void StorageClient::complete_shard(ShardWrite& write) {
  if (write.is_ended && write.pending_count == 0) {
    PieceIndex::Extents& pieces = unconfirmed_pieces_[write.shard.shard] = {};
    for (const auto& [hash, extent_index] : write.large_pieces) {
      pieces.emplace(hash, write.shard.extents[extent_index]);
    }
    written_shards_.push_back({.shard = write.shard.shard, .extents = merge_extents(write.shard.extents)});
    context_.wake_at(context_.get_time());
  }
}

void StorageClient::confirm_shard(ShardId shard) {
  if (auto entry = unconfirmed_pieces_.extract(shard)) {
    piece_index_.add_shard(shard, std::move(entry.mapped()));
  }
}

void StorageClient::sync_shards() {
  needs_sync_ = true;
  submit_sections();
}

void StorageClient::submit_sections() {
  if (open_request_.byte_count >= piece_bytes) {
    if (!acquire_permit()) {
      return;
    }
    has_unsynced_local_sections_ |= writer_ == context_.get_self();
    submit_open_request(writer_, false);
  }
  if (!std::exchange(needs_sync_, false)) {
    return;
  }
  const NodeId segment_writer = find_segment_writer(context_);
  submit_open_request(segment_writer == NodeId::none ? writer_ : segment_writer, true);
  if (std::exchange(has_unsynced_local_sections_, false)) {
    server_.request_sync();
  }
  release_permit();
}

void StorageClient::submit_open_request(NodeId recipient, bool is_last) {
  auto& write = std::get<SectionWrite>(open_request_.operation);
  write.snapshot = snapshot_;
  write.is_last = is_last;
  open_request_.recipient = recipient;
  pending_section_bytes_ += open_request_.byte_count;
  submit_request(std::exchange(open_request_, {}));
}

bool StorageClient::acquire_permit() {
  if (writer_ == context_.get_self() || (permit_issuer_ == writer_ && writer_ != NodeId::none)) {
    return true;
  }
  release_permit();
  if (!std::exchange(is_permit_requested_, true)) {
    context_.trace_branch("storage_permit_requested");
    submit_request({.recipient = writer_, .operation = PermitChange{.snapshot = snapshot_}});
  }
  return false;
}

void StorageClient::release_permit() {
  if (const NodeId issuer = std::exchange(permit_issuer_, NodeId::none);
      context_.get_view().find_member(issuer) != nullptr) {
    submit_request(
        {.recipient = issuer, .operation = PermitChange{.snapshot = snapshot_, .is_release = true}});
  }
}

bool StorageClient::is_congested() const {
  if (writer_ == context_.get_self()) {
    return server_.has_queued_local_write();
  }
  return open_request_.byte_count >= piece_bytes || pending_section_bytes_ >= max_pending_section_bytes ||
         (permit_issuer_ != NodeId::none && !messenger_.get_flow_control().has_capacity(permit_issuer_));
}

void StorageClient::write_manifest(SnapshotManifest manifest) {
  submit_request({.recipient = writer_, .operation = ManifestWrite{std::move(manifest)}});
}

std::uint64_t StorageClient::append_records(std::vector<ClientLogRecord> records) {
  appended_count_ += records.size();
  std::ranges::move(records, std::back_inserter(queued_records_));
  submit_records();
  return appended_count_;
}

void StorageClient::submit_records() {
  const bool is_local = writer_ == context_.get_self();
  while (!queued_records_.empty() && (is_local || log_batches_.size() < max_log_batch_count)) {
    std::vector<ClientLogRecord> records;
    std::size_t byte_count = 0;
    for (; !queued_records_.empty() && (is_local || byte_count < piece_bytes); queued_records_.pop_front()) {
      byte_count += queued_records_.front().get_size();
      records.push_back(std::move(queued_records_.front()));
    }
    log_batches_.push_back({.id = next_id_, .record_count = records.size()});
    submit_request({.recipient = writer_, .operation = LogWrite{std::move(records)}});
  }
}

void StorageClient::begin_load(ShardId shard) {
  drop_requests<ShardRead>();
  request_events(load_.emplace(Load{.id = next_id_, .shard = shard, .reader = writer_}));
}

// Most shards fit into the first reply.
void StorageClient::request_events(Load& load) {
  while (load.request_count < (load.taken_count == 0 ? 1 : load.taken_count + max_read_ahead_count)) {
    submit_request(
        {.recipient = load.reader,
         .operation = ShardRead{.load_id = load.id, .shard = load.shard, .index = load.request_count++}});
  }
}

std::optional<LoadEvent> StorageClient::take_load_event() {
  if (!load_) {
    return std::nullopt;
  }
  Load& load = *load_;
  if (load.events.empty() && load.replies.contains(load.taken_count)) {
    std::ranges::move(load.replies.extract(load.taken_count++).mapped(), std::back_inserter(load.events));
    if (!load.events.empty() && !load.events.back().is_last()) {
      request_events(load);
    }
  }
  if (load.events.empty() && load.reader != writer_ &&
      context_.get_view().find_member(load.reader) == nullptr) {
    load.events.push_back({.kind = LoadEvent::Kind::interrupted});
  }
  if (load.events.empty()) {
    return std::nullopt;
  }
  LoadEvent event = std::move(load.events.front());
  load.events.pop_front();
  if (event.is_last()) {
    drop_requests<ShardRead>();
    load_.reset();
  }
  return event;
}

}  // namespace lifeline::detail
