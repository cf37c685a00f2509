#include "rpc/endpoint.h"

#include "base/test_support.h"

namespace sivf {
namespace {

TEST(ParseEndpointTest, PortAndPathPrefixAreOptional) {
  for (const auto& [url, address, prefix] :
       {std::tuple("http://host", "host:80", ""),
        {"HTTPS://host/", "host:443", ""},
        {"http://[::1]/sivf", "[::1]:80", "/sivf"},
        {"https://host:7400/a:1/b/", "host:7400", "/a:1/b"}}) {
    const ParsedEndpoint endpoint = ParseEndpoint(url, {}).value();
    EXPECT_EQ(endpoint.address.ToString(), address);
    EXPECT_EQ(endpoint.path_prefix, prefix);
  }
}

TEST(ParseEndpointTest, RefusesOtherComponents) {
  for (const char* url :
       {"host:80", "http://", "http://host:", "http://host:65536",
        "http://user@host", "http://host/a?b", "http://host/a\r\nb"}) {
    EXPECT_THAT(ParseEndpoint(url, {}),
                IsError(absl::StatusCode::kInvalidArgument, "is invalid"));
  }
}

}  // namespace
}  // namespace sivf
