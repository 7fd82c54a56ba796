#include "tree.hpp"

#include <gtest/gtest.h>
#include <openssl/sha.h>
#include <rapidcheck/gtest.h>

#include <boost/endian/conversion.hpp>
#include <cmath>

namespace uts {
namespace {

State hash_with_openssl(std::vector<std::uint32_t> words) {
  for (std::uint32_t& word : words) {
    boost::endian::native_to_big_inplace(word);
  }
  State digest;
  SHA1(reinterpret_cast<const unsigned char*>(words.data()), words.size() * sizeof(std::uint32_t),
       reinterpret_cast<unsigned char*>(digest.data()));
  for (std::uint32_t& word : digest) {
    boost::endian::big_to_native_inplace(word);
  }
  return digest;
}

RC_GTEST_PROP(UtsHashTest, RootMatchesOpenssl, (std::int32_t root_seed)) {
  RC_ASSERT(hash_root(root_seed) == hash_with_openssl({0, 0, 0, 0, static_cast<std::uint32_t>(root_seed)}));
}

RC_GTEST_PROP(UtsHashTest, ChildMatchesOpenssl, (const State& parent, std::uint32_t child_index)) {
  std::vector<std::uint32_t> words(parent.begin(), parent.end());
  words.push_back(child_index);
  RC_ASSERT(hash_child(parent, child_index) == hash_with_openssl(words));
}

/// The benchmark's definition, with the C library's logarithm.
std::uint32_t compute_defined_child_count(double mean, std::uint32_t random_value) {
  const double quotient = std::log(1 - std::ldexp(random_value, -31)) / std::log(1 - 1 / (1 + mean));
  return static_cast<std::uint32_t>(std::min<double>(quotient, max_child_count));
}

TEST(ChildCountTableTest, MatchesDefinitionOnBothSidesOfEveryThreshold) {
  for (const double mean : {1e-9, 0.01, 0.7, 4.0, 6.0, 7.0, 99.5, 2000.0, 2e9}) {
    const GeometricDistribution distribution({.branching_factor = mean}, 0);
    const ChildCountTable table(distribution);
    for (std::uint32_t child_count = 1; child_count <= max_child_count; ++child_count) {
      const std::uint32_t threshold = distribution.find_threshold(child_count);
      for (const std::uint32_t value : {0U, threshold - 1, std::min(threshold, random_value_limit - 1)}) {
        ASSERT_EQ(table.get_child_count(value), compute_defined_child_count(mean, value))
            << "mean " << mean << ", random value " << value;
      }
    }
  }
}

TEST(UtsTreeTest, DepthsBeyondTablesUseDefinition) {
  const Tree tree({.shape = Shape::linear, .depth = 40000, .branching_factor = 3});
  for (const std::uint32_t depth : {1, 16384, 16385, 39999}) {
    for (std::uint32_t value = 0; value < random_value_limit; value += 9999991) {
      ASSERT_EQ(tree.get_child_count(depth, value),
                compute_defined_child_count(3 * (1 - depth / 40000.0), value));
    }
  }
  EXPECT_EQ(tree.get_rule().geometric_threshold, 0);
}

TEST(UtsTreeTest, DepthLimitAdmitsLargestPublishedTrees) {
  EXPECT_NO_THROW(Tree(get_named_trees().at("T3L")).check_depth(10 * 17844));
  EXPECT_NO_THROW(Tree(get_named_trees().at("T2XXL")).check_depth(1'000'000'000));
  EXPECT_THROW(Tree(get_named_trees().at("T2XXL")).check_depth(UINT32_MAX), std::runtime_error);
}

}  // namespace
}  // namespace uts
