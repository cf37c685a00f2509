#include "probing/list_pruning.h"

#include <gtest/gtest.h>

#include <vector>

#include "probing/calibration.h"

namespace sivf {
namespace {

TEST(ListPruningTest, SelectsTheLeastMarginThatLosesLittleOfThePermittedMiss) {
  const std::vector losses = {0.03, 0.012, 0.002, 0.0004, 0.0002};
  const PruningCandidates candidates = GetMarginCandidates();
  ASSERT_EQ(candidates.settings.size(), losses.size());
  EXPECT_EQ(candidates.SelectCheapest(losses, 0.6), candidates.settings[0]);
  EXPECT_EQ(candidates.SelectCheapest(losses, 0.05), candidates.settings[2]);
  EXPECT_EQ(candidates.SelectCheapest(losses, 0.01), candidates.settings[3]);
  EXPECT_EQ(candidates.SelectCheapest(losses, 0.001), kWidestPruning);
  EXPECT_EQ(candidates.SelectCheapest({}, 0.05), kWidestPruning);
}

TEST(ListPruningTest, KeepsTheMarginAndOmitsACutoffThatLosesTooMuch) {
  CalibrationTrials trials{.pruning_losses = {{0.04, 0.02, 0.01, 0.01, 0.01}}};
  trials.Append({.pruning_losses = {{0.02, 0.01, 0, 0, 0}}});
  const auto select_pruning = [&](double permitted_miss) {
    return GetCutoffCandidates(1.2).SelectCheapest(trials.ComputeMeanLosses(),
                                                   permitted_miss);
  };
  EXPECT_EQ(select_pruning(0.05), (ListPruning{1.2, 0.06}));
  EXPECT_EQ(select_pruning(0.01),
            (ListPruning{1.2, kWidestPruning.cutoff_increase}));
}

}  // namespace
}  // namespace sivf
