// Test support: the faults that destroy durable state. Two copies survive one
// damaged disk, so each of these faults awaits the repair of the previous one.

#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "metadata/manifest.h"
#include "node/simulated_deployment.h"
#include "node/simulated_files.h"

namespace sivf {

class SimulatedDamage {
 public:
  explicit SimulatedDamage(SimulatedDeployment& nodes)
      : nodes_(nodes), random_(nodes.GetRandom()) {}

  // Sets the state to which a later fault may roll the disk back.
  void SaveDisk(size_t machine) {
    disk_images_[machine] = nodes_.GetFileSystem(machine).SaveImage();
  }

  // While a log replica is lost, the restart of another one leaves no recovered
  // majority, so the data never moves. RestartBesideLostNode covers that state.
  void PrepareProcessExit() {
    if (is_log_replica_lost_) AwaitRepair();
  }

  // Heals all faults, and waits until it is safe to lose another disk.
  void AwaitRepair() {
    nodes_.HealFaults();
    if (duplicates_.has_value()) ResolveDuplicates();
    if (lost_machine_.has_value()) ReplaceLostNode();
    if (emptied_machine_.has_value()) AwaitRemovedFiles();
    nodes_.WaitUntilAllAreReady();
    if (corrupt_machine_.has_value()) AwaitScrubbing();
  }

  void WipeOrRollBackDisk() {
    BeginDamage();
    const size_t machine = nodes_.ChooseMachine();
    if (random_.GenerateBool()) return WipeDisk(machine);
    nodes_.ReportFault("roll back", machine);
    RestartOnImage(machine, disk_images_[machine]);
  }

  // Inverts a byte in about half of the files, and in each temporary one. The
  // log reads its files only at a start, so they are corrupted only together
  // with a restart.
  void CorruptFiles() {
    BeginDamage();
    const size_t machine = nodes_.ChooseMachine();
    const bool restarts = random_.GenerateBool();
    if (!restarts) WaitForTemporaryFile(machine);
    nodes_.ReportFault(restarts ? "corrupt and restart" : "corrupt", machine);
    corrupt_machine_ = machine;
    if (restarts) nodes_.CrashNode(machine);
    MemoryFileSystem& disk = nodes_.GetFileSystem(machine);
    const auto intact_files = ReadWorkerFiles(nodes_, machine);
    for (const auto& [path, bytes] : disk.SaveImage()) {
      const bool is_eligible = path.starts_with("/data/files/") ||
                               (restarts && path.starts_with("/data/logs/"));
      const bool is_temporary =
          path.starts_with("/data/files/") && path.ends_with(".tmp");
      if (!is_eligible || !bytes || bytes->empty() ||
          (!is_temporary && random_.GenerateBool())) {
        continue;
      }
      EXPECT_OK(disk.CorruptByte(path, random_.GenerateIndex(bytes->size())));
      nodes_.CountCoverage("corrupt files");
      if (is_temporary) {
        corrupt_temporary_names_.push_back(Path(path).stem());
        nodes_.CountCoverage("corrupt temporary files");
      }
    }
    corrupt_files_ = ReadWorkerFiles(nodes_, machine);
    std::erase_if(corrupt_files_, [&](const auto& file) {
      return file.second == intact_files.at(file.first);
    });
    if (restarts) nodes_.StartNode(machine);
  }

  // Removes files under a running process. Readiness alone then decides when
  // another disk may be lost, and a restart drops the open files.
  void RemoveFiles() {
    BeginDamage();
    const size_t machine = nodes_.ChooseMachine();
    const std::string_view prefix = std::array{
        "/data/", "/data/files", "/data/logs"}[random_.GenerateIndex(3)];
    const bool removes_all = random_.GenerateBool();
    nodes_.ReportFault(absl::StrFormat("remove %s of %s*",
                                       removes_all ? "all" : "half", prefix),
                       machine);
    MemoryFileSystem& disk = nodes_.GetFileSystem(machine);
    for (const auto& [path, bytes] : disk.SaveImage()) {
      if (!path.starts_with(prefix)) continue;
      if (!removes_all && (!bytes || random_.GenerateBool())) continue;
      EXPECT_OK(disk.RemovePath(path));
    }
    emptied_machine_ = machine;
    if (random_.GenerateBool(0.3)) return;
    AwaitRepair();
    WipeDisk(nodes_.ChooseOtherMachine(machine));
    nodes_.RestartNode(machine);
    nodes_.CountCoverage("disks lost after the removal of files");
  }

