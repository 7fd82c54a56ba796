# lifeline_add_fuzzer(NAME DEPENDS targets...) builds NAME.cpp. The preset `fuzz` links it with libFuzzer and runs
# it as a bounded, seeded test. Other builds only compile it.
function(lifeline_add_fuzzer name)
  cmake_parse_arguments(FUZZER "" "" "DEPENDS" ${ARGN})
  if(LIFELINE_SANITIZERS MATCHES "fuzzer")
    add_executable(${name} ${name}.cpp)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=300000 -max_total_time=20)
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  else()
    add_library(${name} OBJECT ${name}.cpp)
  endif()
  target_link_libraries(${name} PRIVATE ${FUZZER_DEPENDS})
  lifeline_set_warnings(${name})
  add_dependencies(fuzzers ${name})
endfunction()

add_custom_target(fuzzers)
lifeline_add_fuzzer(wire_fuzzer DEPENDS lifeline_transport)
