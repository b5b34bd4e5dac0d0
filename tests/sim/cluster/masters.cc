#include "sim/cluster/masters.h"

#include "cluster/agent/master_front.h"
#include "cluster/records/continuations.h"
#include "sim/cluster/ceiling_check.h"

namespace nightjar::sim {
namespace {
constexpr Duration kStoreRetry = 300ms;
// As MasterSeat makes them while the slots of its log are new. Later a save takes one.
constexpr uint32_t kCallsToTakeOver = 7;
constexpr uint32_t kCallsToSave = 2;
constexpr uint32_t kCallsToBeat = 2;

enum HostLane : uint32_t { kPublishLane, kManifestLane, kSearchLane, kSweepLane };
}  // namespace

class Masters::Host : public Node, public MasterHost {
 public:
  Host(Masters& masters, Process& self, AttemptNumber attempt, std::function<void()> listens)
      : masters_(masters),
        stage_(masters.stage_),
        self_(self),
        attempt_(attempt),
        pid_(static_cast<uint32_t>(masters.hosts_.size() + 1)),
        listens_(std::move(listens)),
        heartbeat_(stage_.world.now()) {
    AtStore(client_, kCallsToTakeOver, [this] { TakeOver(); });
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (!master_) return self_.Close(connection);
    ForEachControl(type, payload, [&](ByteView control) { ceilings_.OnControl(now, control); });
    const Stopwatch stopwatch(masters_.cost_.busy);
    front_->OnFrame(now, connection, type, payload);
  }
  void OnClosed(Time now, ConnectionId connection) override {
    if (master_) front_->OnClosed(now, connection);
  }
  Time Poll(Time now) override {
    const Stopwatch stopwatch(masters_.cost_.busy);
    const Time next = master_ ? front_->Poll(now) : Time::max();
    if (master_ && master_->deposed()) Resign();
    if (master_ && master_->hung()) self_.Kill();
    const auto outcome = master_ ? master_->outcome() : std::nullopt;
    if (const std::optional<Beat> beat = heartbeat_.Poll(now, outcome)) {
      if (outcome) Show(*outcome, *shown_before_end_);
      if (beat->continuation) stage_.on_giving_up(self_);
      AtStore(beats_client_, kCallsToBeat, [this, beat = *beat] { Write(beat); });
    }
    return std::min(next, heartbeat_.wake(now));
  }

  void Save(const pb::MasterState& state, std::function<void(bool)> done) override {
    TraceReplacements(state.summary());
    if (HasEnded(state.summary().state()) && !shown_before_end_) {
      shown_before_end_ = job_.audit.shown();
    }
    ceilings_.OnSave(stage_.world.now(), state, job_.audit);
    std::string bytes = state.SerializeAsString();
    masters_.cost_.largest_state = std::max(masters_.cost_.largest_state, bytes.size());
    const auto finish = [this, opened = state.opened(), done = std::move(done)](bool saved) {
      ++version_;
      if (saved) heartbeat_.OnSaved(opened);
      done(saved);
    };
    const Time previous = std::exchange(save_began_, stage_.world.now());
    AfterCalls(client_, {.reads = kCallsToSave - 1, .written_bytes = bytes.size()},
               [=, this] { Swap(masters_, self_, version_, bytes, previous, finish); });
  }

  bool HearsAgents(Time now) const override { return heartbeat_.HearsAgents(now); }
  void SetStranded(bool stranded) override { heartbeat_.SetStranded(stranded); }
  void SetExposed(bool exposed) override { heartbeat_.SetExposed(exposed); }
  void SetFitness(Fitness fitness) override { heartbeat_.SetFitness(fitness); }
  bool HasShownDoubt() const override { return heartbeat_.HasShownDoubt(); }

  void Publish(const pb::JobResults& publication, std::function<void(absl::Status)> done) override {
    const auto publish = [this, publication] {
      job_.audit.Published(publication);
      stage_.on_published(self_);
    };
    self_.Run(kPublishLane, publish, [done = std::move(done)] { done(absl::OkStatus()); });
  }

  void WriteManifest(const pb::SavePointManifest& manifest, Done done) override {
    AtStorage(
        kManifestLane, [=, this] { return stage_.saves.WriteManifest(manifest, job_.audit); },
        done);
  }

  void FindSavePoint(const pb::SavePoint& save_point, Done done) override {
    AtStorage(
        kSearchLane, [=, this] { return stage_.saves.Find(save_point); }, done);
  }

  void RemoveSavePoints(const SavePointSweep& sweep, std::function<void()> done) override {
    self_.Run(
        kSweepLane, [=, this] { stage_.saves.Remove(sweep); }, std::move(done));
  }

  void Query() {
    if (!master_) return;
    master_->QueryStatus([this, before = job_.audit.shown()](const pb::JobStatus& status) {
      Show(status, *before);
    });
  }

