lifeline_add_layer(schedule SOURCES schedule.cpp schedule_expander.cpp DEPENDS lifeline_wire)
