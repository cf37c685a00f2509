#pragma once

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/semaphore.h"
#include "coordinator/fanout_driver.h"
#include "coordinator/filtered_probing.h"
#include "coordinator/metrics.h"
#include "coordinator/tail_fanout.h"
#include "coordinator/threshold_predictor.h"
#include "metadata/model_source.h"

namespace sivf {

// The services on which a search runs.
struct SearchContext {
  EventLoop& loop;
  Executor& executor;
  FanoutDriver& fanout;
  TailFanout& tail_fanout;
  ModelSource& models;
  CoordinatorMetrics& metrics;
  ThresholdPredictorCache& predictors;
  // One unit per probed list that admission has not counted.
  mutable Semaphore extra_lists;
  MatchCountCache& match_counts;
  bool seeds_thresholds = true;
  bool predicts_thresholds = true;
};

}  // namespace sivf
