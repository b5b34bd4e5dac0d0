#include "core/master/state/state_store.h"

#include <absl/strings/str_cat.h>

#include <cmath>

#include "core/master/state/invariants.h"
#include "core/master/state/listening.h"
#include "core/master/state/save_points.h"
#include "core/protocol/shard_map.h"
#include "core/protocol/utf8.h"
#include "core/protocol/worker_range.h"

namespace nightjar {
namespace {

constexpr Duration kHeartbeat = 500ms;
// A save costs time in proportion to the tasks, so a large job groups its changes for a moment.
constexpr Duration kSaveGapPerTask = 50us;

void SetFirstAttempt(pb::AttemptState& attempt) {
  attempt.set_number(1);
  attempt.set_shown(1);
}

pb::MasterState NewJobState(const pb::JobShape& job) {
  pb::MasterState state;
  state.set_version(kMasterStateVersion);
  state.set_job(job.id());
  state.set_replicas(job.replicas());
  for (TaskIndex id = 0; id < LeastWorkers(job); ++id) {
    pb::TaskState& task = *state.add_tasks();
    SetFirstAttempt(*task.mutable_attempt());
    task.mutable_clocks()->Resize(job.matrices_size(), 0);
  }
  const ShardMap map(job);
  for (ServerId server = 0; server < map.servers(); ++server) {
    SetFirstAttempt(*state.add_servers()->mutable_attempt());
  }
  for (ShardId shard = 0; shard < map.shards(); ++shard) {
    pb::ShardConfig& config = *state.add_shards()->mutable_config();
    config.set_shard(shard);
    config.set_epoch(1);
    config.set_term(1);
    for (const ServerId server : map.ServersOf(shard)) {
      pb::Member& member = *config.add_in_sync();
      member.set_server(server);
      member.set_attempt(1);
    }
    *config.mutable_primary() = config.in_sync(0);
  }
  return state;
}

pb::MasterState FirstState(const MasterSetup& setup) {
  pb::MasterState state = NewJobState(setup.job);
  state.set_cuts(setup.origin.cuts());
  *state.mutable_summary()->mutable_save_points() = setup.origin.save_points();
  state.mutable_summary()->set_advanced_seconds(setup.origin.advanced_seconds());
  if (!setup.job.has_base()) return state;
  if (setup.manifest.ok()) {
    ResumeFromSavePoint(*setup.manifest, state);
    if (!setup.origin.damaged().empty()) {
      *state.mutable_summary()->mutable_damaged() = setup.origin.damaged();
    }
  } else {
    state.set_base_failure(
        AsUtf8(absl::StrCat("the manifest of save point ", setup.job.base().number(),
                            " cannot be read: ", setup.manifest.status().message())));
  }
  return state;
}

void UpgradeFromVersion1(pb::MasterState& state) {
  state.set_version(2);
  for (pb::ShardState& shard : *state.mutable_shards()) {
    if (shard.has_old_bound_index() && shard.config().in_sync_size() < 2) {
      shard.mutable_commit_bound()->set_term(shard.old_bound_term());
      shard.mutable_commit_bound()->set_index(shard.old_bound_index());
    }
    shard.clear_old_bound_term();
    shard.clear_old_bound_index();
  }
}

absl::Status CheckFits(const pb::MasterState& state, const pb::JobShape& job) {
  if (state.version() != kMasterStateVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("the stored job state has version ", state.version(),
                     ", and this program reads none after ", kMasterStateVersion));
  }
  if (state.job() != job.id() || !MayHaveTasks(job, state.tasks_size()) ||
      std::cmp_not_equal(state.servers_size(), ShardMap(job).servers()) ||
      std::cmp_not_equal(state.shards_size(), ShardMap(job).shards())) {
    return absl::FailedPreconditionError("the stored job state belongs to another job");
  }
  return absl::OkStatus();
}

void NoteLostMaster(const MasterSetup& successor, pb::JobStatus& summary) {
  constexpr int kMostListed = 100;
  if (summary.lost_masters_size() == kMostListed) {
    summary.mutable_lost_masters()->DeleteSubrange(0, 1);
  }
  pb::Replacement& lost = *summary.add_lost_masters();
  lost.set_seconds(summary.seconds());
  lost.mutable_process()->set_role(pb::ProcessId::MASTER);
  lost.mutable_process()->set_attempt(summary.master().attempt());
  lost.set_host(summary.master().host());
  lost.set_detail(absl::StrCat(std::lround(Seconds(successor.job_age) - summary.seconds()),
                               " s after its last save, a master on ", successor.host,
                               " took over"));
}

}  // namespace

