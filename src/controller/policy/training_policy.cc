#include "controller/policy/training_policy.h"

#include <algorithm>
#include <cmath>

#include "controller/policy/compaction_policy.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// With fewer rows per list, k-means fits the noise of its sample.
constexpr uint64_t kMinRowsPerList = 40;

// Below both sizes, an exact scan of the tail is cheap enough.
constexpr uint64_t kFirstTrainingRowCount = 20'000;
constexpr uint64_t kFirstTrainingByteCount = uint64_t{64} << 20;

// Every node holds a tail in memory, but only two map a segment. So a smaller
// tail is trained too once its writes have stopped. See
// journal/idle-collections.md.
constexpr uint64_t kIdleTrainingByteCount = uint64_t{8} << 20;
constexpr Duration kIdleTrainingDelay = 5min;

// All retrainings together then rewrite at most 8/7 of the final row count.
constexpr uint64_t kRetrainingGrowthFactor = 8;

// A smaller gain in lists does not justify rewriting every segment.
constexpr uint32_t kMinListGrowthFactor = 2;

// Growth alone lowers the calibrated probe count, and repeated measurements
// differ by about a tenth. So this rise means that the rows have drifted.
constexpr double kDriftProbeFactor = 1.5;
// Keeps small counts from reaching that factor by noise.
constexpr uint32_t kMinDriftProbeGain = 4;

// A search for a typical row scans its lists' mean size times the imbalance.
// K-means leaves about 1.2. See journal/bug-drift-within-lists.md.
constexpr double kMinDriftImbalance = 3;
constexpr double kDriftImbalanceFactor = 2;

uint64_t GetTrainingThreshold(const proto::CollectionSettings& settings) {
  return std::min(
      kFirstTrainingRowCount,
      kFirstTrainingByteCount / (settings.dimension() * sizeof(float)));
}

bool IsFirstTrainingDue(const proto::CollectionSettings& settings,
                        uint64_t tail_row_count, Duration idle_duration) {
  // A fixed list count is meant for more rows, and no retraining would follow.
  return tail_row_count >= GetTrainingThreshold(settings) ||
         (idle_duration >= kIdleTrainingDelay && settings.list_count() == 0 &&
          tail_row_count * settings.dimension() * sizeof(float) >=
              kIdleTrainingByteCount);
}

bool HasOutgrownModel(const proto::Manifest& manifest,
                      const proto::ModelInfo& model) {
  const uint64_t row_count = CountUnmarkedRows(manifest);
  return !HasSuppliedCentroids(manifest) &&
         row_count >= GetTrainingThreshold(manifest.settings()) &&
         row_count >= kRetrainingGrowthFactor * model.trained_row_count() &&
         ChooseListCount(manifest.settings(), 0, row_count) >=
             kMinListGrowthFactor * model.list_count();
}

// Equal rows cause an imbalance that no training removes. So it must have
// risen, or half of the rows must be newer than the model.
bool HasUnevenLists(const proto::Manifest& manifest,
                    const proto::ModelInfo& model) {
  const proto::Calibration& calibration = manifest.calibration();
  const uint64_t known_row_count =
      std::max(model.added_row_count(), model.trained_row_count());
  return calibration.summary_fingerprint() == model.fingerprint() &&
         calibration.list_imbalance() >= kMinDriftImbalance &&
         (calibration.list_imbalance() >=
              kDriftImbalanceFactor * calibration.first_list_imbalance() ||
          calibration.added_row_count() >
              known_row_count + (calibration.row_count() / 2));
}

bool HasDriftedFromModel(const proto::Manifest& manifest,
                         const proto::ModelInfo& model) {
  const proto::Calibration& calibration = manifest.calibration();
  const uint32_t first_count = calibration.first_probe_count();
  const bool has_risen =
      calibration.probe_count() >= kDriftProbeFactor * first_count &&
      calibration.probe_count() >= first_count + kMinDriftProbeGain;
  // A user may rely on supplied centroids, of this model or of another.
  return model.trained_row_count() > 0 && manifest.models_size() == 1 &&
         manifest.settings().list_count() == 0 && first_count > 0 &&
         CountUnmarkedRows(manifest) >=
             GetTrainingThreshold(manifest.settings()) &&
         (has_risen || HasUnevenLists(manifest, model));
}

}  // namespace

// A retraining replaces every model, not only the current one.
bool HasSuppliedCentroids(const proto::Manifest& manifest) {
  return std::ranges::count(manifest.models(), uint64_t{0},
                            &proto::ModelInfo::trained_row_count) > 0;
}

uint32_t ChooseListCount(const proto::CollectionSettings& settings,
                         uint32_t requested_list_count, uint64_t row_count) {
  if (requested_list_count != 0) return requested_list_count;
  if (settings.list_count() != 0) return settings.list_count();
  return std::max<uint64_t>(
      1, std::min<uint64_t>(std::llround(std::sqrt(row_count)),
                            row_count / kMinRowsPerList));
}

void RecordListImbalance(const std::string& fingerprint,
                         std::span<const ListSummary> lists,
                         proto::Calibration& calibration) {
  double sum = 0;
  double square_sum = 0;
  for (const ListSummary& list : lists) {
    sum += list.row_count;
    square_sum += double{list.row_count} * list.row_count;
  }
  calibration.set_list_imbalance(
      sum == 0 ? 1 : square_sum * lists.size() / (sum * sum));
  if (calibration.summary_fingerprint() != fingerprint ||
      calibration.first_list_imbalance() == 0) {
    calibration.set_first_list_imbalance(calibration.list_imbalance());
  }
}

std::optional<proto::Job> PlanTrainingJob(const proto::Manifest& manifest,
                                          uint64_t tail_row_count,
                                          Duration idle_duration) {
  if (!manifest.settings().auto_compaction() ||
      FindNextJob(manifest) != nullptr) {
    return std::nullopt;
  }

  const proto::ModelInfo* model =
      FindModel(manifest, manifest.current_fingerprint());
  const bool is_due =
      model != nullptr ? HasOutgrownModel(manifest, *model) ||
                             HasDriftedFromModel(manifest, *model)
                       : IsFlushRequested(manifest) ||
                             IsFirstTrainingDue(manifest.settings(),
                                                tail_row_count, idle_duration);
  if (!is_due) return std::nullopt;
  proto::Job job;
  job.set_kind(model != nullptr ? proto::Job::TRAIN : proto::Job::COMPACT);
  return job;
}

const proto::Job* FindNextJob(const proto::Manifest& manifest) {
  const auto job = std::ranges::find(manifest.jobs(), proto::Job::RUNNING,
                                     &proto::Job::state);
  return job == manifest.jobs().end() ? nullptr : &*job;
}

}  // namespace sivf
