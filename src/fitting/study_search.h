// One search of a StudyCollection, with the truth about every list.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "fitting/study_collection.h"
#include "kernels/top_k.h"
#include "probing/list_ranking.h"
#include "probing/probe_rule.h"

namespace sivf {

enum class FilterKind : uint8_t {
  kNone,
  kIndependent,  // A share of the rows.
  kCategories,   // A share of the categories.
  kOwnCategory,  // That of the query.
  kOtherCategories,
  kDeletedCategory,  // The same rows, but the search does not know of a filter.
};

inline constexpr std::array<std::string_view, 6> kFilterKindNames = {
    "none",         "independent",      "categories",
    "own-category", "other-categories", "deleted-category"};

struct StudyFilter {
  bool IsVisible() const {
    return kind != FilterKind::kNone && kind != FilterKind::kDeletedCategory;
  }

  FilterKind kind = FilterKind::kNone;
  double share = 1;
};

// A query with its distance to every row and its ranking of all lists.
class MeasuredQuery {
 public:
  // Retains both arguments.
  MeasuredQuery(const StudyCollection& collection, const StudyQuery& query);

  // Returns the first `depth` lists.
  ListRanking GetRanking(size_t depth) const;

 private:
  friend class StudySearch;

  const StudyCollection& collection_;
  const StudyQuery& query_;
  ListRanking ranking_;
  uint32_t category_;
  std::vector<float> distances_;
};

class StudySearch {
 public:
  // Retains `query`.
  StudySearch(const MeasuredQuery& query, const StudyFilter& filter,
              uint32_t k);

  // Whether k rows match. The other methods require this.
  bool HasEnoughRows() const { return !hit_shares_.empty(); }

  // Returns each rank's share of the true top k.
  std::span<const double> GetHitShares() const { return hit_shares_; }

  size_t GetRowCount(size_t rank) const;

  // Returns what a scan of the lists marked in `is_scanned` would find.
  ProbeProgress ScanLists(std::vector<bool> is_scanned) const;

 private:
  // Offers the matching rows with their rank in the upper half of the ID.
  // Returns their number.
  size_t ScanList(size_t rank, TopK& result) const;
  bool IsMatch(const StudyRow& row) const;

  const MeasuredQuery& query_;
  const StudyFilter filter_;
  const uint32_t k_;
  std::vector<double> hit_shares_;
};

}  // namespace sivf
