#include "api/grpc/grpc_decoding.h"
#include "base/test_support.h"

namespace sivf {
namespace {

TEST(GrpcIdentityTest, RefusesASessionWithoutASequenceNumber) {
  v1::DeleteRequest message;
  message.add_ids(1);
  message.mutable_identity()->set_session_id("1-2");
  EXPECT_THAT(DecodeMessage(message),
              IsError(absl::StatusCode::kInvalidArgument,
                      "identity.sequence_number is absent or 0"));
  message.mutable_identity()->set_sequence_number(1);
  EXPECT_OK(DecodeMessage(message));
}

}  // namespace
}  // namespace sivf
