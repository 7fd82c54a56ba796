#include <gtest/gtest.h>

#include <lifeline/lifeline.hpp>

#include "os/files.hpp"

namespace lifeline::detail {
namespace {

/// Reports the names of its files. `declare_arguments` throws if it runs after `validate`.
struct FileNameSearch {
  using Task = int;
  using Result = std::uint64_t;

  std::vector<InputFile> files = std::vector<InputFile>(3);

  void declare_arguments(Arguments& arguments) {
    arguments.add("first", "", files.at(0));
    arguments.add("second", "", files.at(1));
    arguments.add("--third", "", files.at(2));
  }

  void validate() {
    std::erase_if(files, [](const InputFile& file) { return !file.has_value(); });
  }

  static Task make_root() { return 0; }
  static void execute(Task /*task*/, Context<FileNameSearch>& /*context*/) {}

  [[nodiscard]] std::vector<std::string> report(Result /*result*/) const {
    return {std::filesystem::path(files.front().get_path()).filename(),
            std::filesystem::path(files.back().get_path()).filename()};
  }
};

/// Returns the report for two files of equal contents.
std::string search_equal_files() {
  const TemporaryDirectory directory("lifeline-test-");
  replace_file(directory.get_path() / "first", "contents");
  replace_file(directory.get_path() / "second", "contents");
  const std::shared_ptr<Program> program = make_program<FileNameSearch>();
  program->load_problem(program->parse_problem(
      {directory.get_path() / "first", directory.get_path() / "second", std::nullopt}));
  return run_sequential(*program).result_json;
}

TEST(InputFile, EqualContentsDeclareNoArgumentsOfTheValidatedProblem) {
  EXPECT_NO_THROW(search_equal_files());
}

TEST(InputFile, KeepsItsPathBesideAFileOfEqualContents) {
  EXPECT_EQ(search_equal_files(), R"(["first","second"])");
}

}  // namespace
}  // namespace lifeline::detail
