lifeline_add_layer(wire
  SOURCES error_text.cpp executor.cpp floating_point_environment.cpp forked_descriptors.cpp hash.cpp invariant.cpp
          message_names.cpp solution_digest.cpp text_file.cpp thread_reserve.cpp user_code.cpp user_code_lock.cpp
  DEPENDS fmt::fmt-header-only external_xxhash)
