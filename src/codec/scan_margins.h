#pragma once

namespace sivf {

// The widths of the estimated lower bounds, as multiples of their defaults.
// Each is finite and not negative. A larger one lowers bounds, and so raises
// the recall and the work.
struct ScanMargins {
  friend bool operator==(const ScanMargins&, const ScanMargins&) = default;

  float list = 1;        // Of local and fine lists: decides the scanned rows.
  float row = 1;         // Of row codes: decides the refined rows.
  float refinement = 1;  // Of refinement codes: decides the rows that are read.
};

}  // namespace sivf
