#include "wire/floating_point_environment.hpp"

#include <atomic>
#include <cfenv>
#include <cstdint>
#include <mutex>

namespace lifeline::detail {
namespace {

constinit std::mutex environment_mutex;
constinit std::fenv_t published_environment{};  ///< Guarded by `environment_mutex`.
constinit std::atomic<std::uint64_t> published_version = 0;
constinit thread_local std::uint64_t adopted_version = 0;

}  // namespace

void publish_floating_point_environment() {
  const std::scoped_lock lock(environment_mutex);
  std::fegetenv(&published_environment);
  adopted_version = ++published_version;
}

void adopt_floating_point_environment() {
  if (adopted_version != published_version) {
    const std::scoped_lock lock(environment_mutex);
    std::fesetenv(&published_environment);
    adopted_version = published_version;
  }
}

}  // namespace lifeline::detail
