#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <span>
#include <unordered_map>

#include "lifeline/serialization.hpp"

namespace {

class ForeignLabel {
 public:
  ForeignLabel() = default;
  explicit ForeignLabel(std::string text) : text_(std::move(text)) {}
  [[nodiscard]] const std::string& get_text() const { return text_; }
  bool operator==(const ForeignLabel&) const = default;

 private:
  std::string text_;
};

}  // namespace

template <>
struct lifeline::Serializer<ForeignLabel> {
  static void encode(Encoder& encoder, const ForeignLabel& label) { encoder.write(label.get_text()); }
  static void decode(Decoder& decoder, ForeignLabel& label) {
    label = ForeignLabel(decoder.read<std::string>());
  }
};

namespace lifeline::detail {
namespace {

// NOLINTBEGIN(*-avoid-c-arrays): users' tasks contain C arrays.
struct WithArrays {
  std::uint8_t tag = 0;
  std::int32_t grid[2][3] = {};
  std::string names[2];
  bool operator==(const WithArrays&) const = default;
};
// NOLINTEND(*-avoid-c-arrays)

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct Packed {
  float weight;
  std::array<std::uint16_t, 2> ends;
  bool operator==(const Packed&) const = default;
};

struct Padded {
  std::uint8_t small;
  std::uint64_t large;
};

class Handle {
 public:
  using PointerFreeType = Handle;

  Handle() = default;
  explicit Handle(std::uint64_t value) : value_(value) {}
  bool operator==(const Handle&) const = default;

 private:
  std::uint64_t value_ = 0;
};

class PaddedHandle {
 public:
  void set_fields() {
    small_ = 1;
    large_ = 2;
  }

 private:
  std::uint8_t small_;
  std::uint64_t large_;
};

struct Tree {
  int value = 0;
  std::vector<Tree> children;
  bool operator==(const Tree&) const = default;
};

struct ExplicitLabel {
  explicit ExplicitLabel() = default;
  std::string text;
};

struct Uncountable {
  ExplicitLabel label = ExplicitLabel();
};

static_assert(!Serializable<Uncountable>);
static_assert(is_raw<Packed>() && !is_raw<Padded>() && !is_raw<bool>());
static_assert(Serializable<Tree> && Serializable<WithArrays> && Serializable<ForeignLabel>);
static_assert(!Serializable<int*> && !Serializable<std::span<int>> && !Serializable<std::string_view>);
static_assert(!Serializable<std::map<int, std::optional<std::shared_ptr<int>>>>);
static_assert(!Serializable<std::vector<int>::iterator> && !Serializable<std::reference_wrapper<int>>);

/// Also checks that every truncation of the encoding is refused.
template <typename T>
void expect_round_trip(const T& value) {
  const Bytes bytes = encode(value);
  EXPECT_TRUE(decode<T>(bytes) == value);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<T>(BytesView(bytes).substr(0, size)), DecodeError);
  }
}

TEST(Codec, RoundTripsContainers) {
  expect_round_trip(std::deque<std::string>{"a", "", "bc"});
  expect_round_trip(std::list<int>{3, 1});
  expect_round_trip(std::multiset<int>{3, 1, 3});
  expect_round_trip(std::unordered_map<std::string, std::set<int>>{{"a", {1, 2}}});
  expect_round_trip(std::vector<bool>{true, false, true});
  expect_round_trip(std::vector<Empty>(5));
  expect_round_trip(std::vector<Packed>{{1.5F, {2, 3}}, {-1, {4, 5}}});
}

TEST(Codec, RoundTripsClasses) {
  expect_round_trip(WithArrays{1, {{1, 2, 3}, {4, 5, 6}}, {"x", "y"}});
  expect_round_trip(Tree{1, {{2, {{3, {}}}}, {4, {}}}});
  expect_round_trip(std::bitset<100>().set(99).set(3));
  expect_round_trip(std::tuple(Empty(), Handle(7), ForeignLabel("text"), 1.25L, std::complex(1.0, 2.0)));
  expect_round_trip(std::variant<std::monostate, std::optional<int>>(std::optional(3)));
}

template <typename T>
void expect_no_padding(void (*set_fields)(T&)) {
  std::array<T, 2> values{};
  std::memset(static_cast<void*>(values.data()), 0xEE, sizeof(values));
  std::ranges::for_each(values, set_fields);
  EXPECT_EQ(encode(values).find('\xEE'), Bytes::npos);
}

template <typename T>
void expect_no_padding_if_serializable() {
  if constexpr (Serializable<T>) {
    expect_no_padding<T>([](T& value) { value.set_fields(); });
  }
}

TEST(Codec, OmitsPadding) {
  expect_no_padding<Padded>([](Padded& value) {
    value.small = 1;
    value.large = 2;
  });
  expect_no_padding_if_serializable<PaddedHandle>();
}

TEST(Codec, RefusesALengthBeyondTheInput) {
  Bytes bytes;
  Encoder(bytes).write_length(std::uint64_t{1} << 40U);
  EXPECT_THROW(decode<std::vector<Packed>>(bytes), DecodeError);
  EXPECT_THROW(decode<std::vector<Empty>>(bytes), DecodeError);
}

RC_GTEST_PROP(Codec, RoundTripsRandomValues, ()) {
  using Value = std::map<std::string, std::vector<std::pair<std::int64_t, bool>>>;
  const Value value = *rc::gen::arbitrary<Value>();
  RC_ASSERT(decode<Value>(encode(value)) == value);
}

}  // namespace
}  // namespace lifeline::detail
