#include "cli/submit/offer.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;

pb::JobSpec FullNight() {
  pb::JobSpec job;
  job.set_servers(64);
  job.set_replicas(3);
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
  matrix.set_rows(4'000'000'000);
  matrix.set_width(1);
  return job;
}

// Of so many machines for servers alone, and so many that run workers.
Offer OfferOf(size_t for_servers, size_t for_workers, bool workers_hold_replicas,
              uint64_t workers_memory = 4 * kGiB) {
  Offer offer(for_servers + for_workers);
  for (size_t id = 0; id < offer.size(); ++id) {
    offer[id].set_runs_workers(id >= for_servers);
    offer[id].set_runs_servers(id < for_servers || workers_hold_replicas);
    offer[id].set_memory_bytes(id < for_servers ? 4 * kGiB : workers_memory);
    offer[id].set_disk_bytes(32 * kGiB);
  }
  return offer;
}

TEST(OfferTest, ReplicasAreSpreadOnlyOverMachinesThatMayAndCanHoldThem) {
  const pb::JobSpec job = FullNight();
  EXPECT_TRUE(CanSpreadReplicas(job, OfferOf(68, 804, true)));
  EXPECT_TRUE(CanSpreadReplicas(job, OfferOf(68, 804, true, kGiB)));
  EXPECT_TRUE(CanSpreadReplicas(job, OfferOf(0, 872, true)));
  EXPECT_TRUE(CanSpreadReplicas(job, OfferOf(195, 804, false)));
  EXPECT_FALSE(CanSpreadReplicas(job, OfferOf(68, 804, false)));
  EXPECT_FALSE(CanSpreadReplicas(job, OfferOf(68, 804, true, kGiB / 2)));
  EXPECT_FALSE(CanSpreadReplicas(job, OfferOf(0, 200, true)));
}

TEST(OfferTest, TwoReplicasAreSpreadOnAnyCluster) {
  pb::JobSpec job = FullNight();
  job.set_replicas(2);
  Offer offer = OfferOf(0, 2, true);
  EXPECT_TRUE(CanSpreadReplicas(job, offer));
  offer = OfferOf(0, 1, true);
  offer[0].set_whole_cluster(true);
  EXPECT_FALSE(CanSpreadReplicas(job, offer));
}

TEST(OfferTest, EachServerNeedsAPort) {
  pb::JobSpec job = FullNight();
  job.set_replicas(2);
  job.set_servers(4);
  Offer offer = OfferOf(0, 4, true);
  for (pb::AgentReport& machine : offer) machine.set_server_ports(1);
  EXPECT_FALSE(CanSpreadReplicas(job, offer));
  job.set_servers(6);
  EXPECT_THAT(CheckFits(job, offer).ToString(), testing::HasSubstr("have ports for 4"));
}

TEST(OfferTest, ALargeMachineDoesNotMakeUpForSmallOnes) {
  pb::JobSpec job = FullNight();
  job.set_servers(3);
  job.mutable_matrices(0)->set_rows(40'000'000);
  Offer offer = OfferOf(0, 3, true, kGiB / 4);
  offer[0].set_memory_bytes(4 * kGiB);
  EXPECT_FALSE(CheckFits(job, offer).ok());
  offer = OfferOf(0, 3, true, kGiB / 2);
  job.set_workers(3);
  EXPECT_TRUE(CheckFits(job, offer).ok());
  job.set_workers(30);
  EXPECT_FALSE(CheckFits(job, offer).ok());
}

TEST(OfferTest, ADiskMustHoldTwoSnapshotsAndTheLog) {
  pb::JobSpec job = FullNight();
  job.set_servers(3);
  job.mutable_matrices(0)->set_rows(10'000'000);  // 100 MB of memory for each server.
  Offer offer = OfferOf(0, 3, true);
  EXPECT_EQ(DefaultSnapshotLogBytes(job, offer), 256 << 20);
  offer[0].set_disk_bytes(390'000'000);
  EXPECT_FALSE(CheckFits(job, offer).ok());
  offer[0].set_disk_bytes(460'000'000);
  EXPECT_TRUE(CheckFits(job, offer).ok());
  EXPECT_NEAR(static_cast<double>(DefaultSnapshotLogBytes(job, offer)), 40e6, 1e3);
}

TEST(OfferTest, WorkersWithLargeStepsNeedMoreMemory) {
  pb::JobSpec job = FullNight();
  job.mutable_input()->set_format(pb::InputSpec::CRITEO);
  job.set_workers(8);
  const Offer offer = OfferOf(64, 1, false, kGiB);
  job.set_step_rows(32'768);
  EXPECT_TRUE(CheckFits(job, offer).ok());
  job.set_step_rows(524'288);
  EXPECT_FALSE(CheckFits(job, offer).ok());
}

TEST(OfferTest, AWorkerCannotSpanMachines) {
  pb::JobSpec job = FullNight();
  job.set_servers(3);
  job.mutable_matrices(0)->set_rows(10'000'000);  // 100 MB of memory for each server.
  const Offer offer = OfferOf(0, 3, true, 220'000'000);
  job.set_workers(3);
  EXPECT_TRUE(CheckFits(job, offer).ok());
  job.set_workers(4);
  EXPECT_FALSE(CheckFits(job, offer).ok());
}

TEST(OfferTest, OnlyReplicasThatTheNewJobDiscardsCountAsFree) {
  pb::CurrentJob current;
  current.set_job("cancelled");
  current.set_out("model");
  current.set_ended(true);
  const auto free_for = [&](const std::string& out) {
    Offer offer = OfferOf(1, 0, false);
    (*offer[0].mutable_replica_bytes())["cancelled"] = kGiB;
    (*offer[0].mutable_replica_bytes())["another cluster's"] = kGiB;
    JobRequest request;
    request.job.out = out;
    AddSpentDisk(current, request, offer);
    return offer[0].disk_bytes();
  };
  EXPECT_EQ(free_for("model"), 33 * kGiB);
  EXPECT_EQ(free_for("other"), 32 * kGiB);
}

TEST(OfferTest, ASpreadJobNeedsRoomForEveryReplica) {
  pb::JobSpec job = FullNight();
  job.set_spread_replicas(true);
  EXPECT_TRUE(CheckFits(job, OfferOf(0, 192, true, kGiB)).ok());
  EXPECT_FALSE(CheckFits(job, OfferOf(0, 191, true, kGiB)).ok());
}

}  // namespace
}  // namespace nightjar
