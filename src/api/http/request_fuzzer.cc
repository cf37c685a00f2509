// The input is an HTTP method, a target and a body, separated by spaces.

#include "api/http/request_decoding.h"
#include "api/http/routes.h"
#include "base/fuzz_support.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() {
  std::vector<std::string> seeds = {
      R"(PUT /v1/collections/c {"dimension":2,"attributes":{"a":"bool"},"metric":"l2","segment_rows":1000})",
      R"(PATCH /v1/collections/c {"auto_compaction":false})",
      "GET /v1/jobs/1-2?wait_ms=10 "};
  for (
      const char* action :
      {R"(upsert {"rows":[{"id":1,"vector":[1.5,-2e3]}],"session_id":"1-2","sequence_number":1})",
       R"(upsert {"rows":[{"id":"18446744073709551615","vector":"AACAPwAAAEA="}]})",
       R"(upsert {"rows":[{"id":1,"vector":[1],"attributes":{"a":"x","b":1.5}}]})",
       R"(search {"vector":[1],"filter":{"or":[{"not":{"field":"a","in":["x"]}}]}})",
       R"(upsert {"rows":[{"id":1,"vector":[1],"attributes":{"a":["x"],"b":[1,2]}}]})",
       R"(search {"id":1,"group_by":"a","search_after":{"distance":1,"id":"2"},"include_attributes":["a"]})",
       R"(scan {"filter":{"field":"a","prefix":"x"},"after_id":"1","limit":2})",
       R"(delete {"ids":[1,"2"]})", R"(get {"ids":[3]})",
       R"(search {"vector":[0,1],"k":3,"nprobe":2,"timeout_ms":5,"allow_partial":true})",
       R"(search_batch {"vectors":[[0,1],"AACAPwAAAEA="],"routing":"per_segment"})",
       R"(compact {"full":true,"wait":false})", R"(train {"list_count":4})"}) {
    seeds.push_back(std::string("POST /v1/collections/c/") + action);
  }
  return seeds;
}

void RunFuzzInput(std::string_view input) {
  const auto take_word = [&] {
    const std::string_view word = input.substr(0, input.find(' '));
    input.remove_prefix(std::min(word.size() + 1, input.size()));
    return word;
  };
  RouteRequest({.method = take_word(), .target = take_word(), .body = input},
               ApiKeys());
  DecodeCommitRequest(input).IgnoreError();
  if (const auto write = DecodeUpsertRequest(input); write.ok()) {
    SIVF_CHECK(write->ids.size() == write->vectors.sizes.size());
  }
}

}  // namespace sivf
