#include "lifeline/detail/derived_data.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <span>

#include "lifeline/arguments.hpp"

namespace lifeline::detail {
namespace {

template <typename T>
std::uint64_t compute_hash(const T& value) {
  DerivedDataHasher hasher({});
  hash_derived_data(hasher, value);
  hasher.omit_math_library();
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

TEST(DerivedData, HashCoversEveryValue) {
  const auto compute_changed_hash = [](const std::function<void(Listed&)>& change) {
    Listed listed;
    change(listed);
    return compute_hash(listed);
  };
  const std::uint64_t hash = compute_hash(Listed());
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.kernel = Kernel::vector; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.function = [](int) { return 0; }; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.moves[0].column = 3; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.moves[0].kind = Kernel::vector; }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.weights["a"].reset(); }), hash);
  EXPECT_NE(compute_changed_hash([](Listed& listed) { listed.generator.discard(1); }), hash);
}

TEST(DerivedData, HashTellsFlagsFunctionsAndAlternativesApart) {
  EXPECT_NE(compute_hash(true), compute_hash(false));
  int (*const first)(int) = [](int value) { return value + 1; };
  int (*const second)(int) = [](int value) { return value + 2; };
  EXPECT_NE(compute_hash(first), compute_hash(second));
  using Alternatives = std::variant<int, unsigned>;
  EXPECT_NE(compute_hash(Alternatives(1)), compute_hash(Alternatives(1U)));
}

struct NoDefault {
  explicit NoDefault(int number) : value(number) {}
  int value;
};

struct Base {
  int first = 0;
  int second = 0;
};

struct Derived : Base {};

template <typename T>
constexpr bool is_listable = std::is_same_v<decltype(find_unlistable_type<T>()), TypeList<>>;

template <typename Field>
struct Holder {
  std::vector<std::optional<Field>> fields;
};

struct RecursiveNode {
  std::vector<RecursiveNode> children;
};

struct Declared {
  std::unique_ptr<int> value = std::make_unique<int>();
  [[nodiscard]] auto get_derived_data() const { return std::tie(*value); }
};

struct ExtendedDeclared : Declared {
  int other_value = 0;
};

TEST(DerivedData, FindsEveryValueThatCannotBeListed) {
  const auto is_any_listable = []<typename... Fields>(TypeList<Fields...>) {
    return (is_listable<Holder<Fields>> || ...);
  };
  EXPECT_FALSE(is_any_listable(TypeList<NoDefault, Derived, std::mutex, std::unique_ptr<int>,
                                        std::shared_ptr<int>, std::function<void()>, ExtendedDeclared>()));
  EXPECT_TRUE(
      (is_listable<std::tuple<Holder<Declared>, Listed, RecursiveNode, std::span<const int>, long double>>));
}

TEST(DerivedData, HashCoversDeclaredValuesAndNoAddress) {
  const Declared first;
  const Declared second;
  EXPECT_EQ(compute_hash(first), compute_hash(second));
  *second.value = 1;
  EXPECT_NE(compute_hash(first), compute_hash(second));
  EXPECT_NE(compute_hash(std::span(first.value.get(), 1)), compute_hash(std::span(second.value.get(), 1)));
}

TEST(DerivedData, PointerMustPointIntoTheProblem) {
  const std::string text = "ab";
  DerivedDataHasher hasher(BytesView(text).substr(0, 1));
  EXPECT_NO_THROW(hash_derived_data(hasher, text.data()));
  EXPECT_THROW(hash_derived_data(hasher, text.data() + 1), InputError);
}

}  // namespace
}  // namespace lifeline::detail
