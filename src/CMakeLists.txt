# One target per layer, lowest first.
add_subdirectory(wire)
add_subdirectory(transport)
add_subdirectory(schedule)
add_subdirectory(workers)
