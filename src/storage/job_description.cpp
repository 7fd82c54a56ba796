#include "storage/job_description.hpp"

#include "os/json_text.hpp"
#include "os/system.hpp"
#include "storage/invocation_json.hpp"
#include "storage/path_json.hpp"

namespace lifeline::detail {
namespace {

using Json = nlohmann::ordered_json;

/// Covers the values, and neither the layout of the text nor the order of members.
std::string compute_checksum(const std::string& text) {
  nlohmann::json json = nlohmann::json::parse(text);
  json.erase("checksum");
  return compute_fingerprint(json.dump());
}

}  // namespace

std::string format_job_description(const JobDescription& description) {
  Json json = make_fingerprints_json(description.fingerprints);
  json["start_unix_time_ns"] = description.start_unix_time_ns;
  json["run"] = description.run_number;
  json["snapshots"] = Json::array();
  for (const SnapshotName& snapshot : description.snapshots) {
    json["snapshots"].push_back({{"run", snapshot.run_number}, {"snapshot", to_number(snapshot.id)}});
  }
  if (const std::optional<SolutionRecord>& solutions = description.solutions) {
    json["solutions"] = {{"first_owned_run", solutions->location.first_owned_run_number},
                         {"is_in_job_directory", solutions->location.is_in_job_directory},
                         {"job_directory_inode", solutions->job_directory_inode}};
    store_path(json["solutions"], "path", solutions->location.path);
    store_path(json["solutions"], "job_directory", solutions->location.job_directory);
  }
  if (description.has_version_1_names) {
    json["has_version_1_names"] = true;
  }
  if (description.first_marker_record_run_number) {
    json["first_run_with_marker_record"] = *description.first_marker_record_run_number;
  }
  if (description.first_log_index_run_number) {
    json["first_run_with_log_index"] = *description.first_log_index_run_number;
  }
  if (description.first_compared_run_number != 0) {
    json["first_run_with_compared_data"] = description.first_compared_run_number;
  }
  if (description.directory_inode != 0) {
    json["directory_inode"] = description.directory_inode;
  }
  if (!description.directory_fingerprint.empty()) {
    store_path(json, "directory_fingerprint", description.directory_fingerprint);
  }
  if (!description.settings.empty()) {
    json["settings"] = description.settings;
  }
  if (!description.slurm_job_name.empty()) {
    json["slurm_job_name"] = description.slurm_job_name;
  }
  json["checksum"] = compute_checksum(dump_json(json));
  return dump_json(json) + '\n';
}

bool is_foreign_description(const std::string& text) {
  const Json json = Json::parse(text, nullptr, false, true);
  return !json.is_discarded() && !json.contains("start_unix_time_ns") && !json.contains("snapshots");
}

std::optional<JobDescription> parse_job_description(const std::string& text) {
  try {
    const Json json = Json::parse(text);
    if (json.contains("checksum") && json.at("checksum") != compute_checksum(text)) {
      return std::nullopt;
    }
    JobDescription description{
        .fingerprints = parse_fingerprints(json),
        .start_unix_time_ns = json.at("start_unix_time_ns"),
        .run_number = 0,
        .has_version_1_names = json.value("has_version_1_names", !json.contains("run")),
        .directory_fingerprint =
            json.contains("directory_fingerprint") ? load_path(json, "directory_fingerprint") : ""};
    if (json.contains("run") || json.contains("snapshots")) {
      description.run_number = json.at("run");
      for (const Json& snapshot : json.at("snapshots")) {
        description.snapshots.push_back({.run_number = snapshot.at("run"),
                                         .id = SnapshotId(snapshot.at("snapshot").get<std::uint64_t>())});
      }
    }
    if (json.contains("solutions")) {
      const Json& solutions = json.at("solutions");
      // Earlier releases did not change the files before `first_local_run` either.
      description.solutions = {
          .location = {.path = load_path(solutions, "path"),
                       .job_directory = load_path(solutions, "job_directory"),
                       .is_in_job_directory = solutions.value("is_in_job_directory", false),
                       .first_owned_run_number =
                           std::max({solutions.at("first_owned_run").get<std::uint32_t>(),
                                     solutions.value("first_local_run", 1U), 1U})},
          .job_directory_inode = solutions.at("job_directory_inode")};
    }
    if (json.contains("first_run_with_marker_record")) {
      description.first_marker_record_run_number =
          json.at("first_run_with_marker_record").get<std::uint32_t>();
    }
    if (json.contains("first_run_with_log_index")) {
      description.first_log_index_run_number = json.at("first_run_with_log_index").get<std::uint32_t>();
    }
    description.first_compared_run_number = json.value("first_run_with_compared_data", 0U);
    description.directory_inode = json.value("directory_inode", std::uint64_t{0});
    description.slurm_job_name = json.value("slurm_job_name", "");
    description.settings = json.value("settings", description.settings);
    return description;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace lifeline::detail
