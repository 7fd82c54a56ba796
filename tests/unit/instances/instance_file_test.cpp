#include "instances/instance_file.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>
#include <sstream>
#include <thread>

#include "instances/instance_list.hpp"
#include "os/files.hpp"

namespace lifeline::detail {
namespace {

class InstanceFileTest : public ::testing::Test {
 protected:
  [[nodiscard]] InstanceFile make_writer() const { return InstanceFile(JobDirectory(directory_.get_path())); }
  [[nodiscard]] std::filesystem::path get_file_path() const {
    return directory_.get_path() / "instances.jsonl";
  }
  [[nodiscard]] std::filesystem::path get_batch_directory() const {
    return directory_.get_path() / "instance-batches";
  }

 private:
  TemporaryDirectory directory_{"lifeline-test-"};
};

TEST_F(InstanceFileTest, FirstLineOfAnInstanceStays) {
  InstanceFile first = make_writer();
  InstanceFile second = make_writer();
  first.append_lines(R"([{"index":2,"writer":1}])");
  second.append_lines(R"([{"index":0,"writer":2},{"index":2,"writer":2}])");
  first.append_lines(R"([{"index":0,"writer":1}])");
  EXPECT_EQ(read_file(get_file_path()), "{\"index\":2,\"writer\":1}\n{\"index\":0,\"writer\":2}\n");
  EXPECT_EQ(first.get_stored_flags(), (std::vector{true, false, true}));
}

TEST_F(InstanceFileTest, NextWriterCompletesAnInterruptedWrite) {
  make_writer().append_lines(R"([{"index":0,"a":1},{"index":1,"a":2}])");
  const std::string text = read_file(get_file_path());
  for (std::size_t size = 0; size < text.size(); ++size) {
    std::filesystem::resize_file(get_file_path(), size);
    make_writer().append_lines("");
    ASSERT_EQ(read_file(get_file_path()), text);
  }
}

constexpr std::string_view three_lines = R"([{"index":0,"a":1},{"index":1,"a":2},{"index":2,"a":3}])";
constexpr std::string_view three_lines_text =
    "{\"index\":0,\"a\":1}\n{\"index\":1,\"a\":2}\n{\"index\":2,\"a\":3}\n";

TEST_F(InstanceFileTest, NoChangedByteOfTheFileOrItsBatchSurvives) {
  for (const bool damages_batch : {false, true}) {
    for (std::size_t offset = 0, size = 1; offset < size; ++offset) {
      make_writer().delete_lines();
      make_writer().append_lines(R"([{"index":0,"a":1}])");
      make_writer().append_lines(R"([{"index":1,"a":2}])");
      const std::filesystem::path path = damages_batch ? get_batch_directory() / "1" : get_file_path();
      std::string contents = read_file(path);
      size = contents.size();
      contents[offset] ^= 1;
      replace_file(path, contents);
      make_writer().append_lines(three_lines);
      ASSERT_EQ(read_file(get_file_path()), three_lines_text) << path << " at " << offset;
    }
  }
}

TEST_F(InstanceFileTest, OnlyTheLatestBatchRemains) {
  InstanceFile writer = make_writer();
  for (int index = 0; index < 5; ++index) {
    writer.append_lines(fmt::format(R"([{{"index":{},"a":1}}])", index));
  }
  EXPECT_EQ(list_directory(get_batch_directory()), std::vector<std::string>{"4"});
}

TEST_F(InstanceFileTest, LinesOfAnotherJobAreReplaced) {
  InstanceFile(JobDirectory(get_file_path().parent_path()), {.lineage = 7})
      .append_lines(R"([{"index":0,"a":7},{"index":3,"a":7}])");
  make_writer().append_lines(three_lines);
  EXPECT_EQ(read_file(get_file_path()), three_lines_text);
}

TEST_F(InstanceFileTest, LinesOfOtherDerivedDataAreReplaced) {
  const JobDirectory directory(get_file_path().parent_path());
  InstanceFile(directory, {}, 1).append_lines(R"([{"index":0,"a":7}])");
  InstanceFile(directory, {}, 1).append_lines("");
  EXPECT_NE(read_file(get_file_path()), "");
  InstanceFile(directory, {}, 2).append_lines("");
  EXPECT_EQ(read_file(get_file_path()), "");
}

TEST_F(InstanceFileTest, ResultReplacesALineWithAnotherOutcome) {
  const std::string stored_line = R"({"index":0,"result":{"task_count":1},"task_count":5})";
  for (const auto& [final_line, is_replaced] :
       {std::pair{R"({"index":0,"result":{"task_count":1},"task_count":60})", false},
        std::pair{R"({"index":0,"result":{"task_count":2},"task_count":5})", true},
        std::pair{R"({"index":0,"error":"1"})", true}}) {
    make_writer().delete_lines();
    make_writer().append_lines(fmt::format("[{}]", stored_line));
    ResultDocument document;
    document.state = RunState::finished;
    document.text = fmt::format(R"({{"result":{{"instances":[{}]}}}})", final_line);
    document.fingerprints.invocation.program = "program";
    document.fingerprints.invocation.arguments.emplace_back().name = instances_argument_name;
    InstanceFile::complete_file(JobDirectory(get_file_path().parent_path()), document);
    EXPECT_EQ(read_file(get_file_path()), (is_replaced ? final_line : stored_line) + "\n");
  }
}

TEST_F(InstanceFileTest, ConcurrentWritersStoreEachInstanceOnce) {
  constexpr int instance_count = 40;
  std::vector<std::jthread> threads;
  for (const int stride : {1, 3, 7, 9}) {
    threads.emplace_back([this, stride] {
      InstanceFile writer = make_writer();
      for (int step = 0; step < instance_count; ++step) {
        writer.append_lines(fmt::format(R"([{{"index":{},"padding":"{}"}}])", step * stride % instance_count,
                                        std::string(stride, 'x')));
      }
    });
  }
  threads.clear();
  std::multiset<int> indices;
  std::istringstream lines(read_file(get_file_path()));
  for (std::string line; std::getline(lines, line);) {
    ASSERT_TRUE(line.starts_with(R"({"index":)") && line.ends_with("x\"}") && line.rfind('{') == 0) << line;
    indices.insert(std::stoi(line.substr(line.find(':') + 1)));
  }
  EXPECT_EQ(indices.size(), instance_count);
  EXPECT_EQ(std::set(indices.begin(), indices.end()).size(), instance_count);
}

}  // namespace
}  // namespace lifeline::detail
