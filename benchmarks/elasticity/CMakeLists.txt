lifeline_add_program(reference-traffic NO_INSTALL SOURCES reference_traffic.cpp DEPENDS uts_problem lifeline::lifeline)
