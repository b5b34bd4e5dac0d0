#include "roles/master_shell.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "agent/heartbeat.h"
#include "gate/gate.h"
#include "input/archive_index.h"
#include "model_io/export.h"
#include "model_io/versions.h"
#include "net/event_loop.h"
#include "os/secret.h"
#include "protocol/control.h"
#include "roles/input_watch.h"
#include "roles/master_seat.h"
#include "status/page_server.h"
#include "status/status_json.h"
#include "status/times.h"

namespace nightjar {
namespace {

enum Lane : uint32_t { kSaveLane, kBeatLane, kPublishLane };

Report MakeReport(const pb::JobRecord& job, const pb::GatePlan& gate,
                  const pb::Publication& publication, Duration age) {
  const pb::JobStatus& status = publication.status();
  Report report{.rows_trained = status.rows_trained(),
                .rows_skipped = status.rows_skipped() / std::max(job.spec().epochs(), 1U),
                .wall_seconds = std::chrono::duration<double>(age).count(),
                .cpu_seconds = status.cpu_seconds() + job.submit_cpu_seconds(),
                .longest_stall_seconds = status.longest_stall_seconds(),
                .attempts_replaced = status.attempts_replaced(),
                .replacements = TimelineJson(status)};
  if (!publication.eval().totals().empty()) report.eval = Summarize(publication.eval());
  JudgeModel(job.spec(), gate, publication, report);
  auto details = nlohmann::ordered_json::parse(report.details);
  details["phases"] = PhasesJson(status, report.wall_seconds);
  details["time_spent"] = TimeSpentJson(status);
  report.details = details.dump();
  return report;
}

std::optional<StateFolder> LocalFolder(const pb::Assignment& assignment) {
  if (!absl::StartsWith(assignment.store_url(), "sqlite://")) return std::nullopt;
  return StateFolder(assignment.state_dir());
}

// A job's key is for its workers and servers. To cancel the job or act as an agent takes the
// secret.
bool JobKeyAllows(ByteView payload) {
  switch (ParseControl(payload).value_or(pb::Control()).message_case()) {
    case pb::Control::kWorkerReport:
    case pb::Control::kEvalResult:
    case pb::Control::kServerReport:
    case pb::Control::kFence:
      return true;
    default:
      return false;
  }
}

class MasterShell : public Node, public MasterHost {
 public:
  MasterShell(const pb::Assignment& assignment, JobStore store)
      : assignment_(assignment),
        loop_(EventLoop::Create(assignment.secret(),
                                DeriveJobKey(assignment.secret(), assignment.launch().job().id()))),
        seat_(std::move(store), assignment.launch().job().id(),
              assignment.launch().process().attempt(), LocalFolder(assignment)) {}

  absl::Status Run(const std::function<void()>& announced) {
    NJ_ASSIGN_OR_RETURN(address_, loop_->Listen(assignment_.listen()));
    announced_ = announced;
    auto setup = std::make_shared<absl::StatusOr<MasterSetup>>();
    loop_->Run(
        kSaveLane, [this, setup] { *setup = seat_.TakeOver(); },
        [this, setup] { Finish(setup->ok() ? Start(*std::move(*setup)) : setup->status()); });
    loop_->Drive(*this);
    page_.reset();
    seat_.Leave();
    loop_->StopBackground();
    if (!absl::IsAborted(result_)) return result_;
    spdlog::info("another master has taken over, or the job was ended");
    return absl::OkStatus();
  }

  // Until the state is loaded, only peers that knew an earlier master at this address can call.
  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (!master_) return loop_->Close(connection);
    if (loop_->UsedJobKey(connection) && !JobKeyAllows(payload)) {
      spdlog::warn("refused a message that needs the cluster's secret, sent with the job's key");
      loop_->Close(connection);
      return OnClosed(now, connection);
    }
    heartbeat_.OnFrame(connection, payload);
    master_->OnFrame(now, connection, type, payload);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    heartbeat_.OnClosed(connection);
    if (master_) master_->OnClosed(now, connection);
  }

  Time Poll(Time now) override {
    const Time wake = master_ ? master_->Poll(now) : Time::max();
    std::optional<Beat> beat = heartbeat_.Poll(now, master_ ? master_->outcome() : std::nullopt);
    if (beat && result_.ok()) Write(*std::move(beat));
    return std::min(wake, heartbeat_.wake(now));
  }

  void Save(const pb::MasterState& state, std::function<void(bool)> done) override {
    if (state.summary().state() == pb::JobStatus::EXPORTING && !std::exchange(trained_, true)) {
      loop_->Run(
          kPublishLane, [this] { input_->OnTrained(); }, nullptr);
    }
    InBackground(
        kSaveLane, [this, &state] { return seat_.Save(state); },
        [this, done = std::move(done)](const absl::Status& status) {
          if (status.ok()) heartbeat_.OnSaved();
          done(status.ok());
          Finish(status);
        });
  }

