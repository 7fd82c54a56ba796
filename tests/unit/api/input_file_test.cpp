#include <gtest/gtest.h>

#include <lifeline/lifeline.hpp>

#include "os/files.hpp"

namespace lifeline::detail {
namespace {

/// Reports the names of its files, and `label`.
struct FileNameSearch {
  using Task = int;
  using Result = std::uint64_t;

  InputFile first_file;
  InputFile second_file;
  std::string label;

  void declare_arguments(Arguments& arguments) {
    label = "default";
    arguments.add("second", "", second_file);
    arguments.add("first", "", first_file);
    arguments.add("--label", "", label);
  }

  static Task make_root() { return 0; }
  static void execute(Task /*task*/, Context<FileNameSearch>& /*context*/) {}

  [[nodiscard]] std::vector<std::string> report(Result /*result*/) const {
    return {std::filesystem::path(first_file.get_path()).filename(),
            std::filesystem::path(second_file.get_path()).filename(), label};
  }
};

/// Returns the report for two files of equal contents.
std::string search_equal_files(const std::optional<std::string>& label) {
  const TemporaryDirectory directory("lifeline-test-");
  replace_file(directory.get_path() / "first", "contents");
  replace_file(directory.get_path() / "second", "contents");
  const std::shared_ptr<Program> program = make_program<FileNameSearch>();
  program->load_problem(
      program->parse_problem({directory.get_path() / "second", directory.get_path() / "first", label}));
  return run_sequential(*program).result_json;
}

TEST(InputFile, KeepsItsPathBesideAFileOfEqualContents) {
  EXPECT_EQ(search_equal_files(std::nullopt), R"(["first","second","default"])");
}

TEST(InputFile, EqualContentsResetNoFieldThatDeclareArgumentsAssigns) {
  const std::string report = search_equal_files("given");
  EXPECT_TRUE(report.ends_with(R"("given"])")) << report;
}

}  // namespace
}  // namespace lifeline::detail
