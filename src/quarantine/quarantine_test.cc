#include "quarantine/quarantine.h"

#include <map>

#include "base/logging.h"
#include "base/test_support.h"
#include "cluster/record_file.h"
#include "quarantine/data_layout.h"
#include "simulation/memory_file_system.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using Contents = std::map<std::string, std::string>;

constexpr CollectionId kCollectionId = 7;
constexpr const char* kDataDirectory = "/data";

// Fails every change from a given one on, as if the process had been killed.
class InterruptedFileSystem final : public FileSystem {
 public:
  InterruptedFileSystem(FileSystem& base, int change_count)
      : base_(base), remaining_count_(change_count) {}

  bool IsInterrupted() const { return remaining_count_ < 0; }

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path,
                                                 OpenMode mode) override {
    if (!IsReadOnly(mode)) SIVF_RETURN_IF_ERROR(CountChange());
    return base_.OpenFile(path, mode);
  }
  absl::Status RenameFile(const Path& source, const Path& target) override {
    SIVF_RETURN_IF_ERROR(CountChange());
    return base_.RenameFile(source, target);
  }
  absl::Status LinkFile(const Path& source, const Path& target) override {
    SIVF_RETURN_IF_ERROR(CountChange());
    return base_.LinkFile(source, target);
  }
  absl::Status RemovePath(const Path& path) override {
    SIVF_RETURN_IF_ERROR(CountChange());
    return base_.RemovePath(path);
  }
  absl::Status CreateDirectories(const Path& directory) override {
    SIVF_RETURN_IF_ERROR(CountChange());
    return base_.CreateDirectories(directory);
  }
  absl::Status SyncDirectory(const Path& directory) override {
    SIVF_RETURN_IF_ERROR(CountChange());
    return base_.SyncDirectory(directory);
  }
  absl::StatusOr<FileVersion> GetFileVersion(const Path& path) override {
    return base_.GetFileVersion(path);
  }
  absl::StatusOr<std::vector<std::string>> ListDirectory(
      const Path& directory) override {
    return base_.ListDirectory(directory);
  }
  absl::StatusOr<DiskSpace> GetDiskSpace(const Path& directory) override {
    return base_.GetDiskSpace(directory);
  }
  uint64_t GetUnreadablePageCount() const override { return 0; }

 private:
  absl::Status CountChange() {
    --remaining_count_;
    return IsInterrupted() ? absl::UnavailableError("interrupted")
                           : absl::OkStatus();
  }

  FileSystem& base_;
  int remaining_count_;
};

// A data directory with the files of one collection.
struct TestDirectory {
  explicit TestDirectory(uint64_t seed = 0) : disk(seed) {
    SetMinimumSeverity(Severity::kFatal);
    for (const auto& [name, bytes] : contents) {
      const Path directory =
          name.ends_with(".segment")
              ? GetFileDirectory(kDataDirectory, kCollectionId)
              : GetLogDirectory(kDataDirectory, kCollectionId);
      EXPECT_OK(disk.CreateDirectories(directory));
      EXPECT_OK(WriteFileAtomically(disk, directory / name, bytes));
    }
  }

  SetAsideRequest MakeRequest(proto::QuarantineRecord::Cause cause) {
    return {.collection_id = kCollectionId, .cause = cause, .nonce = ++nonce};
  }

  // Does what a node does.
  absl::Status MoveFiles(FileSystem& file_system,
                         proto::QuarantineRecord::Cause cause) {
    SIVF_RETURN_IF_ERROR(
        Quarantine(file_system, kDataDirectory).SetAside(MakeRequest(cause)));
    for (const Path& directory :
         {GetFileDirectory(kDataDirectory, kCollectionId),
          GetLogDirectory(kDataDirectory, kCollectionId)}) {
      SIVF_RETURN_IF_ERROR(file_system.RemovePath(directory));
      SIVF_RETURN_IF_ERROR(file_system.SyncDirectory(directory.parent_path()));
    }
    return absl::OkStatus();
  }

