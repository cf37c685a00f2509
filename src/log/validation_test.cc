#include "log/validation.h"

#include <google/protobuf/text_format.h>

#include "base/test_support.h"

namespace sivf::replication {
namespace {

template <typename Message>
void ExpectRefusal(const std::string& text, std::string_view reason) {
  Message message;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  EXPECT_THAT(ValidateMessage(message),
              IsError(absl::StatusCode::kInvalidArgument, reason))
      << text;
}

TEST(LogValidationTest, RefusesMalformedReplicaSets) {
  ExpectRefusal<proto::LogForceRequest>("", "has 0 nodes");
  ExpectRefusal<proto::LogAppendRequest>(
      "committed_configuration { replica_node_ids: ['a', 'b', 'a'] }",
      "2 of them distinct");
}

TEST(LogValidationTest, RefusesConfigurationsAtOtherPositions) {
  ExpectRefusal<proto::LogBatch>(
      "entries { configuration { position { index: 5 } "
      "replica_node_ids: ['a', 'b', 'c'] } }",
      "another position");
  ExpectRefusal<proto::LogCheckpointHeader>(
      "configuration { position { index: 5 } }", "index is 5");
  ExpectRefusal<proto::LogProposeRequest>("entries { configuration {} }",
                                          "expected only a payload");
}

TEST(LogValidationTest, RefusesSizesAndEpochsThatWouldOverflow) {
  ExpectRefusal<proto::LogProposeRequest>(
      "entries { remaining_byte_count: 1099511627776 }",
      "remaining_byte_count");
  ExpectRefusal<proto::LogVoteRequest>("epoch: 4294967296", "epoch");
}

}  // namespace
}  // namespace sivf::replication
