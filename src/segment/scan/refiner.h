#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/code_scan.h"
#include "segment/scan/prepared_query.h"

namespace sivf {

struct UnrefinedRow {
  // Its refinement code. 8 words past the end must be readable.
  const uint32_t* words;
  const RefinementTerms* terms;
};

// Applies refinement codes, which lie at random addresses. Memory is reused.
class Refiner {
 public:
  // Replaces the estimates of `rows` in `columns`, and raises their bounds.
  // Overwrites up to kCodeBlockRowCount elements past the end of both.
  void RefineRows(const CodeQuery& query, std::span<const UnrefinedRow> rows,
                  SurvivorColumns columns);

 private:
  void RefineBurst(const CodeQuery& query, std::span<const UnrefinedRow> rows,
                   SurvivorColumns columns);

  std::vector<uint32_t> codes_;  // Of a burst, as blocks.
};

}  // namespace sivf
