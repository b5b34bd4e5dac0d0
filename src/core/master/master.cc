#include "core/master/master.h"

#include <deque>

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/self_check.h"
#include "core/master/judgement/suspects.h"
#include "core/master/reporting/decision_log.h"
#include "core/master/reporting/status.h"
#include "core/master/safety/announcer.h"
#include "core/master/safety/attempts.h"
#include "core/master/safety/cuts.h"
#include "core/master/safety/finish.h"
#include "core/master/safety/giving_up.h"
#include "core/master/safety/grants.h"
#include "core/master/safety/membership.h"
#include "core/master/safety/recovery.h"
#include "core/master/safety/save_point_keeper.h"
#include "core/master/state/reports.h"

namespace nightjar {
namespace {

// A master that cannot save cannot act, and may well be the one that is cut off.
constexpr Duration kStoreOutage = 1s;
// A review looks at every task, so a large job lets events gather for a moment.
constexpr Duration kReviewGapPerTask = 10us;

// How long status waits for a sign that the store was not restored.
constexpr Duration kWitnessPatience = 2s;
// Status is needed most when a machine hangs, so it waits only this long for the witnesses' disks.
constexpr Duration kMarkPatience = 500ms;

using Answer = std::function<void(const pb::JobStatus&)>;

class MasterImpl final : public Master {
 public:
  MasterImpl(MasterSetup setup, pb::MasterState state, Network& network, MasterHost& host,
             std::unique_ptr<Finisher> finisher)
      : job_age_(setup.job_age),
        host_(host),
        store_(std::move(state), host),
        observed_(setup.job, store_.draft()),
        state_(std::move(setup), store_, observed_),
        outbox_(network, cluster_.job, cluster_.description, cluster_.plan, store_.saved()),
        finish_(state_, outbox_, host, std::move(finisher)) {}

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (deposed()) return;
    SetTime(now);
    auto message = type == FrameType::kControl ? ParseControl(payload) : std::nullopt;
    if (message && Dispatch(connection, *message)) return;
    outbox_.HangUp(connection);
    reports_.OnClosed(connection);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    SetTime(now);
    reports_.OnClosed(connection);
  }

  Time Poll(Time now) override {
    if (deposed()) return Time::max();
    SetTime(now);
    const bool saved = store_.TakeCompletion();
    if (saved) decisions_.Update();
    // Every save follows a review, so what it holds is consistent.
    const bool review = now >= std::min(NextReviewTime(), store_.NextSaveTime());
    if (review) Review(now);
    if (saved || review) Announce();
    if (saved) PrepareAnswers(now);
    GiveAnswers(now);
    if (review && now >= store_.NextSaveTime()) Save(now);
    return std::max(now, std::min(NextReviewTime(), store_.NextSaveTime()));
  }

  void QueryStatus(Answer answer) override {
    waiting_queries_.push_back(std::move(answer));
    store_.SaveSoon();
  }

  void Cancel() override { state_.End(pb::JobStatus::CANCELLED, "the job was cancelled"); }
  void RequestServers(uint32_t servers) override { cuts_.RequestServers(servers); }
  void Fail(const std::string& cause) override { state_.Fail(cause); }
  void Conclude(const absl::Status& outcome) override {
    state_.End(outcome.ok() ? pb::JobStatus::SUCCEEDED : pb::JobStatus::FAILED,
               std::string(outcome.message()));
  }
  bool deposed() const override { return store_.deposed(); }
  bool hung() const override { return finish_.publishing_hung(); }
  const std::optional<pb::JobStatus>& outcome() const override { return outcome_; }

 private:
  struct HeldAnswers {
    std::vector<Answer> answers;
    pb::JobStatus status;
    uint64_t saves;
    Time latest;
  };

  void SetTime(Time now) {
    if (!started_) started_ = reviewed_ = now;
    observed_.seconds = Seconds(now - *started_ + job_age_);
    using Ability = ListeningClock::Ability;
    observed_.clock.Advance(now, !host_.HearsAgents(now)               ? Ability::kDeaf
                                 : store_.Waiting(now) >= kStoreOutage ? Ability::kAwaitsStore
                                                                       : Ability::kActs);
  }

