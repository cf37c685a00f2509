// The input is a model file without its checksum.

#include <openssl/sha.h>
#include <array>
#include "absl/strings/escaping.h"
#include "base/fuzz_support.h"
#include "routing/routing_model.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  const std::vector<float> centroids = {1, 2, 3, -4, 5, 6};
  std::vector<std::string> seeds;
  for (const Metric metric : {Metric::kL2, Metric::kCosine, Metric::kDot}) {
    seeds.push_back(RemoveChecksum(
        RoutingModel::Create(metric, {centroids, 2}).value()->Serialize()));
  }
  return seeds;
}

void RunFuzzInput(std::string_view input) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(input.data()), input.size(),
         digest.data());
  const std::string bytes =
      AppendChecksum(input, ComputeTrailerChecksum(input));
  const auto model = RoutingModel::Parse(
      bytes, absl::BytesToHexString(std::string(ViewAsBytes(digest))));
  if (!model.ok()) return;
  SIVF_CHECK((*model)->Serialize() == bytes);
  (*model)->SelectLists((*model)->GetCentroids(), (*model)->GetListCount());
}

}  // namespace sivf
