#include "transport/address.hpp"

#include <gtest/gtest.h>

#include <asio/ip/address.hpp>

namespace lifeline::detail {
namespace {

TEST(Address, ParsesAndFormatsEachKindOfHost) {
  for (const Address address : {"10.1.2.3:7000", "host-a:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(parse_address(address).value()), address);
  }
  EXPECT_EQ(parse_address("[::1]:80").value().host, "::1");
}

TEST(Address, RejectsMalformedInput) {
  for (const Address address : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:80x", "::1:80"}) {
    EXPECT_FALSE(parse_address(address)) << address;
  }
}

TEST(Address, DistinguishesClients) {
  EXPECT_TRUE(is_client_address(make_client_address(3)));
  EXPECT_FALSE(parse_address(make_client_address(3)));
  EXPECT_FALSE(is_client_address("client:3"));
}

TEST(Address, FindsLoopbackForALoopbackPeer) {
  EXPECT_EQ(find_local_host({"127.0.0.1:9"}, true), "127.0.0.1");
  EXPECT_EQ(find_local_host({"no port", "localhost:9"}, true), "127.0.0.1");
  EXPECT_FALSE(find_local_host({"no port"}, true));
  EXPECT_FALSE(find_local_host({"localhost:9"}, false));
}

TEST(Address, DefaultHostIsALocalInterface) {
  const std::string host = find_default_host();
  EXPECT_TRUE(asio::ip::make_address(host).is_v4());
  EXPECT_EQ(find_local_host({format_address({host, 9})}, true), host);
}

}  // namespace
}  // namespace lifeline::detail
