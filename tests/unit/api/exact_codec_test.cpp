// The codec reproduces what it accepts, and gives equal keys one encoding.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <boost/container/flat_set.hpp>
#include <random>

#include "lifeline/serialization.hpp"

namespace lifeline::detail {
namespace {

/// Stands for a class of another library, which is declared from outside.
class Mask {
 public:
  Mask() { bits_ = 1; }  // NOLINT(*-member-init*, *-prefer-member-initializer)

 private:
  std::uint64_t bits_;
};

}  // namespace
}  // namespace lifeline::detail

template <>
inline constexpr bool lifeline::is_pointer_free<lifeline::detail::Mask> = true;

namespace lifeline::detail {
namespace {

struct Path : std::vector<int> {};

struct LabeledPath : std::vector<int> {
  int label = 0;
};

struct Encoded {
  std::int64_t first = 0;
  std::int32_t second = 0;
  void encode(Encoder& encoder) const { encoder.write(std::pair(first, second)); }
  void decode(Decoder& decoder) {
    std::tie(first, second) = decoder.read<std::pair<std::int64_t, std::int32_t>>();
  }
};

struct SameAsEncoded : Encoded {};

struct InTailPadding : Encoded {
  std::int32_t third = 0;
};

struct EncodedByTemplate {
  int first = 0;
  void encode(auto& encoder) const { encoder.write(first); }
};

struct BeyondTemplate : EncodedByTemplate {
  int second = 0;
};

struct ByDistance {
  int origin = 0;
  bool operator()(int left, int right) const { return std::abs(left - origin) < std::abs(right - origin); }
};

struct SeededHash {
  std::size_t seed = 0;
  std::size_t operator()(int value) const { return seed ^ static_cast<std::size_t>(value); }
};

template <typename Field>
struct PublicField {
  using PointerFreeType = std::conditional_t<std::is_floating_point_v<Field>, PublicField, void>;

  PublicField() = default;
  explicit PublicField(Field value) : field(value) {}
  Field field{};
};

template <typename Field>
class PrivateField {
 public:
  PrivateField() : field_() {}  // Not constexpr.

 private:
  Field field_;
};

class Point {
 public:
  using PointerFreeType = Point;

  Point() = default;
  Point(std::int32_t label, double position) : label_(label), position_(position) {}
  bool operator==(const Point&) const = default;

