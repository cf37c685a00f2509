#include "probing/list_pruning.h"

#include <array>

namespace sivf {
namespace {

constexpr uint64_t kMinMeasuredRowCount = 1'000'000;

// A loss in the scan must be made up by further lists, and so by further
// workers. Near these shares, the sum of both costs is least.
constexpr double kMarginLossShare = 0.06;
constexpr double kTotalLossShare = 0.12;

// Each step lowers the loss by a third or more.
constexpr std::array kListMargins = {1.0F, 1.1F, 1.2F, 1.35F, 1.6F};
constexpr std::array kCutoffIncreases = {0.0F, 0.03F, 0.06F, 0.1F, 0.16F};

}  // namespace

bool MeasuresPruning(Metric metric, uint64_t row_count) {
  return metric != Metric::kDot && row_count >= kMinMeasuredRowCount;
}

ListPruning PruningCandidates::SelectCheapest(std::span<const double> losses,
                                              double permitted_miss) const {
  for (size_t i = 0; i < losses.size(); ++i) {
    if (losses[i] <= max_loss_share * permitted_miss) return settings[i];
  }
  return fallback;
}

PruningCandidates GetMarginCandidates() {
  PruningCandidates candidates{.max_loss_share = kMarginLossShare,
                               .fallback = kWidestPruning};
  for (const float list_margin : kListMargins) {
    candidates.settings.push_back(
        {list_margin, kWidestPruning.cutoff_increase});
  }
  return candidates;
}

PruningCandidates GetCutoffCandidates(float list_margin) {
  PruningCandidates candidates{
      .max_loss_share = kTotalLossShare,
      .fallback = {list_margin, kWidestPruning.cutoff_increase}};
  for (const float cutoff_increase : kCutoffIncreases) {
    candidates.settings.push_back({list_margin, cutoff_increase});
  }
  return candidates;
}

}  // namespace sivf