  // Returns the files of each listed entry, apart from its record.
  std::vector<Contents> ReadEntries() {
    std::vector<Contents> entries;
    const auto listed_entries = quarantine.ListEntries();
    for (const QuarantineEntry& entry : listed_entries.value()) {
      Contents& files = entries.emplace_back();
      for (const auto& [path, bytes] : disk.SaveImage()) {
        if (bytes && Path(path).parent_path().filename() == entry.name) {
          files[Path(path).filename()] = *bytes;
        }
      }
      files.erase("record");
    }
    return entries;
  }

  // Counts the names of the collection's files, in any directory.
  size_t CountLinks() const {
    return std::ranges::count_if(disk.SaveImage(), [&](const auto& file) {
      return contents.contains(Path(file.first).filename());
    });
  }

  const Contents contents = {{"checkpoint", "state"},
                             {"log-000000000001", "entries"},
                             {"1-a.segment", std::string(500, 'a')},
                             {"2-b.segment", "rows"}};
  MemoryFileSystem disk;
  const Quarantine quarantine{disk, kDataDirectory};
  uint64_t nonce = 0;
};

TEST(QuarantineTest, KeepsAllFilesAndTheDescriptionOfTheCollection) {
  TestDirectory node;
  proto::HistoryRecord history;
  history.mutable_collection()->set_name("items");
  history.mutable_collection()->mutable_initial_settings()->set_dimension(3);
  ASSERT_OK(WriteRecordFile(
      node.disk, GetHistoryRecordPath(kDataDirectory, kCollectionId), history));
  ASSERT_OK(node.MoveFiles(node.disk, proto::QuarantineRecord::MISSED_DROP));

  EXPECT_THAT(node.ReadEntries(), ElementsAre(node.contents));
  const QuarantineEntry entry = node.quarantine.ListEntries()->front();
  EXPECT_EQ(entry.GetCauseName(), "missed_drop");
  EXPECT_EQ(entry.record.collection().name(), "items");
  EXPECT_EQ(entry.record.collection().initial_settings().dimension(), 3);
  EXPECT_EQ(entry.record.byte_count(), 516);
  EXPECT_TRUE(entry.record.has_log());
}

TEST(QuarantineTest, LosesNoFileAfterACrashOrPowerLossAtAnyStep) {
  constexpr auto kCause = proto::QuarantineRecord::FORCED_RECOVERY;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (int change_count = 0;; ++change_count) {
      SCOPED_TRACE(absl::StrFormat("seed %d, step %d", seed, change_count));
      TestDirectory node(seed);
      InterruptedFileSystem interrupted(node.disk, change_count);
      node.MoveFiles(interrupted, kCause).IgnoreError();
      if (seed % 2 == 0) node.disk.LosePower();
      EXPECT_THAT(node.ReadEntries(), ::testing::Each(node.contents));

      ASSERT_OK(node.quarantine.RemoveIncompleteEntries());
      ASSERT_OK(node.MoveFiles(node.disk, kCause));
      EXPECT_EQ(node.CountLinks(), node.contents.size());
      node.disk.LosePower();
      EXPECT_THAT(node.ReadEntries(), ElementsAre(node.contents));
      if (!interrupted.IsInterrupted()) break;
    }
  }
}

TEST(QuarantineTest, InterruptedRemovalLeavesTheWholeEntryOrNothing) {
  for (int change_count = 0;; ++change_count) {
    SCOPED_TRACE(absl::StrFormat("step %d", change_count));
    TestDirectory node;
    ASSERT_OK(node.MoveFiles(node.disk, proto::QuarantineRecord::MISSED_DROP));
    InterruptedFileSystem interrupted(node.disk, change_count);
    Quarantine(interrupted, kDataDirectory)
        .RemoveEntry(node.quarantine.ListEntries()->front().name)
        .IgnoreError();
    ASSERT_OK(node.quarantine.RemoveIncompleteEntries());
    const std::vector<Contents> entries = node.ReadEntries();
    EXPECT_THAT(entries, ::testing::Each(node.contents));
    EXPECT_EQ(node.CountLinks(), entries.size() * node.contents.size());
    if (interrupted.IsInterrupted()) continue;
    EXPECT_THAT(entries, IsEmpty());
    break;
  }
}

