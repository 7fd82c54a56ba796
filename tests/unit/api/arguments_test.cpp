#include "lifeline/arguments.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace lifeline {
namespace {

using testing::StrEq;
using testing::ThrowsMessage;

class ArgumentsTest : public testing::Test {
 protected:
  void SetUp() override {
    arguments.add("size", "", size, 1, 32);
    arguments.add("-q", "", probability, 0, 1);
    arguments.add_flag("--all", "", finds_all);
    arguments.add_file("--input", "",
                       [this](std::string_view contents) { seed = parse_number<int>(contents); });
  }

  void expect_error(const detail::ArgumentValues& values, const std::string& message) {
    EXPECT_THAT([&] { arguments.parse_values(values); }, ThrowsMessage<InputError>(StrEq(message)));
  }

  Arguments arguments;
  unsigned size = 0;
  std::optional<double> probability;
  bool finds_all = false;
  int seed = 3;
};

TEST_F(ArgumentsTest, AbsentOptionsKeepTheirDefaults) {
  arguments.parse_values({"+8", {}, {}, {}});
  EXPECT_EQ(std::tuple(size, probability, finds_all, seed), std::tuple(8, std::nullopt, false, 3));
  arguments.parse_values({"32", "1e-1", "", {}});
  EXPECT_EQ(std::tuple(size, probability, finds_all), std::tuple(32, 0.1, true));
}

TEST_F(ArgumentsTest, ErrorsNameTheArgument) {
  expect_error({{}, {}, {}, {}}, "size: this argument is required");
  for (const std::string text : {"0", "33", "-1", "8x", "", "8.5", "99999999999999999999"}) {
    expect_error({text, {}, {}, {}}, "size: expected an integer from 1 to 32, got '" + text + "'");
  }
  expect_error({"8", "nan", {}, {}}, "-q: expected a number from 0 to 1, got 'nan'");
  expect_error({"8", {}, {}, "/"}, "--input: /: expected a file, got a directory");
}

TEST_F(ArgumentsTest, ReportsAFailedRead) {
  // The file opens, and its first page is not mapped.
  expect_error({"8", {}, {}, "/proc/self/mem"},
               "--input: /proc/self/mem: cannot read the file: Input/output error");
}

TEST_F(ArgumentsTest, PassesTheContentsOfAFile) {
  const std::string path = testing::TempDir() + "lifeline-arguments-" + std::to_string(getpid());
  std::ofstream(path) << "42";
  arguments.parse_values({"8", {}, {}, path});
  EXPECT_EQ(seed, 42);
  std::filesystem::remove(path);
  expect_error({"8", {}, {}, path}, "--input: " + path + ": cannot read the file: No such file or directory");
}

}  // namespace
}  // namespace lifeline