  // The node stays down until the others have taken over all of its data.
  void LoseNode() {
    // A lost replica cannot vote, so the others must have recovered.
    if (CountNodes() <= kLogReplicaCount) return;
    AwaitRepair();
    const size_t machine = nodes_.ChooseMachine();
    const Collection* collection = nodes_.FindCollection(machine);
    if (collection == nullptr) return;
    has_damage_ = true;
    nodes_.ReportFault("lose", machine);
    lost_machine_ = machine;
    const LogStatus log = collection->GetLog().GetStatus();
    is_log_replica_lost_ =
        !log.is_stable || std::ranges::count(log.replica_node_ids,
                                             nodes_.GetMachineNodeId(machine));
    nodes_.TakeOutOfService(machine);
    nodes_.GetFileSystem(machine).Wipe();
  }

  // Restarts one or all other nodes while a node is lost. The log may then wait
  // for that node, so it returns on an empty disk before its data has moved.
  void RestartBesideLostNode() {
    LoseNode();
    if (!lost_machine_.has_value()) return;
    nodes_.RunFor(random_.GenerateDuration({0s, 5s}));
    for (const size_t machine : random_.GenerateBool()
                                    ? nodes_.GetMachines()
                                    : std::vector{nodes_.ChooseMachine()}) {
      nodes_.ReportFault("restart", machine);
      nodes_.RestartNode(machine, nodes_.ChooseCrashMode());
    }
    nodes_.CountCoverage("restarts beside a lost replica",
                         is_log_replica_lost_);
    nodes_.RunFor(random_.GenerateDuration({0s, 10s}));
    StartLostNode();
  }

  // Starts a second process of a node on another machine, with an empty or a
  // copied disk. The first process runs, is paused or is cut off meanwhile, and
  // both receive requests until the repair.
  void DuplicateProcess() {
    BeginDamage();
    const size_t former = nodes_.ChooseMachine();
    const size_t duplicate = nodes_.AddMachine(nodes_.GetMachineNodeId(former));
    duplicates_ = {former, duplicate};
    if (random_.GenerateBool(0.2)) {
      nodes_.ReportFault("copy the disk", former);
      nodes_.GetFileSystem(duplicate).RestoreImage(
          nodes_.GetFileSystem(former).SaveImage());
    }
    if (random_.GenerateBool()) {
      nodes_.ReportFault("pause", former);
      nodes_.PauseNode(former);
    } else if (random_.GenerateBool()) {
      nodes_.ReportFault("isolate", former);
      nodes_.IsolateNode(former);
    }
    nodes_.ReportFault("start a duplicate", duplicate);
    nodes_.PutInService(duplicate);
    if (random_.GenerateBool(0.2)) return;
    const MonotonicTime deadline = nodes_.GetTime() + 8s;
    while (nodes_.GetTime() < deadline && !nodes_.IsReady(duplicate)) {
      nodes_.RunFor(100ms);
      // A supervisor restarts a process that was refused.
      if (!nodes_.IsRunning(duplicate)) nodes_.StartNode(duplicate);
    }
    if (!nodes_.IsReady(duplicate)) return;
    nodes_.CountCoverage("replaced processes");
    SeparateProcesses(former, duplicate);
  }