 private:
  class Stopwatch {
   public:
    explicit Stopwatch(Duration& total) : total_(total) {}
    ~Stopwatch() { total_ += std::chrono::steady_clock::now() - start_; }

   private:
    Duration& total_;
    const Time start_ = std::chrono::steady_clock::now();
  };

  void AfterCalls(StoreClient& client, StoreClient::Calls calls,
                  const std::function<void()>& action) {
    client.Call(calls, [=, this, &client](bool answered) {
      if (answered) return action();
      self_.Post([=, this, &client] { AfterCalls(client, calls, action); }, kStoreRetry);
    });
  }

  void AtStorage(HostLane lane, const std::function<absl::Status()>& work, const Done& done) {
    const auto status = std::make_shared<absl::Status>();
    self_.Run(
        lane, [=] { *status = work(); }, [=] { done(*status); });
  }

  // Waits until this machine reaches the store.
  void AtStore(StoreClient& client, uint32_t calls, const std::function<void()>& action,
               Duration wait = 0s) {
    const auto arrive = [=, this, &client] {
      stage_.ReachesStore(self_.machine()) ? action() : AtStore(client, calls, action, kStoreRetry);
    };
    AfterCalls(client, {.reads = calls - 1, .written_bytes = 1}, [=, this] {
      self_.Post(arrive, wait + stage_.world.random().Around(stage_.scenario.store_delay));
    });
  }

  void TakeOver() {
    SavedMaster& store = job_.saved;
    if (store.attempt >= attempt_) return Resign();
    const pb::SavePoint* base = store.state ? nullptr : NewestSavePoint(job_.origin);
    if (base != nullptr && absl::IsUnavailable(stage_.saves.ReadManifest(*base).status())) {
      return self_.Post([this] { TakeOver(); }, kStoreRetry);
    }
    store.attempt = attempt_;
    version_ = ++store.version;
    MasterSetup setup;
    setup.job = job_.scenario.job;
    setup.plan = job_.scenario.plan;
    setup.host = masters_.machines_[self_.machine()].host();
    setup.agent = masters_.machines_[self_.machine()].name();
    setup.pid = pid_;
    setup.attempt = attempt_;
    setup.job_age = stage_.world.now() - masters_.submitted_;
    setup.reports_per_second = stage_.scenario.reports_per_second;
    const pb::CurrentJob& record = *FindJobRecord(stage_.store.current.job, setup.job.id());
    setup.agents = record.agents();
    setup.run = record.run();
    setup.origin = job_.origin;
    if (base != nullptr) setup.manifest = stage_.saves.ReadManifest(*base);
    if (MayBeContinued(record, /*advanced=*/true)) setup.continuation = job_.scenario.continuation;
    setup.continuation.is_spent = !MayBeContinued(record, /*advanced=*/false);
    setup.continuation.has_fallback = !record.fallback().empty();
    setup.continuation.is_fallback = !record.undone_resize().empty();
    setup.continuation.sound_save_point = record.sound_save_point();
    if (store.state) {
      setup.saved = masters_.SavedState();
      replaced_ = static_cast<int>(setup.saved->summary().attempts_replaced());
    }
    master_ = Master::Create(std::move(setup), tunnel_, *this,
                             std::make_unique<SummingFinisher>(job_.scenario.keeps_sample,
                                                               job_.scenario.shifts_parts()))
                  .value();
    front_.emplace(tunnel_, heartbeat_, *master_);
    heartbeat_.OnLoaded(self_.name(), job_.scenario.job.report_interval_ms() * 1ms);
  }

  void Write(const Beat& beat) {
    CurrentRecord& current = stage_.store.current;
    pb::CurrentJob* own = RenewClaim(current.job, job_.scenario.job.id(), attempt_);
    if (own == nullptr) return Resign();
    beat.ApplyTo(*own);
    if (master_) master_->RequestServers(own->resize_to());
    if (beat.continuation) stage_.start_continuation(*beat.continuation);
    ++current.version;
    heartbeat_.OnWritten();
    if (beat.news.ended()) self_.Kill();
    if (!beat.news.address().empty() && listens_) std::exchange(listens_, nullptr)();
  }

  void Resign() {
    job_.audit.probes.Hit(Probe::kMasterDeposed);
    self_.Kill();
  }

  void Show(const pb::JobStatus& status, const pb::JobStatus& before) {
    const Stopwatch stopwatch(masters_.cost_.checking);
    job_.audit.Shown(status, before);
    // A deposed master may wake, and answer an old query, after the job has ended.
    const pb::JobStatus& last = masters_.last_answer_;
    const bool goes_on = last.has_continuation() && status.run() > last.run();
    if (!HasEnded(last.state()) || goes_on) masters_.last_answer_ = status;
  }

