#include "bench/write_plan.h"

#include <boost/integer/mod_inverse.hpp>
#include <numbers>
#include <numeric>

#include "base/status.h"

namespace sivf {
namespace {

// A block starts with its writes to loaded rows: the deletes, then the upsert.
constexpr uint64_t kDeletesPerBlock = 2;
constexpr uint64_t kTargetsPerBlock = 3;

// Returns a number coprime to `modulus` and near its golden section, whose
// multiples are spread most evenly.
uint64_t ChooseStride(uint64_t modulus) {
  auto stride = static_cast<uint64_t>(modulus / std::numbers::phi);
  while (std::gcd(stride, modulus) != 1) ++stride;
  return stride;
}

}  // namespace

WritePlan::WritePlan(uint64_t loaded_row_count)
    : loaded_row_count_(loaded_row_count) {
  SIVF_CHECK(loaded_row_count >= 2 && loaded_row_count <= kMaxLoadedRowCount);
  stride_ = ChooseStride(loaded_row_count);
  inverse_stride_ =
      boost::integer::mod_inverse<int64_t>(stride_, loaded_row_count);
}

PlannedWrite WritePlan::GetWrite(uint64_t number) const {
  const uint64_t offset = number % kBlockSize;
  const uint64_t target = (number / kBlockSize * kTargetsPerBlock) + offset;
  if (offset >= kTargetsPerBlock || target >= loaded_row_count_) {
    return {WriteKind::kInsert, loaded_row_count_ + number};
  }
  return {offset < kDeletesPerBlock ? WriteKind::kDelete : WriteKind::kUpsert,
          target * stride_ % loaded_row_count_};
}

std::optional<uint64_t> WritePlan::FindWriteNumber(RowId id) const {
  if (id < loaded_row_count_) {
    const uint64_t target = id * inverse_stride_ % loaded_row_count_;
    return (target / kTargetsPerBlock * kBlockSize) +
           (target % kTargetsPerBlock);
  }
  const uint64_t number = id - loaded_row_count_;
  if (GetWrite(number).kind != WriteKind::kInsert) return std::nullopt;
  return number;
}

}  // namespace sivf
