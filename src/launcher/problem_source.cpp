#include "launcher/problem_source.hpp"

#include <algorithm>
#include <thread>

#include "instances/instance_list.hpp"
#include "launcher/instance_parser.hpp"
#include "lifeline/detail/round_generators.hpp"
#include "os/forked_call.hpp"
#include "os/system.hpp"
#include "processes/process_program.hpp"
#include "program/construction_check.hpp"
#include "program/mapped_files.hpp"
#include "program/parsed_files.hpp"
#include "program/parser_check.hpp"
#include "program/parser_initializers.hpp"
#include "storage/snapshot_catalog.hpp"
#include "storage/snapshot_files.hpp"
#include "storage/solution_location.hpp"

namespace lifeline::detail {
namespace {

/// An option may have several names, of which the last is the longest.
std::string get_last_name(const std::string& names) {
  return names.substr(names.rfind(',') + 1);
}

Invocation make_invocation(const Program& program, const ArgumentValues& values) {
  Invocation invocation{.program = get_executable_path(), .input_files = take_parsed_files()};
  const std::vector<ArgumentDescription> arguments = program.describe_arguments();
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (values.at(index)) {
      invocation.arguments.push_back({.name = get_last_name(arguments[index].name),
                                      .value = arguments[index].is_flag ? std::nullopt : values[index]});
    }
  }
  std::ranges::copy(list_mapped_files(), std::back_inserter(invocation.input_files));
  for (Invocation::InputFile& file : invocation.input_files) {
    file.argument = get_last_name(file.argument);
  }
  return invocation;
}

/// The snapshots that `lifeline restart --from-root` has discarded count, since the job keeps its problem.
bool is_job_of_earlier_release(const JobDirectory& directory) {
  const SnapshotCatalog catalog(directory);
  const auto has_earlier_keys = [&](SnapshotName name) {
    try {
      const std::optional<SnapshotReader> reader =
          SnapshotReader::open_snapshot(catalog.get_snapshot_path(name));
      return reader && reader->get_key_version() < KeyVersion::version_3;
    } catch (const DecodeError&) {
      return false;
    }
  };
  return std::ranges::any_of(directory.list_run_numbers(), [&](std::uint32_t run_number) {
    return std::ranges::any_of(catalog.list_complete_snapshots(run_number), has_earlier_keys);
  });
}

/// Returns the job's problem if an earlier release has encoded the arguments of `parsed` in that way. The
/// saved tasks belong to that encoding.
std::optional<Bytes> find_problem_of_earlier_release(const Program& program, const JobDirectory& directory,
                                                     BytesView parsed) {
  try {
    const std::string fingerprint = directory.find_problem_fingerprint(directory.read_state());
    if (fingerprint.empty() || fingerprint == compute_fingerprint(parsed)) {
      return std::nullopt;
    }
    const Bytes without_file_ids = replace_file_ids_by_fingerprints(Bytes(parsed));
    if (without_file_ids == parsed && !is_job_of_earlier_release(directory)) {
      return std::nullopt;
    }
    std::optional<Bytes> recorded = directory.read_problem(fingerprint);
    if (recorded &&
        read_solution_path(program, *recorded).empty() == read_solution_path(program, parsed).empty() &&
        program.encode_problem_input(*recorded) == program.encode_problem_input(without_file_ids)) {
      return recorded;
    }
    return std::nullopt;
  } catch (const std::exception&) {
    return std::nullopt;  // The node reports the damage or the mismatch.
  }
}

void use_recorded_solution_path(const Program& program, NodeSettings& settings) {
  const JobDirectory directory(settings.job_directory);
  const DirectoryState state = directory.read_state();
  const std::string fingerprint = directory.find_problem_fingerprint(state);
  if (fingerprint.empty()) {
    return;
  }
  if (fingerprint != compute_fingerprint(*settings.problem)) {
    std::optional<Bytes> recorded = directory.read_problem(fingerprint);
    if (!recorded || !differ_in_solution_path_only(program, *recorded, *settings.problem)) {
      return;
    }
    settings.problem = std::move(recorded);
  }
  if (!state.result && state.description) {
    // A joiner does not choose the path, so it must learn here that the job has another.
    find_solution_path(directory, *state.description, read_solution_path(program, *settings.problem),
                       settings.solution_path, state.run_number + 1);
  }
}

/// Returns that of the problem in the job directory, or an empty string.
std::string find_recorded_fingerprint(const NodeSettings& settings) {
  if (settings.job_directory.empty() || !settings.is_job_directory_current()) {
    return {};
  }
  try {
    const JobDirectory directory(settings.job_directory);
    return directory.find_problem_fingerprint(directory.read_state());
  } catch (const std::exception&) {
    return {};  // The node reports the damage.
  }
}

/// Whether the parsers leave other states in the generators each time, as after `srand(time(nullptr))`.
bool has_varying_seed(const Program& program, const ArgumentValues& values) {
  const auto parse_again = [&] {
    std::ignore = program.parse_problem(values);
    return encode_private_generators();
  };
  const std::optional<Bytes> first_states = call_in_forked_child(parse_again, {});
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));  // time() lags the clock by up to a tick.
  const std::optional<Bytes> second_states = call_in_forked_child(parse_again, {});
  return first_states && second_states && first_states != second_states;
}