  void TraceReplacements(const pb::JobStatus& summary) {
    const int before = std::exchange(replaced_, static_cast<int>(summary.attempts_replaced()));
    const int size = summary.timeline_size();
    for (int i = std::max(0, size - (replaced_ - before)); i < size; ++i) {
      const pb::Replacement& entry = summary.timeline(i);
      job_.audit.Replaced(entry);
      job_.audit.probes.Hit(Probe::kServerOutgrewMachine,
                            entry.detail().starts_with("it was outgrowing"));
      stage_.world.Trace(self_.name(), " replaces {", entry.process().ShortDebugString(),
                         "}: ", entry.detail());
    }
  }

  // A request may land after its sender has died. A lost reply is settled by reading back, and by
  // then another master may have written over a save that did land.
  static void Swap(Masters& masters, Process& self, uint64_t expected, std::string state,
                   Time decided_after, std::function<void(bool)> done) {
    Stage& stage = masters.stage_;
    Random& random = stage.world.random();
    const Duration delay = stage.scenario.store_delay;
    stage.world.After(random.Around(delay), [=, &masters, &stage, &self, &random] {
      StagedJob& job = masters.job_;
      SavedMaster& store = job.saved;
      if (!stage.ReachesStore(self.machine())) {
        return self.Post(
            [=, &masters, &self] { Swap(masters, self, expected, state, decided_after, done); },
            kStoreRetry);
      }
      const bool saved = store.version == expected;
      if (saved) std::tie(store.version, store.state) = std::pair(expected + 1, state);
      if (pb::MasterState stored; saved) {
        NJ_CHECK(stored.ParseFromString(state));
        // A continuation that finds no manifest never has its save point's tasks, and only gives
        // up.
        if (IsElastic(job.scenario.job) && !stored.base_failure().starts_with("the manifest")) {
          job.audit.Stored(stored);
        }
        stage.saves.CheckNamed(stored, job.audit);
        stage.audit.probes.Hit(Probe::kResizeDropped,
                               stored.summary().resize().obstacle().starts_with("the last try"));
        stage.audit.probes.Hit(Probe::kSpoiltPartFound, stored.summary().resize().obstacle().find(
                                                            "read back") != std::string::npos);
        masters.losses_.OnStored(std::move(stored), decided_after);
      }
      if (stage.scenario.weather != Weather::kCalm && random.OneIn(100)) {
        return self.Post([=, &store] { done(saved && store.version == expected + 1); },
                         random.Between(kStoreRetry, 2s));
      }
      self.Post([=] { done(saved); }, random.Around(delay));
    });
  }

  Masters& masters_;
  Stage& stage_;
  StagedJob& job_ = masters_.job_;
  Process& self_;
  StoreClient client_{stage_.world, stage_.scenario, stage_.store_load, self_};
  StoreClient beats_client_{stage_.world, stage_.scenario, stage_.store_load, self_};
  const AttemptNumber attempt_;
  const uint32_t pid_;
  std::function<void()> listens_;
  Heartbeat heartbeat_;
  uint64_t version_ = 0;
  Time save_began_ = stage_.world.now();
  int replaced_ = 0;
  // Its outcome counts as the answer to a query made as it began to save the job's end.
  std::shared_ptr<const pb::JobStatus> shown_before_end_;
  CeilingCheck ceilings_;
  Tunnel tunnel_{self_};
  std::unique_ptr<Master> master_;  // Null while loading.
  std::optional<MasterFront> front_;
};

Masters::Masters(Stage& stage, StagedJob& job, std::deque<Machine>& machines)
    : stage_(stage), job_(job), machines_(machines) {
  job_.host_master = [this](Process& process, AttemptNumber attempt, auto listens) {
    auto host = std::make_unique<Host>(*this, process, attempt, std::move(listens));
    hosts_.push_back({&process, &process.Host(std::move(host))});
  };
  stage_.world.After(0s, [this] { Watch(); });
}

pb::CurrentJob Masters::FirstRecord() const {
  const Scenario& scenario = job_.scenario;
  pb::CurrentJob record;
  record.set_job(scenario.job.id());
  record.set_agents(stage_.scenario.machines());
  if (!scenario.two_jobs) return record;
  record.set_out(scenario.job.id());
  record.set_priority(scenario.priority);
  record.set_max_cores(scenario.max_cores);
  *record.mutable_demand() = DemandOf(scenario.job, Needs(scenario.job));
  return record;
}

void Masters::Submit() {
  submitted_ = stage_.world.now();
  stage_.store.current = {FirstRecord(), 1};
}

void Masters::Watch() {
  World& world = stage_.world;
  for (const auto& [process, host] : hosts_) {
    if (process->alive()) process->Post([host = host] { host->Query(); });
  }
  const Duration gap = job_.scenario.job.workers() > 100 ? 2s : 500ms;
  world.After(world.random().Between(0s, gap), [this] { Watch(); });
}

pb::MasterState Masters::SavedState() const {
  pb::MasterState state;
  NJ_CHECK(state.ParseFromString(job_.saved.state.value_or("")));
  return state;
}

}  // namespace nightjar::sim