  // False for a message that no master should get.
  bool Dispatch(ConnectionId connection, pb::Control& message) {
    switch (message.message_case()) {
      case pb::Control::kCancel:
        if (message.cancel().job() != cluster_.job.id()) return false;
        Cancel();
        [[fallthrough]];
      case pb::Control::kStatusQuery:
        if (const std::string& job = message.status_query().job();
            !job.empty() && job != cluster_.job.id()) {
          return false;
        }
        QueryStatus([this, connection](const pb::JobStatus& status) {
          outbox_.AnswerQuery(connection, status);
        });
        return true;
      case pb::Control::kStoreMark:
        reports_.store_witnesses().OnMarkKept(connection, message.store_mark().saves());
        return true;
      case pb::Control::kFrameUnderWay:
        reports_.OnFrameUnderWay(connection);
        return true;
      case pb::Control::kAgentReport:
      case pb::Control::MESSAGE_NOT_SET:
        OnMachine(connection, message);
        return true;
      default:
        return false;
    }
  }

  void OnMachine(ConnectionId connection, pb::Control& message) {
    if (outcome_) return outbox_.DismissAtEnd(connection);
    const std::optional<MachineId> machine = reports_.OnAgent(connection, message);
    if (!machine) return;
    for (pb::Control& carried : *message.mutable_carried()) {
      if (const auto from = reports_.Admit(*machine, carried.process())) OnProcess(*from, carried);
    }
  }

  void OnProcess(Slot from, pb::Control& message) {
    if (from.is_server() && message.has_server_report()) {
      reports_.OnServer(from.id, std::move(*message.mutable_server_report()));
    } else if (!from.is_server() && message.has_worker_report()) {
      reports_.OnWorker(from.id, std::move(*message.mutable_worker_report()));
      grants_.OnReport(from.id);
    } else if (cluster_.view(from).connection == 0 || cluster_.ending()) {
      return;  // It answers an order of an earlier connection.
    } else if (from.is_server() && message.has_fence()) {
      reports_.CheckEcho(message.fence());
      fences_.OnEcho(from.id, message.fence());
    } else if (from.is_server() && message.has_cut_answer()) {
      cuts_.OnAnswer(from.id, std::move(*message.mutable_cut_answer()));
    } else if (!from.is_server() && message.has_eval_result()) {
      finish_.OnEvalResult(from.id, message.eval_result());
    }
  }

  Time NextReviewTime() const {
    if (!state_.review_wanted()) return reviewed_ + kTick;
    const int tasks = std::max(0, cluster_.draft.tasks_size() - kTasksWithoutGap);
    return reviewed_ + std::min(kReviewGapPerTask * tasks + Duration{}, kTick);
  }

  void Review(Time now) {
    reviewed_ = now;
    state_.BeginReview();
    state_.NotePlanned();
    if (cluster_.ending()) return;
    if (cluster_.draft.publishing()) return finish_.WatchPublishing();
    if (store_.ever_saved()) keeper_.Review(cuts_.underway());
    if (!ReviewBase(state_)) return;
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard)
      UpdateCommitBound(state_, shard);
    attempts_.Replace(finish_.ScorersWanted());
    ReviewShards();
    OpenOnceAllShardsServe();
    if (attempts_.Place()) ReviewShards();
    attempts_.Resize();
    finish_.Review();
    cuts_.Review();
  }

