// Rule R106: the network thread orders encoded records as Record::combine does, without their witnesses.
#include <gtest/gtest.h>

#include <array>
#include <lifeline/lifeline.hpp>

namespace lifeline::detail {
namespace {

/// Is encoded as its bytes.
class OpaqueWitness {
 public:
  [[nodiscard]] std::int16_t get_number() const { return number_; }

 private:
  std::int16_t number_ = -1;
};

template <typename State>
class EncodedRecords : public testing::Test {};

using RecordTypes =
    testing::Types<MinimumRecord<int>, MaximumRecord<double, std::string>, MaximumRecord<std::uint8_t, bool>,
                   MinimumRecord<float, std::array<char, 3>>, MinimumRecord<std::int64_t, OpaqueWitness>,
                   MaximumRecord<std::int16_t, char[5]>>;  // NOLINT(*-avoid-c-arrays)
TYPED_TEST_SUITE(EncodedRecords, RecordTypes);

TYPED_TEST(EncodedRecords, AreOrderedByTheirValues) {
  using Value = std::remove_const_t<decltype(TypeParam::worst_value)>;
  const RecordOrder order = make_record_order<TypeParam>();
  const std::array<TypeParam, 4> records{
      {{}, {.value = Value{0}}, {.value = Value{7}}, {.value = TypeParam::worst_value}}};
  for (const TypeParam& record : records) {
    const std::uint64_t bits = order.get_bound_bits(encode(record));
    EXPECT_EQ(Decoder(encode(bits)).read<Value>(), record.value.value_or(TypeParam::worst_value));
    for (const TypeParam& other : records) {
      TypeParam combination = record;
      combination.combine(other);
      EXPECT_EQ(order.is_improved_by(encode(record), encode(other)), combination.value != record.value);
    }
  }
}

}  // namespace
}  // namespace lifeline::detail
