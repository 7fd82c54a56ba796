#pragma once

#include <deque>
#include <functional>
#include <set>

#include "membership/pool_requester.hpp"
#include "objects/bound_spreader.hpp"
#include "objects/call_router.hpp"
#include "objects/constant_cache.hpp"
#include "objects/hedged_reader.hpp"
#include "objects/home_service.hpp"
#include "objects/proposal_filter.hpp"
#include "objects/read_batcher.hpp"
#include "objects/replica_watcher.hpp"
#include "objects/request_load.hpp"
#include "objects/table_server.hpp"
#include "objects/update_forwarder.hpp"

namespace lifeline::detail {

/// The object layer of one member: it sends its workers' calls to their homes, is the home of some shards,
/// and keeps external clients informed of the routes.
class ObjectService final : private RequestSender {
 public:
  ObjectService(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                Replication& replication, ValueService& values, ObjectGateway& gateway,
                ClientLog& client_log);

  /// Releases the workers that wait for a call. They must have been rolled back.
  ~ObjectService() override;
  ObjectService(const ObjectService&) = delete;
  ObjectService& operator=(const ObjectService&) = delete;

  /// Must precede the workers' begin_phase().
  void on_view(const TreePosition& tree);

  /// Returns false unless `message` is one of an external client.
  bool on_client_message(const Address& source, BytesView message);
  void on_connection_lost(const Address& address);

  /// Adds what this layer needs from the coordinator to `report`. ReadBatcher describes `has_other_work`.
  void poll(Report& report, const std::function<bool()>& has_other_work);

  /// Replaces poll() once the run has ended. `is_result_stored`: the job directory has this run's outcome.
  void release_last_replies(bool is_result_stored);

  /// R38: while the workers run chunks that another node may repeat without a rollback of this one, their
  /// provisional updates stay here. The calls behind one wait too, which keeps their order.
  void set_speculating(bool is_speculating) { is_speculating_ = is_speculating; }

  /// Returns the routes. If the pool does not exist, they are empty, and the next report requests it.
  const RoutingTable& request_routes();

  /// Whether a deferred update has failed at this home, still may, or has yet to reach its home, so that the
  /// phase must not complete.
  [[nodiscard]] bool blocks_completion() const {
    return failure_.has_value() || home_.is_applying_earlier_terms() || home_.has_abandoned_marks() ||
           !forwarder_.is_idle();
  }

  [[nodiscard]] ObjectGateway& get_gateway() const { return gateway_; }
  [[nodiscard]] ProposalFilter& get_proposal_filter() { return proposal_filter_; }
  [[nodiscard]] const HomeService& get_home() const { return home_; }
  [[nodiscard]] HomeService& get_home() { return home_; }

 private:
  void send_request(const Route& route, const ObjectRequest& request) override;
  void on_stall(const Route& route) override;
  void on_entry_read(const Call& call, std::size_t entry_size) override;
  void on_request(const Sender& sender, ObjectRequest request);
  void on_reply(const Sender& sender, ObjectReply reply);
  void on_term_query(const Sender& sender, const TermQuery& query);
  void on_term_confirmation(const Sender& sender, const TermConfirmation& confirmation);
  /// Returns whether it has submitted a call.
  bool process_calls();
  void begin_generation(std::uint64_t phase_index);
  void submit_call(CallPointer call);
  void poll_destructions(Report& report);
  void send_routes(const Address& client, const std::vector<NodeId>& requested_homes = {},
                   bool includes_table = true);
  bool is_pool_request_due();
  [[nodiscard]] bool can_be_home(NodeId node) const;

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  ObjectGateway& gateway_;
  CallRouter router_;
  RequestLoad load_{context_, router_};
  PageFetcher pages_{context_, messenger_, router_.get_routes(), load_, gateway_};
  HedgedReader hedged_reader_{context_, messenger_, router_, load_, pages_};
  ReplicaWatcher replica_watcher_{context_, detector_, router_.get_routes()};
  ReadBatcher read_batcher_{context_,
                            [this](CallPointer call) { hedged_reader_.submit_call(std::move(call)); }};
  BoundSpreader bounds_;
  ProposalFilter proposal_filter_{context_, bounds_};
  ConstantCache constants_;
  HomeService home_;
  UpdateForwarder forwarder_;
  TableServer table_server_;
  PoolRequester pool_requester_{context_};
  std::optional<std::uint64_t> phase_index_;
  std::deque<CallPointer> calls_;          ///< Bounded by the workers' CallWindow.
  std::deque<ObjectReply> replies_;        ///< Bounded by the batches that the router has sent.
  std::vector<CallPointer> destructions_;  ///< Of tables. They wait for a view (R281).
  bool is_speculating_ = false;
  PollBudget call_budget_;
  PollBudget reply_budget_;
  std::set<Address> clients_;
  bool needs_pool_ = false;
  std::set<NodeId> requested_homes_;
  std::optional<std::string> failure_;
};

}  // namespace lifeline::detail
