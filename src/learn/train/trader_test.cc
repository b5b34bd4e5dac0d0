// A real trader and task redo a span against a scripted peer. Computing takes made-up time.
// The disabled case is an open bug, and is expected to fail: see CMakeLists.txt.
#include "learn/train/trader.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "core/protocol/span.h"
#include "core/session/testing.h"
#include "job/testing.h"
#include "learn/client/testing.h"
#include "learn/client/worker.h"

namespace nightjar::testing {
namespace {

constexpr uint32_t kRowsOfStep = 1000;
constexpr Duration kTimeOfRow = 100us;  // For the predecessor.
constexpr double kPromisedSeconds = 30;

// Notes the longest that it computes while its task commits nothing.
class TimedBatch : public Batch {
 public:
  TimedBatch(const Task& task, Duration row_time) : task_(task), row_time_(row_time) {}

  double LearnRows(size_t /*first*/, size_t count) override {
    if (std::exchange(step_, task_.step()) != task_.step()) in_step_ = {};
    in_step_ += row_time_ * static_cast<int64_t>(count);
    longest = std::max(longest, in_step_);
    rows += count;
    return 0;
  }
  void Clear() override {}
  void Add(const Rows& /*rows*/) override {}
  std::vector<KeyedValues> Seal() override { return {}; }
  double Learn(const StepContext& /*step*/) override { return 0; }
  std::span<const float> Score() override { return {}; }

  Duration longest{};
  size_t rows = 0;

 private:
  const Task& task_;
  const Duration row_time_;
  StepNumber step_ = 0;
  Duration in_step_{};
};

// Is the master and both shards. These hold all fast steps of a span of the size that the
// predecessor's pacer allows. The other task is always ahead, and so waits for this one.
class RedoneSpan : public ::testing::Test, public Node {
 protected:
  RedoneSpan() {
    SpanPacer pacer;
    pacer.Observe({.rows = kRowsOfStep, .computed = kRowsOfStep * kTimeOfRow});
    job_.set_step_rows(kRowsOfStep);
    job_.set_span_steps(32);
    rows_ = std::min<size_t>(pacer.MostRows(kRowsOfStep), job_.span_steps() * kRowsOfStep);
  }

  void TearDown() override {
    loop_->Stop();
    thread_.join();
  }

  // With `half_saved`, shard 0 also has the slow step.
  double SecondsWithoutCommit(int times_slower, bool half_saved) {
    half_saved_ = half_saved;
    Task task = Join();
    auto batch = std::make_unique<TimedBatch>(task, times_slower * kTimeOfRow);
    const TimedBatch& timed = *batch;
    Lot lot{.batch = std::move(batch), .summary = {.cursor = WholeSpan(), .rows = rows_}};
    lot.fast = lot.slow = {{KeyedValues{.matrix = kDense}}, {task.Route(kDense, {})}};
    Pacer pacer(kRowsOfStep, job_.workers());
    Trader(task, job_, pacer).TradeSpan(lot);
    EXPECT_EQ(timed.rows, rows_);
    EXPECT_EQ(task.position(), WholeSpan().end);
    return std::chrono::duration<double>(timed.longest).count();
  }

 private:
  Cursor WholeSpan() const { return {{0, 0}, {0, rows_}}; }

  Task Join() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    link_ = loop_->Adopt(Descriptor(ends[0]));
    thread_ = std::thread([this] { loop_->Drive(*this); });
    auto agent = std::make_unique<FakeAgent>(job_, Descriptor(ends[1]));
    return Task(std::make_shared<Worker>(std::move(agent), nullptr));
  }

  pb::Control Ledger(ShardId shard) const {
    std::vector<Cursor> steps(rows_ / kRowsOfStep);
    const std::vector<StepCounts> counts(steps.size(), {.rows = kRowsOfStep});
    const bool has_slow_step = half_saved_ && shard == 0;
    if (has_slow_step) steps.push_back(WholeSpan());
    pb::Control message = WelcomeAfter(shard, steps, 1, counts);
    pb::Welcome& welcome = *message.mutable_welcome();
    for (pb::SavedStep& step : *welcome.mutable_recent()) {
      for (const MatrixId matrix : {kWide, kCounts}) step.add_ticked(matrix);
    }
    for (auto& clock : *welcome.mutable_clocks()) clock = steps.size();
    const OpenSpan open{WholeSpan().end, rows_};
    if (!has_slow_step) welcome.set_open_span(std::string(AsBytes(std::span(&open, 1))));
    return message;
  }

  void OnFrame(Time, ConnectionId connection, FrameType type, ByteView payload) override {
    if (type == FrameType::kRequest) return Answer(connection, ParseRequest(payload));
    const pb::Control message = ParseControl(payload).value();
    if (message.has_hello())
      return SendControl(*loop_, connection, Ledger(message.hello().shard()));
    pb::Control order;
    for (const ShardId shard : {0, 1}) Place(*order.mutable_placement(), shard, 0, 1, address_);
    SendControl(*loop_, connection, order);
    order.mutable_dismiss()->set_job_ended(true);
    if (!message.worker_report().failure().empty()) SendControl(*loop_, connection, order);
  }

  void Answer(ConnectionId connection, const Request& request) {
    const ReplyHeader reply{.shard = request.header.shard,
                            .saved_steps = request.step ? request.step->number + 1 : 0,
                            .read = request.read,
                            .workers = job_.workers(),
                            .mean_steps = 1000};
    loop_->Send(connection, FrameType::kReply, AsBytes(std::span(&reply, 1)), nullptr);
  }

  void OnClosed(Time, ConnectionId) override {}
  Time Poll(Time now) override {
    if (now < next_roll_call_) return next_roll_call_;
    pb::Control message;
    message.mutable_roll_call();
    SendControl(*loop_, link_, message);
    return next_roll_call_ = now + 10ms;
  }

  pb::JobSpec job_ = WholeJob(TestJob(2));
  uint32_t rows_ = 0;
  bool half_saved_ = false;
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create("secret");
  const std::string address_ = loop_->Listen({}).value();
  ConnectionId link_ = 0;
  Time next_roll_call_;
  std::thread thread_;
};

TEST_F(RedoneSpan, ASlowerSuccessorKeepsThePromise) {
  EXPECT_LT(SecondsWithoutCommit(10, /*half_saved=*/true), kPromisedSeconds);
}

TEST_F(RedoneSpan, AFarSlowerOneTicksIfNoShardHasTheSlowStep) {
  EXPECT_LT(SecondsWithoutCommit(20, /*half_saved=*/false), kPromisedSeconds);
}

TEST_F(RedoneSpan, DISABLED_AFarSlowerOneKeepsThePromise) {
  EXPECT_LT(SecondsWithoutCommit(20, /*half_saved=*/true), kPromisedSeconds);
}

}  // namespace
}  // namespace nightjar::testing
