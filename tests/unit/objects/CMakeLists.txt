lifeline_add_test(objects_test
  SOURCES cache_test.cpp call_router_test.cpp global_ref_test.cpp history_checker_test.cpp object_machine_test.cpp
          chosen_homes_test.cpp shard_log_test.cpp large_replies_test.cpp operation_forms_test.cpp record_order_test.cpp
          abandoned_value_test.cpp client_session_test.cpp set_up_steps_test.cpp
          page_cache_test.cpp page_copy_test.cpp type_id_test.cpp witness_read_test.cpp
  DEPENDS lifeline_simulation)

# Each mistake in mistakes.cpp must give exactly one compile error, which matches the pattern.
function(lifeline_add_mistake_test mistake pattern)
  add_test(NAME CompileError.${mistake}
           COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -D${mistake} -I${PROJECT_SOURCE_DIR}/include
                   "-I$<JOIN:$<TARGET_PROPERTY:Boost::headers,INTERFACE_INCLUDE_DIRECTORIES>,;-I>"
                   ${CMAKE_CURRENT_SOURCE_DIR}/mistakes.cpp
           COMMAND_EXPAND_LISTS)
  set_tests_properties(CompileError.${mistake} PROPERTIES LABELS unit
                       PASS_REGULAR_EXPRESSION "error: [^\n]*lifeline: ${pattern}"
                       FAIL_REGULAR_EXPRESSION "error: .*\n.*error: ")
endfunction()

foreach(mistake IN ITEMS WRITE FETCH_ADD COMPARE_EXCHANGE APPLY)
  lifeline_add_mistake_test(${mistake}_IN_TASK "a task may run twice after a crash[^\n]*Use `add`")
endforeach()
lifeline_add_mistake_test(PREVIOUS_VALUE_IN_TASK "in a task, update_min and update_max return no value")
lifeline_add_mistake_test(ELEMENT_OF_SET_ACCUMULATOR "`add` of an Accumulator of a set or map takes a container")
lifeline_add_mistake_test(DESTROY_IN_TASK "only set-up code can")
lifeline_add_mistake_test(CACHED_BOUND_IN_SET_UP "only tasks have local copies")
