// Records the files and environment variables that `make_search` reads.
#pragma once

#include <cstdint>
#include <string_view>

#include "membership/search_file.hpp"

namespace lifeline::detail {

struct InputRecording;

struct ExternalInputHashes {
  std::uint64_t variables = 0;
  SearchFiles files;
};

/// A recording covers the calling thread, and the threads that it starts meanwhile.
void start_input_recording();
ExternalInputHashes hash_recorded_inputs();
void stop_input_recording();

/// Returns null unless a started recording covers this thread.
InputRecording* find_input_recording() noexcept;
/// For a new thread, with the result of find_input_recording() on its creator.
void inherit_input_recording(InputRecording* recording) noexcept;

/// These do nothing outside a recording. `mode` is that of fopen().
void record_opened_file(const char* path, std::string_view mode, int descriptor) noexcept;
void record_failed_lookup(const char* path, std::string_view mode) noexcept;  ///< Reads and keeps errno.
void record_environment_variable(std::string_view name, std::string_view value) noexcept;

}  // namespace lifeline::detail
