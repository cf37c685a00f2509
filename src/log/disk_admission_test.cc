#include "log/disk_admission.h"

#include <map>
#include <string>
#include <vector>

#include "base/test_support.h"

namespace sivf::replication {
namespace {

using enum DiskPriority;
using testing::ElementsAre;
using testing::IsEmpty;

class DiskAdmissionTest : public testing::Test {
 protected:
  DiskAdmissionTest() {
    for (const char* node_id : {"a", "b", "c"}) {
      configuration_.add_replica_node_ids(node_id);
    }
  }

  // The disk has 1 TiB. A node without this call is down.
  void SetFreeSpace(const NodeId& node_id, uint64_t free_mib) {
    disks_[node_id] = {.is_responsive = true,
                       .space = {free_mib << 20, uint64_t{1} << 40}};
  }

  // Sends proposals of two fragments each. Returns the kept fragments.
  std::string Propose(const std::vector<DiskPriority>& priorities) {
    proto::LogProposeRequest request;
    for (const DiskPriority priority : priorities) {
      request.add_disk_priorities(static_cast<uint32_t>(priority));
      proto::LogEntry& first = *request.add_entries();
      first.set_payload(std::to_string(request.disk_priorities_size()));
      first.set_remaining_byte_count(1);
      proto::LogEntry& last = *request.add_entries();
      last.set_payload(";");
      last.set_proposal_number(request.disk_priorities_size());
    }
    response_.Clear();
    RemoveRefusedProposals(
        configuration_, [&](const NodeId& node_id) { return disks_[node_id]; },
        /*pending_byte_count=*/0, request, response_);
    std::string fragments;
    for (const auto& entry : request.entries()) fragments += entry.payload();
    return fragments;
  }

  Configuration configuration_;
  std::map<NodeId, ReplicaDisk> disks_;
  proto::LogProposeResponse response_;
};

TEST_F(DiskAdmissionTest, RefusesOnlyTheUpsertsOfAMixedRequest) {
  SetFreeSpace("a", 100);
  SetFreeSpace("b", 100);
  SetFreeSpace("c", 100'000);
  EXPECT_EQ(Propose({kUpsert, kControl, kUpsert, kDeletion, kUpsert}), "2;4;");
  EXPECT_THAT(response_.refused_proposal_numbers(), ElementsAre(1, 3, 5));
}

TEST_F(DiskAdmissionTest, AdmitsEverythingOnLargeDisksWithFewGigabytesFree) {
  SetFreeSpace("a", 2000);
  SetFreeSpace("b", 2000);
  EXPECT_EQ(Propose({kUpsert, kGrowth}), "1;2;");
  EXPECT_THAT(response_.refused_proposal_numbers(), IsEmpty());
}

TEST_F(DiskAdmissionTest, AdmitsUpsertsWithOneNodeDownUntilADiskIsFull) {
  SetFreeSpace("a", 100'000);
  SetFreeSpace("b", 100);
  EXPECT_EQ(Propose({kUpsert}), "1;");
  SetFreeSpace("b", 10);
  EXPECT_EQ(Propose({kUpsert, kDeletion, kControl}), "3;");
}

}  // namespace
}  // namespace sivf::replication
