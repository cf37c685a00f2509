#include "bench/exact_comparison.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/async.h"
#include "bench/answer_checks.h"

namespace sivf {
namespace {

// An exact search reads every row. This many occupy a large machine, and still
// finish within their timeout on one core.
constexpr size_t kConcurrentQueryCount = 8;

using CreateRequest =
    HttpRequest (RequestFactory::*)(std::span<const float>) const;

// Yields the answers to one request per query, and records the wrong ones.
Task<absl::StatusOr<std::vector<Answer>>> SearchAll(
    ClusterAccess cluster, Workload workload, const std::vector<Query>& queries,
    CreateRequest create_request, WrongAnswers& wrong_answers) {
  RequestInterval interval = {.start = cluster.loop.GetTime()};
  std::vector<Task<absl::StatusOr<std::string>>> calls;
  for (const Query& query : queries) {
    calls.push_back(
        cluster.CallUntimed((workload.requests.*create_request)(query.vector)));
  }
  const auto responses = co_await WaitForAll(cluster.loop, std::move(calls));
  interval.end = cluster.loop.GetTime();

  std::vector<Answer> answers;
  for (size_t i = 0; i < queries.size(); ++i) {
    SIVF_CO_RETURN_IF_ERROR(responses[i].status());
    SIVF_CO_ASSIGN_OR_RETURN(Answer answer, ParseAnswer(*responses[i]));
    wrong_answers.Record(CheckAnswer(workload.catalog, workload.history,
                                     queries[i], answer, interval));
    answers.push_back(std::move(answer));
  }
  co_return answers;
}

void CompareAnswers(const Answer& exact, const Answer& approximate,
                    ExactComparison& comparison) {
  comparison.wrong_answers.Record(CheckExactAnswer(exact, approximate));
  const uint64_t found_count = std::ranges::count_if(
      exact.hits,
      [&](const AnswerHit& hit) { return HasHit(approximate, hit.id); });
  comparison.recall.Merge({1, found_count, kHitCount});
}

}  // namespace

Task<absl::StatusOr<ExactComparison>> CompareWithExactSearch(
    ClusterAccess cluster, Workload workload, QueryMix mix,
    size_t query_count) {
  QuerySource source(workload.catalog, workload.history,
                     cluster.loop.GenerateRandomBits());
  ExactComparison comparison;
  for (size_t first = 0; first < query_count; first += kConcurrentQueryCount) {
    std::vector<Query> queries(
        std::min(kConcurrentQueryCount, query_count - first));
    for (Query& query : queries) query = source.DrawMixQuery(mix);
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<Answer> approximate,
        co_await SearchAll(cluster, workload, queries,
                           &RequestFactory::CreateSearchRequest,
                           comparison.wrong_answers));
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<Answer> exact,
        co_await SearchAll(cluster, workload, queries,
                           &RequestFactory::CreateExactSearchRequest,
                           comparison.wrong_answers));
    for (size_t i = 0; i < queries.size(); ++i) {
      CompareAnswers(exact[i], approximate[i], comparison);
    }
  }
  co_return comparison;
}

}  // namespace sivf
