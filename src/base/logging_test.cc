#include "base/logging.h"

#include "base/test_support.h"

namespace sivf {
namespace {

TEST(LoggingTest, WritesAMessageWithControlCharactersAsOneLine) {
  testing::internal::CaptureStderr();
  LogError("name \"%s\"", "a\n{}\x1b");
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::EndsWith(" E name \"a\\x0a{}\\x1b\"\n"));
}

}  // namespace
}  // namespace sivf
