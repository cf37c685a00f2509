#include "coordinator/admission/large_search_scheduler.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace sivf {
namespace {

constexpr Duration kTick = 1ms;
constexpr Duration kRunDuration = 30s;

// A cluster in virtual time, which shares its capacity equally among the
// running searches, as the workers do.
class LargeSearchSchedulerTest : public testing::Test {
 protected:
  // Sends a search every `interval`.
  struct Client {
    CollectionId collection_id = 1;
    Duration duration;  // Of one search on the idle cluster.
    Duration interval;
    Duration timeout = 1s;
    bool is_stalled = false;  // Its searches make no progress.

    Duration answered_work{};
    size_t immediate_refusal_count = 0;
    size_t late_failure_count = 0;  // Timeouts, and refusals after a wait.
  };

  // The estimates are `slowdown` times too low.
  void RunClients(std::vector<Client>& clients, int slowdown = 1) {
    for (Duration elapsed{}; elapsed < kRunDuration; elapsed += kTick) {
      now_ += kTick;
      AdvanceSearches();
      for (Client& client : clients) {
        if (elapsed % client.interval < kTick) SendSearch(client, slowdown);
      }
    }
  }

  LargeSearchScheduler scheduler_{60ms};
  MonotonicTime now_{1h};

 private:
  struct ActiveSearch {
    Client* client;
    Duration remaining_work;
    MonotonicTime deadline;
    MonotonicTime latest_start_time;
    bool is_running = false;
  };

  void SendSearch(Client& client, int slowdown) {
    const MonotonicTime deadline = now_ + client.timeout;
    const auto latest_start_time =
        scheduler_.AddSearch(++last_id_,
                             {client.collection_id,
                              {client.duration / slowdown},
                              client.timeout,
                              deadline},
                             now_);
    if (latest_start_time.has_value()) {
      searches_[last_id_] = {&client, client.duration, deadline,
                             *latest_start_time};
    } else {
      ++client.immediate_refusal_count;
    }
  }

  void AdvanceSearches() {
    for (const auto id : scheduler_.TakeStartedSearches()) {
      if (searches_.contains(id)) searches_[id].is_running = true;
    }
    std::vector<ActiveSearch*> active;
    for (auto& [id, search] : searches_) {
      if (search.is_running && !search.client->is_stalled)
        active.push_back(&search);
    }
    for (ActiveSearch* search : active) {
      search->remaining_work -= kTick / active.size();
    }
    std::erase_if(searches_, [&](const auto& entry) {
      const auto& [id, search] = entry;
      const bool is_complete = search.remaining_work <= Duration::zero();
      if (is_complete) {
        search.client->answered_work += search.client->duration;
      } else if (now_ >= (search.is_running ? search.deadline
                                            : search.latest_start_time)) {
        ++search.client->late_failure_count;
      } else {
        return false;
      }
      scheduler_.RemoveSearch(id, is_complete, now_);
      return true;
    });
  }

  LargeSearchScheduler::SearchId last_id_ = 0;
  std::map<LargeSearchScheduler::SearchId, ActiveSearch> searches_;
};

class EstimateErrorTest : public LargeSearchSchedulerTest,
                          public testing::WithParamInterface<int> {};

TEST_P(EstimateErrorTest, KeepsGoodputAndRefusesEarlyAtOverload) {
  std::vector<Client> clients = {{.duration = 100ms, .interval = 40ms}};
  RunClients(clients, /*slowdown=*/GetParam());
  EXPECT_GT(clients[0].answered_work, 0.95 * kRunDuration);
  EXPECT_GT(clients[0].immediate_refusal_count,
            30 * clients[0].late_failure_count);
}

TEST_P(EstimateErrorTest, RefusesNothingBelowCapacity) {
  std::vector<Client> clients = {
      {.duration = 100ms, .interval = 250ms},
      {.duration = 10ms, .interval = 50ms},
      {.duration = 2s, .interval = 10s, .timeout = 60s}};
  RunClients(clients, /*slowdown=*/GetParam());
  for (const Client& client : clients) {
    EXPECT_EQ(client.immediate_refusal_count + client.late_failure_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Slowdowns, EstimateErrorTest,
                         testing::Values(1, 5, 30));

TEST_F(LargeSearchSchedulerTest, AnswersModestClientsBesideAnOverloadingOne) {
  std::vector<Client> clients = {
      {.collection_id = 1, .duration = 100ms, .interval = 20ms},
      {.collection_id = 2, .duration = 100ms, .interval = 500ms},
      {.collection_id = 1, .duration = 5ms, .interval = 50ms}};
  RunClients(clients);
  for (const Client& client : {clients[1], clients[2]}) {
    EXPECT_EQ(client.immediate_refusal_count + client.late_failure_count, 0);
  }
}

TEST_F(LargeSearchSchedulerTest, KeepsGoodputWhenManyCollectionsOverload) {
  std::vector<Client> clients;
  for (CollectionId id = 1; id <= 20; ++id) {
    clients.push_back({.collection_id = id,
                       .duration = 100ms,
                       .interval = 790ms + (id * kTick)});
  }
  RunClients(clients);
  Duration answered_work{};
  for (const Client& client : clients) answered_work += client.answered_work;
  EXPECT_GT(answered_work, 0.9 * kRunDuration);
}

TEST_F(LargeSearchSchedulerTest, StalledCollectionDoesNotBlockAnother) {
  std::vector<Client> clients = {
      {.collection_id = 1,
       .duration = 100ms,
       .interval = 100ms,
       .timeout = 60s,
       .is_stalled = true},
      {.collection_id = 2, .duration = 100ms, .interval = 200ms}};
  RunClients(clients);
  EXPECT_EQ(clients[1].answered_work, kRunDuration / 2);
}

TEST_F(LargeSearchSchedulerTest, StartsAnyLoneSearchAndBoundsTheBytes) {
  const auto add_search = [&](uint64_t id, CollectionId collection_id,
                              uint64_t byte_count) {
    return scheduler_
        .AddSearch(id, {collection_id, {1h, byte_count}, 1ms, now_}, now_)
        .has_value();
  };
  EXPECT_TRUE(add_search(1, 1, 11 * kMaxSearchBytes));
  EXPECT_FALSE(add_search(2, 1, 1));
  EXPECT_FALSE(add_search(3, 2, 2 * kMaxSearchBytes));
  EXPECT_TRUE(add_search(4, 2, kMaxSearchBytes));
  EXPECT_EQ(scheduler_.TakeStartedSearches(), (std::vector<uint64_t>{1, 4}));
}

}  // namespace
}  // namespace sivf
