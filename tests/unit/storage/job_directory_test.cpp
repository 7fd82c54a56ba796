#include "storage/job_directory.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>
#include <thread>

#include "os/files.hpp"
#include "os/json_text.hpp"
#include "os/system.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int thread_count = 16;

JobDescription describe_job(const std::string& problem, std::uint64_t start_unix_time_ns = 1) {
  return {.fingerprints = {"program-1", compute_fingerprint(problem)},
          .start_unix_time_ns = start_unix_time_ns};
}

void run_concurrently(const std::function<void(int)>& function) {
  std::latch start(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      start.arrive_and_wait();
      function(index);
    });
  }
}

class JobDirectoryTest : public testing::Test {
 protected:
  const TemporaryDirectory temporary_directory{"lifeline-test-"};
  const fs::path path = temporary_directory.get_path();
  const JobDirectory directory{path};
};

TEST_F(JobDirectoryTest, EachRunHasOneFounder) {
  std::atomic<int> founder_count = 0;
  run_concurrently([&](int /*index*/) { founder_count += directory.claim_run(1) ? 1 : 0; });
  EXPECT_EQ(founder_count, 1);
}

TEST_F(JobDirectoryTest, LatestRunIsTheLastInSequence) {
  for (const char* name :
       {"run-1", "run-2", "run-9", "run-10", "run-11.bak", "run-011", "run-x", "run-20270108"}) {
    fs::create_directory(path / name);
  }
  EXPECT_EQ(directory.read_state().run_number, 2);
  directory.write_description({.run_number = 9});
  EXPECT_EQ(directory.read_state().run_number, 10);
  EXPECT_EQ(JobDirectory(path / "absent").read_state().run_number, 0);
}

TEST_F(JobDirectoryTest, AllWritersAgreeOnOneResult) {
  std::vector<std::string> texts(thread_count);
  run_concurrently([&](int index) {
    const View view{.outcome = {.state = RunState::finished, .text = SharedBytes(std::to_string(index))}};
    texts[index] = directory.record_result(make_result_document(view, {}, 0)).text;
  });
  EXPECT_THAT(texts, testing::Each(read_file(path / "result.json")));
  EXPECT_EQ(std::distance(fs::directory_iterator(path), {}), 1) << "a temporary file remains";
}

TEST_F(JobDirectoryTest, DifferentJobIsRefusedAndNotOverwritten) {
  const JobDescription first = describe_job("first");
  directory.record_job(first, "first");
  EXPECT_THAT([&] { directory.record_job(describe_job("second"), "second"); },
              ThrowsMessage<std::runtime_error>(
                  AllOf(HasSubstr(compute_fingerprint("first")), HasSubstr(compute_fingerprint("second")))));
  EXPECT_THAT([&] { directory.check_fingerprints(directory.read_state(), {"program-2", ""}); },
              ThrowsMessage<std::runtime_error>(AllOf(HasSubstr("program-1"), HasSubstr("program-2"))));
  EXPECT_EQ(directory.record_job(describe_job("first", 2), "first").start_unix_time_ns, 1);
  EXPECT_EQ(directory.read_problem(first.fingerprints.problem), "first");
}

TEST_F(JobDirectoryTest, DamagedFilesOtherThanTheResultCountAsAbsentAndAreRepaired) {
  const JobDescription job = describe_job("problem");
  ASSERT_TRUE(directory.claim_run(1));
  for (const char* contents : {"", "{\"addresses\":[\"a:", "[]", "\xFF\xFE",
                               R"({"addresses":["no port"],"lease_ms":1,"refresh_unix_time_ns":1})"}) {
    for (const std::string& name :
         std::vector<std::string>{"job.json", "result.json", "run-1/contacts.json", "run-1/end.json",
                                  "problem-" + job.fingerprints.problem}) {
      replace_file(path / name, contents);
    }
    if (*contents != '\0') {
      EXPECT_THAT([&] { static_cast<void>(directory.read_state()); },
                  ThrowsMessage<std::runtime_error>(HasSubstr("result.json is damaged")));
      directory.keep_damaged_result(1);
      directory.delete_result();
    }
    const DirectoryState state = directory.read_state();
    EXPECT_FALSE(state.contacts || state.run_end || state.description || state.result) << contents;
    EXPECT_FALSE(directory.read_problem(job.fingerprints.problem));
    directory.record_job(job, "problem");
    EXPECT_TRUE(directory.read_state().description);
    EXPECT_EQ(directory.read_problem(job.fingerprints.problem), "problem");
  }
}

TEST(JobDescription, ChangedValueIsDamageButAnotherLayoutIsNot) {
  const std::string text =
      format_job_description({.fingerprints = {"program", "problem"}, .snapshots = {{1, 7}}});
  nlohmann::json json = nlohmann::json::parse(text);
  EXPECT_EQ(format_job_description(parse_job_description(json.dump(1, '\t') + "\r\n").value()), text);
  json["snapshots"][0]["snapshot"] = 6;
  EXPECT_FALSE(parse_job_description(json.dump()));
}

TEST_F(JobDirectoryTest, TokenIsKeptOnlyIfItIsIntactAndPrivate) {
  const std::string token = directory.establish_token(std::nullopt);
  EXPECT_EQ(directory.establish_token(std::nullopt), token);
  fs::permissions(path / "token", fs::perms::others_read, fs::perm_options::add);
  EXPECT_NE(directory.establish_token(std::nullopt), token);
  fs::resize_file(path / "token", 3);
  EXPECT_EQ(directory.establish_token(std::nullopt).size(), token.size());
  EXPECT_EQ(directory.establish_token("given"), "given");
  EXPECT_EQ(directory.read_token(), "given");
  EXPECT_EQ(fs::status(path / "token").permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(JobDirectoryTest, TokenFileMayHaveAnyLineEnding) {
  const std::string token(32, 'a');
  replace_file(path / "secret", " " + token + "\r\n\r\n");
  EXPECT_EQ(read_token_file(path / "secret"), token);
  replace_file(path / "secret", " " + token.substr(1) + "\r\n\r\n");
  EXPECT_THROW(read_token_file(path / "secret"), std::runtime_error);
  replace_file(path / "secret", "\n");
  EXPECT_THROW(read_token_file(path / "secret"), std::runtime_error);
  EXPECT_THROW(read_token_file("/dev/zero"), std::runtime_error);
}

}  // namespace
}  // namespace lifeline::detail