TEST(QuarantineTest, OnlyAMissedDropExpiresAfterSevenDays) {
  TestDirectory node;
  for (const auto cause : {proto::QuarantineRecord::MISSED_DROP,
                           proto::QuarantineRecord::DIVERGED_HISTORY}) {
    ASSERT_OK(node.quarantine.SetAside(node.MakeRequest(cause)));
  }
  const auto remove_after = [&](int hour_count) {
    EXPECT_OK(node.quarantine.AdvanceAges(absl::Hours(hour_count)));
    return node.quarantine.RemoveExpiringEntries(/*is_disk_full=*/false);
  };
  // The entries did not exist at the start of this interval.
  ASSERT_OK(remove_after(1000 * 24));
  ASSERT_OK(remove_after((7 * 24) - 1));
  EXPECT_THAT(node.ReadEntries(), SizeIs(2));
  ASSERT_OK(remove_after(1));
  EXPECT_THAT(node.ReadEntries(), SizeIs(1));
  ASSERT_OK(remove_after(1000 * 24));
  ASSERT_THAT(node.ReadEntries(), ElementsAre(node.contents));
  EXPECT_EQ(node.quarantine.ListEntries()->front().GetCauseName(),
            "diverged_history");
}

TEST(QuarantineTest, EntryOutlastsAJumpOfTheWallClock) {
  TestDirectory node;
  ASSERT_OK(node.MoveFiles(node.disk, proto::QuarantineRecord::MISSED_DROP));
  QuarantineEntry entry = node.quarantine.ListEntries()->front();
  // The node has started with its clock at the epoch.
  entry.record.set_creation_time_s(1);
  ASSERT_OK(WriteRecordFile(
      node.disk, node.quarantine.GetFileDirectory(entry.name) / "record",
      entry.record));
  for (int i = 0; i < 2; ++i) {
    ASSERT_OK(node.quarantine.AdvanceAges(absl::Hours(1)));
    ASSERT_OK(node.quarantine.RemoveExpiringEntries(/*is_disk_full=*/false));
  }
  EXPECT_THAT(node.ReadEntries(), ElementsAre(node.contents));
}

TEST(QuarantineTest, NearlyFullDiskEvictsOnlyAMissedDrop) {
  for (const auto cause : {proto::QuarantineRecord::MISSED_DROP,
                           proto::QuarantineRecord::FORCED_RECOVERY}) {
    TestDirectory node;
    ASSERT_OK(node.MoveFiles(node.disk, cause));
    const auto count_entries_at = [&](uint64_t capacity_bytes) {
      node.disk.SetCapacity(capacity_bytes);
      EXPECT_OK(node.quarantine.RemoveExpiringEntries(/*is_disk_full=*/false));
      return node.ReadEntries().size();
    };
    EXPECT_EQ(count_entries_at(1000), 1);
    EXPECT_EQ(count_entries_at(650),
              cause == proto::QuarantineRecord::MISSED_DROP ? 0 : 1);
  }
}

TEST(QuarantineTest, KeepsAnEntryWhoseRecordIsCorruptOrLost) {
  TestDirectory node;
  ASSERT_OK(node.MoveFiles(node.disk, proto::QuarantineRecord::MISSED_DROP));
  const Path path = node.quarantine.GetFileDirectory(
                        node.quarantine.ListEntries()->front().name) /
                    "record";
  for (const bool is_lost : {false, true}) {
    ASSERT_OK(is_lost ? node.disk.RemovePath(path)
                      : node.disk.CorruptByte(path, 20));
    ASSERT_OK(node.quarantine.RemoveIncompleteEntries());
    ASSERT_OK(node.quarantine.RemoveExpiringEntries(/*is_disk_full=*/true));
    ASSERT_THAT(node.ReadEntries(), ElementsAre(node.contents));
    EXPECT_EQ(node.quarantine.ListEntries()->front().GetCauseName(), "unknown");
  }
}

}  // namespace
}  // namespace sivf
