#pragma once

#include "runtime/run_watch.hpp"
#include "succession/model_host.hpp"
#include "succession/model_worker.hpp"

namespace lifeline::detail::succession {

/// Like RunSession, with the same RunWatch and DiskSnapshotStore, but with a ModelRun in place of the node
/// and its network.
class ModelSession final : public Session {
 public:
  ModelSession(ModelHost& host, SessionOptions options);

  bool wait_for_search(const JobDefinition& job, const RestoredState& state,
                       const std::function<bool()>& is_superseded) override;
  void found_run(JobDefinition job, RestoredState state) override;
  SessionEnd run_node() override;
  void close_session() override;
  ResultExchange& get_result_exchange() override { return result_exchange_; }
  [[nodiscard]] const Address& get_address() const override { return host_->get_address(); }

 private:
  using Verdict = std::optional<SessionEnd::Reason>;

  void wait_for_step();
  void enter_run(std::shared_ptr<ModelRun> run);
  Verdict poll_member(ModelMember& member);
  void poll_joiner();
  void probe_contact(const Address& address);
  void probe_seed(const Address& address);
  [[nodiscard]] std::shared_ptr<ModelRun> find_answering_run(const Address& address) const;
  Verdict poll_directory();
  void announce_run();
  Verdict poll_announcements();
  [[nodiscard]] bool is_responsive(const ModelMember& member) const;
  [[nodiscard]] bool has_quorum(const ModelRun& run) const;
  [[nodiscard]] RunMembership get_membership() const;
  void store_result();

  ModelHost* host_;
  World* world_;
  SessionOptions options_;
  // Both are present if the process has the shared job directory.
  std::optional<DiskSnapshotStore> store_;
  std::optional<RunWatch> watch_;
  ResultExchange result_exchange_;
  std::vector<Address> contacts_;
  ContactStatus contact_status_;
  std::shared_ptr<ModelRun> run_;
  std::optional<ModelWorker> worker_;
  NodeId id_ = NodeId::none;  ///< The latest one.
  RunSummary successor_summary_;
  bool must_store_result_ = false;
};

}  // namespace lifeline::detail::succession
