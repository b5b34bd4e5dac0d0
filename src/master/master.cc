#include "master/master.h"

#include <algorithm>

#include "master/announcer.h"
#include "master/attempts.h"
#include "master/finish.h"
#include "master/membership.h"
#include "master/recovery.h"
#include "master/reports.h"
#include "master/status.h"

namespace nightjar {
namespace {

// A master that cannot save cannot act, and may well be the one that is cut off.
constexpr Duration kStoreOutage = 1s;
// A review looks at every task, so a large job lets events gather for a moment.
constexpr Duration kReviewGapPerTask = 10us;

using Answer = std::function<void(const pb::JobStatus&)>;

class MasterImpl final : public Master {
 public:
  MasterImpl(MasterSetup setup, pb::MasterState state, Network& network, MasterHost& host)
      : job_age_(setup.job_age),
        cluster_(std::move(setup), std::move(state), network, host),
        finish_(cluster_, host) {}

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (deposed()) return;
    SetTime(now);
    auto message = type == FrameType::kControl ? ParseControl(payload) : std::nullopt;
    if (message && Dispatch(connection, *message)) return;
    cluster_.network.Close(connection);
    reports_.OnClosed(connection);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    SetTime(now);
    reports_.OnClosed(connection);
  }

  Time Poll(Time now) override {
    if (deposed()) return Time::max();
    SetTime(now);
    SavedState& store = cluster_.store;
    const bool saved = store.TakeCompletion();
    // Every save follows a review, so what it holds is consistent.
    const bool review = now >= std::min(NextReviewTime(), store.NextSaveTime());
    if (review) Review(now);
    if (saved || review) Announce();
    if (saved) AnswerQueries();
    if (review && now >= store.NextSaveTime()) Save(now);
    return std::max(now, std::min(NextReviewTime(), store.NextSaveTime()));
  }

  void QueryStatus(Answer answer) override {
    waiting_queries_.push_back(std::move(answer));
    cluster_.store.SaveSoon();
  }

  void Cancel() override { cluster_.End(pb::JobStatus::CANCELLED, "the job was cancelled"); }
  bool deposed() const override { return cluster_.store.deposed(); }
  const std::optional<pb::JobStatus>& outcome() const override { return outcome_; }

 private:
  void SetTime(Time now) {
    if (!started_) started_ = reviewed_ = now;
    cluster_.seconds = Seconds(now - *started_ + job_age_);
    cluster_.clock.Advance(now, cluster_.store.Waiting(now) < kStoreOutage);
  }

  // False for a message that no master should get.
  bool Dispatch(ConnectionId connection, pb::Control& message) {
    switch (message.message_case()) {
      case pb::Control::kCancel:
        Cancel();
        [[fallthrough]];
      case pb::Control::kStatusQuery:
        QueryStatus([this, connection](const pb::JobStatus& status) {
          pb::Control answer;
          *answer.mutable_status() = status;
          SendControl(cluster_.network, connection, answer);
        });
        return true;
      case pb::Control::kAgentReport:
      case pb::Control::kServerReport:
      case pb::Control::kWorkerReport:
        OnReport(connection, message);
        return true;
      case pb::Control::kFence:
      case pb::Control::kEvalResult:
        OnResult(connection, message);
        return true;
      default:
        return false;
    }
  }

  void OnReport(ConnectionId connection, pb::Control& message) {
    if (outcome_) return SendDismissal(cluster_.network, connection, "the job has ended", true);
    if (message.has_agent_report()) {
      reports_.OnAgent(connection, std::move(*message.mutable_agent_report()));
    } else if (message.has_server_report()) {
      reports_.OnServer(connection, std::move(*message.mutable_server_report()));
    } else {
      const TaskIndex task = message.worker_report().task();
      if (reports_.OnWorker(connection, std::move(*message.mutable_worker_report()))) {
        grants_.OnReport(task);
      }
    }
  }

  void OnResult(ConnectionId connection, const pb::Control& message) {
    const std::optional<Slot> from = reports_.SlotOn(connection);
    if (!from || from->is_server() != message.has_fence() || cluster_.ending()) return;
    if (message.has_eval_result()) return finish_.OnEvalResult(from->id, message.eval_result());
    for (const pb::TaskMark& mark : message.fence().tasks()) reports_.CheckMark(mark);
    fences_.OnEcho(from->id, message.fence());
  }

  Time NextReviewTime() const {
    if (!cluster_.review_wanted) return reviewed_ + kTick;
    const int tasks = std::max(0, static_cast<int>(cluster_.job.workers()) - kTasksWithoutGap);
    return reviewed_ + std::min(kReviewGapPerTask * tasks + Duration{}, kTick);
  }

  void Review(Time now) {
    reviewed_ = now;
    cluster_.review_wanted = false;
    if (cluster_.ending() || cluster_.draft.publishing()) return;
    attempts_.Replace(finish_.ScorersWanted());
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
      ReviewRecovery(cluster_, shard);
      ReviewShard(cluster_, shard);
    }
    OpenOnceAllShardsServe();
    attempts_.Place();
    finish_.Review();
  }

  void OpenOnceAllShardsServe() {
    if (cluster_.draft.opened()) return;
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard) {
      const pb::CopyReport* primary = cluster_.PrimaryReport(shard);
      if (primary == nullptr || !primary->serving()) return;
    }
    cluster_.draft.set_opened(true);
    cluster_.store.SaveSoon();
  }

  void Announce() {
    if (!cluster_.store.ever_saved() || outcome_) return;
    if (HasEnded(cluster_.saved().summary().state())) {
      announcer_.AnnounceEnd();
      outcome_ = DescribeJob(cluster_.saved());
    }
    if (cluster_.ending()) return;
    announcer_.Announce();
    fences_.Send();
    finish_.Send();
  }

  void AnswerQueries() {
    if (saving_queries_.empty()) return;
    const pb::JobStatus status = DescribeLive(cluster_);
    for (const Answer& answer : std::exchange(saving_queries_, {})) answer(status);
  }

  void Save(Time now) {
    grants_.Deal();
    chronicle_.Update(grants_.SavedShare());
    saving_queries_ = std::exchange(waiting_queries_, {});
    cluster_.store.StartSave(now);
  }

  const Duration job_age_;
  Cluster cluster_;
  Reports reports_{cluster_};
  Attempts attempts_{cluster_};
  Fences fences_{cluster_};
  Grants grants_{cluster_};
  Announcer announcer_{cluster_, grants_};
  Chronicle chronicle_{cluster_};
  Finish finish_;

  std::optional<Time> started_;
  Time reviewed_;
  std::vector<Answer> waiting_queries_;
  std::vector<Answer> saving_queries_;  // They arrived before the save in flight began.
  std::optional<pb::JobStatus> outcome_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Master>> Master::Create(MasterSetup setup, Network& network,
                                                       MasterHost& host) {
  NJ_ASSIGN_OR_RETURN(pb::MasterState state, StartingState(setup));
  return std::make_unique<MasterImpl>(std::move(setup), std::move(state), network, host);
}

}  // namespace nightjar
