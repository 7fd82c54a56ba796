#pragma once

#include "os/background_thread.hpp"
#include "runtime/node_host.hpp"
#include "succession/model_run.hpp"

namespace lifeline::detail::succession {

struct DiskThreads {
  BackgroundThread directory_thread;
  BackgroundThread lock_thread;
  BackgroundThread snapshot_thread;
  BackgroundThread log_thread;
};

/// A node process without a program or a network.
class ModelHost final : public NodeHost {
 public:
  ModelHost(World& world, NodeSettings settings, Duration construction_duration);

  /// Runs the real life cycle of a node on the calling thread.
  void run_process();

  World& get_world() { return *world_; }
  DiskThreads& get_threads() { return threads_; }
  [[nodiscard]] const SimulatedProcess& get_process() const { return *process_; }
  [[nodiscard]] const Address& get_address() const { return address_; }

  std::unique_ptr<Session> open_session(SessionOptions options) override;
  void stop_workers() override {}
  void map_input_files(const std::vector<MappedFileInfo>& /*files*/) override {}
  void start_search_construction(BytesView problem, std::uint32_t run_number) override;
  [[nodiscard]] SearchState get_search_state() const override;
  [[nodiscard]] std::string get_solution_path(BytesView /*problem*/) const override { return {}; }
  /// A dead process must return.
  [[nodiscard]] bool has_notice() const override { return process_->is_dead; }
  [[nodiscard]] bool is_interrupted() const override { return false; }
  void wait_for_event(Time deadline) override;
  void write_diagnostic(std::string_view /*message*/) override {}
  ExitCode print_result(const ResultDocument& document) override;

 private:
  void write_event(std::string_view name, std::string_view detail,
                   std::optional<NodeStatistics> statistics) override;

  World* world_;
  SimulatedProcess* process_;
  Address address_;
  Duration construction_duration_;
  std::optional<Time> construction_end_time_;
  std::optional<ResultDocument> printed_result_;
  std::optional<std::string> error_;
  bool has_stored_result_ = false;
  DiskThreads threads_;
};

}  // namespace lifeline::detail::succession
