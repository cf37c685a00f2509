#include "fitting/item_distribution.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "kernels/distance.h"

namespace sivf {
namespace {

// Returns deviations of norm 1 that decay by a power law or exponentially.
std::vector<float> DrawSpectrum(Sampler& sampler) {
  std::vector<float> spectrum(sampler.DrawCount(5, 224));
  const double exponent = sampler.DrawUniform(0, 0.9);
  const double rate = sampler.DrawBool(0.3) ? sampler.DrawUniform(0, 3) : 0;
  for (size_t axis = 0; axis < spectrum.size(); ++axis) {
    spectrum[axis] = std::pow(axis + 3.0, -exponent) *
                     std::exp(-rate * axis / spectrum.size());
  }
  const double norm = ComputeNorm(spectrum);
  for (float& deviation : spectrum) deviation /= norm;
  return spectrum;
}

double DrawOptional(Sampler& sampler, double probability, double min,
                    double max) {
  return sampler.DrawBool(probability) ? sampler.DrawLogUniform(min, max) : 0;
}

}  // namespace

ItemDistribution::ItemDistribution(Sampler& sampler)
    : spectrum_(DrawSpectrum(sampler)),
      clusters_(CreateClusters(sampler)),
      popularity_exponent_(1 + DrawOptional(sampler, 0.6, 0.3, 2)),
      mixed_cluster_count_(sampler.DrawBool(0.3) ? sampler.DrawCount(2, 5) : 1),
      is_rectified_(sampler.DrawBool(0.3)),
      noise_deviation_(DrawOptional(sampler, 0.7, 0.03, 0.7)),
      spread_deviation_(DrawOptional(sampler, 0.5, 0.05, 0.4)),
      norm_deviation_(DrawOptional(sampler, 0.3, 0.05, 0.6)) {
  const size_t dimension =
      std::max(spectrum_.size(), sampler.DrawCount(16, 192));
  weights_ = sampler.DrawVector(spectrum_.size() * dimension, 1);
  mean_ = sampler.DrawVector(dimension, DrawOptional(sampler, 0.6, 0.2, 3));
}

// The clusters are the leaves of a tree. Each level displaces its centers.
std::vector<ItemDistribution::Cluster> ItemDistribution::CreateClusters(
    Sampler& sampler) const {
  constexpr size_t kMaxClusterCount = 20'000;
  std::vector<Cluster> clusters = {
      {std::vector<float>(spectrum_.size()), spectrum_}};
  const double spread_deviation = DrawOptional(sampler, 0.6, 0.05, 0.4);
  for (size_t levels = sampler.DrawIndex(4); levels > 0; --levels) {
    const size_t child_count = std::min(sampler.DrawCount(3, 2000),
                                        kMaxClusterCount / clusters.size());
    const double separation = sampler.DrawBool(0.7)
                                  ? sampler.DrawLogUniform(0.4, 2)
                                  : sampler.DrawLogUniform(2, 10);
    const bool has_own_axes = sampler.DrawBool(0.35);
    const bool has_isotropic_centers = sampler.DrawBool(0.3);
    const double scale = 1 / std::hypot(1, separation);
    std::vector<Cluster> children;
    for (const Cluster& parent : clusters) {
      for (size_t i = 0; i < child_count; ++i) {
        Cluster& child = children.emplace_back(parent);
        const double spread = std::exp(spread_deviation * sampler.DrawNormal());
        const double isotropic_deviation =
            ComputeNorm(parent.deviations) / std::sqrt(spectrum_.size());
        for (size_t axis = 0; axis < spectrum_.size(); ++axis) {
          child.center[axis] +=
              scale * separation * sampler.DrawNormal() *
              (has_isotropic_centers ? isotropic_deviation
                                     : parent.deviations[axis]);
          child.deviations[axis] *= scale * spread;
          if (has_own_axes) {
            std::swap(child.deviations[axis],
                      child.deviations[sampler.DrawIndex(axis + 1)]);
          }
        }
      }
    }
    clusters = std::move(children);
  }
  return clusters;
}

std::vector<float> ItemDistribution::DrawItem(Sampler& sampler) const {
  const double spread = std::exp(spread_deviation_ * sampler.DrawNormal());
  std::vector<float> latent(spectrum_.size());
  const Cluster* cluster = nullptr;
  for (size_t i = 0; i < mixed_cluster_count_; ++i) {
    cluster = &clusters_[static_cast<size_t>(
        std::pow(sampler.DrawUniform(0, 1), popularity_exponent_) *
        static_cast<double>(clusters_.size()))];
    const double gain = mixed_cluster_count_ == 1
                            ? 1
                            : sampler.DrawUniform(0.3, 1) / std::sqrt(i + 1);
    for (size_t axis = 0; axis < latent.size(); ++axis) {
      latent[axis] += gain * cluster->center[axis];
    }
  }
  std::vector<float> item = mean_;
  for (size_t axis = 0; axis < latent.size(); ++axis) {
    const auto value =
        static_cast<float>(latent[axis] + (spread * cluster->deviations[axis] *
                                           sampler.DrawNormal()));
    const float* direction = &weights_[axis * item.size()];
#pragma clang loop vectorize(enable)
    for (size_t i = 0; i < item.size(); ++i) item[i] += value * direction[i];
  }
  if (is_rectified_) {
    for (float& value : item) value = std::max(value, 0.01F * value);
  }
  if (noise_deviation_ > 0) {
    sampler.AddNoise(
        noise_deviation_ * spread * ComputeNorm(cluster->deviations), item);
  }
  const float norm_factor = std::exp(norm_deviation_ * sampler.DrawNormal());
  for (float& value : item) value *= norm_factor;
  return item;
}

}  // namespace sivf
