#pragma once

namespace sivf {

// The CollectionHealth::waiting_reason of an alias whose collection is absent
// from the node's catalog. Unlike the other reasons, it is no fault of a node.
inline constexpr char kAbsentAliasTargetReason[] =
    "the alias's collection is absent; if it was dropped, set the alias again";

}  // namespace sivf
