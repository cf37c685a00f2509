#include "bench/exact_comparison.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "bench/answer_checks.h"

namespace sivf {
namespace {

// Totals over all processes. An exact search reads every row: this many occupy
// a large machine, and still finish within their timeout on one core.
constexpr size_t kConcurrentExactQueryCount = 8;
constexpr size_t kConcurrentWideQueryCount = 64;

RecallCount CountFoundHits(const Answer& expected, const Answer& actual) {
  const uint64_t found_count = std::ranges::count_if(
      expected.hits,
      [&](const AnswerHit& hit) { return HasHit(actual, hit.id); });
  return {1, found_count, kHitCount};
}

class QueryComparer {
 public:
  QueryComparer(ClusterAccess cluster, Workload workload, QueryMix mix,
                WrongAnswers& wrong_answers)
      : cluster_(cluster),
        workload_(workload),
        mix_(mix),
        source_(workload.dataset, workload.history,
                cluster.loop.GenerateRandomBits()),
        wrong_answers_(wrong_answers) {}

  // Adds a new query to the comparison. Omits its exact search after
  // `max_exact_start_time`.
  Task<absl::Status> CompareNextQuery(MonotonicTime max_exact_start_time) {
    const RequestFactory& requests = workload_.requests;
    const Query query = source_.DrawMixQuery(mix_);
    SIVF_CO_ASSIGN_OR_RETURN(
        const Answer approximate,
        co_await SendSearch(query, requests.CreateSearchRequest(query.vector)));
    SIVF_CO_ASSIGN_OR_RETURN(
        const Answer wide,
        co_await SendSearch(query,
                            requests.CreateWideSearchRequest(
                                query.vector, approximate.probe_count),
                            /*max_hit_count=*/kHitCount));
    comparison_.default_against_wide.Merge(CountFoundHits(wide, approximate));
    if (cluster_.loop.GetTime() > max_exact_start_time) {
      co_return absl::OkStatus();
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        const Answer exact,
        co_await SendSearch(query,
                            requests.CreateExactSearchRequest(query.vector)));
    wrong_answers_.Record(CheckExactAnswer(exact, approximate));
    wrong_answers_.Record(CheckExactAnswer(exact, wide));
    comparison_.default_against_exact.Merge(CountFoundHits(exact, approximate));
    comparison_.wide_against_exact.Merge(CountFoundHits(exact, wide));
    co_return absl::OkStatus();
  }

  const ExactComparison& GetComparison() const { return comparison_; }

 private:
  // Yields the first `max_hit_count` hits, and checks them.
  Task<absl::StatusOr<Answer>> SendSearch(const Query& query,
                                          HttpRequest request,
                                          size_t max_hit_count = SIZE_MAX) {
    RequestInterval interval = {.start = cluster_.loop.GetTime()};
    SIVF_CO_ASSIGN_OR_RETURN(const std::string body,
                             co_await cluster_.CallUntimed(std::move(request)));
    interval.end = cluster_.loop.GetTime();
    SIVF_CO_ASSIGN_OR_RETURN(Answer answer, ParseAnswer(body));
    answer.hits.resize(std::min(answer.hits.size(), max_hit_count));
    wrong_answers_.Record(CheckAnswer(workload_.dataset, workload_.history,
                                      query, answer, interval));
    co_return answer;
  }

  const ClusterAccess cluster_;
  const Workload workload_;
  const QueryMix mix_;
  QuerySource source_;
  WrongAnswers& wrong_answers_;
  ExactComparison comparison_;
};

}  // namespace

Task<absl::StatusOr<ExactComparison>> CompareWithExactSearch(
    ClusterAccess cluster, Workload workload, QueryMix mix,
    ComparisonShare share, WrongAnswers& wrong_answers) {
  const auto get_own_count = [&](size_t total_count) {
    return (total_count + share.process_index) / share.process_count;
  };
  QueryComparer comparer(cluster, workload, mix, wrong_answers);
  const auto compare_queries = [&](size_t total_count, size_t total_concurrency,
                                   MonotonicTime max_exact_start_time) {
    return RunConcurrently(
        cluster.loop, get_own_count(total_count),
        std::max<size_t>(1, get_own_count(total_concurrency)),
        [&comparer, max_exact_start_time](size_t) {
          return comparer.CompareNextQuery(max_exact_start_time);
        });
  };
  SIVF_CO_RETURN_IF_ERROR(co_await compare_queries(
      share.total_exact_query_count, kConcurrentExactQueryCount,
      cluster.loop.GetTime() + kMaxExactComparisonDuration));
  SIVF_CO_RETURN_IF_ERROR(co_await compare_queries(
      (kWideQueriesPerExactQuery - 1) * share.total_exact_query_count,
      kConcurrentWideQueryCount, MonotonicTime::min()));
  co_return comparer.GetComparison();
}

}  // namespace sivf
