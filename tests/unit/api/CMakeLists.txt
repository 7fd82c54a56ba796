lifeline_add_test(api_test
  SOURCES arguments_test.cpp codec_test.cpp exact_codec_test.cpp json_test.cpp numbers_test.cpp program_test.cpp
          derived_data_test.cpp input_file_test.cpp large_results_test.cpp layout_test.cpp results_test.cpp
  DEPENDS lifeline_workers nlohmann_json::nlohmann_json)

# Each mistake in mistakes.cpp must give exactly one compile error, which matches the pattern. Further arguments
# replace -fsyntax-only.
function(lifeline_add_mistake_test mistake pattern)
  set(mode ${ARGN})
  if(NOT mode)
    set(mode -fsyntax-only)
  endif()
  add_test(NAME CompileError.${mistake}
           COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 ${mode} -D${mistake} -I${PROJECT_SOURCE_DIR}/include
                   "-I$<JOIN:$<TARGET_PROPERTY:Boost::headers,INTERFACE_INCLUDE_DIRECTORIES>,;-I>"
                   ${CMAKE_CURRENT_SOURCE_DIR}/mistakes.cpp
           COMMAND_EXPAND_LISTS)
  set_tests_properties(CompileError.${mistake} PROPERTIES LABELS unit
                       PASS_REGULAR_EXPRESSION "error: [^\n]*lifeline: ${pattern}"
                       FAIL_REGULAR_EXPRESSION "error: .*\n.*error: ")
endfunction()

lifeline_add_mistake_test(POINTER_IN_TASK "Task contains a pointer or a view")
lifeline_add_mistake_test(VIEW_IN_TASK "Task contains a pointer or a view")
lifeline_add_mistake_test(OPAQUE_TASK "Task is not serializable")
lifeline_add_mistake_test(HIDDEN_POINTER_IN_TASK "Task contains a class that may hide a pointer")
lifeline_add_mistake_test(POINTER_UNDER_PRAGMA_PACK "a serialized class contains a pointer" -O0 -S -o /dev/null)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # Only the optimizer of GCC finds these.
  lifeline_add_mistake_test(POINTER_ARRAY_IN_TASK "a serialized class contains a pointer" -O2 -S -o /dev/null)
  lifeline_add_mistake_test(PACKED_POINTER_IN_TASK "a serialized class contains a pointer" -O2 -S -o /dev/null)
endif()
lifeline_add_mistake_test(DERIVED_CONTAINER_IN_TASK "Task contains a class that adds fields to a container")
lifeline_add_mistake_test(FRACTIONAL_COUNT "this floating-point value would be rounded")
lifeline_add_mistake_test(NO_RESULT "the search needs a member type `Result`")
lifeline_add_mistake_test(NO_COMBINE "Result needs `void combine")
lifeline_add_mistake_test(COMBINE_RETURNS_A_COPY "Result needs `void combine")
lifeline_add_mistake_test(NO_ROOT "the search needs `Task make_root")
lifeline_add_mistake_test(MUTATING_EXECUTE "the search needs `void execute")
lifeline_add_mistake_test(BAG_WITHOUT_SPLIT "Bag needs `Bag split")
lifeline_add_mistake_test(WRONG_NEXT_ROUND "`set_up_next_round` must be declared as")
