#include "metadata/candidate_encoding.h"

#include <algorithm>

namespace sivf {

uint32_t GetFirstListIndex(const proto::Manifest& manifest,
                           std::string_view fingerprint) {
  uint32_t index = 0;
  for (const proto::ModelInfo& model : manifest.models()) {
    if (model.fingerprint() == fingerprint) break;
    index += model.list_count();
  }
  return index;
}

void AppendCandidates(std::span<const Candidate> candidates,
                      proto::Candidates& message) {
  for (const Candidate& candidate : candidates) {
    if (candidate.key != candidate.distance) {
      message.add_key_indexes(message.ids_size());
      message.add_keys(candidate.key);
    }
    message.add_ids(candidate.id);
    message.add_distances(candidate.distance);
    message.add_list_indexes(candidate.list_index);
  }
}

absl::StatusOr<std::vector<Candidate>> DecodeCandidates(
    const proto::Candidates& message) {
  std::vector<Candidate> candidates(message.ids_size());
  if (message.distances_size() != message.ids_size() ||
      (!message.list_indexes().empty() &&
       message.list_indexes_size() != message.ids_size()) ||
      message.keys_size() != message.key_indexes_size() ||
      std::ranges::any_of(message.key_indexes(), [&](uint32_t index) {
        return index >= candidates.size();
      })) {
    return absl::UnavailableError("a worker's candidates are malformed");
  }
  for (int i = 0; i < message.ids_size(); ++i) {
    candidates[i] = {message.distances(i), message.distances(i),
                     message.ids(i)};
  }
  for (int i = 0; i < message.keys_size(); ++i) {
    candidates[message.key_indexes(i)].key = message.keys(i);
  }
  for (int i = 0; i < message.list_indexes_size(); ++i) {
    candidates[i].list_index = message.list_indexes(i);
  }
  return candidates;
}

}  // namespace sivf
