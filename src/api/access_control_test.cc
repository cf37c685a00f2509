#include "api/access_control.h"

#include <string>

#include "base/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;

TEST(ApiKeysTest, PermitsEverythingWithoutKeys) {
  EXPECT_OK(ApiKeys().CheckAccess("", Permission::kWrite));
}

TEST(ApiKeysTest, GrantsThePermissionOfTheMatchingKey) {
  ApiKeys keys;
  ASSERT_OK(keys.AddKeys("read-only-key-01\r\n\r\nread-only-key-02\r\n",
                         Permission::kRead));
  ASSERT_OK(keys.AddKeys("read-write-key-1", Permission::kWrite));
  EXPECT_OK(keys.CheckAccess("", Permission::kPublic));
  EXPECT_OK(keys.CheckAccess("read-only-key-02", Permission::kRead));
  EXPECT_OK(keys.CheckAccess("read-write-key-1", Permission::kRead));
  EXPECT_OK(keys.CheckAccess("read-write-key-1", Permission::kWrite));
  EXPECT_THAT(keys.CheckAccess("read-only-key-01", Permission::kWrite),
              IsError(StatusCode::kPermissionDenied, "read-only"));
  EXPECT_THAT(keys.CheckAccess("", Permission::kRead),
              IsError(StatusCode::kUnauthenticated, "no API key"));
}

TEST(ApiKeysTest, RefusesPrefixesAndExtensionsOfAKey) {
  for (const size_t length : {ApiKeys::kMinKeyBytes, ApiKeys::kMaxKeyBytes}) {
    const std::string key(length, 'k');
    ApiKeys keys;
    ASSERT_OK(keys.AddKeys(key, Permission::kWrite));
    EXPECT_OK(keys.CheckAccess(key, Permission::kRead));
    for (const std::string& token :
         {key.substr(1), key + 'k', key + '\0', key + std::string(256, '\0')}) {
      EXPECT_THAT(keys.CheckAccess(token, Permission::kRead),
                  IsError(StatusCode::kUnauthenticated, "invalid"));
    }
  }
}

TEST(ApiKeysTest, AddsNoKeyIfOneIsInvalid) {
  ApiKeys keys;
  EXPECT_THAT(keys.AddKeys("read-write-key-1 short", Permission::kWrite),
              IsError(StatusCode::kInvalidArgument, "API key 2 is invalid"));
  EXPECT_THAT(keys.AddKeys("\n", Permission::kWrite),
              IsError(StatusCode::kInvalidArgument, "no API key"));
  EXPECT_TRUE(keys.IsEmpty());
}

TEST(ParseBearerTokenTest, AcceptsOnlyTheBearerSchemeInAnyCase) {
  EXPECT_EQ(ParseBearerToken("Bearer key"), "key");
  EXPECT_EQ(ParseBearerToken("bearer  key "), "key");
  EXPECT_EQ(ParseBearerToken("Basic key"), "");
  EXPECT_EQ(ParseBearerToken("Bearer"), "");
}

TEST(ApiKeysTest, RefusesMalformedNamedKeysWithoutQuotingThem) {
  for (const char* line :
       {"secret-key-000001", "a secret-key-000001 * read-only",
        "a read-only x,,y secret-key-000001", "a read-only * secret",
        "a read-only * secret-key-000001 extra",
        "a read-only x secret-key-000001\nb read-only * secret-key-000001"}) {
    ApiKeys keys;
    const absl::Status status = keys.AddNamedKeys(line);
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << line;
    EXPECT_EQ(GetMessage(status).find("secret"), std::string::npos) << status;
    EXPECT_TRUE(keys.IsEmpty());
  }
}

}  // namespace
}  // namespace sivf