  // Empties the store, under running processes or while all are down.
  void LoseCatalog() {
    BeginDamage();
    const bool restarts = random_.GenerateBool();
    nodes_.ReportFault(
        restarts ? "lose the catalog and restart all" : "lose the catalog", 0);
    nodes_.GetStore().RestoreImage({});
    for (const size_t machine : nodes_.GetMachines()) {
      if (restarts) nodes_.RestartNode(machine, nodes_.ChooseCrashMode());
    }
    nodes_.CountCoverage("catalogs lost with all processes", restarts);
  }

 private:
  // A node must notice a missing file "within seconds".
  static constexpr Duration kMissingFileDetectionTimeout = 3s;
  // Longer than a lease, so that a stale view cannot explain readiness.
  static constexpr Duration kMinSoleReadinessDuration = 4s;

  static bool IsPublished(const proto::Manifest& manifest,
                          std::string_view file_name) {
    const auto has_name = [&](const proto::FileReference& file) {
      return GetFileKey(file).GetFileName() == file_name;
    };
    const auto has_record_file = [&](const proto::Job& job) {
      return std::ranges::any_of(job.import_record().files(), has_name,
                                 &proto::ImportRecordFile::file);
    };
    return std::ranges::any_of(manifest.jobs(), has_record_file) ||
           std::ranges::any_of(manifest.models(), has_name,
                               &proto::ModelInfo::file) ||
           std::ranges::any_of(manifest.segments(), [&](const auto& segment) {
             return has_name(segment.file()) ||
                    (segment.has_delete_bitmap() &&
                     has_name(segment.delete_bitmap()));
           });
  }

  size_t CountNodes() const {
    return nodes_.GetMachines().size() + (lost_machine_ ? 1 : 0) -
           (duplicates_ ? 1 : 0);
  }

  void BeginDamage() {
    if (std::exchange(has_damage_, true)) AwaitRepair();
  }

  void RestartOnImage(size_t machine, const MemoryFileSystem::Image& image) {
    nodes_.CrashNode(machine);
    nodes_.GetFileSystem(machine).RestoreImage(image);
    nodes_.StartNode(machine);
  }

  void WipeDisk(size_t machine) {
    nodes_.ReportFault("wipe", machine);
    RestartOnImage(machine, {});
  }

  // Gives each process a random half of the other machines, of which one half
  // may also lose the store.
  void SeparateProcesses(size_t former, size_t duplicate) {
    std::array<std::vector<size_t>, 2> sides = {{{former}, {duplicate}}};
    size_t side_index = random_.GenerateIndex(2);
    for (const size_t machine : nodes_.GetMachines()) {
      if (machine == former || machine == duplicate) continue;
      if (random_.GenerateBool(0.8)) side_index = 1 - side_index;
      sides[side_index].push_back(machine);
    }
    const size_t offline_index = random_.GenerateIndex(3);
    nodes_.ReportFault(
        absl::StrFormat("resume in a partition %s; side %d has no store",
                        testing::PrintToString(sides), offline_index),
        former);
    nodes_.HealFaults();
    nodes_.PartitionNodes(sides[0]);
    if (offline_index < sides.size()) {
      for (const size_t machine : sides[offline_index]) {
        nodes_.GetStore().SetReachable(nodes_.GetHostName(machine), false);
      }
    }
    nodes_.RunFor(random_.GenerateDuration({1s, 5s}));
  }

  // Either process may prevail. The other one's machine leaves the service.
  void ResolveDuplicates() {
    const auto [first, second] = *std::exchange(duplicates_, std::nullopt);
    std::optional<size_t> ready_machine;
    MonotonicTime change_time;
    nodes_.WaitUntil(
        "exactly one of two processes of a node is ready",
        [&] {
          if (!nodes_.IsRunning(first) && !nodes_.IsRunning(second)) {
            nodes_.HealFaults();
          }
          std::optional<size_t> machine;
          if (nodes_.IsReady(first) != nodes_.IsReady(second)) {
            machine = nodes_.IsReady(first) ? first : second;
          }
          if (std::exchange(ready_machine, machine) != machine) {
            change_time = nodes_.GetTime();
          }
          return machine.has_value() &&
                 nodes_.GetTime() >= change_time + kMinSoleReadinessDuration;
        },
        2min);
    nodes_.CountCoverage("refused duplicates", ready_machine == first);
    const size_t retired = ready_machine == first ? second : first;
    nodes_.ReportFault("retire", retired);
    nodes_.TakeOutOfService(retired);
  }