  void ReviewShards() {
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
      ReviewRecovery(state_, shard);
      ReviewShard(state_, shard);
    }
  }

  void OpenOnceAllShardsServe() {
    if (cluster_.draft.opened()) return;
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
      const pb::ReplicaReport* primary = cluster_.PrimaryReport(shard);
      if (primary == nullptr || !primary->serving()) return;
      if (cluster_.job.has_base() && NeedsBase(cluster_, shard)) return;
    }
    state_.AdmitWorkers();
  }

  void Announce() {
    if (!store_.ever_saved() || outcome_) return;
    if (HasEnded(cluster_.saved().summary().state())) {
      // A backup from just before a cancellation must not bring the job back unnoticed.
      if (cluster_.saved().summary().state() != pb::JobStatus::SUCCEEDED)
        reports_.store_witnesses().SendMarkToAll();
      AnnounceEnd(state_, outbox_);
      outcome_ = DescribeJob(cluster_.saved());
    }
    if (cluster_.ending()) return;
    AnnounceChanges(state_, outbox_);
    fences_.Send();
    finish_.Send();
    reports_.SendSchedules();
    suspects_.AddLinkEnds(attempts_.TakeUnconfirmedLinkEnds());
    for (const MachineId machine : suspects_.Choose()) reports_.CallRoll(machine);
    for (const MachineId machine : suspects_.ChooseForHeadCount()) reports_.DemandReport(machine);
  }

  // A store that is restored from a backup of just before this save must not go unnoticed, so the
  // witnesses hear of the save before any user does.
  void PrepareAnswers(Time now) {
    if (saving_queries_.empty()) return;
    held_answers_.push_back({std::exchange(saving_queries_, {}), DescribeLive(cluster_),
                             cluster_.saved().saves(), now + kMarkPatience});
    if (!cluster_.ending()) reports_.store_witnesses().SendMarkToAll();
  }

  void GiveAnswers(Time now) {
    while (!held_answers_.empty()) {
      const HeldAnswers& held = held_answers_.front();
      const bool kept = reports_.store_witnesses().HaveKept(held.saves);
      if (!kept && now < held.latest && !cluster_.ending()) return;
      for (const Answer& answer : held.answers) answer(held.status);
      held_answers_.pop_front();
    }
  }

  void Save(Time now) {
    grants_.Deal();
    state_.SetFigures(chronicle_.Update(grants_.SavedShare()));
    if (!reports_.store_witnesses().awaited() || now - *started_ >= kWitnessPatience) {
      saving_queries_ = std::exchange(waiting_queries_, {});
    }
    host_.SetStranded(IsStranded(cluster_));
    host_.SetExposed(RestsOnLastReplica(cluster_) || cuts_.last_cut().NeedsTime());
    const Fitness fitness = self_check_.Judge(now);
    host_.SetFitness(fitness);
    observed_.has_shown_doubt = fitness == Fitness::kInDoubt && host_.HasShownDoubt();
    store_.StartSave(now);
  }

  const Duration job_age_;
  MasterHost& host_;
  StateStore store_;
  Observations observed_;
  StateEditor state_;
  const Cluster& cluster_ = state_.view();
  Outbox outbox_;
  Reports reports_{state_, observed_, outbox_};
  Attempts attempts_{state_};
  Fences fences_{state_, outbox_};
  Grants grants_{state_};
  Cuts cuts_{state_, outbox_, host_};
  SavePointKeeper keeper_{state_, host_};
  Suspects suspects_{cluster_};
  SelfCheck self_check_{cluster_};
  Chronicle chronicle_{cluster_};
  DecisionLog decisions_{cluster_};
  Finish finish_;

  std::optional<Time> started_;
  Time reviewed_;
  std::vector<Answer> waiting_queries_;
  std::vector<Answer> saving_queries_;  // They arrived before the save in flight began.
  std::deque<HeldAnswers> held_answers_;
  std::optional<pb::JobStatus> outcome_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Master>> Master::Create(MasterSetup setup, Network& network,
                                                       MasterHost& host,
                                                       std::unique_ptr<Finisher> finisher) {
  if (const pb::SavePoint* base = NewestSavePoint(setup.origin)) *setup.job.mutable_base() = *base;
  NJ_ASSIGN_OR_RETURN(pb::MasterState state, StartingState(setup));
  return std::make_unique<MasterImpl>(std::move(setup), std::move(state), network, host,
                                      std::move(finisher));
}

}  // namespace nightjar
