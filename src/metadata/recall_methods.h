// The RPC by which the controller collects the audits of the coordinators.

#pragma once

#include "metadata/probe_inputs.h"
#include "rpc/rpc.h"
#include "sivf/recall.pb.h"

namespace sivf {

inline constexpr Method<proto::ExchangeRecallRequest,
                        proto::ExchangeRecallResponse>
    kExchangeRecall{{160, TrafficClass::kBulk}};

inline proto::RecallConditions GetRecallConditions(
    const proto::Manifest& manifest) {
  proto::RecallConditions conditions;
  conditions.set_fingerprint(manifest.current_fingerprint());
  conditions.set_target_recall(GetSearchTargetRecall(manifest));
  return conditions;
}

inline bool AreConditionsEqual(const proto::RecallConditions& left,
                               const proto::RecallConditions& right) {
  return left.fingerprint() == right.fingerprint() &&
         left.target_recall() == right.target_recall();
}

}  // namespace sivf
