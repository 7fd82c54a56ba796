// Two input files, whose tasks collect the file names that their node sees.
#include <filesystem>
#include <lifeline/lifeline.hpp>
#include <thread>

namespace {

struct EqualFiles {
  using Task = int;
  using Result = std::set<std::pair<std::string, std::string>>;

  lifeline::InputFile second;  ///< The order of the fields differs from that of the arguments.
  lifeline::InputFile first;

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("first", "A file", first);
    arguments.add("second", "A file", second);
  }

  /// With the file `release_0.3`, a problem with equal files has the encoding of that release.
  void validate() { second = std::filesystem::exists("release_0.3") ? first : second; }

  static Task make_root() { return 0; }

  /// Repeats itself while the file `hold` exists.
  void execute(Task task, lifeline::Context<EqualFiles>& context) const {
    context.get_result().emplace(std::filesystem::path(first.get_path()).filename(),
                                 std::filesystem::path(second.get_path()).filename());
    if (std::filesystem::exists("hold")) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      context.spawn(task);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<EqualFiles>(argc, argv);
}
