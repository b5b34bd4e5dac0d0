// Real sessions, many to a thread, that trade steps drawn beforehand instead of reading input.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <random>
#include <set>

#include "core/session/session.h"
#include "load.h"

namespace nightjar {
namespace {

constexpr uint32_t kMatrices = 20;
constexpr uint32_t kWindows = 640;
constexpr uint64_t kNightRows = 12'000'000'000;
constexpr ConnectionId kNoAgent = UINT64_MAX;

class LoadWorker;
using Owners = absl::flat_hash_map<ConnectionId, LoadWorker*>;

// A session, and its view of the loop that it shares.
class LoadWorker final : private Network {
 public:
  LoadWorker(const LoadShape& shape, TaskIndex task, EventLoop& loop, Owners& owners)
      : shape_(shape),
        job_(shape.Job()),
        task_(task),
        loop_(loop),
        owners_(owners),
        session_(Session::Create({job_, task, 1, task}, *this)) {
    session_->SetAgent(kNoAgent);
  }

  Session& session() { return *session_; }

  Time Poll(Time now, const std::vector<DrawnStep>& pool, LoadProgress& progress,
            std::vector<Duration>& read_times) {
    NJ_CHECK(!session_->end() && session_->failure().empty());
    if (phase_ == Phase::kJoining && session_->joined()) {
      ++progress.joined;
      phase_ = Phase::kParsing;
      ready_at_ = now + ParsingTime() * task_.value() / shape_.workers;
    }
    if (phase_ == Phase::kAwaitingTurn && session_->Answered(read_)) {
      session_->TakeRead(read_);
      step_ = &pool[progress.steps++ % pool.size()];
      Pull();
      pulled_at_ = now;
    } else if (phase_ == Phase::kPulling && session_->Answered(read_)) {
      CheckWeights(session_->TakeRead(read_));
      if (progress.measuring) read_times.push_back(now - pulled_at_);
      phase_ = Phase::kComputing;
      ready_at_ = now + shape_.compute_ms * 1ms;
    }
    if (phase_ == Phase::kComputing && now >= ready_at_ && session_->CanCommit()) {
      Push();
      ready_at_ = pulled_at_ + ParsingTime();
    }
    if (phase_ == Phase::kParsing && now >= ready_at_) {
      Start(session_->StartEmptyRead(/*turn=*/shape_.rows_in_flight > 0), Phase::kAwaitingTurn);
    }
    return std::min(session_->Poll(now), ready_at_ > now ? ready_at_ : Time::max());
  }

 private:
  enum class Phase { kJoining, kParsing, kAwaitingTurn, kPulling, kComputing };

  Duration ParsingTime() const {
    if (shape_.most_rate == 0) return {};
    return 1us * static_cast<int64_t>(1.0 * shape_.step_rows * shape_.workers / shape_.most_rate);
  }

  void Start(absl::StatusOr<ReadId> read, Phase phase) {
    read_ = read.value();
    session_->SendReads();
    phase_ = phase;
  }

  void Pull() {
    std::vector<ReadPart> parts;
    for (const auto& keys : step_->keys) {
      parts.push_back({keys, session_->clocks()[keys->matrix], Encoding::kBfloat16});
    }
    Start(session_->StartRead(std::move(parts)), Phase::kPulling);
  }

  // No gradient is negative, so no weight may rise, and some soon fall.
  void CheckWeights(const Read& read) const {
    const size_t part = session_->next_step() % kMatrices;
    std::vector<float> weights(step_->keys[part]->size());
    NJ_CHECK(read.Get(part, weights).ok() && std::ranges::max(weights) <= kInitialWeight);
    NJ_CHECK(read.job_rows() < kNightRows / 10 || std::ranges::min(weights) < kInitialWeight);
  }

  void Push() {
    for (MatrixId matrix = 0; matrix < kMatrices; ++matrix) {
      NJ_CHECK(
          builder_.Push(*step_->keys[matrix], step_->gradients[matrix], Encoding::kBfloat16).ok());
    }
    NJ_CHECK(session_->Commit(builder_, {.rows = shape_.step_rows}).ok());
    phase_ = Phase::kParsing;
  }

  ConnectionId Connect(const std::string& address) override {
    const ConnectionId id = loop_.Connect(address);
    owners_[id] = this;
    return id;
  }
  void Send(ConnectionId id, FrameType type, ByteView head, SharedBytes body) override {
    loop_.Send(id, type, head, std::move(body));
  }
  void Close(ConnectionId id) override { loop_.Close(id); }
  void SetReading(ConnectionId id, bool reading) override { loop_.SetReading(id, reading); }
  void StopKeepalives(ConnectionId id) override { loop_.StopKeepalives(id); }
  size_t UnsentBytes(ConnectionId id) const override { return loop_.UnsentBytes(id); }
  size_t PartialFrameBytes(ConnectionId id) const override { return loop_.PartialFrameBytes(id); }
  Bytes Keep(ByteView part) override { return loop_.Keep(part); }

