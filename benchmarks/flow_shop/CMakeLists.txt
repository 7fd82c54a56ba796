lifeline_add_program(flow-shop NO_INSTALL SOURCES flow_shop.cpp DEPENDS lifeline::lifeline)
