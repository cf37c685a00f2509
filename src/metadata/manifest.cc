#include "metadata/manifest.h"

#include <algorithm>

namespace sivf {
namespace {

// Requires that `elements` are ordered by `get_id`.
template <typename Element, typename GetId>
const Element* FindById(
    const google::protobuf::RepeatedPtrField<Element>& elements, uint64_t id,
    GetId get_id) {
  const auto found = std::partition_point(
      elements.begin(), elements.end(),
      [&](const Element& element) { return (element.*get_id)() < id; });
  return found != elements.end() && ((*found).*get_id)() == id ? &*found
                                                               : nullptr;
}

}  // namespace

const proto::SegmentInfo* FindSegment(const proto::Manifest& manifest,
                                      SegmentId segment_id) {
  return FindById(manifest.segments(), segment_id,
                  &proto::SegmentInfo::segment_id);
}

const proto::ModelInfo* FindModel(const proto::Manifest& manifest,
                                  const std::string& fingerprint) {
  for (const proto::ModelInfo& model : manifest.models()) {
    if (model.fingerprint() == fingerprint) return &model;
  }
  return nullptr;
}

const proto::Transaction* FindTransaction(const proto::Manifest& manifest,
                                          LogIndex transaction_id) {
  return FindById(manifest.transactions(), transaction_id,
                  &proto::Transaction::transaction_id);
}

const proto::Job* FindJob(const proto::Manifest& manifest, LogIndex job_id) {
  return FindById(manifest.jobs(), job_id, &proto::Job::job_id);
}

bool IsFinished(const proto::Job& job) {
  return job.state() == proto::Job::SUCCEEDED ||
         job.state() == proto::Job::FAILED;
}

bool HasUnpublishedFiles(const proto::Job& job) {
  return job.kind() != proto::Job::BACKUP && !IsFinished(job) &&
         !job.is_published() && !job.is_restore_record();
}

const proto::Job* FindOwnerJob(const proto::Manifest& manifest,
                               LogIndex owner_id) {
  const auto job =
      std::ranges::find(manifest.jobs(), owner_id, &proto::Job::attempt_index);
  return owner_id != 0 && job != manifest.jobs().end()
             ? &*job
             : FindJob(manifest, owner_id);
}

bool IsOwnerActive(const proto::Manifest& manifest, LogIndex owner_id) {
  const proto::Job* job = FindOwnerJob(manifest, owner_id);
  return job != nullptr ? !IsFinished(*job)
                        : FindTransaction(manifest, owner_id) != nullptr;
}

bool IsSegmentLocked(const proto::Manifest& manifest, SegmentId segment_id) {
  return std::ranges::any_of(manifest.transactions(),
                             [&](const proto::Transaction& transaction) {
                               return std::ranges::binary_search(
                                   transaction.segment_ids(), segment_id);
                             });
}

bool IsHolder(const proto::SegmentInfo& segment, const NodeId& node_id) {
  return std::ranges::count(segment.node_ids(), node_id) > 0;
}

const proto::Job* FindModelReplacement(const proto::Manifest& manifest) {
  for (const proto::Job& job : manifest.jobs()) {
    if (job.replaces_lost_model() && !IsFinished(job)) return &job;
  }
  return nullptr;
}

}  // namespace sivf
