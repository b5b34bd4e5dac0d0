// A store that stays slow, or keeps losing requests, delays each repair by a bounded number of its
// answers. It prevents none, and causes none.
#include "core/master/state/listening.h"
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

struct StoreWeather {
  const char* name;
  FiniteStore::Trouble trouble;
};

void PrintTo(const StoreWeather& weather, std::ostream* out) { *out << weather.name; }

class SlowStore : public testing::TestWithParam<StoreWeather> {
 protected:
  static constexpr uint64_t kSeeds = 2;
  // A repair may take the promised time, and so many of the store's answers.
  static constexpr int kAnswers = 60;

  static void ForEachJob(const std::function<void(StalledJob&)>& play) {
    for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
      SCOPED_TRACE(seed);
      StalledJob job({.worker_machines = 4,
                      .custom_worker = seed % 2 == 0,
                      .spare_server_machines = 2,
                      .master_machines = 5,
                      .seed = seed});
      job.Submit();
      job.TimeUntilAllSave(20);
      job.stage.store_load.trouble = GetParam().trouble;
      job.Run(20s);
      play(job);
    }
  }

  static void ExpectRepair(StalledJob& job) {
    const FiniteStore::Trouble& trouble = GetParam().trouble;
    const Duration limit = kPromise + kAnswers * (trouble.least_delay + trouble.most_delay) / 2;
    // More steps than the staleness bound lets a task run ahead.
    const double took = Seconds(job.TimeUntilAllSave(8));
    std::cout << took << " s\n";
    EXPECT_LT(took, Seconds(limit));
  }

  static Machine& MachineOf(StalledJob& job, const std::string& prefix) {
    return job.machines[job.Victim(prefix).machine()];
  }

  static void Cut(StalledJob& job, const std::string& one, const std::string& other) {
    const std::array ends = {MachineOf(job, one).id(), MachineOf(job, other).id()};
    job.stage.world.Block(ends[0], ends[1]);
    job.stage.world.Block(ends[1], ends[0]);
    for (const MachineId end : ends) job.stage.audit.Struck(end);
  }
};

TEST_P(SlowStore, NobodyIsReplacedWithoutAFault) {
  ForEachJob([](StalledJob& job) {
    job.Run(100s);
    EXPECT_EQ(job.status().attempts_replaced(), 0);
    // A master whose own requests are lost cannot be told from one that is gone.
    if (GetParam().trouble.loses_one_in > 0) return;
    EXPECT_EQ(job.stage.store.current.job.attempt(), 1);
  });
}

TEST_P(SlowStore, AJobStarts) {
  StalledJob job({});
  job.stage.store_load.trouble = GetParam().trouble;
  job.Submit();
  ExpectRepair(job);
  EXPECT_EQ(job.status().attempts_replaced(), 0);
}

TEST_P(SlowStore, ALostMasterIsReplacedAndReplacesAWorker) {
  ForEachJob([](StalledJob& job) {
    MachineOf(job, "master.").LosePower();
    MachineOf(job, "worker1.").LosePower();
    ExpectRepair(job);
  });
}

TEST_P(SlowStore, LostDelegatesAreReplaced) {
  ForEachJob([](StalledJob& job) {
    for (const pb::Seat& seat : job.stage.store.delegates.record.seats()) {
      job.machines[job.stage.world.Listener(seat.address())->machine()].LosePower();
    }
    job.Victim("worker1.").Kill();
    ExpectRepair(job);
  });
}

TEST_P(SlowStore, ALostServerIsReplaced) {
  ForEachJob([](StalledJob& job) {
    MachineOf(job, "server1.").LosePower();
    ExpectRepair(job);
  });
}

TEST_P(SlowStore, ALinkBetweenServersIsMended) {
  ForEachJob([](StalledJob& job) {
    Cut(job, "server0.", "server1.");
    ExpectRepair(job);
  });
}

TEST_P(SlowStore, AWorkersLinkIsMended) {
  ForEachJob([](StalledJob& job) {
    Cut(job, "worker1.", "server1.");
    ExpectRepair(job);
  });
}

TEST_P(SlowStore, AHungWorkerIsReplaced) {
  ForEachJob([](StalledJob& job) {
    job.Victim("worker1.").hangs = 1;
    ExpectRepair(job);
  });
}

// Open, and expected to fail: see CMakeLists.txt.
TEST(SlowRepair, DISABLED_EndsWithinThePromise) {
  StalledJob job({.worker_machines = 4, .master_machines = 5});
  job.Submit();
  job.TimeUntilAllSave(20);
  job.stage.store_load.trouble = {1s, 1s};
  job.Run(20s);
  for (const char* name : {"master.", "worker1."})
    job.machines[job.Victim(name).machine()].LosePower();
  EXPECT_LT(job.TimeUntilAllSave(8), kPromise);
}

INSTANTIATE_TEST_SUITE_P(, SlowStore,
                         testing::Values(StoreWeather{"Late", {200ms, 200ms}},
                                         StoreWeather{"Slow", {600ms, 600ms}},
                                         StoreWeather{"Slowest", {2s, 2s}},
                                         StoreWeather{"Uneven", {200ms, 2s}},
                                         StoreWeather{"Lossy", {.loses_one_in = 20}}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nightjar::sim
