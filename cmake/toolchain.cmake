# Settings of a stand-alone build. A parent project keeps its own.
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

set(LIFELINE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

if(NOT CMAKE_BUILD_TYPE AND NOT CMAKE_CONFIGURATION_TYPES)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)

find_program(LIFELINE_CCACHE ccache)
if(LIFELINE_CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  # CCACHE_BASEDIR lets checkouts at different paths share cache entries.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${LIFELINE_CCACHE})
endif()

include(CheckLinkerFlag)
check_linker_flag(CXX -fuse-ld=mold LIFELINE_HAS_MOLD)
if(LIFELINE_HAS_MOLD)
  add_link_options(-fuse-ld=mold)
endif()

if(LIFELINE_SANITIZERS)
  add_compile_options(-fsanitize=${LIFELINE_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # GCC warns about each of Asio's fences, on which no code of this project relies.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${LIFELINE_SANITIZERS})
  # Uncompressed debug sections and the relocations of the sanitizers' metadata would nearly double each executable.
  add_link_options(-gz $<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-no-pie>)
endif()
