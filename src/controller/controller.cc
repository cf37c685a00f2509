#include "controller/controller.h"

#include <string_view>
#include <utility>

#include "base/logging.h"
#include "controller/background_work.h"
#include "controller/fold_pacer.h"
#include "controller/history_trimming.h"
#include "controller/jobs.h"
#include "controller/pacing.h"
#include "controller/procedures/extra_copies.h"
#include "controller/procedures/record_move.h"
#include "controller/recall_collector.h"
#include "controller/steps/transaction.h"
#include "controller/steps/worker_calls.h"
#include "controller/term.h"
#include "controller/worker_balancer.h"

namespace sivf {
namespace {

// Activities wake at each manifest change. The tail, the change history and the
// clock change without one, so they are polled.
constexpr Duration kPollInterval = 250ms;

using Activity = std::function<Task<absl::Status>(Term&)>;

// Runs `activity` one call at a time until the term ends. Yields its last
// status.
Task<absl::Status> RunActivity(Term& term, std::string_view name,
                               Activity activity) {
  Collection& collection = *term.GetCollection();
  Backoff backoff;
  absl::Status status;
  while (term.IsActive()) {
    const auto manifest = term.GetManifest();
    const absl::Status previous_status =
        std::exchange(status, co_await activity(term));
    if (status.ok()) {
      backoff.Reset();
      if (term.GetManifest() != manifest) continue;
      co_await collection.WaitForManifestChange(term.GetLoop().GetTime() +
                                                kPollInterval);
    } else if (term.IsActive()) {
      // Aborted is the ordinary outcome of a conflict between activities.
      if (!absl::IsAborted(status) && status != previous_status) {
        LogWarning("collection %s: %s will be retried: %s",
                   collection.GetName(), name, status.ToString());
      }
      co_await backoff.Wait(term.GetLoop());
    }
  }
  co_return status;
}

// For an activity whose policy reads every segment.
Task<absl::Status> RunPlanner(Activity& activity, Term& term) {
  const Duration interval =
      GetPlanningInterval(term.GetManifest()->segments_size());
  if (interval > Duration::zero()) {
    // The jitter keeps the policies from running in one iteration of the loop.
    EventLoop& loop = term.GetLoop();
    co_await SleepFor(loop, interval + Duration(loop.GenerateRandomBits() %
                                                interval.count()));
    if (!term.IsActive()) co_return absl::OkStatus();
  }
  co_return co_await activity(term);
}

// The activities exclude each other only through the locks of transactions, so
// a long merge or job delays no flush.
Task<> RunTerm(std::shared_ptr<Term> term, RecallCollector& recall,
               FailedCopyTracker& failed_copies,
               uint64_t max_replaced_bitmap_bytes) {
  std::vector<Task<absl::Status>> activities;
  const auto add_activity = [&](std::string_view name, Activity activity) {
    activities.push_back(RunActivity(*term, name, std::move(activity)));
  };
  const auto add_planner = [&](std::string_view name, Activity activity) {
    add_activity(name, std::bind_front(RunPlanner, std::move(activity)));
  };
  add_planner("job or calibration", JobExecutor());
  add_activity("progress report", PublishJobProgress);
  add_activity("job expiry", JobExpirer());
  add_activity("transaction abort", AbortOrphanedTransactions);
  add_activity("address refresh", &Term::RefreshAddresses);
  add_activity("log repair", RepairLog);
  add_planner("segment repair", SegmentMover(failed_copies));
  add_activity("extra copies", ExtraCopyBalancer());
  add_planner("training", TrainingScheduler());
  add_activity("flush", TailFlusher());
  add_planner("merge", SegmentMerger());
  add_planner("fold", FoldPacer(ChangeFolder(max_replaced_bitmap_bytes),
                                max_replaced_bitmap_bytes));
  add_activity("import record", SpillNextImportRecord);
  add_activity("import record repair", MoveRecordFiles);
  add_activity("audited levels",
               std::bind_front(&RecallCollector::UpdateLevels, &recall));
  co_await WaitForAll(term->GetLoop(), std::move(activities));
}

class ControllerImpl final : public Controller {
 public:
  ControllerImpl(const NodeContext& node, ClusterDirectory& directory,
                 CollectionRegistry& registry, TrialFunction run_trials,
                 ControllerOptions options)
      : state_limits_(std::move(options.state_limits)),
        max_replaced_bitmap_bytes_(options.max_replaced_bitmap_bytes),
        routes_(node, registry.GetLogService()),
        nodes_(node, directory, registry, routes_, options.repair_delay),
        context_{node.node_id,
                 node.loop,
                 routes_,
                 directory,
                 nodes_,
                 std::move(run_trials),
                 node.background_executor,
                 options.min_rewrite_step_bytes},
        recall_(context_, registry),
        failed_copies_(registry.GetFailedCopies()),
        balancer_(node.loop),
        view_changed_(node.loop) {
    directory.Subscribe([this] { view_changed_.NotifyAll(); });
    registry.AddListener(
        {.on_open =
             [this](const std::shared_ptr<Collection>& collection) {
               Spawn(context_.loop, ControlCollection(collection));
             },
         .on_drop = [this](CollectionId) { view_changed_.NotifyAll(); }});
  }

