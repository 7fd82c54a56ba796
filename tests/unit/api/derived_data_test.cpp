#include "lifeline/detail/derived_data.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <span>

namespace lifeline::detail {
namespace {

template <typename T>
std::uint64_t compute_hash(const T& value) {
  DerivedDataHasher hasher({}, sizeof(T));
  hash_derived_data(hasher, value);
  hasher.add_declaration();
  return hasher.finish_hash();
}

enum class Kernel : std::uint8_t { scalar, vector };

struct Move {
  unsigned row : 3;
  unsigned column : 5;
  Kernel kind;
};

struct Listed {
  Kernel kernel = Kernel::scalar;
  int (*function)(int) = nullptr;
  std::vector<Move> moves{{1, 2, Kernel::scalar}};
  std::map<std::string, std::optional<double>> weights{{"a", 1.0}};
  std::mt19937 generator{1};  // NOLINT(cert-msc51-cpp, cert-msc32-c)
};

TEST(DerivedData, HashCoversEveryValueButThoseThatSelectCode) {
  const auto compute_changed_hash = [](const std::function<void(Listed&)>& change) {
    Listed listed;
    change(listed);
    return compute_hash(listed);
  };
  const std::uint64_t hash = compute_hash(Listed());
  EXPECT_EQ(compute_changed_hash([](Listed& listed) { listed.kernel = Kernel::vector; }), hash);
  EXPECT_EQ(compute_changed_hash([](Listed& listed) { listed.function = [](int) { return 0; }; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.moves[0].column = 3; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.moves[0].kind = Kernel::vector; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.weights["a"].reset(); }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.generator.discard(1); }), hash);
}

struct NoDefault {
  explicit NoDefault(int /*value*/) {}
};

struct Base {
  int first = 0;
  int second = 0;
};

struct Derived : Base {};

struct Unlisted {
  int value = 0;
  struct {
    int value = 0;
    NoDefault field{1};
  } initialized;
  Derived derived;
  std::mutex mutex;
  std::atomic<int> counter;
  std::unique_ptr<int> owner = std::make_unique<int>();
  std::function<void()> function;
  std::span<const int> view;
  const volatile void* pointer = &value;
};

TEST(DerivedData, AddressesAndOpaqueFieldsDoNotChangeTheHash) {
  const Unlisted first;
  Unlisted second;
  EXPECT_EQ(compute_hash(first), compute_hash(second));
  second.value = 1;
  EXPECT_NE(compute_hash(first), compute_hash(second));
}

}  // namespace
}  // namespace lifeline::detail
