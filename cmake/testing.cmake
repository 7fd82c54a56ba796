find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# lifeline_add_test(NAME SOURCES files... DEPENDS targets... [LABEL label] [TIMEOUT seconds] [PREFIX text])
# defines a GoogleTest executable, with GoogleMock and RapidCheck, and registers each of its tests with CTest,
# under its name after `text`. The label defaults to "unit" and the timeout to 120 s, or to 900 s under a sanitizer.
# RapidCheck's seed is fixed, so that runs are reproducible.
function(lifeline_add_test name)
  cmake_parse_arguments(TEST "" "LABEL;TIMEOUT;PREFIX" "SOURCES;DEPENDS" ${ARGN})
  if(NOT TEST_LABEL)
    set(TEST_LABEL unit)
  endif()
  if(NOT TEST_TIMEOUT AND LIFELINE_SANITIZERS)
    set(TEST_TIMEOUT 900)  # TSan makes some tests 50 times slower.
  elseif(NOT TEST_TIMEOUT)
    set(TEST_TIMEOUT 120)
  endif()
  add_executable(${name} ${TEST_SOURCES})
  target_link_libraries(${name} PRIVATE ${TEST_DEPENDS} GTest::gmock GTest::gtest_main rapidcheck)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  lifeline_set_warnings(${name})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX "${TEST_PREFIX}"
                       PROPERTIES LABELS ${TEST_LABEL} TIMEOUT ${TEST_TIMEOUT} ENVIRONMENT RC_PARAMS=seed=1)
endfunction()
