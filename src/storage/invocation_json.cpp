#include "storage/invocation_json.hpp"

#include <fmt/format.h>

#include <cctype>
#include <charconv>

#include "os/shell_quoting.hpp"
#include "storage/path_json.hpp"

namespace lifeline::detail {
namespace {

using Json = nlohmann::ordered_json;

/// A terminal would execute a control character, so it is written as an escape of the shell.
std::string quote_for_display(const std::string& word) {
  std::string text;
  for (const char letter : quote_for_shell(word)) {
    const auto code = static_cast<unsigned char>(letter);
    text += std::iscntrl(code) != 0 ? fmt::format("'$'\\x{:02x}''", code) : std::string(1, letter);
  }
  return text;
}

Json make_files_json(const std::vector<MappedFileInfo>& files) {
  Json json = Json::array();
  for (const auto& [argument, path, size, fingerprint] : files) {
    json.push_back({{"argument", argument}, {"path", path}, {"size", size}, {"fingerprint", fingerprint}});
    store_path(json.back(), "path", path);
  }
  return json;
}

std::vector<MappedFileInfo> parse_files(const Json& document, const char* name) {
  std::vector<MappedFileInfo> files;
  for (const Json& file : document.value(name, Json::array())) {
    files.push_back({.argument = file.at("argument"),
                     .path = load_path(file, "path"),
                     .size = file.at("size"),
                     .fingerprint = file.at("fingerprint")});
  }
  return files;
}

}  // namespace

Json make_invocation_json(const Invocation& invocation) {
  if (invocation.program.empty()) {
    return Json::object();
  }
  Json json{{"program", invocation.program},
            {"arguments", Json::object()},
            {"input_files", make_files_json(invocation.input_files)}};
  for (const auto& [name, value] : invocation.arguments) {
    json["arguments"][name] = value ? Json(*value) : Json(true);
  }
  return json;
}

JobId parse_job_id(std::string_view text) {
  JobId job_id;
  const char* const end = text.data() + text.size();
  const char* const separator = std::from_chars(text.data(), end, job_id.lineage, 16).ptr;
  std::from_chars(separator == end ? end : separator + 1, end, job_id.instance, 16);
  return format_job_id(job_id) == text ? job_id : JobId{};
}

Json make_fingerprints_json(const Fingerprints& fingerprints) {
  Json json = make_invocation_json(fingerprints.invocation);
  if (fingerprints.job_id.is_known()) {
    json["job_id"] = format_job_id(fingerprints.job_id);
  }
  json["fingerprints"] = {{"program", fingerprints.program}, {"problem", fingerprints.problem}};
  if (!fingerprints.mapped_files.empty()) {
    json["fingerprints"]["mapped_files"] = make_files_json(fingerprints.mapped_files);
  }
  return json;
}

Fingerprints parse_fingerprints(const Json& document) {
  Fingerprints fingerprints{.program = document.at("fingerprints").at("program"),
                            .problem = document.at("fingerprints").at("problem"),
                            .mapped_files = parse_files(document.at("fingerprints"), "mapped_files"),
                            .invocation = {.program = document.value("program", ""),
                                           .input_files = parse_files(document, "input_files")},
                            .job_id = parse_job_id(document.value("job_id", ""))};
  const Json arguments = document.value("arguments", Json::object());
  for (const auto& [name, value] : arguments.items()) {
    fingerprints.invocation.arguments.push_back(
        {.name = name, .value = value.is_boolean() ? std::nullopt : std::optional(value.get<std::string>())});
  }
  return fingerprints;
}

std::string describe_invocation(const Invocation& invocation) {
  if (invocation.program.empty()) {
    return {};
  }
  std::string command = quote_for_display(invocation.program);
  for (const auto& [name, value] : invocation.arguments) {
    if (name.starts_with('-')) {
      command += ' ' + quote_for_display(name);
    }
    if (value) {
      command += ' ' + quote_for_display(*value);
    }
  }
  std::string text = fmt::format("command     {}\n", command);
  for (const Invocation::InputFile& file : invocation.input_files) {
    text += fmt::format("input       {} ({} bytes, fingerprint {})\n", quote_for_display(file.path),
                        file.size, quote_for_display(file.fingerprint));
  }
  return text;
}

}  // namespace lifeline::detail
