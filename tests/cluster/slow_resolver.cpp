// A library for LD_PRELOAD that replaces the name service. Every name that ends in ".test" is 127.0.0.1, and
// the lookup of one that starts with "slow" takes ten minutes.
#include <dlfcn.h>
#include <netdb.h>

#include <chrono>
#include <string_view>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** entries) {
  const std::string_view name = host != nullptr ? host : "";
  if (name.starts_with("slow")) {
    std::this_thread::sleep_for(std::chrono::minutes(10));
  }
  const auto original = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return original(name.ends_with(".test") ? "127.0.0.1" : host, service, hints, entries);
}