  const LoadShape& shape_;
  const pb::JobShape job_;
  const TaskIndex task_;
  EventLoop& loop_;
  Owners& owners_;
  const std::unique_ptr<Session> session_;
  StepBuilder builder_{job_};
  Phase phase_ = Phase::kJoining;
  ReadId read_ = 0;
  const DrawnStep* step_ = nullptr;
  Time pulled_at_;
  Time ready_at_;
};

// Polls only the workers that have heard something or asked to be woken.
class LoadWorkers final : public Node {
 public:
  LoadWorkers(const std::vector<DrawnStep>& pool, LoadProgress& progress)
      : pool_(pool), progress_(progress) {}

  void Add(const LoadShape& shape, TaskIndex task, const pb::Control& placement, EventLoop& loop) {
    LoadWorker& worker = workers_.emplace_back(shape, task, loop, owners_);
    const Bytes message(placement.SerializeAsString());
    worker.session().OnFrame(Time::clock::now(), kNoAgent, FrameType::kControl, message.view());
    WakeAt(Time::min(), &worker);
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    owners_[connection]->session().OnFrame(now, connection, type, payload);
    WakeAt(now, owners_[connection]);
  }
  void OnClosed(Time now, ConnectionId connection) override {
    owners_[connection]->session().OnClosed(now, connection);
    WakeAt(now, owners_[connection]);
  }
  Time Poll(Time now) override {
    while (wakes_.begin()->first <= now) {
      LoadWorker* worker = wakes_.begin()->second;
      WakeAt(std::max(now + 1us, worker->Poll(now, pool_, progress_, read_times)), worker);
    }
    return wakes_.begin()->first;
  }

  std::vector<Duration> read_times;

 private:
  void WakeAt(Time time, LoadWorker* worker) {
    wakes_.erase({std::exchange(wake_of_[worker], time), worker});
    wakes_.emplace(time, worker);
  }

  const std::vector<DrawnStep>& pool_;
  LoadProgress& progress_;
  Owners owners_;
  std::deque<LoadWorker> workers_;
  std::set<std::pair<Time, LoadWorker*>> wakes_;
  absl::flat_hash_map<LoadWorker*, Time> wake_of_;
};

}  // namespace

pb::JobShape LoadShape::Job() const {
  pb::JobShape job;
  job.set_id("load");
  job.set_workers(workers);
  job.set_servers(shards);
  job.set_replicas(replicas);
  job.set_spread_replicas(!ring);
  job.set_staleness(3);
  job.set_step_rows(step_rows);
  job.set_snapshot_log_bytes(snapshot_bytes);
  job.set_rows_in_flight(rows_in_flight);
  job.set_window_rows(
      std::min(kNightRows / kWindows - step_rows / 2, uint64_t{workers} * step_rows));
  for (uint32_t i = 0; i < kMatrices; ++i) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_rows(weights / kMatrices * shards);
    matrix.set_width(1);
    matrix.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
    matrix.set_learning_rate(0.1F);
    matrix.set_beta(15);
  }
  return job;
}

// The keys outside the tail have Zipf exponent 1.15, and are scattered over the table.
DrawnStep DrawStep(const LoadShape& shape, uint64_t seed) {
  const pb::JobShape job = shape.Job();
  std::mt19937_64 random(seed);
  const auto count = static_cast<size_t>(shape.keys) * shape.shards / kMatrices;
  // A shard holds only one in 64 of the hottest keys, so they are seldom drawn twice.
  std::uniform_real_distribution<double> uniform(std::pow(job.matrices(0).rows(), -0.15),
                                                 std::pow(count / 64.0 + 1, -0.15));
  std::bernoulli_distribution pushed(shape.pushed);
  DrawnStep step;
  for (MatrixId matrix = 0; matrix < kMatrices; ++matrix) {
    absl::flat_hash_set<Key> keys;
    const uint64_t rows = job.matrices(0).rows();
    while (static_cast<double>(keys.size()) < (1 - shape.tail) * static_cast<double>(count)) {
      keys.insert(Mix64(static_cast<uint64_t>(std::pow(uniform(random), -1 / 0.15))) % rows);
    }
    while (keys.size() < count) keys.insert(random() % rows);
    step.keys.push_back(RouteKeys(job, matrix, std::vector(keys.begin(), keys.end())).value());
    std::ranges::generate(step.gradients.emplace_back(count),
                          [&] { return pushed(random) ? 0.25F : 0; });
  }
  return step;
}

std::vector<Duration> RunLoadWorkers(const LoadShape& shape, const pb::Control& placement,
                                     const std::vector<DrawnStep>& pool, uint32_t first,
                                     uint32_t stride, LoadProgress& progress, EventLoop& loop) {
  LoadWorkers workers(pool, progress);
  for (uint32_t task = first; task < shape.workers; task += stride) {
    workers.Add(shape, task, placement, loop);
  }
  loop.Drive(workers);
  return std::move(workers.read_times);
}

}  // namespace nightjar