 private:
  std::int32_t label_ = 0;
  double position_ = 0;
};

class LinkedPoint : public Point {
  [[maybe_unused]] const Point* next_ = nullptr;
};

static_assert(refusal<LabeledPath> == Encoding::added_fields && Serializable<Path>);
static_assert(refusal<InTailPadding> == Encoding::added_fields && Serializable<SameAsEncoded>);
static_assert(refusal<BeyondTemplate> == Encoding::added_fields && Serializable<EncodedByTemplate>);
static_assert(refusal<std::set<int, ByDistance>> == Encoding::stateful_function);
static_assert(refusal<std::map<int, int, bool (*)(int, int)>> == Encoding::stateful_function);
static_assert(refusal<std::unordered_set<int, SeededHash>> == Encoding::stateful_function);
static_assert(refusal<boost::container::flat_set<int, ByDistance>> == Encoding::unsupported);
static_assert(refusal<PublicField<const int*>> == Encoding::undeclared_bytes);
static_assert(refusal<PublicField<std::array<const int*, 2>>> == Encoding::undeclared_bytes);
static_assert(refusal<PublicField<std::string_view>> == Encoding::undeclared_bytes);
static_assert(refusal<std::vector<PrivateField<const int*>>> == Encoding::undeclared_bytes);
static_assert(refusal<PublicField<std::uint64_t>> == Encoding::undeclared_bytes);
static_assert(refusal<PrivateField<std::array<char, 8>>> == Encoding::undeclared_bytes);
static_assert(Serializable<PrivateField<std::array<char, 7>>> && !Serializable<LinkedPoint>);
static_assert(Serializable<std::complex<std::int64_t>> && Serializable<std::uniform_int_distribution<int>>);
static_assert(Serializable<std::bitset<200>> && Serializable<std::chrono::year_month_day>);
static_assert(!can_clear_padding ||
              (Serializable<std::complex<long double>> && Serializable<std::normal_distribution<>> &&
               Serializable<std::chrono::hh_mm_ss<std::chrono::milliseconds>>));
static_assert(Serializable<std::mt19937> && Serializable<std::minstd_rand>);
static_assert(Serializable<Mask> && Serializable<std::chrono::steady_clock::time_point>);
static_assert(!can_clear_padding || (!has_key_form<PublicField<double>> && has_key_form<Point>));

template <typename Container>
auto list_elements(const Container& container) {
  return std::vector(container.begin(), container.end());
}

/// The copy must also keep the order of the original through later insertions.
template <typename Container, typename Element>
void check_order_is_reproduced(const std::vector<Element>& elements, std::uint8_t capacity) {
  Container original;
  if (capacity % 2 == 1) {
    original.reserve(capacity);
  }
  original.insert(elements.begin(), elements.end());
  auto copy = decode<Container>(encode(original));
  RC_ASSERT(list_elements(copy) == list_elements(original));
  for (const Element& element : *rc::gen::arbitrary<std::vector<Element>>()) {
    original.insert(element);
    copy.insert(element);
  }
  RC_ASSERT(list_elements(copy) == list_elements(original));
}

RC_GTEST_PROP(Codec, ReproducesTheOrderOfAnUnorderedSet,
              (const std::vector<int>& keys, std::uint8_t capacity)) {
  check_order_is_reproduced<std::unordered_set<int>>(keys, capacity);
}

RC_GTEST_PROP(Codec, ReproducesTheOrderOfEqualKeys, (const std::vector<int>& values)) {
  std::unordered_multimap<std::string, int> original;
  original.max_load_factor(3);
  for (const int value : values) {
    original.emplace(std::to_string(value % 7), value);
  }
  RC_ASSERT(list_elements(decode<decltype(original)>(encode(original))) == list_elements(original));
}

struct ProcessHash {
  static inline std::size_t divisor = 1;
  std::size_t operator()(int value) const { return static_cast<std::size_t>(value) % divisor; }
};

TEST(Codec, RefusesAHashFunctionThatDiffersBetweenProcesses) {
  using Set = std::unordered_set<int, ProcessHash>;
  const Bytes bytes = encode(Set{1, 2, 3, 4});
  ProcessHash::divisor = 2;
  EXPECT_THAT([&] { decode<Set>(bytes); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr("hash function")));
}

TEST(Codec, ReadsAnUnorderedContainerOfVersion1) {
  EXPECT_EQ(decode<std::unordered_set<int>>(encode(std::vector{3, 1})), (std::unordered_set{1, 3}));
}

template <typename T>
bool have_one_key(const T& left, const T& right) {
  return encode_key(left, "key") == encode_key(right, "key");
}

struct EncodedFloat {
  float value = 0;
  void encode(Encoder& encoder) const { encoder.write(value); }
};

template <typename T>
void expect_one_key_for_equal_points() {
  if constexpr (Serializable<T>) {
    std::array<T, 2> points;
    std::memset(static_cast<void*>(points.data()), 0xEE, sizeof(T));
    std::construct_at(points.data(), 7, -0.0);
    points[1] = T(7, 0.0);
    EXPECT_TRUE(have_one_key(points[0], points[1]));
    EXPECT_FALSE(have_one_key(T(INT32_MIN, 0.0), T(0, 0.0)));
    EXPECT_THROW(encode_key(T(0, NAN), "key"), std::domain_error);
  }
}

TEST(Codec, EqualKeysHaveOneEncoding) {
  using Subset = std::unordered_set<int>;
  Subset reserved(100);
  reserved.insert({3, 2, 1});
  EXPECT_TRUE(have_one_key(std::vector{Subset{1, 2, 3}}, std::vector{reserved}));
  EXPECT_FALSE(have_one_key(Subset{1, 2}, reserved));
  EXPECT_EQ(decode<Subset>(encode_key(reserved, "key")), reserved);
  EXPECT_TRUE(have_one_key(std::tuple(0.0L, std::array{0.0F, 1.0F}, std::complex(0.0, 0.0)),
                           std::tuple(-0.0L, std::array{-0.0F, 1.0F}, std::complex(0.0, -0.0))));
  EXPECT_TRUE(have_one_key(EncodedFloat{0.0F}, EncodedFloat{-0.0F}));
  EXPECT_NE(encode(0.0), encode(-0.0));
  expect_one_key_for_equal_points<Point>();
}

}  // namespace
}  // namespace lifeline::detail
