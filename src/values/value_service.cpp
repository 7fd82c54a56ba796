#include "values/value_service.hpp"

#include <algorithm>

namespace lifeline::detail {
namespace {

constexpr std::size_t min_window_piece_count = 4;
constexpr std::size_t max_window_piece_count = 64;
/// The uploads of a node share this many pieces, which bounds its send queues during a burst of joins.
constexpr std::size_t total_window_piece_count = 1024;

}  // namespace

void ValueService::on_request(const Address& source, const ValueRequest& request) {
  const UploadKey key(source, request.download_nonce);
  Upload& upload =
      uploads_.try_emplace(key, Upload{.id = request.id, .window = SendWindow(request.receipt.received)})
          .first->second;
  upload.window.record_receipt(context_, request.receipt);
  // After a gap, no earlier piece is in transit.
  for (; upload.flow_sequences.size() > upload.window.get_sent() - upload.window.get_acknowledged();
       upload.flow_sequences.pop_front()) {
    messenger_.get_flow_control().record_receipt(source, upload.flow_sequences.front());
  }
  upload.expiry_time = context_.get_time() + (2 * context_.get_settings().lease);
  if (request.is_probe) {
    const std::shared_ptr<ValueBuffer> buffer = values_.store->find_buffer(request.id);
    messenger_.reply(Sender{.address = source},
                     ValueStatus{.id = request.id, .piece_count = buffer ? buffer->count_pieces() : 0});
  }
}

void ValueService::remove_expired_uploads() {
  for (auto entry = uploads_.begin(); entry != uploads_.end();) {
    if (!context_.is_due(entry->second.expiry_time)) {
      ++entry;
      continue;
    }
    const Address recipient = entry->first.first;
    entry = uploads_.erase(entry);
    if (const auto other = uploads_.lower_bound({recipient, 0});
        other == uploads_.end() || other->first.first != recipient) {
      messenger_.get_flow_control().close_link(recipient);
    }
  }
}

void ValueService::poll() {
  remove_expired_uploads();
  const auto is_in_transit = [](const auto& entry) {
    return entry.second.window.get_acknowledged() * value_piece_size < entry.second.id.size;
  };
  const std::size_t active_count = std::max<std::size_t>(std::ranges::count_if(uploads_, is_in_transit), 1);
  const std::size_t window_piece_count =
      std::clamp(total_window_piece_count / active_count, min_window_piece_count, max_window_piece_count);
  for (auto& [key, upload] : uploads_) {
    const std::shared_ptr<ValueBuffer> buffer = values_.store->find_buffer(upload.id);
    if (!buffer) {
      continue;
    }
    const SendWindow& window = upload.window;
    while (window.get_sent() <
           std::min(buffer->count_pieces(), window.get_acknowledged() + window_piece_count)) {
      send_pieces(key.first, upload,
                  {buffer->get_prefix().substr(window.get_sent() * value_piece_size, value_piece_size)});
    }
    if (window.is_probe_due(context_, messenger_.get_flow_control(), NodeId::none, key.first)) {
      send_pieces(key.first, upload, {});
    }
  }
}

void ValueService::send_pieces(const Address& recipient, Upload& upload, std::vector<BytesView> pieces) {
  const StreamPosition position = upload.window.record_send(context_, pieces.size());
  const bool is_probe = pieces.empty();
  const std::uint64_t sequence =
      messenger_.reply(Sender{.address = recipient},
                       ValuePieces{.id = upload.id, .position = position, .pieces = std::move(pieces)});
  if (!is_probe) {
    upload.flow_sequences.push_back(sequence);
  }
}

bool ValueService::is_uploading() const {
  return std::ranges::any_of(std::views::values(uploads_), [this](const Upload& upload) {
    const std::shared_ptr<ValueBuffer> buffer = values_.store->find_buffer(upload.id);
    return buffer && upload.window.get_acknowledged() < buffer->count_pieces();
  });
}

std::optional<SharedBytes> ValueService::poll_download(const Value& value,
                                                       const std::vector<NodeId>& sources) {
  if (!value.is_complete()) {
    std::vector<Address> addresses;
    for (const NodeId node : sources) {
      const Member* member = context_.get_view().find_member(node);
      if (member != nullptr && node != context_.get_self() &&
          std::ranges::count(addresses, member->process.address) == 0) {
        addresses.push_back(member->process.address);
      }
    }
    context_.wake_at(values_.downloader.poll_download(value, addresses));
  }
  return value.find_bytes();
}

std::optional<SharedBytes> ValueService::poll_committed_value(const Value& value, Audience audience) {
  if (value.is_complete()) {
    return value.find_bytes();
  }
  const Duration silence_limit = context_.get_settings().get_heartbeat_interval();
  const auto is_silent = [&](NodeId node) { return detector_.get_silence(node) >= silence_limit; };
  if (audience == Audience::all_members && tree_parent_ != NodeId::none && !is_silent(tree_parent_)) {
    return poll_download(value, {tree_parent_});
  }
  // A voter has computed the value. After the end of the run, a neighbor may be the last one that has it.
  const View& view = context_.get_view();
  std::vector<NodeId> sources = view.find_shard(root_shard)->replicas;
  sources.insert(sources.end(), view.voters.begin(), view.voters.end());
  std::ranges::copy(detector_.get_watched_nodes(), std::back_inserter(sources));
  std::erase_if(sources, is_silent);
  return poll_download(value, sources);
}

}  // namespace lifeline::detail
