#include <fmt/format.h>
#include <grp.h>
#include <unistd.h>

#include "cli/subcommands.hpp"
#include "os/console.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

struct ShareOptions {
  fs::path path;
  std::optional<gid_t> group_id;
  bool revokes_access = false;
};

gid_t find_group_id(const std::string& name) {
  const group* entry = ::getgrnam(name.c_str());
  if (entry == nullptr) {
    throw ArgumentError(fmt::format("there is no group '{}'", name));
  }
  return entry->gr_gid;
}

/// No file of a job is writable by others and the token is private, so the directory's mode decides alone.
ExitCode share_job(const ShareOptions& options) {
  const JobDirectory directory(options.path);
  if (!directory.read_description()) {
    throw std::runtime_error(fmt::format("no job has started in {}", directory.get_path().string()));
  }
  directory.check_ownership();
  if (options.revokes_access) {
    fs::permissions(directory.get_path(), fs::perms::group_all | fs::perms::others_all,
                    fs::perm_options::remove);
    print_output("only the owner can read the job\n");
    return ExitCode::success;
  }
  const fs::perms required = options.group_id ? fs::perms::others_read : fs::perms::group_read;
  if ((fs::status(directory.get_description_path()).permissions() & required) == fs::perms::none) {
    throw std::runtime_error(fmt::format(
        "the group cannot read {}, because of the umask of the job's nodes or because other users use "
        "its directory; start them with umask 022, in a directory of their own",
        directory.get_description_path().string()));
  }
  if (options.group_id && ::chown(directory.get_path().c_str(), -1, *options.group_id) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot change the group of " + directory.get_path().string());
  }
  fs::permissions(directory.get_path(), fs::perms::group_read | fs::perms::group_exec, fs::perm_options::add);
  print_output("the directory's group can read the job's files, and run `lifeline status`\n");
  return ExitCode::success;
}

}  // namespace

CommandAction define_share_command(CLI::App& command) {
  const auto options = std::make_shared<ShareOptions>();
  add_parsed_option(command, "--job-dir", "DIR", "The job directory", [options](const std::string& path) {
    options->path = path;
  })->required();
  CLI::Option* group_option =
      add_parsed_option(command, "--group", "NAME", "Give the directory to this group first",
                        [options](const std::string& name) { options->group_id = find_group_id(name); });
  command.add_flag("--revoke", options->revokes_access, "Let only the owner read the job")
      ->excludes(group_option);
  return [options] { return share_job(*options); };
}

}  // namespace lifeline::detail
