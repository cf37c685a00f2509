#include "bench/truth_cache.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/numbers.h"
#include "bench/collection_setup.h"

namespace sivf {

TruthCache::TruthCache(FileSystem& file_system, Path directory,
                       const DatasetSettings& settings,
                       const SyntheticDataset& dataset, uint64_t row_count)
    : file_system_(file_system),
      directory_(std::move(directory)),
      dataset_(dataset),
      row_count_(row_count),
      file_stem_(absl::StrFormat("%s-%dd-%drows-seed%d", settings.name,
                                 dataset.GetDimension(), row_count,
                                 settings.seed)) {}

Path TruthCache::GetSharePath(uint64_t share_index,
                              uint64_t share_count) const {
  if (share_count == 1) return directory_ / (file_stem_ + ".ibin");
  return directory_ / absl::StrFormat("%s-share%d-of%d.ibin", file_stem_,
                                      share_index, share_count);
}

absl::Status TruthCache::WriteShare(const TruthIds& ids, uint64_t share_index,
                                    uint64_t share_count) const {
  return WriteTruthFile(file_system_, GetSharePath(share_index, share_count),
                        ids);
}

std::set<uint64_t> TruthCache::ListShareCounts(
    std::span<const std::string> file_names) const {
  std::set<uint64_t> counts = {1};
  for (const std::string& name : file_names) {
    if (!name.starts_with(file_stem_ + "-share")) continue;
    const std::string stem = Path(name).stem();
    uint64_t count = 0;
    if (absl::SimpleAtoi(stem.substr(stem.rfind('f') + 1), &count) &&
        count >= 1 && count <= kMaxProcessCount) {
      counts.insert(count);
    }
  }
  return counts;
}

// Prefers a load whose shares are all present.
absl::StatusOr<uint64_t> TruthCache::FindShareCount() const {
  SIVF_ASSIGN_OR_RETURN(std::vector<std::string> names,
                        file_system_.ListDirectory(directory_));
  std::ranges::sort(names);
  absl::Status status = absl::NotFoundError(absl::StrFormat(
      "%s has no truth file of %s", directory_.string(), file_stem_));
  for (const uint64_t count : ListShareCounts(names)) {
    std::vector<Path> missing_paths;
    for (uint64_t index = 0; index < count; ++index) {
      Path path = GetSharePath(index, count);
      if (!std::ranges::binary_search(names, path.filename().string())) {
        missing_paths.push_back(std::move(path));
      }
    }
    if (missing_paths.empty()) return count;
    if (missing_paths.size() == count) continue;
    status = absl::FailedPreconditionError(absl::StrFormat(
        "%d of the %d shares of the truth are missing, such as %s; copy them "
        "from the --truth-cache of their load processes",
        missing_paths.size(), count, missing_paths.front().string()));
  }
  return status;
}

absl::StatusOr<TruthIds> TruthCache::ReadTruth(Executor& executor) const {
  SIVF_ASSIGN_OR_RETURN(const uint64_t share_count, FindShareCount());
  if (share_count == 1) {
    return ReadTruthFile(file_system_, GetSharePath(0, 1), row_count_);
  }
  std::vector<TruthIds> shares(share_count);
  for (uint64_t i = 0; i < share_count; ++i) {
    SIVF_ASSIGN_OR_RETURN(
        shares[i], ReadTruthFile(file_system_, GetSharePath(i, share_count),
                                 row_count_, /*min_depth=*/1));
  }
  return MergeTruthShares(dataset_, shares, executor);
}

}  // namespace sivf
