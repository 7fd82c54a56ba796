// An OpenMP runtime that is told to bind threads assumes that it owns the process. It pins the main thread
// when it is loaded, and each worker at its first parallel region, all to the first CPU; so does that of
// every child process. Only an entry of .preinit_array runs early enough to remove the request, and only an
// executable can have one. So this file is loaded by a linker option (cmake/package.cmake), or by a reference
// if the library cannot be part of a shared one.
#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

namespace {

constexpr std::array<std::pair<std::string_view, const char*>, 4> replacements{
    {{"OMP_PROC_BIND=", "OMP_PROC_BIND=false"},
     {"OMP_PLACES=", "OMP_PROC_BIND=false"},
     {"GOMP_CPU_AFFINITY=", "OMP_PROC_BIND=false"},
     {"KMP_AFFINITY=", "KMP_AFFINITY=none"}}};

}  // namespace

extern "C" void lifeline_disable_thread_binding(int argc, char** argv, char** environment) {
  const auto starts_workers = [](std::string_view word) {
    return word == "node" || word == "run" || word == "check";
  };
  if (std::none_of(argv, argv + argc, starts_workers)) {
    return;
  }
  for (; *environment != nullptr; ++environment) {
    for (const auto& [prefix, replacement] : replacements) {
      if (std::string_view(*environment).starts_with(prefix)) {
        *environment = const_cast<char*>(replacement);
      }
    }
  }
}

[[gnu::section(".preinit_array"), gnu::used]] static auto* const preinit_entry =
    &lifeline_disable_thread_binding;
