lifeline_find_header_library(highway hwy/highway.h)

# The tree and its kernels, without the runtime.
add_library(uts_kernel STATIC frame_stack.cpp geometric_distribution.cpp kernel.cpp parameters.cpp tree.cpp)
target_include_directories(uts_kernel PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(uts_kernel PUBLIC lifeline_headers PRIVATE external_highway)
# Highway compiles the targets SCALAR, AVX2 and AVX3, and needs no shared library without its assertions.
target_compile_definitions(uts_kernel PRIVATE HWY_COMPILE_ALL_ATTAINABLE HWY_BROKEN_EMU128=1 HWY_IS_DEBUG_BUILD=0
                           "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4|HWY_AVX3_DL)")
# A fused multiply-add could change a child count.
target_compile_options(uts_kernel PRIVATE -ffp-contract=off)
if(LIFELINE_SANITIZERS)
  # With these two checks, the unrolled rounds stay in memory and take more than six minutes to compile.
  set_property(SOURCE kernel.cpp PROPERTY COMPILE_OPTIONS -O2 -fno-sanitize=undefined
                                          -fno-sanitize-address-use-after-scope)
endif()
lifeline_set_warnings(uts_kernel)

add_library(uts_problem STATIC cpu_time.cpp problem.cpp searches.cpp)
target_link_libraries(uts_problem PUBLIC uts_kernel lifeline_program PRIVATE fmt::fmt-header-only)
lifeline_set_warnings(uts_problem)

lifeline_add_program(lifeline-uts SOURCES main.cpp DEPENDS uts_problem lifeline::lifeline)
