lifeline_add_layer(tasks SOURCES deferred_flusher.cpp progress_parts.cpp task_machine.cpp task_service.cpp solution_log.cpp solution_service.cpp DEPENDS lifeline_objects)
