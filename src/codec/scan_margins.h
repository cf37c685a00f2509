#pragma once

#include <limits>

namespace sivf {

// The widths of the estimated lower bounds, as multiples of their defaults.
// Each is finite and not negative. A larger field lowers bounds, and so raises
// the recall and the work.
struct ScanMargins {
  friend bool operator==(const ScanMargins&, const ScanMargins&) = default;

  float list = 1;        // Of local and fine lists: decides the scanned rows.
  float row = 1;         // Of row codes: decides the refined rows.
  float refinement = 1;  // Of refinement codes: decides the rows that are read.

  // A distance under kL2 or kCosine, comparable to that of a shared centroid.
  // The bound of a fine list whose center lies beyond it rises steeply, so even
  // a loose threshold prunes that list. Not negative.
  double cutoff = std::numeric_limits<double>::infinity();
};

}  // namespace sivf
