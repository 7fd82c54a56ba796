# An outside project. It fetches lifeline if LIFELINE_GIT_URL is set. Otherwise each directory finds an installation.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

add_compile_options(-Wall -Wextra -Werror)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(LIFELINE_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(lifeline GIT_REPOSITORY ${LIFELINE_GIT_URL} GIT_TAG ${LIFELINE_GIT_TAG})
  FetchContent_MakeAvailable(lifeline)
endif()

add_subdirectory(dynamic)
add_subdirectory(portable)
