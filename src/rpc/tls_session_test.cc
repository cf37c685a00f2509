#include "rpc/tls_session.h"

#include "base/test_support.h"
#include "rpc/mutual_tls.h"
#include "rpc/test_authority.h"

namespace sivf {
namespace {

TEST(TlsSessionTest, ServerNameOmitsTheFinalDotOfAnAbsoluteHostName) {
  const TestAuthority authority;
  ASSERT_OK_AND_ASSIGN(const TlsContext context,
                       TlsContext::CreateForClient(authority.IssueFiles()));
  TlsSession session(context, "", "host.sivf.test.");
  ASSERT_OK(session.ContinueHandshake().status());
  const std::string client_hello = session.TakeOutput();
  EXPECT_THAT(client_hello, testing::HasSubstr("host.sivf.test"));
  EXPECT_THAT(client_hello,
              testing::Not(testing::HasSubstr("host.sivf.test.")));
}

TEST(TlsSessionTest, AbsoluteHostNameMatchesWithAndWithoutTheFinalDot) {
  const TestAuthority authority;
  const auto verify_certificate = [&](const std::string& certified_name) {
    return LoadMutualTls(authority.IssueFiles(certified_name),
                         "host.sivf.test.")
        .status();
  };
  // Issuing removes one final dot.
  EXPECT_OK(verify_certificate("host.sivf.test.."));
  EXPECT_OK(verify_certificate("host.sivf.test"));
  EXPECT_FALSE(verify_certificate("other.sivf.test.").ok());
  EXPECT_FALSE(verify_certificate("other.sivf.test..").ok());
}

// HTTP libraries remove the final dot of a URL's host before they verify it.
TEST(TlsSessionTest, CertificateOfAnAbsoluteHostNameOmitsTheFinalDot) {
  const TestAuthority authority;
  EXPECT_OK(
      LoadMutualTls(authority.IssueFiles("host.sivf.test."), "host.sivf.test"));
}

}  // namespace
}  // namespace sivf
