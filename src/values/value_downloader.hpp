#pragma once

#include <map>
#include <memory>
#include <vector>

#include "values/messages.hpp"
#include "values/value_store.hpp"
#include "wire/environment.hpp"

namespace lifeline::detail {

/// Pulls large values, each from one source at a time. It needs no view, so a joiner uses it too.
///
/// A timeout never requests a piece again: the source's SendWindow repeats pieces only after a gap. A source
/// is replaced when it shows no sign of having further pieces, and its successor continues the same prefix.
class ValueDownloader {
 public:
  ValueDownloader(Environment& environment, std::uint64_t random_seed)
      : environment_(environment), last_nonce_(random_seed) {}

  /// Sends what is due for `value`, and returns the time of the next call. `sources` are tried in turn. A
  /// download pauses when the calls stop.
  Time poll_download(const Value& value, const std::vector<Address>& sources);

  void on_pieces(const Address& source, ValuePieces message);
  void on_status(const Address& source, const ValueStatus& status);
  void on_connection_refused(const Address& address);

  /// The latest time at which any download received a new piece.
  [[nodiscard]] Time get_progress_time() const { return progress_time_; }

 private:
  struct Download {
    std::weak_ptr<ValueBuffer> buffer;
    std::uint64_t nonce = 0;
    Address source;
    Duration source_timeout{};
    Time source_deadline{};
    bool is_source_ahead = false;   ///< It has sent a piece, or reported more pieces than this process has.
    std::size_t refusal_count = 0;  ///< Since the latest probe interval began.
    Time probe_time{};
    std::optional<StreamReceipt> unsent_receipt;
  };

  void replace_source(Download& download, const std::vector<Address>& sources);
  void confirm_source(Download& download);
  void send_request(Download& download, const ValueBuffer& buffer, bool is_probe);

  Environment& environment_;
  std::uint64_t last_nonce_;
  std::map<ValueId, Download> downloads_;
  Time progress_time_{};
};

}  // namespace lifeline::detail