  void ReplaceLostNode() {
    const NodeId lost_id = nodes_.GetMachineNodeId(*lost_machine_);
    const size_t observer = nodes_.ChooseMachine();
    nodes_.WaitUntil("the data of " + lost_id + " has moved", [&] {
      const Collection* collection = nodes_.FindCollection(observer);
      if (collection == nullptr || !nodes_.IsReady(observer)) return false;
      const LogStatus log = collection->GetLog().GetStatus();
      return log.is_stable &&
             std::ranges::count(log.replica_node_ids, lost_id) == 0 &&
             !HoldsRecordFile(nodes_.GetManifest(observer), lost_id) &&
             std::ranges::none_of(nodes_.GetManifest(observer).segments(),
                                  [&](const auto& segment) {
                                    return IsHolder(segment, lost_id);
                                  });
    });
    nodes_.CountCoverage("replaced nodes");
    StartLostNode();
  }

  void StartLostNode() {
    is_log_replica_lost_ = false;
    nodes_.PutInService(*std::exchange(lost_machine_, std::nullopt));
  }

  void AwaitRemovedFiles() {
    const size_t machine = *std::exchange(emptied_machine_, std::nullopt);
    nodes_.RunFor(kMissingFileDetectionTimeout);
    nodes_.WaitUntilAllAreReady();
    EXPECT_EQ(
        AuditFiles(nodes_, machine, nodes_.GetManifest(machine)).missing_count,
        0)
        << "the node on machine " << machine << " is ready without its files";
  }

  // Readiness does not cover a corruption that only scrubbing finds, which may
  // also be in a file that is not published yet.
  void AwaitScrubbing() {
    const size_t machine = *std::exchange(corrupt_machine_, std::nullopt);
    nodes_.WaitUntil("the corrupt files are repaired or removed", [&] {
      const auto files = ReadWorkerFiles(nodes_, machine);
      const proto::Manifest& manifest = nodes_.GetManifest(machine);
      // The audit covers the published files.
      std::erase_if(corrupt_temporary_names_, [&](const std::string& name) {
        return IsPublished(manifest, name) ||
               (!files.contains(name) && !files.contains(name + ".tmp"));
      });
      const FileAudit audit = AuditFiles(nodes_, machine, manifest);
      return corrupt_temporary_names_.empty() &&
             std::ranges::find_first_of(files, corrupt_files_) == files.end() &&
             audit.missing_count == 0;
    });
  }

  // A file is written within milliseconds, so a random time would rarely hit
  // one.
  void WaitForTemporaryFile(size_t machine) {
    const auto is_temporary = [](const auto& file) {
      return file.first.ends_with(".tmp") && !file.second.empty();
    };
    const MonotonicTime deadline = nodes_.GetTime() + 1s;
    while (
        nodes_.GetTime() < deadline &&
        std::ranges::none_of(ReadWorkerFiles(nodes_, machine), is_temporary)) {
      nodes_.RunFor(2ms);
    }
  }

  SimulatedDeployment& nodes_;
  Random& random_;
  std::map<size_t, MemoryFileSystem::Image> disk_images_;  // By machine.
  bool has_damage_ = false;
  std::optional<size_t> emptied_machine_;  // Files were removed on it.
  std::optional<size_t> corrupt_machine_;
  std::map<std::string, std::string> corrupt_files_;  // Of `corrupt_machine_`.
  // The final names of those that were still being written.
  std::vector<std::string> corrupt_temporary_names_;
  std::optional<size_t> lost_machine_;
  bool is_log_replica_lost_ = false;
  // The machines of the former and of the later process of one node.
  std::optional<std::pair<size_t, size_t>> duplicates_;
};

}  // namespace sivf
