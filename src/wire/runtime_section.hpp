#pragma once

/// For a static variable of the runtime that a parser or `make_search` may change. In a stripped executable,
/// all of `.data` and `.bss` counts as the program's variables (os/static_variables.hpp).
#define LIFELINE_RUNTIME_SECTION [[gnu::section("lifeline_data")]]
