#include "controller/jobs.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

TEST(JobTextTest, EscapesOnlyTextThatIsNotUtf8) {
  EXPECT_EQ(EscapeInvalidUtf8("/caf\xc3\xa9"), "/caf\xc3\xa9");
  EXPECT_EQ(EscapeInvalidUtf8("/caf\xe9"), R"(/caf\xe9)");
}

}  // namespace
}  // namespace sivf
