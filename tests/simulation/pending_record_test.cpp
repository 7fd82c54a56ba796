// Rule R109: at the start of a phase of a large job, only the best proposal needs to reach a record's home.
#include <set>

#include "membership/message_relay.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class PendingRecords : public Scenario {
 protected:
  static constexpr std::uint32_t node_count = 16;

  /// Returns early in a phase of 2 s. All nodes then have tasks, and `proposers` hold their proposals back.
  PendingRecords() {
    get_settings().job.max_direct_reporter_count = 1;
    get_settings().network.minimum_delay = 2ms;
    get_settings().workload.uses_objects = true;
    get_settings().workload.phase_task_counts.assign(4, 2000 * node_count * ProcessSpec().worker_count);
    start_nodes(node_count);
    const std::uint64_t phase_index = get_view().phase.index;
    wait_until([&] { return get_view().phase.index > phase_index; });
    get_cluster().run_for(30ms);
    const std::vector<NodeId>& slots = get_view().slots;
    root = &get_cluster().get_process(slots.front());
    proposers = get_processes({slots.begin() + (node_count / 2), slots.end()});
    std::ignore = record.get_cached_bound(root->get_objects());
  }

  void propose_value(Process* process, std::int64_t value) { record.propose(process->get_objects(), value); }

  std::optional<std::int64_t> read_value(Process& process) {
    const CallPointer call = make_call({.address = make_named_address("best")}, 0, Opcode::read, {});
    process.get_objects().get_access().start_call(call, false);
    wait_until([&] { return call->is_done != 0; });
    return decode<ModelRecord>(call->result).value;
  }

  /// The set grows by the proposers that send a request or a deferred update about the record.
  std::shared_ptr<std::set<NodeId>> record_senders() {
    auto senders = std::make_shared<std::set<NodeId>>();
    get_cluster().get_network().add_interceptor([senders, root_id = root->get_id()](const Packet& packet) {
      for (const RelayedMessage& message :
           read_message<RelayBundle>(packet).value_or(RelayBundle{}).messages) {
        if (message.origin != root_id && message.type != MessageType::object_reply &&
            join_splices(message.body).get_view().find(encode(make_named_address("best").id_high)) !=
                BytesView::npos) {
          senders->insert(message.origin);
        }
      }
    });
    return senders;
  }

  const GlobalRef<ModelRecord> record{"best"};
  Process* root = nullptr;
  ProcessList proposers;
};

TEST_P(PendingRecords, WorseProposalsAreNotSentToTheHome) {
  const std::shared_ptr<std::set<NodeId>> senders = record_senders();
  std::int64_t value = 0;
  for (Process* process : proposers) {
    propose_value(process, ++value);
  }
  get_cluster().run_for(1s);
  senders->erase(proposers.back()->get_id());
  EXPECT_EQ(senders->size(), 0U);
  EXPECT_EQ(record.get_cached_bound(proposers.front()->get_objects()), value);
  EXPECT_EQ(read_value(*root), value);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PendingRecords, R109EqualValuesDoNotSupersedeEachOther) {
  for (Process* process : proposers) {
    propose_value(process, 7);
  }
  get_cluster().run_for(1s);
  EXPECT_EQ(record.get_cached_bound(root->get_objects()), 7);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PendingRecords, R109UncommittedValueSupersedesNothing) {
  Process* const best_proposer = proposers.back();
  block_packets(
      [source = best_proposer->get_endpoint()](const Packet& packet) {
        return packet.source == source && packet.get_type() == MessageType::append;
      },
      1s);
  propose_value(best_proposer, 9);
  propose_value(proposers.front(), 7);
  get_cluster().run_for(60ms);
  get_faults().crash_processes({best_proposer}, CloseMode::reset);
  get_cluster().run_for(1s);
  EXPECT_EQ(read_value(*root), 7);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PendingRecords, R109AnnouncedValueSurvivesTheCrashOfItsProposer) {
  propose_value(proposers.back(), 9);
  propose_value(proposers.front(), 7);
  get_cluster().run_for(60ms);
  get_faults().crash_processes({proposers.back()}, CloseMode::reset);
  get_cluster().run_for(1s);
  EXPECT_EQ(read_value(*root), 9);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(PendingRecords, ReadFollowsTheSupersededProposalOfItsNode) {
  // The better value is announced along the tree, but cannot reach the home before the read.
  block_packets(
      [source = proposers.back()->get_endpoint()](const Packet& packet) {
        return packet.source == source && (packet.get_type() == MessageType::relay_bundle ||
                                           packet.get_type() == MessageType::object_request ||
                                           packet.get_type() == MessageType::channel_data);
      },
      200ms, true);
  propose_value(proposers.back(), 9);
  propose_value(proposers.front(), 7);
  get_cluster().run_for(50ms);
  EXPECT_LT(record.get_cached_bound(root->get_objects()), 7);
  EXPECT_GE(read_value(*proposers.front()), 7);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PendingRecords, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
