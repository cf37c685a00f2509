#include "grpc/grpc_wire.h"

#include <vector>

#include "base/test_support.h"
#include "grpc/test_peer.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {
namespace {

using namespace std::string_literals;  // NOLINT(google-build-using-namespace)
constexpr auto kInvalidArgument = absl::StatusCode::kInvalidArgument;

TEST(GrpcWireTest, PrefixesMessageWithItsBigEndianSize) {
  v1::WriteResponse message;
  message.set_snapshot_version(7);
  EXPECT_EQ(FrameGrpcMessage(message), "\0\0\0\0\2\x08\7"s);
}

TEST(GrpcMessageReaderTest, YieldsTheSameMessagesForEveryChunkSize) {
  const std::vector<std::string> expected = {"abc", "", std::string(300, 'x'),
                                             "", "z"};
  std::string bytes;
  for (const std::string& message : expected) bytes += FrameBytes(message);
  for (size_t chunk_size = 1; chunk_size <= bytes.size(); ++chunk_size) {
    GrpcMessageReader reader;
    std::vector<std::string> messages;
    for (size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
      reader.Append(bytes.substr(offset, chunk_size));
      while (const auto message = reader.TakeMessage(300).value()) {
        messages.push_back(*message);
      }
    }
    EXPECT_EQ(messages, expected) << "chunk_size=" << chunk_size;
    EXPECT_EQ(reader.GetBufferedBytes(), 0);
  }
}

TEST(GrpcMessageReaderTest, RefusesOversizedOrCompressedMessageAtItsPrefix) {
  GrpcMessageReader oversized;
  oversized.Append(MakeGrpcPrefix(301));
  EXPECT_THAT(oversized.TakeMessage(300),
              IsError(kInvalidArgument, "301 bytes"));
  GrpcMessageReader compressed;
  compressed.Append("\1\0\0\0\1"s);
  EXPECT_THAT(compressed.TakeMessage(300),
              IsError(absl::StatusCode::kInternal, "compression flag 1"));
}

TEST(GrpcWireTest, ParsesEveryTimeoutUnitAndClampsToAYear) {
  for (const auto& [text, expected] :
       std::map<std::string, Duration>{{"2H", 2h},
                                       {"3M", 3min},
                                       {"4S", 4s},
                                       {"5m", 5ms},
                                       {"6u", 6us},
                                       {"99999999n", 99'999'999ns},
                                       {"99999999H", 365 * 24h}}) {
    EXPECT_EQ(ParseGrpcTimeout(text).value(), expected) << text;
  }
}

TEST(GrpcWireTest, RefusesMalformedTimeout) {
  for (const char* text : {"", "S", "1", "1s", "-1S", "+1S", "123456789n"}) {
    EXPECT_THAT(ParseGrpcTimeout(text),
                IsError(kInvalidArgument, "grpc-timeout"))
        << text;
  }
}

TEST(GrpcWireTest, PercentEncodesStatusMessage) {
  const std::string text = " 5% of\r\n\xC3\xA9 ";
  const std::string encoded = "%205%25 of%0D%0A%C3%A9%20";
  EXPECT_EQ(EncodeGrpcStatusMessage(text), encoded);
  EXPECT_EQ(DecodeGrpcStatusMessage(encoded), text);
  EXPECT_EQ(DecodeGrpcStatusMessage("%zz%4"), "%zz%4");
}

}  // namespace
}  // namespace sivf
