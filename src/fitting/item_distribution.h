#pragma once

#include <cstddef>
#include <vector>

#include "fitting/sampler.h"

namespace sivf {

// A random distribution of vectors. Instances differ in their dimension and
// spectrum, in the number, depth, separation and shape of their clusters, and
// in curvature, noise and norms. None is a benchmark's dataset.
class ItemDistribution {
 public:
  explicit ItemDistribution(Sampler& sampler);

  size_t GetDimension() const { return mean_.size(); }

  std::vector<float> DrawItem(Sampler& sampler) const;

 private:
  struct Cluster {
    std::vector<float> center;
    std::vector<float> deviations;  // Of its items, per latent axis.
  };

  std::vector<Cluster> CreateClusters(Sampler& sampler) const;

  std::vector<float> spectrum_;
  std::vector<Cluster> clusters_;
  double popularity_exponent_;
  size_t mixed_cluster_count_;  // An item is the sum of this many draws.
  std::vector<float> weights_;  // Per latent axis: its direction.
  std::vector<float> mean_;
  bool is_rectified_;
  double noise_deviation_;
  double spread_deviation_;  // Of the logarithm of an item's spread.
  double norm_deviation_;    // Of the logarithm of an item's norm.
};

}  // namespace sivf
