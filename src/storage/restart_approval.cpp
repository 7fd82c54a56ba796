#include "storage/restart_approval.hpp"

#include "os/json_text.hpp"

namespace lifeline::detail {
namespace {

constexpr const char* approval_name = "restart-approval";
constexpr const char* version_3_approval_name = "waiver";

RestartApproval parse_approval(const std::string& text, std::uint32_t run_number) {
  try {
    const auto json = nlohmann::json::parse(text);
    return {.run_number = run_number,
            .snapshot = SnapshotName{.run_number = json.at("run"),
                                     .id = SnapshotId(json.at("snapshot").get<std::uint64_t>())},
            .log_losses = json.value("log_losses", std::set<std::string>()),
            .accepts_replay_mismatch = json.value("accepts_replay_mismatch", false)};
  } catch (const nlohmann::json::exception&) {
    return {.run_number = run_number};
  }
}

}  // namespace

RestartApproval read_restart_approval(const JobDirectory& directory, std::uint32_t last_run_number) {
  for (std::uint32_t run = last_run_number; run > 0; --run) {
    for (const char* name : {approval_name, version_3_approval_name}) {
      if (const std::optional<std::string> text = read_shared_file(directory.get_run_path(run) / name)) {
        return parse_approval(*text, run);
      }
    }
  }
  return {};
}

void write_restart_approval(const JobDirectory& directory, const RestartApproval& approval) {
  const SnapshotName snapshot = approval.snapshot.value();
  const nlohmann::json json{{"run", snapshot.run_number},
                            {"snapshot", to_number(snapshot.id)},
                            {"log_losses", approval.log_losses},
                            {"accepts_replay_mismatch", approval.accepts_replay_mismatch}};
  replace_file(directory.get_run_path(approval.run_number) / approval_name, dump_json(json) + '\n',
               {.is_durable = true});
  sync_path(directory.get_run_path(approval.run_number));
}

}  // namespace lifeline::detail
