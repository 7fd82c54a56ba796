lifeline_add_layer(tasks SOURCES deferred_flusher.cpp format_1.cpp partial_result.cpp pending_checkpoint.cpp phase_values.cpp progress_parts.cpp
  record_keeper.cpp round_finisher.cpp shard_drainer.cpp
  task_capture.cpp task_machine.cpp task_service.cpp solution_layout.cpp solution_log.cpp solution_service.cpp speculation.cpp DEPENDS lifeline_object_access)
