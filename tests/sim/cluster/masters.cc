#include "sim/cluster/masters.h"

#include "sim/cluster/ceiling_check.h"

namespace nightjar::sim {
namespace {
constexpr Duration kTakeOverAfter = 4s;
constexpr Duration kStoreRetry = 300ms;
}  // namespace

class Masters::Host : public Node, public MasterHost {
 public:
  Host(Masters& masters, Process& self, MasterSetup setup)
      : masters_(masters),
        stage_(masters.stage_),
        self_(self),
        version_(stage_.store.version),
        replaced_(setup.saved ? static_cast<int>(setup.saved->summary().attempts_replaced()) : 0),
        master_(Master::Create(std::move(setup), self, *this).value()) {}

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    if (type == FrameType::kControl) ceilings_.OnControl(now, payload);
    const Stopwatch stopwatch(masters_.cost_.busy);
    master_->OnFrame(now, connection, type, payload);
  }
  void OnClosed(Time now, ConnectionId connection) override { master_->OnClosed(now, connection); }
  Time Poll(Time now) override {
    const Stopwatch stopwatch(masters_.cost_.busy);
    const Time next = master_->Poll(now);
    stage_.audit.probes.Hit(Probe::kMasterDeposed, master_->deposed());
    if (master_->deposed()) self_.Kill();
    return next;
  }

  void Save(const pb::MasterState& state, std::function<void(bool)> done) override {
    TraceReplacements(state.summary());
    ceilings_.OnSave(stage_.world.now(), state, stage_.audit);
    std::string bytes = state.SerializeAsString();
    masters_.cost_.largest_state = std::max(masters_.cost_.largest_state, bytes.size());
    const auto finish = [this, done = std::move(done)](bool saved) {
      ++version_;
      done(saved);
    };
    Swap(stage_, self_, version_, std::move(bytes), finish);
  }

  void Publish(const pb::Publication& publication,
               std::function<void(absl::Status)> done) override {
    self_.Run(
        0, [&audit = stage_.audit, publication] { audit.Published(publication); },
        [done = std::move(done)] { done(absl::OkStatus()); });
  }

  void Query() {
    master_->QueryStatus([this, before = stage_.audit.shown()](const pb::JobStatus& status) {
      const Stopwatch stopwatch(masters_.cost_.checking);
      stage_.audit.Shown(status, *before);
      masters_.last_answer_ = status;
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

  void TraceReplacements(const pb::JobStatus& summary) {
    const int before = std::exchange(replaced_, static_cast<int>(summary.attempts_replaced()));
    const int size = summary.timeline_size();
    for (int i = std::max(0, size - (replaced_ - before)); i < size; ++i) {
      const pb::Replacement& entry = summary.timeline(i);
      stage_.audit.Replaced(entry);
      stage_.world.Trace(self_.name(), " replaces {", entry.process().ShortDebugString(),
                         "}: ", entry.detail());
    }
  }

  // A request may land after its sender has died. A lost reply is settled by reading back, and by
  // then another master may have written over a save that did land.
  static void Swap(Stage& stage, Process& self, uint64_t expected, std::string state,
                   std::function<void(bool)> done) {
    Random& random = stage.world.random();
    const Duration delay = stage.scenario.store_delay;
    stage.world.After(random.Around(delay), [=, &stage, &self, &random] {
      SimStore& store = stage.store;
      if (!stage.ReachesStore(self.machine())) {
        return self.Post([=, &stage, &self] { Swap(stage, self, expected, state, done); },
                         kStoreRetry);
      }
      const bool saved = store.version == expected;
      if (saved) store = {expected + 1, state, store.master_address};
      if (stage.scenario.weather != Weather::kCalm && random.OneIn(100)) {
        return self.Post([=, &store] { done(saved && store.version == expected + 1); },
                         random.Between(kStoreRetry, 2s));
      }
      self.Post([=] { done(saved); }, random.Around(delay));
    });
  }

  Masters& masters_;
  Stage& stage_;
  Process& self_;
  uint64_t version_;
  int replaced_;
  CeilingCheck ceilings_;
  const std::unique_ptr<Master> master_;
};

Masters::Masters(Stage& stage, std::deque<Machine>& machines)
    : stage_(stage), machines_(machines), submitted_(stage.world.now()) {
  stage_.world.After(0s, [this] { Watch(); });
}

void Masters::Watch() {
  World& world = stage_.world;
  if (std::exchange(seen_version_, stage_.store.version) != seen_version_ || !stage_.store.up) {
    seen_at_ = world.now();
  }
  // An agent that sees its master exit does not wait.
  const bool exited =
      newest() == nullptr || (!newest()->alive() && machines_[newest()->machine()].running());
  if ((exited && world.random().OneIn(2)) || world.now() - seen_at_ > kTakeOverAfter) Elect();
  for (const auto& [process, host] : hosts_) {
    if (process->alive()) process->Post([host = host] { host->Query(); });
  }
  const Duration gap = stage_.scenario.job.workers() > 100 ? 2s : 500ms;
  world.After(world.random().Between(0s, gap), [this] { Watch(); });
}

void Masters::Elect() {
  Machine& machine = stage_.world.random().Pick(machines_);
  if (!machine.running() || !stage_.ReachesStore(machine.id())) return;
  SimStore& store = stage_.store;
  MasterSetup setup{.job = stage_.scenario.job,
                    .plan = stage_.scenario.plan,
                    .host = machine.host(),
                    .pid = static_cast<uint32_t>(hosts_.size() + 1),
                    .job_age = stage_.world.now() - submitted_};
  if (store.state) setup.saved = SavedState();
  Process& process = machine.Spawn(absl::StrCat("master", setup.pid, "@", machine.id()));
  ++store.version;
  store.master_address = process.name();
  hosts_.push_back({&process, &process.Host(std::make_unique<Host>(*this, process, setup))});
}

pb::MasterState Masters::SavedState() const {
  pb::MasterState state;
  NJ_CHECK(state.ParseFromString(stage_.store.state.value_or("")));
  return state;
}

}  // namespace nightjar::sim
