// A search of one task, whose result comes from the shared library in the variable LEAF_LIBRARY.
#include <dlfcn.h>

#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

#include "lifeline/lifeline.hpp"

namespace {

int (*get_leaf_value)() = nullptr;

struct LibrarySearch {
  using Task = int;
  using Result = int;

  std::string release_path;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("release", "The task waits for this file", release_path);
  }

  [[nodiscard]] static Task make_root() { return 0; }

  void execute(const Task& /*task*/, lifeline::Context<LibrarySearch>& context) const {
    while (!std::filesystem::exists(release_path)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    context.add(get_leaf_value());
  }
};

}  // namespace

int main(int argc, char** argv) {
  void* library = ::dlopen(std::getenv("LEAF_LIBRARY"), RTLD_NOW);
  get_leaf_value = reinterpret_cast<int (*)()>(::dlsym(library, "get_leaf_value"));
  return lifeline::run_main<LibrarySearch>(argc, argv);
}
