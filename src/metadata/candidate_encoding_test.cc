#include "metadata/candidate_encoding.h"

#include <limits>

#include "base/test_support.h"

namespace sivf {
namespace {

TEST(CandidateEncodingTest, RestoresTheCandidatesOfSeveralCalls) {
  const std::vector<Candidate> expected = {
      {-1, -1, 0}, {0.1, 0.1, 5, 7}, {3, 2, std::numeric_limits<RowId>::max()}};
  proto::Candidates message;
  AppendCandidates(std::span(expected).first(1), message);
  AppendCandidates(std::span(expected).subspan(1), message);
  ASSERT_OK_AND_ASSIGN(const auto actual, DecodeCandidates(message));
  EXPECT_EQ(actual, expected);
  EXPECT_EQ(message.keys_size(), 1);
}

TEST(CandidateEncodingTest, RefusesInconsistentFields) {
  proto::Candidates message;
  message.add_ids(1);
  EXPECT_FALSE(DecodeCandidates(message).ok());
  message.add_distances(1);
  message.add_keys(2);
  EXPECT_FALSE(DecodeCandidates(message).ok());
  message.add_key_indexes(1);
  EXPECT_FALSE(DecodeCandidates(message).ok());
  message.set_key_indexes(0, 0);
  EXPECT_OK(DecodeCandidates(message));
  message.mutable_list_indexes()->Resize(2, 0);
  EXPECT_FALSE(DecodeCandidates(message).ok());
}

}  // namespace
}  // namespace sivf
