// The job and the client of outages/test_client_campaign.py.
//
// The job runs rounds until a client sets the register `gate` to 1, and then an idle round until it is 2. Its
// tasks and set-up code update the objects that the clients use. Where both add to one number, the job adds
// multiples of `job_unit` and the clients less, so a value shows each side's share.
//
// `campaign-search client JOB_DIRECTORY` reads lines of `OPERATION NAME FIRST SECOND`. At the operation
// `flush`, it prints one line for each pending operation, in order: the result, or `error NAME`.
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <iostream>
#include <lifeline/client.hpp>
#include <lifeline/lifeline.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

namespace {

using Number = std::int64_t;

constexpr Number job_unit = Number{1} << 32U;

struct NumberSet {
  static constexpr std::string_view name = "number_set";
  std::set<Number> items;
  Number erase_count = 0;
};

struct Insert {
  static constexpr std::string_view name = "insert";
  static constexpr bool is_idempotent = true;
  Number item = 0;

  void apply(NumberSet& set) const { set.items.insert(item); }
};

struct Erase {
  static constexpr std::string_view name = "erase";
  Number item = 0;

  /// Returns the count of earlier calls, plus `job_unit` if a task had inserted the item.
  Number apply(NumberSet& set) const {
    return set.erase_count++ + (set.items.erase(item) > 0 ? job_unit : 0);
  }
};

struct Blob {
  static constexpr std::string_view name = "blob";
  Number count = 0;
};

/// An increment with a large argument and a large result.
struct PaddedIncrement {
  static constexpr std::string_view name = "padded_increment";
  std::string padding;

  std::pair<Number, std::string> apply(Blob& blob) const { return {blob.count++, padding}; }
};

using Register = lifeline::GlobalRef<lifeline::Register<Number>>;
using Total = lifeline::GlobalRef<lifeline::Accumulator<Number>>;
using Record = lifeline::GlobalRef<lifeline::MaximumRecord<Number, Number>>;
using Table = lifeline::GlobalRef<lifeline::Table<Number, Number>>;
using Set = lifeline::GlobalRef<NumberSet>;

constexpr Number leaf_count = 128;
constexpr Number shared_object_count = 4;
constexpr Number initial_limit = 1000;
constexpr Number task_limit = 3;

struct CampaignSearch {
  /// A range of leaves, which are numbered through all rounds. An empty one waits for the gate.
  struct Task {
    Number begin = 0;
    Number end = 0;
  };
  using Result = Number;
  struct Round {
    Number index = 0;
    bool is_idle = false;
    Number value_sum = 0;  ///< Of the table entries that the tasks of earlier rounds have got.
  };
  struct Report {
    Number round_count;
    Number value_sum;
  };

  static Round set_up(lifeline::SetupContext& context) {
    for (Number index = 0; index < shared_object_count; ++index) {
      Register("counter", index).create(context, 0, index == 0 ? lifeline::this_node : lifeline::Home{});
      Register("peak", index).create(context, 0);
    }
    for (const char* name : {"source", "sink", "round", "idle", "gate"}) {
      Register(name).create(context, 0);
    }
    prepare_round(0, context);
    return {};
  }

  /// The `write` and the `destroy` change nothing, unless they follow a client that has read `round`.
  static void prepare_round(Number round_index, lifeline::SetupContext& context) {
    lifeline::run_batch(list_leaves(round_index), [&](Number leaf) {
      return Register("limit", leaf).create_async(context, initial_limit);
    });
    Register("scratch", round_index)
        .create(context, 0, round_index % 4 == 0 ? lifeline::this_node : lifeline::Home{});
    Register("reset", round_index + 1).create(context, 0);
    Register("reset", round_index).create(context, 0).write(context, 0);
    Total("late", round_index).destroy(context);
    Register("round").write(context, round_index);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }

  static std::vector<Number> list_leaves(Number round_index) {
    std::vector<Number> leaves(leaf_count);
    std::ranges::generate(leaves, [leaf = round_index * leaf_count]() mutable { return leaf++; });
    return leaves;
  }

  static std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                lifeline::SetupContext& context) {
    if (round.is_idle) {
      return std::nullopt;
    }
    const Number amount = Register("source").read(context);
    Register("source").fetch_add(context, -amount);
    for (Number index = 0; index < shared_object_count; ++index) {
      Register("counter", index).fetch_add(context, job_unit);
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    Register("sink").fetch_add(context, amount);
    Register("scratch", round.index).destroy(context);
    const Round next{round.index + 1, Register("gate").read(context) > 0, round.value_sum + result};
    if (next.is_idle) {
      Register("idle").write(context, next.index);
    } else {
      prepare_round(next.index, context);
    }
    return next;
  }

  static Task make_root(const Round& round) {
    return round.is_idle ? Task{} : Task{round.index * leaf_count, (round.index + 1) * leaf_count};
  }

  static void execute(const Task& task, lifeline::Context<CampaignSearch>& context) {
    if (task.end - task.begin > 1) {
      const Number middle = (task.begin + task.end) / 2;
      context.spawn(Task{task.begin, middle});
      context.spawn(Task{middle, task.end});
    } else if (task.end > task.begin) {
      execute_leaf(task.begin, context);
    } else if (Register("gate").read(context) < 2) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      context.spawn(task);
    }
  }

