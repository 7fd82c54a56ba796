lifeline_add_program(flow-shop NO_INSTALL SOURCES flow_shop.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(flow-shop-priority-queue NO_INSTALL SOURCES priority_queue.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(bound-age NO_INSTALL SOURCES bound_age.cpp DEPENDS lifeline::lifeline)
