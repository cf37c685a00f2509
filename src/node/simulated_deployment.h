// Test support: the state that the faults and the clients of one randomized
// cluster simulation share.

#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <map>
#include <numeric>
#include <string>
#include <string_view>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/logging.h"
#include "base/test_support.h"
#include "node/simulated_nodes.h"

namespace sivf {

// How often the runs reached each state that a check depends on.
using SimulationCoverage = std::map<std::string_view, size_t>;

// Prints `coverage`. After a full run, each of `expected_names` must have
// occurred.
inline void CheckCoverage(const SimulationCoverage& coverage, bool is_full_run,
                          const std::vector<std::string_view>& expected_names) {
  for (const auto& [name, count] : coverage) {
    std::cout << name << ": " << count << '\n';
  }
  for (const std::string_view name : expected_names) {
    const auto entry = coverage.find(name);
    EXPECT_TRUE(!is_full_run || (entry != coverage.end() && entry->second > 0))
        << "no " << name;
  }
}

// Returns whether the comma-separated SIVF_OMITTED_FAULTS contains `name`.
// Omitting kinds of faults narrows down the cause of a failure.
inline bool IsFaultOmitted(std::string_view name) {
  const char* text = std::getenv("SIVF_OMITTED_FAULTS");
  const std::vector<std::string> names =
      absl::StrSplit(text == nullptr ? "" : text, ',');
  return std::ranges::count(names, name) > 0;
}

// Nodes with one main collection. Faults and clients use only the machines that
// are in service, which may include two of one node.
class SimulatedDeployment : public SimulatedNodes {
 public:
  static constexpr const char* kCollectionName = "rows";
  static constexpr Duration kRecoveryTimeout = 10min;

  SimulatedDeployment(uint64_t seed, size_t node_count,
                      const NodeOptions& options, SimulationCoverage& coverage)
      : SimulatedNodes(seed, node_count, options),
        coverage_(coverage),
        machines_(node_count) {
    std::iota(machines_.begin(), machines_.end(), 0);
  }

  void CreateCollection(const proto::CollectionSettings& settings) {
    ASSERT_TRUE(WaitUntilReady());
    ASSERT_OK(Call(0, &Service::CreateCollection, kCollectionName, settings));
  }

  // Returns the indexes of the machines in service.
  std::vector<size_t> GetMachines() const { return machines_; }

  size_t ChooseMachine() {
    return machines_[GetRandom().GenerateIndex(machines_.size())];
  }

  size_t ChooseOtherMachine(size_t machine) {
    size_t other = machine;
    while (other == machine) other = ChooseMachine();
    return other;
  }

  void PutInService(size_t machine) {
    machines_.push_back(machine);
    StartNode(machine);
  }

  void TakeOutOfService(size_t machine) {
    std::erase(machines_, machine);
    CrashNode(machine);
  }

  CrashMode ChooseCrashMode() {
    return GetRandom().GenerateBool() ? CrashMode::kPowerLoss
                                      : CrashMode::kProcessKill;
  }

  // Ends all transient faults, and starts the processes that have exited.
  void HealFaults() {
    HealPartitions();
    GetNetwork().GetConditions() = {};
    GetStore().SetAvailable(true);
    for (const size_t machine : machines_) {
      GetFileSystem(machine).SetDiskFull(false);
      GetFileSystem(machine).SetSyncFailing(false);
      ResumeNode(machine);
      if (!IsRunning(machine)) StartNode(machine);
    }
  }

  bool IsReady(size_t machine) {
    return IsRunning(machine) && GetService(machine).CheckReadiness().ok();
  }

  // Returns nullptr unless the machine's process has the collection open.
  Collection* FindCollection(size_t machine,
                             std::string_view name = kCollectionName) {
    if (!IsRunning(machine)) return nullptr;
    for (const auto& [id, collection] :
         GetNode(machine).GetRegistry().GetCollections()) {
      if (collection->GetName() == name) return collection.get();
    }
    return nullptr;
  }

  // Returns an empty manifest if FindCollection returns nullptr.
  const proto::Manifest& GetManifest(size_t machine) {
    const Collection* collection = FindCollection(machine);
    return collection == nullptr ? proto::Manifest::default_instance()
                                 : *collection->GetLatestSnapshot().manifest;
  }

  // Evaluates `condition` only every `interval`, unlike RunUntil. Fails the
  // test after `timeout`, and returns once the test has failed.
  void WaitUntil(std::string_view description,
                 absl::FunctionRef<bool()> condition,
                 Duration timeout = kRecoveryTimeout,
                 Duration interval = 500ms) {
    const MonotonicTime deadline = GetTime() + timeout;
    while (!testing::Test::HasFailure() && !condition()) {
      ASSERT_TRUE(GetTime() < deadline)
          << "timed out waiting until " << description << '\n'
          << DescribeNodes();
      RunFor(interval);
    }
  }

  // The short interval lets the next fault follow readiness closely.
  void WaitUntilAllAreReady() {
    WaitUntil(
        "all nodes are ready",
        [&] {
          return std::ranges::all_of(
              machines_, [&](size_t machine) { return IsReady(machine); });
        },
        kRecoveryTimeout, 1ms);
  }

  void ReportFault(std::string_view fault, size_t machine) const {
    LogInfo("at %d ms: %s (%s on machine %d)",
            GetTime().time_since_epoch() / 1ms, fault,
            GetMachineNodeId(machine), machine);
  }

  // `name` must outlive the coverage.
  void CountCoverage(std::string_view name, size_t count = 1) {
    coverage_[name] += count;
  }

 private:
  std::string DescribeNodes() {
    std::string text;
    for (const size_t machine : machines_) {
      absl::StrAppendFormat(
          &text, "%s on machine %d: %s\n", GetMachineNodeId(machine), machine,
          IsRunning(machine) ? GetService(machine).CheckReadiness().ToString()
                             : "down");
    }
    return text + GetManifest(machines_.front()).ShortDebugString();
  }

  SimulationCoverage& coverage_;
  std::vector<size_t> machines_;
};

}  // namespace sivf
