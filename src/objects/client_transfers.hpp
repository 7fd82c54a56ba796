#pragma once

#include <deque>
#include <map>

#include "membership/messenger.hpp"
#include "object_store/object_machine.hpp"

namespace lifeline::detail {

/// R143: bounds the large values that are on their way from and to the external clients of one home, whatever
/// the number of clients. A transfer counts for at most a lease, so that a paused client blocks no other.
class ClientTransfers {
 public:
  ClientTransfers(MemberContext& context, Messenger& messenger) : context_(context), messenger_(messenger) {}

  /// Call it at the arrival of each request of a client. Returns true if that only asks for an upload permit.
  bool on_request(const Address& client, const ObjectRequest& request);

  void remove_client(const Address& client);

  /// Grants permits while they and `queued_size`, that of the received requests, fit into `max_size`.
  void grant_permits(std::uint64_t queued_size, std::uint64_t max_size);

  /// Whether a batch for the shard of `machine` must wait, since the replies in transit may fill `max_size`.
  bool must_delay_batch(const Address& client, std::uint32_t shard_index, ObjectMachine& machine,
                        std::uint64_t max_size);

  /// `execution` is the latest operation of `machine`.
  void add_execution(const Address& client, std::uint32_t shard_index, ObjectMachine& machine,
                     ObjectMachine::Result<Execution> execution);

  /// Call it once `execution` has finished. Does nothing if its reply is counted already.
  void count_reply(std::uint32_t shard_index, const ObjectMachine::Result<Execution>& execution);

  /// Forgets the executions, whose machines may be gone.
  void on_view() { executions_.clear(); }

 private:
  struct Transfer {
    Address client;
    std::uint32_t shard_index = 0;
    std::uint64_t request_id = 0;  ///< Of the request for a permit.
    std::uint64_t size = 0;
    Time expiry_time{};
  };

  struct PendingExecution {
    Address client;
    ObjectMachine::Result<Execution> execution;
    Strand::Ticket ticket = 0;
  };

  void send_permit(const Transfer& upload);
  /// Removes the expired ones, and returns the size of the others.
  std::uint64_t sum_transfers(std::deque<Transfer>& transfers);

  MemberContext& context_;
  Messenger& messenger_;
  std::deque<Transfer> waiting_uploads_;
  std::deque<Transfer> permitted_uploads_;
  std::deque<Transfer> replies_;
  std::map<std::uint32_t, PendingExecution> executions_;  ///< By shard index. Their replies are not counted.
};

}  // namespace lifeline::detail
