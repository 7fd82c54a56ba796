// A search whose first round updates a register and a record. Its second round creates the file
// `second-round` in the working directory, and never ends. Once the file `lower-limit` exists there, one task
// of that round lowers the register again.
// `two-round-search update-record JOB_DIRECTORY` is a client that stores an equal value in the record.
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <lifeline/client.hpp>
#include <lifeline/lifeline.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

namespace {

using namespace std::chrono_literals;
using RegisterReference = lifeline::GlobalRef<lifeline::Register<std::int64_t>>;
using RecordReference = lifeline::GlobalRef<lifeline::MinimumRecord<std::int64_t, std::string>>;

constexpr std::int64_t stored_value = 3;

struct TwoRoundSearch {
  enum class Round : std::uint8_t { first, second };
  struct Task {
    bool is_limit_lowered = false;
  };
  using Result = std::uint64_t;

  static Round set_up(lifeline::SetupContext& context) {
    RegisterReference("limit").create(context, 1000);
    return Round::first;
  }

  [[nodiscard]] static Task make_root() { return {}; }

  static void execute(const Task& task, lifeline::Context<TwoRoundSearch>& context) {
    if (context.get_round() == Round::first) {
      RegisterReference("limit").update_min(context, stored_value);
      RecordReference("best").update(context, stored_value, "task");
    } else {
      const bool must_lower_limit = !task.is_limit_lowered && std::filesystem::exists("lower-limit");
      if (must_lower_limit) {
        RegisterReference("limit").update_min(context, stored_value - 1);
      }
      std::ofstream("second-round").close();
      std::this_thread::sleep_for(20ms);
      context.spawn({.is_limit_lowered = task.is_limit_lowered || must_lower_limit});
    }
  }

  static std::optional<Round> set_up_next_round(Round /*round*/, const Result& /*result*/,
                                                lifeline::SetupContext& /*context*/) {
    return Round::second;
  }
};

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an exception of the client fails the test.
int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == "update-record") {
    lifeline::Client client({.job_directory = argv[2]});
    RecordReference("best").update(client, stored_value, "client");
    return 0;
  }
  return lifeline::run_main<TwoRoundSearch>(argc, argv);
}
