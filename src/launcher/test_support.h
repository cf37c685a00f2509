#pragma once

#include <csignal>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "base/temporary_directory.h"
#include "base/test_support.h"
#include "cluster/etcd_store.h"
#include "launcher/local_cluster.h"
#include "launcher/local_etcd.h"
#include "rpc/tcp_socket.h"

namespace sivf {

// Provides a directory and free ports for a local cluster, and stops it.
class LauncherTest : public testing::Test {
 protected:
  static constexpr auto kEtcd = ProcessTable::Kind::kEtcd;
  static constexpr auto kNode = ProcessTable::Kind::kNode;

  ~LauncherTest() override {
    table_.reset();
    StopLocalCluster(GetDirectory()).IgnoreError();
  }

  static MonotonicTime GetDeadline(Duration timeout = 60s) {
    return std::chrono::steady_clock::now() + timeout;
  }

  static Path GetEtcdExecutable() {
    return Path(SIVF_BUILD_DIRECTORY) / "etcd";
  }
  const Path& GetDirectory() const { return directory_.GetPath(); }

  // Opens `table_` with a port range that is free for four nodes.
  void OpenTable() {
    table_ = ProcessTable::Open(GetDirectory(), GetDeadline()).value();
    std::random_device random;
    for (bool is_free = false; !is_free;) {
      // Below the ephemeral ports, which any connection may take, and below
      // those of tests/support/ports.py.
      const auto port = static_cast<uint16_t>(20'000 + (random() % 100 * 50));
      table_->GetCluster().set_port(port + 1);
      reservation_ = ListenTcp(loop_.GetIoContext(), {kLoopbackHost, port});
      is_free = reservation_.ok();
      for (size_t index = 0; is_free && index < 4; ++index) {
        is_free = table_->CheckPortsAreFree(kEtcd, index).ok() &&
                  table_->CheckPortsAreFree(kNode, index).ok();
      }
    }
  }

  AsioEventLoop loop_;
  // Keeps concurrent tests out of the port range.
  absl::StatusOr<TcpAcceptor> reservation_;
  TemporaryDirectory directory_;
  std::unique_ptr<ProcessTable> table_;
};

// Runs the three members of etcd, with a store that uses them.
class EtcdTest : public LauncherTest {
 protected:
  void SetUp() override {
    OpenTable();
    ASSERT_OK(StartEtcd());
    std::vector<std::string> endpoints;
    for (const proto::LocalProcess& member : table_->GetCluster().etcd()) {
      endpoints.push_back(member.endpoint());
    }
    ASSERT_OK_AND_ASSIGN(store_, CreateEtcdStore(loop_, {endpoints}));
  }

  absl::Status StartEtcd(Duration timeout = 60s,
                         bool accepts_data_loss = false) {
    return StartLocalEtcd(*table_, {GetEtcdExecutable(), accepts_data_loss,
                                    GetDeadline(timeout)});
  }

  void SignalMember(size_t index, int signal) {
    ASSERT_EQ(kill(table_->GetProcess(kEtcd, index).pid(), signal), 0);
    if (signal == SIGKILL) {
      ASSERT_OK(table_->WaitForExit(kEtcd, index, GetDeadline()));
    }
  }

  Path GetMemberDirectory(size_t index) const {
    return table_->GetDataDirectory(kEtcd, index);
  }

  Path GetDatabasePath(size_t index) const {
    return GetMemberDirectory(index) / "member/snap/db";
  }

  std::string ReadDatabase(size_t index) const {
    return ReadWholeFile(GetPosixFileSystem(), GetDatabasePath(index)).value();
  }

  // Waits until the member has committed the value `text` to its database.
  void WaitUntilStored(size_t index, std::string_view text) {
    const auto wait_for_text = [&](std::string_view expected) {
      const auto has_text = [&] {
        return ReadDatabase(index).find(expected) != std::string::npos;
      };
      ASSERT_TRUE(PollUntil(has_text, GetDeadline()));
    };
    wait_for_text(text);
    // The pages of a later transaction show that this one is complete.
    CreateKey("later-key");
    wait_for_text("later-key");
  }

  // Flips a bit `offset` bytes into each copy of `text` in the database.
  void FlipDatabaseBit(size_t index, std::string_view text, size_t offset) {
    const std::string bytes = ReadDatabase(index);
    ASSERT_OK_AND_ASSIGN(
        const auto file,
        GetPosixFileSystem().OpenFile(GetDatabasePath(index),
                                      FileSystem::OpenMode::kReadWrite));
    for (size_t start = bytes.find(text); start != std::string::npos;
         start = bytes.find(text, start + 1)) {
      const char flipped = static_cast<char>(bytes[start + offset] ^ 1);
      ASSERT_OK(file->WriteAt(start + offset, std::string(1, flipped)));
    }
  }

  // Makes a stopped member skip the next 2^40 entries of its log.
  void FreezeMember(size_t index) {
    const std::string_view key = "consistent_index";
    FlipDatabaseBit(index, key, key.size() + 2);
  }

  // Returns the value of `key`, or "absent". Retries during an election.
  std::string ReadValue(const std::string& key) {
    absl::StatusOr<std::optional<KeyValue>> entry;
    const auto read = [&] {
      return (entry = loop_.RunTask(store_->ReadKey(key, GetDeadline()))).ok();
    };
    if (!PollUntil(read, GetDeadline())) return entry.status().ToString();
    return entry->has_value() ? (*entry)->value : "absent";
  }

  // Creates `key` with the value "present". Retries during an election.
  void CreateKey(const std::string& key) {
    const auto create = [&] {
      loop_.RunTask(store_->CompareAndSwap(key, 0, "present", 0, GetDeadline()))
          .IgnoreError();
      return ReadValue(key) == "present";
    };
    ASSERT_TRUE(PollUntil(create, GetDeadline()));
  }

  std::unique_ptr<KeyValueStore> store_;
};

}  // namespace sivf
