#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "objects/table_messages.hpp"
#include "replication/replication.hpp"

namespace lifeline::detail {

class ObjectStore;

/// Answers tasks' reads of committed table entries, on every replica and without waiting for another (R280).
class TableServer {
 public:
  TableServer(MemberContext& context, Messenger& messenger, Replication& replication);

  void on_view();
  void poll();

 private:
  /// The replies that the executor has made.
  struct Outbox {
    std::mutex mutex;
    std::vector<std::function<void(Messenger&)>> senders;
  };

  /// What a primary knows of its backups' commit index.
  struct Announcement {
    LogIndex observed_index = 0;  ///< At the previous check.
    LogIndex sent_index = 0;
    Epoch sent_version = 0;
  };

  void on_entry_request(const Sender& sender, EntryRequest request);
  void on_page_request(const Sender& sender, const PageRequest& request);
  void on_commit_notice(const Sender& sender, const CommitNotice& notice);

  /// Sends `reply` to `sender`, after `fill_reply(reply, store, uncommitted_keys)` has run on the strand
  /// of `shard`. Sends it as it is if this node cannot answer the tasks of `phase_index`.
  template <typename Reply, typename Function>
  void answer_request(const Sender& sender, std::uint64_t phase_index, ShardId shard, const Reply& reply,
                      const Function& fill_reply);

  /// Returns the log entries that may be uncommitted, or nothing if the replica lacks some of them.
  [[nodiscard]] std::optional<std::vector<LogEntry>> list_uncommitted_entries(ShardId shard) const;
  void announce_commits();

  MemberContext& context_;
  Messenger& messenger_;
  Replication& replication_;
  std::shared_ptr<Outbox> outbox_ = std::make_shared<Outbox>();
  std::map<ShardId, LogIndex> noticed_indices_;  ///< From CommitNotice.
  std::map<ShardId, Announcement> announcements_;
  Time announcement_time_{};
};

}  // namespace lifeline::detail
