#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "transport/address.hpp"

namespace lifeline::detail {

/// Returns the host that stands for all interfaces in the address family of `host`.
inline std::string get_wildcard_host(const std::string& host) {
  return host.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

/// The command line of `APP node`.
struct NodeSettings {
  std::filesystem::path job_directory;
  bool is_job_directory_temporary = false;
  /// The launcher of this node has recorded the problem in the directory, and found no result there.
  bool is_job_directory_prepared = false;
  std::vector<Address> seeds;
  std::optional<std::string> token;
  std::optional<Bytes> problem;
  Invocation invocation;      ///< Empty unless the process has parsed `problem` itself.
  std::string solution_path;  ///< From --solutions. It may differ from the path in a recorded `problem`.
  std::uint32_t worker_count = 1;
  std::optional<HostAndPort> listen_address;
  std::uint16_t alias_port = 0;  ///< Of the slot, if its previous node still listens there; else 0.
  std::string advertised_host;
  std::string network_interface;  ///< A name or a subnet, or empty.
  std::string failure_domain;
  JobSettings job;
  std::set<std::string> given_options;  ///< Such as "--replicas".
  Duration leave_timeout = std::chrono::seconds(10);
  Duration join_timeout = std::chrono::seconds(60);
  std::filesystem::path event_log_path;
  /// A submitter has started the process only to compare it with the job in the directory.
  bool is_job_check = false;
  bool prints_json = false;
  bool is_quiet = false;  ///< A launcher reports how the job ended, and handles a second Ctrl-C.

  /// A node with seeds never founds a run, and its job directory is private.
  [[nodiscard]] bool has_shared_directory() const { return seeds.empty(); }
  /// R71: otherwise the directory's files may be those of any earlier job.
  [[nodiscard]] bool is_job_directory_current() const { return seeds.empty() || is_job_directory_prepared; }
};

}  // namespace lifeline::detail
