#pragma once

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/semaphore.h"
#include "coordinator/fanout/fanout_driver.h"
#include "coordinator/fanout/tail_fanout.h"
#include "coordinator/search/step_dispatcher.h"
#include "coordinator/search/threshold_predictor.h"
#include "metadata/model_source.h"
#include "service/metrics.h"

namespace sivf {

// The services on which a search runs.
struct SearchContext {
  EventLoop& loop;
  Executor& executor;
  Executor& background_executor;
  FanoutDriver& fanout;
  TailFanout& tail_fanout;
  ModelSource& models;
  CoordinatorMetrics& metrics;
  ThresholdPredictorCache& predictors;
  // One unit per probed list that admission has not counted.
  mutable Semaphore extra_lists;
  bool seeds_thresholds = true;
  bool predicts_thresholds = true;
  mutable StepDispatcher steps{};
};

}  // namespace sivf
