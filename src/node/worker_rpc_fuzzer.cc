// Sends arbitrary requests to the workers, which must keep all rows intact.

#include "base/fuzz_support.h"
#include "metadata/task_methods.h"
#include "metadata/worker_methods.h"
#include "node/fuzzed_cluster.h"
#include "worker/peer_methods.h"

namespace sivf {

std::vector<std::string> GenerateFuzzSeeds() { return GenerateRandomSeeds(64); }

void RunFuzzInput(std::string_view input) {
  FuzzedCluster cluster(input);
  MaintainedCollection& collection = cluster.GetCollection();
  const proto::Manifest manifest = collection.GetManifest();
  const LogIndex job_id = manifest.jobs().rbegin()->job_id();
  const std::string scope =
      absl::StrFormat("scope { collection_id: %d owner_id: %d } ",
                      collection.GetCollection().GetId(), job_id);
  const std::string segment = manifest.segments(0).ShortDebugString();
  const std::string model = manifest.models(0).ShortDebugString();
  const std::string sources =
      "sources { segment_id: 1 } sources { tail_max_index: 99 } ";
  const std::string vectors =
      "vectors: '" +
      std::string(MaintainedCollection::kDimension * sizeof(float), 'A') + "'";
  cluster.AddExample<proto::ReadSegmentsRequest>(absl::StrFormat(
      "snapshot_index: %d segment_ids: 1 scan { k: 3 probe_count: 1 %s }",
      collection.GetCollection().GetLatestSnapshot().index, vectors));
  cluster.AddExample<proto::ScanTailRequest>(absl::StrFormat(
      "snapshot_index: %d index_end: 99 k: 3 max_keys: 1e9 %s",
      collection.GetCollection().GetLatestSnapshot().index, vectors));
  cluster.AddExample<proto::StageImportPartRequest>(
      absl::StrFormat("job_id: %d rows { ids: 1 %s }", job_id, vectors));
  cluster.AddExample<proto::SampleRowsRequest>(scope + sources +
                                               "row_count: 4");
  cluster.AddExample<proto::BuildModelRequest>(scope + sources +
                                               "list_count: 2");
  cluster.AddExample<proto::BuildSegmentsRequest>(
      scope + sources + "max_segment_rows: 3 model {" + model + "}");
  cluster.AddExample<proto::InstallFilesRequest>(scope + "segments {" +
                                                 segment + "}");
  cluster.AddExample<proto::BuildBitmapsRequest>(scope + "targets { segment {" +
                                                 segment + "} }");
  cluster.AddExample<proto::ReadRowsRequest>(
      scope + "segment_id: 1 selection { end: 4 stratum_count: 2 }");

  cluster.SendRequests(kReadSegments, kScanTail, kStageImportPart, kSampleRows,
                       kBuildModel, kBuildSegments, kInstallFiles,
                       kBuildBitmaps, kReadFile, kReadRows);
  collection.VerifyRows();
  SIVF_CHECK(!testing::Test::HasFailure());
}

}  // namespace sivf
