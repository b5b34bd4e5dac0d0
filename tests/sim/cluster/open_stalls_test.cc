// Open bugs, whose disabled cases are expected to fail: see CMakeLists.txt. The case before each
// leaves its trigger out. Steps and links have a thousandth of their real sizes.
#include "sim/cluster/stalled_job.h"

namespace nightjar::sim {
namespace {

// The longest that a task saves no step, while every server's syncs take from 2 s up to `most`.
Duration StallOnUnevenDisks(Duration most) {
  Duration longest{};
  for (uint64_t seed = 1; seed <= 5 && longest < kPromise; ++seed) {
    StalledJob job({.seed = seed});
    job.Submit();
    job.TimeUntilAllSave(20);
    Random random(seed);
    std::vector saved(3, std::pair(StepNumber{0}, job.stage.world.now()));
    job.meanwhile = [&] {
      for (Process* server : job.Named("server")) {
        job.stage.audit.Struck(server->machine());
        server->extra_work_delay = 1ms * random.Between(2000, most / 1ms);
      }
      for (TaskIndex task = 0; auto& [steps, since] : saved) {
        const StepNumber now = job.stage.audit.SavedSteps(task++);
        if (std::exchange(steps, now) != now) since = job.stage.world.now();
        longest = std::max(longest, job.stage.world.now() - since);
      }
    };
    job.Run(most * 25);
  }
  return longest;
}

TEST(UnevenDisks, KeepThePromiseIfQuicker) { EXPECT_LT(StallOnUnevenDisks(3s), kPromise); }

TEST(UnevenDisks, DISABLED_KeepThePromise) { EXPECT_LT(StallOnUnevenDisks(12s), kPromise); }

// A server is lost, and its successor's link carries a shard in a few seconds.
bool CatchesUpOnThinLink(uint32_t workers) {
  StalledJob job({.workers = workers, .steps = 200'000});
  job.Submit();
  job.TimeUntilAllSave(5);
  Process& lost = job.Victim("server0.");
  job.stage.audit.Struck(lost.machine());
  lost.Kill();
  job.meanwhile = [&] {
    for (Process* server : job.Named("server0.")) server->SlowLinks(500);
  };
  job.TimeUntil([&] { return job.status().degraded_shards() > 0; });
  return job.TimeUntil([&] { return job.status().degraded_shards() == 0; }, 300s) < 300s;
}

TEST(ThinLink, AJoinerCatchesUpWithFewWorkers) { EXPECT_TRUE(CatchesUpOnThinLink(1)); }

TEST(ThinLink, DISABLED_AJoinerCatchesUp) { EXPECT_TRUE(CatchesUpOnThinLink(36)); }

// All servers' links are alike, so no successor would do better.
uint64_t ReplacedOnLinksOf(uint64_t bytes_per_second) {
  uint64_t replaced = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    StalledJob job({.workers = 12, .seed = seed});
    job.Submit();
    job.TimeUntilAllSave(5);
    job.meanwhile = [&] {
      for (Process* server : job.Named("server")) {
        job.stage.audit.Struck(server->machine());
        server->SlowLinks(bytes_per_second);
      }
    };
    job.Run(60s);
    replaced += job.status().attempts_replaced();
  }
  return replaced;
}

TEST(ThinLink, CostsNoServerIfWider) { EXPECT_EQ(ReplacedOnLinksOf(3000), 0); }

TEST(ThinLink, CostsNoServer) { EXPECT_EQ(ReplacedOnLinksOf(300), 0); }

// So many of task 0's steps take ten times as long, on any machine. One machine is free.
uint64_t MovedForSlowSteps(int steps) {
  StalledJob job({.worker_machines = 4, .cores = 1});
  job.Submit();
  job.TimeUntilAllSave(50);
  for (int step = 0; step < steps; ++step) {
    job.LongStep(0, 1s);
    const StepNumber saved = job.stage.audit.SavedSteps(0);
    job.Victim("worker0.").Post([] {});
    job.TimeUntil([&] { return job.stage.audit.SavedSteps(0) > saved; });
  }
  job.TimeUntilAllSave(50);
  return std::ranges::count(job.status().timeline(), pb::Replacement::SLOW,
                            &pb::Replacement::cause);
}

TEST(SlowSteps, AFewCostNoWorker) { EXPECT_EQ(MovedForSlowSteps(5), 0); }

TEST(SlowSteps, DISABLED_ALongRunCostsNoWorker) { EXPECT_EQ(MovedForSlowSteps(20), 0); }

}  // namespace
}  // namespace nightjar::sim