  void Publish(const pb::Publication& publication,
               std::function<void(absl::Status)> done) override {
    InBackground(
        kPublishLane, [this, publication] { return PublishPatiently(publication); },
        [this, done = std::move(done)](const absl::Status& status) {
          absl::IsAborted(status) ? Finish(status) : done(status);
        });
  }

 private:
  absl::Status Start(MasterSetup setup) {
    submitted_ = Time::clock::now() - setup.job_age;
    input_.emplace(setup.job, setup.plan);
    gate_ = setup.plan.gate();
    setup.host = address_.substr(0, address_.rfind(':'));
    setup.pid = static_cast<uint32_t>(getpid());
    NJ_ASSIGN_OR_RETURN(master_, Master::Create(std::move(setup), *loop_, *this));
    InBackground(
        kPublishLane, [this] { return input_->OnStart(); },
        [this](const absl::Status& status) {
          if (!status.ok()) master_->Fail(status);
        });
    spdlog::info("listening on {}", address_);
    heartbeat_.OnLoaded(address_, seat_.job_record().spec().report_interval_ms() * 1ms);
    return absl::OkStatus();
  }

  void InBackground(Lane lane, std::function<absl::Status()> work,
                    std::function<void(absl::Status)> done) {
    auto status = std::make_shared<absl::Status>();
    loop_->Run(
        lane, [status, work = std::move(work)] { *status = work(); },
        [status, done = std::move(done)] { done(*status); });
  }

  void Finish(const absl::Status& status) {
    if (status.ok()) return;
    result_.Update(status);
    loop_->Stop();
  }

  // The job does not need its page. An earlier master may hold the port, so each beat tries again.
  void AdvertisePage(pb::CurrentJob& news) {
    if (!page_) {
      auto page = PageServer::Start(assignment_.listen(), assignment_.secret(), seat_.job_record(),
                                    [this](const PageServer::Answer& answer) {
                                      loop_->Post([this, answer] { master_->QueryStatus(answer); });
                                    });
      if (!page.ok()) {
        if (!std::exchange(page_failed_, true))
          spdlog::warn("no page: {}", page.status().ToString());
        return;
      }
      page_ = *std::move(page);
    }
    news.set_page(page_->address());
    news.set_page_needs_token(page_->needs_token());
  }

  void Write(Beat beat) {
    if (master_) AdvertisePage(beat.news);
    InBackground(
        kBeatLane, [this, beat] { return seat_.Beat(std::bind_front(&Beat::ApplyTo, beat)); },
        [this, news = beat.news](const absl::Status& status) {
          Finish(status);
          if (news.ended()) loop_->Stop();
          if (status.ok()) heartbeat_.OnWritten();
          if (!news.address().empty() && announced_) std::exchange(announced_, nullptr)();
        });
  }

  absl::Status PublishPatiently(const pb::Publication& publication) {
    const pb::JobRecord& job = seat_.job_record();
    NJ_ASSIGN_OR_RETURN(const pb::JobSpec recorded, input_->BeforePublishing());
    RemoveRestartFiles(job.spec());
    // A store that is out of reach ends the wait: its caller knows what to do about that.
    absl::Status seated;
    const absl::Status status = OutwaitStorage("publishing", [&] {
      // A master that was deposed while it slept, or whose job was abandoned, must not publish.
      seated = seat_.Beat([](pb::CurrentJob&) {});
      if (!seated.ok()) return absl::OkStatus();
      return PublishModel(recorded, {publication.parts().begin(), publication.parts().end()},
                          MakeReport(job, gate_, publication, Time::clock::now() - submitted_));
    });
    return seated.ok() ? status : seated;
  }

  const pb::Assignment& assignment_;
  const std::unique_ptr<EventLoop> loop_;
  MasterSeat seat_;
  pb::GatePlan gate_;
  std::unique_ptr<Master> master_;   // Null while loading.
  Time submitted_;                   // On the steady clock, which nobody can set.
  std::optional<InputWatch> input_;  // Once made, only kPublishLane uses it.
  bool trained_ = false;
  std::unique_ptr<PageServer> page_;
  bool page_failed_ = false;
  std::string address_;
  std::function<void()> announced_;
  absl::Status result_;
  Heartbeat heartbeat_{Time::clock::now()};
};

}  // namespace

absl::Status RunMaster(const pb::Assignment& assignment, const std::function<void()>& announced) {
  NJ_ASSIGN_OR_RETURN(JobStore store, JobStore::Open(assignment.store_url(), assignment.secret(),
                                                     assignment.store_access()));
  return MasterShell(assignment, std::move(store)).Run(announced);
}

}  // namespace nightjar
