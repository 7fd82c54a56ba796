#include "succession/model_host.hpp"

#include <fmt/format.h>

#include "os/system.hpp"
#include "runtime/node_process.hpp"
#include "succession/model_session.hpp"

namespace lifeline::detail::succession {

ModelHost::ModelHost(World& world, NodeSettings settings, Duration construction_duration)
    : NodeHost(std::move(settings), "program"),
      world_(&world),
      process_(&world.scheduler->get_current_process()),
      address_(fmt::format("10.0.0.{}:{}", process_->machine_index, 7000 + process_->index)),
      construction_duration_(construction_duration) {
  world.processes[address_] = process_;
  if (get_settings().has_shared_directory()) {
    world.seed_address = address_;
  }
}

void ModelHost::run_process() {
  run_node_process(*this);
  if (process_->is_dead) {
    return;
  }
  if (error_ && !process_->has_seen_error) {
    world_->checker->report_violation("unjustified exit", *error_);
  } else if (printed_result_ && !error_ && get_settings().has_shared_directory()) {
    world_->checker->on_reported_result(*printed_result_, has_stored_result_);
  }
}

std::unique_ptr<Session> ModelHost::open_session(SessionOptions options) {
  return std::make_unique<ModelSession>(*this, std::move(options));
}

void ModelHost::start_search_construction(BytesView /*problem*/, std::uint32_t /*run_number*/) {
  construction_end_time_ = construction_end_time_.value_or(get_monotonic_time() + construction_duration_);
}

SearchState ModelHost::get_search_state() const {
  if (!construction_end_time_) {
    return SearchState::absent;
  }
  return get_monotonic_time() < construction_end_time_ ? SearchState::in_construction
                                                       : SearchState::constructed;
}

void ModelHost::wait_for_event(Time deadline) {
  world_->scheduler->block_thread(deadline, {});
}

ExitCode ModelHost::print_result(const ResultDocument& document) {
  printed_result_ = document;
  return document.get_exit_code();
}

void ModelHost::write_event(std::string_view name, std::string_view detail,
                            std::optional<NodeStatistics> /*statistics*/) {
  world_->trace_event(fmt::format("{} {}", name, detail));
  has_stored_result_ |= name == "storing_result";
  if (name == "error") {
    error_ = detail;
  }
}

}  // namespace lifeline::detail::succession
