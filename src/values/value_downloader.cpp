#include "values/value_downloader.hpp"

#include <algorithm>
#include <utility>

#include "membership/messenger.hpp"

namespace lifeline::detail {
namespace {

// A joiner does not know the lease yet, so these do not depend on it.
constexpr Duration probe_interval = std::chrono::milliseconds(200);
constexpr Duration min_source_timeout = std::chrono::seconds(1);
constexpr Duration max_source_timeout = std::chrono::seconds(16);

}  // namespace

Time ValueDownloader::poll_download(const Value& value, const std::vector<Address>& sources) {
  if (value.is_complete() || sources.empty()) {
    return never;
  }
  const ValueBuffer& buffer = *value.get_buffer();
  std::erase_if(downloads_, [](const auto& entry) { return entry.second.buffer.expired(); });
  const auto [entry, is_new] = downloads_.try_emplace(buffer.get_id());
  Download& download = entry->second;
  if (is_new) {
    download = {.buffer = value.get_buffer(), .nonce = ++last_nonce_, .source_timeout = min_source_timeout};
  }
  const Time now = environment_.get_time();
  if (now >= download.probe_time) {
    download.refusal_count = 0;
  }
  const bool is_source_outdated =
      !download.is_source_ahead && std::ranges::count(sources, download.source) == 0;
  // After every source has refused, the next pass waits for the probe interval.
  if ((now >= download.source_deadline || is_source_outdated) && download.refusal_count < sources.size()) {
    replace_source(download, sources);
  } else if (now >= download.probe_time || download.unsent_receipt) {
    send_request(download, buffer, !download.unsent_receipt);
  }
  return download.probe_time;
}

void ValueDownloader::replace_source(Download& download, const std::vector<Address>& sources) {
  const auto previous = std::ranges::find(sources, download.source);
  const Address& source =
      previous == sources.end() || previous + 1 == sources.end() ? sources.front() : previous[1];
  if (download.is_source_ahead && source != download.source) {
    // The link may deliver less than a piece per timeout, and each replacement repeats a window of pieces.
    environment_.trace_branch("value_source_replaced");
    download.source_timeout = std::min(2 * download.source_timeout, max_source_timeout);
  }
  download.source = source;
  download.source_deadline = environment_.get_time() + min_source_timeout;
  download.is_source_ahead = false;
  download.unsent_receipt.reset();
  send_request(download, *download.buffer.lock(), true);
}

void ValueDownloader::confirm_source(Download& download) {
  download.is_source_ahead = true;
  download.source_deadline = environment_.get_time() + download.source_timeout;
}

void ValueDownloader::send_request(Download& download, const ValueBuffer& buffer, bool is_probe) {
  const StreamReceipt receipt =
      std::exchange(download.unsent_receipt, {}).value_or(StreamReceipt{.received = buffer.count_pieces()});
  send_message(
      environment_, download.source, {},
      ValueRequest{
          .id = buffer.get_id(), .download_nonce = download.nonce, .receipt = receipt, .is_probe = is_probe});
  download.probe_time = environment_.get_time() + probe_interval;
}

void ValueDownloader::on_pieces(const Address& source, ValuePieces message) {
  const auto entry = downloads_.find(message.id);
  const std::shared_ptr<ValueBuffer> buffer =
      entry == downloads_.end() ? nullptr : entry->second.buffer.lock();
  if (!buffer) {
    return;
  }
  Download& download = entry->second;
  // A replaced source's pieces are still used, but not acknowledged, so its window closes.
  const StreamReceipt receipt =
      receive_items(message.position, message.pieces, buffer->count_pieces(), [&](BytesView piece) {
        buffer->write_pieces(buffer->get_prefix().size(), piece);
        progress_time_ = environment_.get_time();
      });
  if (source == download.source) {
    confirm_source(download);
    download.unsent_receipt = receipt;
  }
  if (buffer->is_complete()) {
    send_request(download, *buffer, false);
    downloads_.erase(entry);
  }
}

void ValueDownloader::on_status(const Address& source, const ValueStatus& status) {
  const auto entry = downloads_.find(status.id);
  if (entry == downloads_.end() || entry->second.source != source) {
    return;
  }
  // Two nodes that wait for each other are never both ahead, so one of them moves on.
  if (const auto buffer = entry->second.buffer.lock();
      buffer && status.piece_count > buffer->count_pieces()) {
    confirm_source(entry->second);
  }
}

void ValueDownloader::on_connection_refused(const Address& address) {
  for (auto& [id, download] : downloads_) {
    if (download.source == address) {
      download.source_deadline = {};
      download.is_source_ahead = false;
      ++download.refusal_count;
    }
  }
}

}  // namespace lifeline::detail
