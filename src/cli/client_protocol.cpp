#include "cli/client_protocol.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>

#include "lifeline/objects/register.hpp"

namespace lifeline::detail {
namespace {

using Json = nlohmann::json;

std::int64_t get_integer(const Json& request, const char* field, std::int64_t minimum = INT64_MIN,
                         std::int64_t maximum = INT64_MAX) {
  const auto value = request.find(field);
  if (value == request.end() || !value->is_number_integer() ||
      (value->is_number_unsigned() && std::cmp_greater(value->get<std::uint64_t>(), maximum)) ||
      value->get<std::int64_t>() < minimum) {
    throw InputError(fmt::format("`{}` must be an integer from {} to {}", field, minimum, maximum));
  }
  return value->get<std::int64_t>();
}

const std::string& get_string(const Json& request, const char* field) {
  const auto value = request.find(field);
  if (value == request.end() || !value->is_string()) {
    throw InputError(fmt::format("`{}` must be a string", field));
  }
  return value->get_ref<const std::string&>();
}

CallPointer make_request_call(const Json& request) {
  static const std::map<std::string, Opcode> opcodes{
      {"create", Opcode::create},         {"read", Opcode::describe},
      {"write", Opcode::write},           {"fetch_add", Opcode::fetch_add},
      {"update_min", Opcode::update_min}, {"compare_exchange", Opcode::compare_exchange},
      {"update_max", Opcode::update_max}};
  const auto entry = opcodes.find(get_string(request, "op"));
  if (entry == opcodes.end()) {
    throw InputError(fmt::format("`op` must be one of {}", fmt::join(std::views::keys(opcodes), ", ")));
  }
  const Opcode opcode = entry->second;
  const ObjectKey key{.address = make_address(get_string(request, "name"))};
  if (opcode == Opcode::describe) {
    return make_call(key, 0, opcode);
  }
  const Bytes expected =
      opcode == Opcode::compare_exchange ? encode(encode(get_integer(request, "expected"))) : Bytes();
  CallPointer call = make_call(key, get_type_id<Register<std::int64_t>>(), opcode,
                               expected + encode(get_integer(request, "value")));
  if (opcode == Opcode::create && request.contains("home") && !request["home"].is_null()) {
    call->home_node_id = static_cast<std::uint32_t>(get_integer(request, "home", 1, own_node_id - 1));
  }
  return call;
}

void append_error(std::string& output, std::string_view name, std::string_view message) {
  fmt::format_to(std::back_inserter(output), R"(false,"error":"{}")", name);
  if (!message.empty()) {
    output.append(",\"message\":").append(format_json_string(message));
  }
}

void append_result(std::string& output, const Call& call) {
  output += "true";
  if (call.opcode == Opcode::describe) {
    output.append(",").append(decode<BytesView>(call.result));
  } else if (!call.result.empty()) {
    output.append(",").append(value_member_prefix).append(std::to_string(decode<std::int64_t>(call.result)));
  }
  if (call.opcode == Opcode::compare_exchange) {
    const bool is_exchanged = Decoder(call.argument).read<BytesView>() == call.result;
    output.append(",\"exchanged\":").append(format_json(is_exchanged));
  }
}

}  // namespace

RequestLine parse_request_line(std::string_view line) {
  RequestLine parsed;
  try {
    if (line.size() > max_request_line_size) {
      throw InputError("the line is longer than 1 MiB");
    }
    if (line.find('\0') != std::string_view::npos) {  // The parser would take it for the end.
      throw InputError("the line contains a zero byte");
    }
    const Json request = Json::parse(line);
    if (!request.is_object()) {
      throw InputError("a request must be a JSON object");
    }
    if (const auto id = request.find("id"); id != request.end()) {
      if (id->is_structured()) {
        throw InputError("`id` must be a number or a string");
      }
      parsed.id = id->is_number_unsigned() ? std::to_string(id->get<std::uint64_t>()) : id->dump();
    }
    parsed.call = make_request_call(request);
  } catch (const std::exception& error) {
    parsed.error = error.what();
  }
  return parsed;
}

void append_reply_line(std::string& output, const RequestLine& request) {
  output.append("{\"id\":").append(request.id).append(",\"ok\":");
  if (!request.call) {
    append_error(output, "bad_request", request.error);
  } else if (request.call->status != CallStatus::ok) {
    append_error(output, get_status_name(request.call->status), request.call->result);
  } else {
    append_result(output, *request.call);
  }
  output += "}\n";
}

}  // namespace lifeline::detail
