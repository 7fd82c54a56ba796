if(NOT LIFELINE_GIT_URL)
  find_package(lifeline 0.1 REQUIRED)
endif()

add_library(search OBJECT ${N_QUEENS_SOURCE})
target_link_libraries(search PUBLIC lifeline::lifeline)

foreach(name n_queens_portable n_queens_static)
  add_executable(${name})
  target_link_libraries(${name} PRIVATE search)
  lifeline_link_portable(${name})
endforeach()
target_link_options(n_queens_static PRIVATE -static)
