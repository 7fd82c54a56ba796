lifeline_add_program(reference-traffic NO_INSTALL SOURCES reference_traffic.cpp DEPENDS uts_problem lifeline::lifeline)
lifeline_add_program(bound-echo NO_INSTALL SOURCES bound_echo.cpp DEPENDS uts_problem lifeline::lifeline)