/// A seed that varies by itself is no input, so the job keeps that of its first command.
std::optional<Bytes> find_problem_with_first_seed(const Program& program, const ArgumentValues& values,
                                                  const NodeSettings& settings,
                                                  const std::string& fingerprint) {
  std::optional<Bytes> recorded = JobDirectory(settings.job_directory).read_problem(fingerprint);
  return recorded && remove_generator_states(*recorded) == *settings.problem &&
                 has_varying_seed(program, values)
             ? recorded
             : std::nullopt;
}

bool has_initial_solution(const Program& program, const ArgumentValues& values) {
  const std::vector<ArgumentDescription> arguments = program.describe_arguments();
  const auto option = std::ranges::find(arguments, "--initial-solution", &ArgumentDescription::name);
  return option != arguments.end() && option->is_library_option && values.at(option - arguments.begin());
}

}  // namespace

void parse_instance_arguments(const Program& program, const std::string& path, const ArgumentValues& values,
                              NodeSettings& settings) {
  settings.problem = parse_with_static_check(program, [&] { return parse_instances(program, path, values); });
  settings.invocation = make_invocation(program, values);
  settings.invocation.arguments.push_back({.name = std::string(instances_argument_name), .value = path});
}

void parse_problem_arguments(Program& program, const ArgumentValues& values, NodeSettings& settings) {
  const auto parse = [&] { return program.parse_problem(values); };
  const bool is_parsed_by_all_workers = values.empty() && !needs_worker_processes(program);
  if (is_parsed_by_all_workers) {
    settings.problem = parse();
  }
  // Without a parser to check, this only records the variables for a later call of `run_main`.
  settings.problem = parse_with_static_check(
      program, [&] { return is_parsed_by_all_workers ? *settings.problem : parse(); });
  settings.invocation = make_invocation(program, values);
  std::string solution_path = read_solution_path(program, *settings.problem);
  const bool has_directory = !settings.job_directory.empty() && settings.is_job_directory_current();
  if (has_directory) {
    if (auto recorded = find_problem_of_earlier_release(program, JobDirectory(settings.job_directory),
                                                        *settings.problem)) {
      settings.problem = std::move(recorded);
    }
  }
  if (!solution_path.empty()) {
    settings.solution_path = std::move(solution_path);
    if (has_directory) {
      use_recorded_solution_path(program, settings);
    }
  }
}

void verify_parsed_problem(Program& program, const ArgumentValues& values, NodeSettings& settings,
                           bool has_nodes, bool is_only_parser) {
  Bytes& problem = settings.problem.value();
  const bool has_instances = InstanceList::is_encoded_list(problem);
  const Bytes generator_states = has_nodes ? encode_private_generators() : Bytes();
  // A recorded job shows whether it needs the states. One of an earlier release continues without them.
  const std::string fingerprint = generator_states.empty() ? "" : find_recorded_fingerprint(settings);
  bool needs_states = !fingerprint.empty() && fingerprint == compute_fingerprint(problem + generator_states);
  bool is_recorded = needs_states || (!fingerprint.empty() && fingerprint == compute_fingerprint(problem));
  if (!is_recorded && !fingerprint.empty() && !has_instances) {
    if (std::optional<Bytes> recorded =
            find_problem_with_first_seed(program, values, settings, fingerprint)) {
      problem = *std::move(recorded);
      is_recorded = true;
    }
  }
  if (has_nodes && !settings.is_job_check) {
    if (has_instances) {  // The first line has selected the values.
      verify_parser_initializers(*program.make_instance_program(ProblemRole::instance),
                                 InstanceList::decode_list(problem).get_problem(0));
    } else {
      verify_parser_initializers(program, problem);
    }
  }
  // Only the search can refuse an initial solution, which must precede the job.
  const bool is_required = has_initial_solution(program, values) && !has_instances;
  // The machine of a job check need not be able to run the search.
  if (is_required || !settings.is_job_check) {
    const PrivateDraws draws = verify_construction(program, problem, has_nodes && !is_recorded, is_required);
    // Commands with other seeds get the same problem, if the first round does not depend on the seed.
    if (draws == PrivateDraws::possible_in_rounds && !is_only_parser && !has_instances &&
        has_varying_seed(program, values) && !may_draw_in_first_round(program)) {
      problem += encode_generator_states(false, false);
      restore_generator_states(problem);  // This process has already loaded the problem without a suffix.
      return;
    }
    needs_states |= draws != PrivateDraws::none;
  }
  if (needs_states && has_instances) {
    throw InputError(
        "--instances: `make_search` calls `rand`, `drand48` or a relative, whose state has changed in a "
        "parser "
        "of the arguments, in `validate`, or since the first call of `run_main`. All instances share that "
        "state, so store the seed in a field of the problem, and use a generator such as std::mt19937");
  }
  if (needs_states) {
    problem += generator_states;
  }
}

void read_problem_from_directory(NodeSettings& settings) {
  const JobDirectory directory(settings.job_directory);
  directory.create_directory();
  settings.problem = read_recorded_problem(directory, directory.read_state());
}

}  // namespace lifeline::detail
