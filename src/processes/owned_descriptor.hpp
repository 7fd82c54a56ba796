#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace lifeline::detail {

/// Returns `result`, or throws std::system_error with `errno` if it is negative.
inline int require_success(int result, const char* function_name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), function_name);
  }
  return result;
}

class OwnedDescriptor {
 public:
  OwnedDescriptor() = default;
  explicit OwnedDescriptor(int number) : number_(number) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept : number_(other.release_number()) {}
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept {
    const OwnedDescriptor previous(std::exchange(number_, other.release_number()));
    return *this;
  }
  ~OwnedDescriptor() {
    if (number_ >= 0) {
      ::close(number_);
    }
  }

  [[nodiscard]] int get_number() const { return number_; }
  int release_number() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

}  // namespace lifeline::detail
