#include <fmt/format.h>

#include <utility>

#include "os/json_text.hpp"
#include "storage/result_document.hpp"

namespace lifeline::detail {
namespace {

/// Copies the value of a document's `result` from the parser's events. A parsed tree would round integers
/// beyond 64 bits, and either sort the keys or take quadratic time.
class ResultPrinter final : public nlohmann::json_sax<nlohmann::json> {
 public:
  std::string take_text() { return std::move(text_) + '\n'; }

  bool null() override { return append_value("null"); }
  bool boolean(bool value) override { return append_value(value ? "true" : "false"); }
  bool number_integer(number_integer_t value) override { return append_value(std::to_string(value)); }
  bool number_unsigned(number_unsigned_t value) override { return append_value(std::to_string(value)); }
  bool number_float(number_float_t /*value*/, const string_t& text) override { return append_value(text); }
  bool string(string_t& value) override { return append_value(is_nested() ? dump_json(value) : value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_array(std::size_t /*size*/) override { return open_container("["); }
  bool end_array() override { return close_container("]"); }

  bool start_object(std::size_t /*size*/) override {
    has_fields_ |= is_in_result_ && depth_ == result_depth;
    return open_container(depth_ > result_depth ? "{" : "");
  }

  bool end_object() override { return close_container(depth_ > result_depth + 1 ? "}" : ""); }

  bool key(string_t& name) override {
    if (depth_ == result_depth) {
      return !std::exchange(is_in_result_, name == "result");
    }
    append_value(is_nested() ? dump_json(name) + ':' : name + ": ");
    needs_separator_ = false;
    return true;
  }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& error) override {
    throw std::runtime_error(fmt::format("the result is not valid JSON: {}", error.what()));
  }

 private:
  static constexpr int result_depth = 1;

  [[nodiscard]] bool is_nested() const { return depth_ > result_depth + (has_fields_ ? 1 : 0); }

  bool append_value(std::string_view value) {
    if (is_in_result_) {
      if (std::exchange(needs_separator_, true)) {
        text_ += is_nested() ? ',' : '\n';
      }
      text_ += value;
    }
    return true;
  }

  bool open_container(std::string_view bracket) {
    append_value(bracket);
    needs_separator_ = false;
    ++depth_;
    return true;
  }

  bool close_container(std::string_view bracket) {
    needs_separator_ = false;
    --depth_;
    return append_value(bracket);
  }

  std::string text_;
  int depth_ = 0;
  bool is_in_result_ = false;
  bool has_fields_ = false;  ///< The result is an object, whose fields become lines.
  bool needs_separator_ = false;
};

}  // namespace

std::string format_result_fields(std::string_view document_text) {
  ResultPrinter printer;
  nlohmann::json::sax_parse(document_text, &printer);
  return printer.take_text();
}

}  // namespace lifeline::detail
