lifeline_add_layer(wire SOURCES invariant.cpp DEPENDS fmt::fmt-header-only)
