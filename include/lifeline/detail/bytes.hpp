#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace lifeline::detail {

using Bytes = std::string;
using BytesView = std::string_view;

/// An immutable byte string that is cheap to copy and safe to share between threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes)
      : bytes_(bytes.empty() ? nullptr : std::make_shared<const Bytes>(std::move(bytes))) {}

  [[nodiscard]] BytesView get_view() const { return bytes_ ? BytesView(*bytes_) : BytesView(); }
  [[nodiscard]] std::size_t size() const { return get_view().size(); }
  [[nodiscard]] bool empty() const { return !bytes_; }

  friend bool operator==(const SharedBytes& left, const SharedBytes& right) {
    return left.get_view() == right.get_view();
  }

 private:
  std::shared_ptr<const Bytes> bytes_;
};

}  // namespace lifeline::detail
