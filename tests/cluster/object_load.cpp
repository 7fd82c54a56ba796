// A client that creates objects, loads them with recorded operations, and checks the histories. Each
// subcommand prints one JSON object.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <lifeline/client.hpp>
#include <ranges>
#include <thread>

#include "client/job_client.hpp"
#include "object_history.hpp"

namespace {

using object_history::Entry;
using object_history::get_time_ns;
using object_history::Recorder;

struct Options {
  lifeline::ClientOptions client;
  std::uint32_t object_count = 1;
  std::uint32_t home = 0;
  std::size_t value_size = 1024;
  std::uint64_t operation_count = 0;
  std::size_t batch_size = 256;
  std::size_t batch_count = 4;
  std::string history_directory;
  std::string start_file;
};

template <typename Function>
void run_in_batches(const Options& options, Function run_batch) {
  const auto batch_size = static_cast<std::uint32_t>(options.batch_size);
  for (std::uint32_t first = 0; first < options.object_count; first += batch_size) {
    run_batch(std::views::iota(first, std::min(first + batch_size, options.object_count)));
  }
}

void create_integers(lifeline::Client& client, const Options& options) {
  run_in_batches(options, [&](auto indices) {
    lifeline::run_batch(indices, [&](std::uint32_t index) {
      return object_history::IntegerRef("x", index).create_async(client, 0, {options.home});
    });
  });
}

using BlobRef = lifeline::GlobalRef<lifeline::Register<std::string>>;

std::string make_blob(std::uint32_t index, std::size_t size) {
  std::string blob = std::to_string(index);
  blob.resize(size, static_cast<char>(index));
  return blob;
}

void create_blobs(lifeline::Client& client, const Options& options) {
  run_in_batches(options, [&](auto indices) {
    lifeline::run_batch(indices, [&](std::uint32_t index) {
      return BlobRef("blob", index)
          .create_async(client, make_blob(index, options.value_size), {options.home});
    });
  });
}

void verify_blobs(lifeline::Client& client, const Options& options) {
  run_in_batches(options, [&](auto indices) {
    const std::vector<std::string> blobs = lifeline::run_batch(
        indices, [&](std::uint32_t index) { return BlobRef("blob", index).read_async(client); });
    for (const std::uint32_t index : indices) {
      if (blobs[index - indices.front()] != make_blob(index, options.value_size)) {
        throw std::runtime_error(fmt::format("blob {} has the wrong content", index));
      }
    }
  });
}

/// Continues until it has made `operation_count` operations and the start file is removed. Then reads every
/// object, so that the history shows each lost update.
std::string drive_load(lifeline::Client& client, const Options& options) {
  Recorder recorder(options.history_directory, options.object_count);
  const auto read_all_objects = [&] {
    run_in_batches({.object_count = options.object_count, .batch_size = 1024}, [&](auto indices) {
      std::vector<Entry> entries;
      std::ranges::transform(indices, std::back_inserter(entries),
                             [](auto index) { return Entry{.object = index}; });
      Recorder::Batch batch = recorder.start_batch(client, std::move(entries));
      recorder.finish_batch(batch);
    });
  };
  read_all_objects();
  const std::vector kinds{Entry::Kind::fetch_add, Entry::Kind::update_max, Entry::Kind::compare_exchange};
  std::deque<Recorder::Batch> batches;
  std::vector<std::int64_t> waits;
  const auto finish_oldest_batch = [&] {
    recorder.finish_batch(batches.front());
    waits.push_back(batches.front().entries.back().reply_ns - batches.front().entries.back().invocation_ns);
    batches.pop_front();
  };
  const std::int64_t start_ns = get_time_ns();
  std::uint64_t count = 0;
  for (; count == 0 || count < options.operation_count || std::filesystem::exists(options.start_file);
       count += options.batch_size) {
    batches.push_back(recorder.start_batch(client, recorder.draw_entries(options.batch_size, kinds)));
    if (batches.size() == options.batch_count) {
      finish_oldest_batch();
    }
  }
  while (!batches.empty()) {
    finish_oldest_batch();
  }
  const double seconds = static_cast<double>(get_time_ns() - start_ns) / 1e9;
  read_all_objects();
  std::ranges::sort(waits);
  return fmt::format(
      R"("operations_per_second":{:.0f},"median_wait_ns":{},"p99_wait_ns":{},"max_wait_ns":{},)",
      static_cast<double>(count) / seconds, waits.at(waits.size() / 2), waits.at(waits.size() * 99 / 100),
      waits.back());
}

std::string check_histories(const Options& options) {
  std::vector<Entry> history;
  for (const auto& file : std::filesystem::directory_iterator(options.history_directory)) {
    const std::size_t first = history.size();
    history.resize(first + (file.file_size() / sizeof(Entry)));
    std::ifstream(file.path(), std::ios::binary)
        .read(reinterpret_cast<char*>(history.data() + first),  // NOLINT(*-reinterpret-cast)
              static_cast<std::streamsize>((history.size() - first) * sizeof(Entry)));
  }
  std::int64_t max_wait_ns = 0;
  std::uint64_t reply_count = 0;
  for (const Entry& entry : history) {
    if (entry.reply_ns != Entry::no_reply) {
      max_wait_ns = std::max(max_wait_ns, entry.reply_ns - entry.invocation_ns);
      ++reply_count;
    }
  }
  if (const auto violation =
          lifeline::detail::simulator::find_linearizability_violation(std::move(history))) {
    throw std::runtime_error(*violation);
  }
  return fmt::format(R"("reply_count":{},"max_wait_ns":{},)", reply_count, max_wait_ns);
}

/// Waits until the client has started a quarter of its operations. Then makes the
/// home leave. Returns the seconds until a view has removed it.
double remove_home(lifeline::detail::JobClient& job, const Options& options) {
  using namespace lifeline::detail;
  const auto count_invocations = [&] {
    const std::filesystem::directory_iterator file(options.history_directory);
    return file == end(file) ? 0 : file->file_size() / sizeof(Entry);
  };
  while (count_invocations() < options.object_count + (options.operation_count / 4)) {
    if (!std::filesystem::exists(options.start_file)) {
      return 0;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  const NodeId home{options.home};
  const std::int64_t start_ns = get_time_ns();
  for (View view;
       (view = job.fetch_description(options.client.timeout).value().view).find_member(home) != nullptr;) {
    const auto& process = view.find_member(home)->process;
    job.ask_members({process.address}, LeaveRequest{.processes = {process.nonce}}, std::chrono::seconds(1));
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return static_cast<double>(get_time_ns() - start_ns) / 1e9;
}

/// The whole check of relocation under load, against any job in which the integers do not exist yet.
std::string check_relocation(lifeline::Client& client, Options options) {
  using namespace lifeline::detail;
  JobLocation location{.seeds = options.client.seeds};
  if (options.client.job_directory.empty()) {
    location.token = read_token_file(options.client.token_file);
  } else {
    location.directory.emplace(options.client.job_directory);
  }
  JobClient job(location);
  if (options.home == 0) {
    const View view = job.fetch_description(options.client.timeout).value().view;
    options.home = to_number(view.slots.at(view.slots.size() / 2));
  }
  create_integers(client, options);
  std::filesystem::create_directories(options.history_directory);
  options.start_file = options.history_directory + ".running";
  std::ofstream(options.start_file).close();
  const auto remove_start_file = [&](const void* /*unused*/) { std::filesystem::remove(options.start_file); };
  std::future<double> leave_seconds = std::async(std::launch::async, [&] {
    const std::shared_ptr<void> guard(nullptr, remove_start_file);
    return remove_home(job, options);
  });
  const std::shared_ptr<void> guard(nullptr, remove_start_file);
  const std::string load = drive_load(client, options);
  return fmt::format(R"({}"home":{},"leave_seconds":{},"history":{{{}"is_linearizable":true}},)", load,
                     options.home, leave_seconds.get(), check_histories(options));
}

std::string run_command(const std::string& command, const Options& options) {
  if (command == "check") {
    return check_histories(options);
  }
  lifeline::Client client(options.client);
  if (command == "drive") {
    return drive_load(client, options);
  }
  if (command == "relocate") {
    return check_relocation(client, options);
  }
  if (command == "create") {
    create_integers(client, options);
  } else if (command == "create-blobs") {
    create_blobs(client, options);
  } else {
    verify_blobs(client, options);
  }
  return {};
}

}  // namespace

int main(int argc, char** argv) try {
  Options options;
  std::string command;
  CLI::App application;
  application.add_option("command", command)
      ->required()
      ->check(CLI::IsMember({"create", "create-blobs", "verify-blobs", "drive", "check", "relocate"}));
  application.add_option("--job-dir", options.client.job_directory);
  application.add_option("--seed", options.client.seeds);
  application.add_option("--token-file", options.client.token_file);
  application.add_option_function<unsigned>(
      "--timeout-s", [&](unsigned seconds) { options.client.timeout = std::chrono::seconds(seconds); });
  application.add_option("--objects", options.object_count);
  application.add_option("--home", options.home);
  application.add_option("--value-size", options.value_size);
  application.add_option("--operations", options.operation_count);
  application.add_option("--batch-size", options.batch_size);
  application.add_option("--batches", options.batch_count, "The number of batches in flight");
  application.add_option("--history", options.history_directory);
  application.add_option("--start-file", options.start_file);
  CLI11_PARSE(application, argc, argv);
  const std::int64_t start_ns = get_time_ns();
  const std::string members = run_command(command, options);
  fmt::print("{{{}\"seconds\":{}}}\n", members, static_cast<double>(get_time_ns() - start_ns) / 1e9);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
