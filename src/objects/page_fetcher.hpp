#pragma once

#include <map>

#include "membership/messenger.hpp"
#include "object_store/routing_table.hpp"
#include "objects/gateway.hpp"
#include "objects/request_load.hpp"
#include "objects/table_messages.hpp"

namespace lifeline::detail {

/// Fills the node's PageCache on demand: an entry that a task had to read from another node brings the page
/// around it. Nothing is repeated, since a later read asks again (journal/table-reads.md).
class PageFetcher {
 public:
  PageFetcher(MemberContext& context, Messenger& messenger, const RoutingTable& routes,
              const RequestLoad& load, ObjectGateway& gateway);

  void on_view();
  void poll();

  /// A task's `read` has got an entry of `entry_size` bytes from `replica`, or from the primary if that is
  /// `none`.
  void on_remote_hit(const Call& call, std::size_t entry_size, NodeId replica);

 private:
  /// What the tasks have spent on remote reads of one table, since the latest `destroy` of any.
  struct Demand {
    std::pair<Time, ShardId> last_reply;  ///< The hits of one reply count once.
    std::uint64_t spent_bytes = 0;        ///< Their cost, as the size of the pages that cost as much.
    std::uint64_t refetch_credit_bytes = 0;
    std::uint64_t estimated_table_bytes = 0;  ///< 0 until the first page.
  };

  /// Returns whether the reads so far justify the transfer of a page, which replaces `cached_page` if there
  /// is one.
  bool charge_fetch(Demand& demand, const TablePage* cached_page) const;
  NodeId choose_replica(const Route& route, NodeId answering_replica);
  void on_page_reply(const Sender& sender, const PageReply& reply);
  /// Updates `max_bytes_` on the executor.
  void start_memory_check();

  MemberContext& context_;
  Messenger& messenger_;
  const RoutingTable& routes_;
  const RequestLoad& load_;
  ObjectGateway& gateway_;
  PageCache& cache_;
  std::uint64_t phase_index_ = 0;
  TableGenerations generations_;
  std::map<TableId, Demand> demands_;
  std::map<ShardId, Time> request_deadlines_;  ///< A shard has one request at most.
  /// Until the first check, the cache keeps what it has from an earlier membership.
  std::shared_ptr<std::atomic<std::uint64_t>> max_bytes_ =
      std::make_shared<std::atomic<std::uint64_t>>(cache_.get_byte_count());
  Time memory_check_time_{};
  Time reclamation_time_{};
};

}  // namespace lifeline::detail
