// A search whose first round updates a register and a record. Its second round only creates the file
// `second-round` in the working directory, and never ends.
// `two-round-search update-record JOB_DIRECTORY` is a client that stores an equal value in the record.
#include <chrono>
#include <cstdint>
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
  struct Task {};
  using Result = std::uint64_t;

  static Round set_up(lifeline::SetupContext& context) {
    RegisterReference("limit").create(context, 1000);
    return Round::first;
  }

  [[nodiscard]] static Task make_root() { return {}; }

  static void execute(const Task& /*task*/, lifeline::Context<TwoRoundSearch>& context) {
    if (context.get_round() == Round::first) {
      RegisterReference("limit").update_min(context, stored_value);
      RecordReference("best").update(context, stored_value, "task");
    } else {
      std::ofstream("second-round").close();
      std::this_thread::sleep_for(20ms);
      context.spawn({});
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
