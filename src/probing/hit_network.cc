#include "probing/hit_network.h"

#include <bit>

#include "kernels/instruction_set.h"

namespace sivf {

float HitNetwork::ScoreLists(const QueryFeatures& features,
                             std::span<const ListFeatureBlock> blocks,
                             std::span<float> scores) const {
  return RunVectorized([&] {
    const QueryActivations query = EvaluateQuery(features);
    for (size_t block = 0; block < blocks.size(); ++block) {
      Float32x16 sums{};
      for (size_t unit = 0; unit < kListUnitCount; ++unit) {
        Float32x16 outputs;
        EvaluateUnit(query, blocks[block], unit, outputs);
        sums += query.GetUnitWeight(unit) * outputs;
      }
      GetLanes(&scores[block * kFloatLaneCount]) = sums;
    }
    return classifier_layer.Apply(query.second)[0];
  });
}

const HitNetwork& GetFittedHitNetwork() {
  static constexpr auto kNetwork =
      std::bit_cast<HitNetwork>(HitNetworkParameters{
#include "probing/hit_network_parameters.inc"
      });
  return kNetwork;
}

}  // namespace sivf
