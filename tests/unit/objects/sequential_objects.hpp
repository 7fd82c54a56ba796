#pragma once

#include <gtest/gtest.h>

#include "lifeline/global_ref.hpp"
#include "object_access/worker_access.hpp"

namespace lifeline {

struct TaskContext {
  detail::WorkerService* service;
  [[nodiscard]] detail::WorkerService* get_service() const { return service; }
  static void exclude_inspection() {}
};

/// The objects of `sequential`, with one context for set-up code and one for a task.
class GlobalRefs : public testing::Test {
 protected:
  GlobalRefs() { end_round(); }
  void end_round() { service->begin_phase({.index = ++phase_index}); }

  std::uint64_t phase_index = 0;
  std::unique_ptr<detail::WorkerService> service = detail::make_sequential_access();
  SetupContext set_up{service.get()};
  TaskContext task{service.get()};
};

}  // namespace lifeline