 private:
  Task<> ControlCollection(std::shared_ptr<Collection> collection) {
    constexpr Duration kIdleInterval = 60s;
    Backoff backoff;
    while (!collection->IsClosed()) {
      if (!context_.IsElected()) {
        backoff.Reset();
        co_await view_changed_.WaitUntil(context_.loop.GetTime() +
                                         kIdleInterval);
        continue;
      }
      const absl::StatusOr<LogIndex> token =
          co_await ClaimCollection(*collection);
      if (token.ok()) {
        // The next term does not wait for the pending calls of this one.
        const auto term = std::make_shared<Term>(context_, collection, *token);
        balancer_.AddTerm(term);
        Spawn(context_.loop, RunTerm(term, recall_, failed_copies_,
                                     max_replaced_bitmap_bytes_));
        while (term->IsActive()) {
          co_await collection->WaitForManifestChange(context_.loop.GetTime() +
                                                     kPollInterval);
        }
      }
      co_await backoff.Wait(context_.loop);
    }
  }

  // The claim names the token that it replaces, read before the election is
  // confirmed. So a claim that was delayed cannot fence a later controller.
  Task<absl::StatusOr<LogIndex>> ClaimCollection(Collection& collection) {
    const MonotonicTime deadline = context_.loop.GetTime() + kProposalTimeout;
    proto::Command command;
    command.mutable_claim_collection()->set_adopts_restore_record(true);
    command.set_controller_token(
        collection.GetLatestSnapshot().manifest->controller_token());
    SIVF_CO_RETURN_IF_ERROR(co_await context_.directory.RefreshView(deadline));
    if (!context_.IsElected()) {
      co_return absl::AbortedError("another node is the controller");
    }
    *command.mutable_claim_collection()->mutable_limits() = state_limits_;
    co_return co_await collection.Propose(command, deadline);
  }

  const proto::StateLimits state_limits_;
  const uint64_t max_replaced_bitmap_bytes_;
  const WorkerRoutes routes_;
  NodeTracker nodes_;
  ControllerContext context_;
  RecallCollector recall_;
  FailedCopyTracker& failed_copies_;
  WorkerBalancer balancer_;
  Notifier view_changed_;
};

}  // namespace

std::unique_ptr<Controller> Controller::Start(const NodeContext& context,
                                              ClusterDirectory& directory,
                                              CollectionRegistry& registry,
                                              TrialFunction run_trials,
                                              ControllerOptions options) {
  return std::make_unique<ControllerImpl>(context, directory, registry,
                                          std::move(run_trials), options);
}

}  // namespace sivf