  static void execute_leaf(Number leaf, lifeline::Context<CampaignSearch>& context) {
    const Number index = leaf % shared_object_count;
    Register("limit", leaf).update_min(context, task_limit);
    Set("set", leaf / 16).apply(context, Insert{leaf});
    Register("peak", index).update_max(context, leaf);
    Total("total", index).add(context, job_unit);
    if (leaf % 2 == 0) {
      Record("best").propose(context, leaf, -leaf);
    } else {
      Record("best").update(context, leaf, -leaf);
    }
    context.add(Table("entries").get_or_insert(context, leaf, 1));
    if (Table("claims").claim(context, leaf, 1)) {
      Total("claim_count").add(context, 1);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }

  static Report report(const Round& round, const Result& /*result*/) {
    return {round.index, round.value_sum};
  }
};

struct Request {
  std::string name;
  Number first = 0;
  Number second = 0;
};

using PendingReply = std::function<Number()>;

/// `convert` turns the result of `future` into the number to print. Operations without a result print 0.
template <typename Value, typename Convert = std::identity>
PendingReply defer_reply(lifeline::Future<Value> future, Convert convert = {}) {
  return [shared = std::make_shared<lifeline::Future<Value>>(std::move(future)), convert]() -> Number {
    if constexpr (std::is_void_v<Value>) {
      shared->get_result();
      return 0;
    } else {
      return convert(shared->get_result());
    }
  };
}

PendingReply start_register_operation(lifeline::Client& client, std::string_view operation,
                                      const Request& request) {
  const Register target(request.name);
  if (operation == "create") {
    const lifeline::Home home{static_cast<std::uint32_t>(request.second)};
    return defer_reply(target.create_async(client, request.first, home),
                       [](const Register& /*ref*/) { return 0; });
  }
  if (operation == "write") {
    return defer_reply(target.write_async(client, request.first));
  }
  if (operation == "fetch_add") {
    return defer_reply(target.fetch_add_async(client, request.first));
  }
  if (operation == "update_min") {
    return defer_reply(target.update_min_async(client, request.first));
  }
  if (operation == "update_max") {
    return defer_reply(target.update_max_async(client, request.first));
  }
  if (operation == "compare_exchange") {
    return defer_reply(target.compare_exchange_async(client, request.first, request.second));
  }
  return defer_reply(target.read_async(client));
}

PendingReply start_operation(lifeline::Client& client, std::string_view operation, const Request& request) {
  const auto& [name, first, second] = request;
  if (operation == "add") {
    return defer_reply(Total(name).add_async(client, first));
  }
  if (operation == "read_total") {
    return defer_reply(Total(name).read_async(client));
  }
  if (operation == "update_record") {
    return defer_reply(Record(name).update_async(client, first, -first));
  }
  if (operation == "read_record") {
    return defer_reply(Record(name).read_async(client),
                       [](const auto& record) { return record.value.value_or(-1); });
  }
  if (operation == "get_or_insert") {
    return defer_reply(Table(name).get_or_insert_async(client, first, second));
  }
  if (operation == "find") {
    return defer_reply(Table(name).find_async(client, first),
                       [](const auto& value) { return value.value_or(-1); });
  }
  if (operation == "claim") {
    return defer_reply(Table(name).claim_async(client, first, second),
                       [](bool is_owner) { return is_owner ? 1 : 0; });
  }
  if (operation == "erase") {
    return defer_reply(Set(name).apply_async(client, Erase{first}));
  }
  if (operation == "padded_increment") {
    const PaddedIncrement increment{std::string(static_cast<std::size_t>(first), 'x')};
    return defer_reply(lifeline::GlobalRef<Blob>(name).apply_async(client, increment),
                       [](const auto& result) { return result.first; });
  }
  return start_register_operation(client, operation, request);
}

void run_client(const char* job_directory) {
  lifeline::Client client({.job_directory = job_directory, .timeout = std::chrono::seconds(120)});
  std::vector<PendingReply> replies;
  std::string operation;
  for (Request request; std::cin >> operation >> request.name >> request.first >> request.second;) {
    if (operation != "flush") {
      replies.push_back(start_operation(client, operation, request));
      continue;
    }
    for (const PendingReply& reply : std::exchange(replies, {})) {
      try {
        std::cout << reply() << '\n' << std::flush;
      } catch (const lifeline::ObjectError& error) {
        std::cout << "error " << error.get_name() << '\n' << std::flush;
      }
    }
  }
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an exception of the client fails the test.
int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == "client") {
    run_client(argv[2]);
    return 0;
  }
  return lifeline::run_main<CampaignSearch>(argc, argv);
}
