#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>

#include "base/executor.h"
#include "base/file_system.h"
#include "base/status.h"
#include "bench/truth_ids.h"

namespace sivf {

// The truth files of one dataset and row count in a directory: the whole truth,
// and the shares that the processes of a load computed.
class TruthCache {
 public:
  // Retains `file_system` and `dataset`, which `settings` describe.
  TruthCache(FileSystem& file_system, Path directory,
             const DatasetSettings& settings, const SyntheticDataset& dataset,
             uint64_t row_count);

  // The only share of a load is the whole truth.
  absl::Status WriteShare(const TruthIds& ids, uint64_t share_index,
                          uint64_t share_count) const;

  // Returns the whole truth, for which it merges the shares if necessary.
  // Returns NotFound if the directory has neither, and FailedPrecondition if it
  // has only some of the shares.
  absl::StatusOr<TruthIds> ReadTruth(Executor& executor) const;

 private:
  Path GetSharePath(uint64_t share_index, uint64_t share_count) const;
  // Returns 1, and the share counts in the names of this truth's shares.
  std::set<uint64_t> ListShareCounts(
      std::span<const std::string> file_names) const;
  absl::StatusOr<uint64_t> FindShareCount() const;

  FileSystem& file_system_;
  const Path directory_;
  const SyntheticDataset& dataset_;
  const uint64_t row_count_;
  const std::string file_stem_;
};

}  // namespace sivf
