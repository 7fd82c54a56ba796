# Third-party libraries. All but OpenSSL are used header-only, so programs do not need them at run time.
# Targets: Threads::Threads, fmt::fmt-header-only, nlohmann_json::nlohmann_json, CLI11::CLI11 and external_*.
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
include(${CMAKE_CURRENT_LIST_DIR}/public_dependencies.cmake)

# Defines the target external_NAME for the header-only library that contains `header`.
function(lifeline_find_header_library name header)
  lifeline_import_headers(external_${name} ${header})
endfunction()

lifeline_find_header_library(asio asio.hpp)
# Asio 1.22 detects aligned_alloc only if a standard header was included first, so translation units would
# disagree on how to free a handler.
target_compile_definitions(external_asio INTERFACE ASIO_DISABLE_STD_ALIGNED_ALLOC)
target_link_libraries(external_asio INTERFACE Threads::Threads)

lifeline_find_header_library(xxhash xxhash.h)
target_compile_definitions(external_xxhash INTERFACE XXH_INLINE_ALL)

# The linker keeps one copy of each inline function, so a program with another version of one of these libraries
# would get a mixture of both. The layers therefore compile them under private names. xxHash has only local symbols.
set(LIFELINE_PRIVATE_NAMES CLI asio asio_detail_posix_thread_function asio_signal_handler fmt nlohmann)
list(TRANSFORM LIFELINE_PRIVATE_NAMES REPLACE "^.+$" "$<BUILD_INTERFACE:\\0=lifeline_\\0>")

# Boost gets a private name too, unless a parent project compiles everything with one version. Its headers build include
# paths from the token `boost`, so the private name must also lead to their directory.
add_library(external_private_boost INTERFACE IMPORTED)
if(PROJECT_IS_TOP_LEVEL)
  get_target_property(boost_directory Boost::headers INTERFACE_INCLUDE_DIRECTORIES)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/private_include)
  file(CREATE_LINK ${boost_directory}/boost ${PROJECT_BINARY_DIR}/private_include/lifeline_boost SYMBOLIC)
  target_include_directories(external_private_boost INTERFACE ${PROJECT_BINARY_DIR}/private_include)
  target_compile_definitions(external_private_boost INTERFACE boost=lifeline_boost)
endif()

set(LIFELINE_HEADER_ONLY_PATTERN "fmt::|nlohmann_json::|CLI11::|external_asio|external_xxhash")