absl::StatusOr<pb::MasterState> StartingState(const MasterSetup& setup) {
  const pb::JobShape& job = setup.job;
  if (job.workers() == 0 || job.replicas() < 2 || job.replicas() > job.servers()) {
    return absl::InvalidArgumentError(
        "a job needs a worker, two or more copies of each shard, and a server for each copy");
  }
  pb::MasterState state = setup.saved ? *setup.saved : FirstState(setup);
  if (state.version() == 1) UpgradeFromVersion1(state);
  NJ_RETURN_IF_ERROR(CheckFits(state, job));
  // The job that it was resized into could not load, so this one goes on: see CurrentJob.fallback.
  const bool was_resized = state.summary().continuation().resizes();
  if (was_resized && setup.continuation.is_fallback && state.summary().run() < setup.run) {
    ReopenJob(state);
    auto& kept = *state.mutable_summary()->mutable_save_points();
    while (!kept.empty() && kept.rbegin()->number() > setup.continuation.sound_save_point) {
      kept.RemoveLast();
    }
  }
  state.mutable_summary()->mutable_replaced_by_cause()->Resize(pb::Replacement::Cause_ARRAYSIZE, 0);
  // The master of an earlier run was not lost: its job was ended or suspended.
  if (setup.saved && state.summary().run() == setup.run && !HasEnded(state.summary().state())) {
    NoteLostMaster(setup, *state.mutable_summary());
  }
  // The time for which a job was stopped or suspended is no stall.
  if (setup.saved && state.summary().run() != setup.run && !was_resized)
    state.mutable_summary()->clear_advanced_seconds();
  for (pb::ShardState& shard : *state.mutable_shards()) {
    if (state.summary().run() == setup.run) break;
    shard.clear_waited_ms();  // A job that is resumed gives its machines the whole wait again.
    shard.clear_silent_machines();
  }
  // A resize's cut has ended with the last master, but a notice has not.
  if (state.pause() != kPauseForNotice) state.clear_pause();
  state.mutable_summary()->clear_resize();
  state.mutable_summary()->set_run(setup.run);
  state.mutable_summary()->set_squared_loss(setup.job.squared_loss());
  *state.mutable_summary()->mutable_outputs() = setup.job.outputs();
  pb::ProcessStatus& master = *state.mutable_summary()->mutable_master();
  master.set_attempt(std::max(master.attempt() + 1, setup.attempt));
  master.set_host(setup.host);
  master.set_pid(setup.pid);
  return state;
}

void ReopenJob(pb::MasterState& state) {
  pb::JobStatus& summary = *state.mutable_summary();
  if (summary.state() <= pb::JobStatus::SUCCEEDED || state.outdated()) return;
  const bool has_failed = summary.state() == pb::JobStatus::FAILED;
  summary.set_state(summary.rows_trained() > 0 ? pb::JobStatus::RUNNING : pb::JobStatus::STARTING);
  summary.clear_explanation();
  summary.clear_continuation();
  summary.clear_last_worker_crash();
  state.clear_publishing();
  state.clear_eval();
  for (pb::ShardState& shard : *state.mutable_shards()) shard.clear_part();
  for (pb::TaskState& task : *state.mutable_tasks()) {
    task.mutable_attempt()->clear_crashes();
    task.mutable_attempt()->clear_unproven_crashes();
    task.mutable_attempt()->clear_timeouts();
    // The user may have raised --start-timeout, as the failure advised.
    if (has_failed) task.mutable_attempt()->clear_follows_timeout();
  }
  for (pb::ServerState& server : *state.mutable_servers()) {
    server.mutable_attempt()->clear_crashes();
  }
}

StateStore::StateStore(pb::MasterState state, MasterHost& host)
    : host_(host), draft_(state), saved_(std::move(state)) {}

Time StateStore::NextSaveTime() const {
  if (in_flight_ || completed_ || deposed_) return Time::max();
  if (!ever_saved_) return Time::min();
  if (!wanted_) return started_ + kHeartbeat;
  const Duration gap = kSaveGapPerTask * std::max(0, draft_.tasks_size() - kTasksWithoutGap);
  return started_ + std::min(gap, kHeartbeat);
}

void StateStore::StartSave(Time now) {
  CheckSuccession(saved_, draft_);
  draft_.set_saves(draft_.saves() + 1);
  saving_ = draft_;
  started_ = now;
  wanted_ = false;
  in_flight_ = true;
  host_.Save(saving_, [this](bool saved) {
    in_flight_ = false;
    deposed_ = !saved;
    if (!saved) return;
    saved_.Swap(&saving_);
    completed_ = ever_saved_ = true;
  });
}

}  // namespace nightjar
