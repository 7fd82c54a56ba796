#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "membership/failure_detector.hpp"
#include "values/value_downloader.hpp"

namespace lifeline::detail {

/// The part of the layer that outlives a node id.
struct ProcessValues {
  std::shared_ptr<ValueStore> store =
      std::make_shared<ValueStore>();  ///< Shared with the root shard's replica.
  ValueDownloader downloader;
};

/// Who else downloads a value at the same time.
enum class Audience : std::uint8_t {
  one_node,
  all_members,  ///< The pieces are pipelined down the tree, so that a node sends each O(log N) times.
};

/// The `values` layer of one member: it serves the values of its process, and chooses sources for downloads.
class ValueService {
 public:
  ValueService(MemberContext& context, Messenger& messenger, const FailureDetector& detector,
               ProcessValues& values)
      : context_(context), messenger_(messenger), detector_(detector), values_(values) {}

  void on_view(NodeId tree_parent) { tree_parent_ = tree_parent; }
  void on_request(const Address& source, const ValueRequest& request);

  /// Sends the pieces that are due. Call it after the higher layers poll, which may add values.
  void poll();

  [[nodiscard]] ValueStore& get_store() { return *values_.store; }
  [[nodiscard]] Time get_progress_time() const { return values_.downloader.get_progress_time(); }

  /// Downloads `value` from `sources` for as long as every poll calls this. Returns its bytes when complete.
  std::optional<SharedBytes> poll_download(const Value& value, const std::vector<NodeId>& sources);

  /// Like poll_download(), for a value that is committed in the root shard.
  std::optional<SharedBytes> poll_committed_value(const Value& value, Audience audience);

  /// Whether another process is receiving a value that this one has.
  [[nodiscard]] bool is_uploading() const;

 private:
  struct Upload {
    ValueId id;
    SendWindow window;
    std::deque<std::uint64_t> flow_sequences;  ///< Of the last pieces that `window` has sent.
    Time expiry_time{};
  };

  /// The recipient and its download's nonce.
  using UploadKey = std::pair<Address, std::uint64_t>;

  void remove_expired_uploads();
  void send_pieces(const Address& recipient, Upload& upload, std::vector<BytesView> pieces);

  MemberContext& context_;
  Messenger& messenger_;
  const FailureDetector& detector_;
  ProcessValues& values_;
  NodeId tree_parent_ = NodeId::none;
  std::map<UploadKey, Upload> uploads_;  ///< A complete one stays until it expires, to absorb late requests.
};

}  // namespace lifeline::detail
