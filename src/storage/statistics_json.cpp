#include "storage/statistics_json.hpp"

#include "wire/types.hpp"

namespace lifeline::detail {

nlohmann::ordered_json make_statistics_json(const WorkStatistics& work) {
  return {{"task_count", work.task_count},
          {"granted_worker_seconds", to_seconds(Duration(work.granted_worker_ns))},
          {"busy_worker_seconds", to_seconds(Duration(work.busy_worker_ns))},
          {"joining_worker_seconds", to_seconds(Duration(work.joining_worker_ns))},
          {"waiting_worker_seconds", to_seconds(Duration(work.waiting_worker_ns))},
          {"object_wait_worker_seconds", to_seconds(Duration(work.object_wait_worker_ns))},
          {"output_wait_worker_seconds", to_seconds(Duration(work.output_wait_worker_ns))},
          {"publishing_worker_seconds", to_seconds(Duration(work.publishing_worker_ns))},
          {"leaving_worker_seconds", to_seconds(Duration(work.leaving_worker_ns))},
          {"publication_count", work.publication_count},
          {"last_task_unix_time_ns", work.last_task_unix_time_ns}};
}

}  // namespace lifeline::detail
