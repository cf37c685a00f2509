#pragma once

#include <memory>
#include <optional>
#include <span>

#include "absl/functional/function_ref.h"
#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"
#include "routing/routing_model.h"

namespace sivf {

// Position of a row in its segment. Rows are grouped by ascending list ID.
using RowPosition = uint32_t;

// An immutable file of rows with distinct IDs, grouped by the lists of one
// routing model. Compact codes are resident; float32 rows are mapped from the
// file and verified when read. Thread-safe.
class Segment {
 public:
  // Verifies the header and resident sections, that the file carries the
  // fingerprint of `model`, and that `model` assigns a sample of rows to the
  // lists that store them. Returns DataLoss if a check fails.
  static absl::StatusOr<std::shared_ptr<const Segment>> Open(
      const File& file, std::shared_ptr<const RoutingModel> model);

  ~Segment();

  const RoutingModel& GetModel() const;
  size_t GetRowCount() const;

  // Returns the position of the first row whose list ID is at least `list_id`,
  // which may equal the list count.
  RowPosition GetListBegin(ListId list_id) const;

  RowId GetRowId(RowPosition position) const;

  // Takes logarithmic time.
  std::optional<RowPosition> FindRow(RowId id) const;

  // Returns the stored bits, valid as long as the segment exists, or DataLoss
  // if they fail their checksum.
  absl::StatusOr<std::span<const float>> GetVector(RowPosition position) const;
};

}  // namespace sivf
