lifeline_add_layer(wire SOURCES hash.cpp invariant.cpp user_code.cpp DEPENDS fmt::fmt-header-only external_xxhash)
