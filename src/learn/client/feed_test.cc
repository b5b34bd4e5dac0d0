// The public library over real sockets, against one scripted peer.
#include <gmock/gmock.h>
#include <httplib.h>
#include <sys/socket.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <future>

#include "core/session/testing.h"
#include "data/input/plan/planner.h"
#include "io/os/process.h"
#include "job/testing.h"
#include "learn/client/testing.h"
#include "learn/client/worker.h"

namespace nightjar::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

// Is the master and both shards. Shard 0 has saved `saved_`; shard 1 only the first `saved_at_1_`.
// Split s holds five ratings, s + 0.1 to s + 0.5, and split 1 starts with a damaged record.
class FeedTest : public ::testing::Test, public Node {
 protected:
  FeedTest() {
    std::filesystem::create_directory(folder_);
    for (int split = 0; split < 3; ++split) {
      std::ofstream file(folder_ / absl::StrCat(split, ".csv"));
      file << "user,item,rating\n" << (split == 1 ? "u,i,nan\n" : "");
      for (int row = 1; row <= 5; ++row) file << "u,i," << split << "." << row << "\n";
    }
    job_.mutable_input()->set_format(pb::InputSpec::RATINGS);
    job_.mutable_input()->set_max_damaged_share(0.5);
    const InputSurvey survey = SurveyInput({folder_}, job_.input()).value();
    *job_.mutable_input() = survey.spec;
    for (const BlobInfo& file : survey.files)
      grants_.add_splits(WholeFiles({&file, 1}).SerializeAsString());
    grants_.set_last(true);
  }

  void TearDown() override {
    loop_->Stop();
    thread_.join();
    std::filesystem::remove_all(folder_);
  }

  Task Join() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    link_ = loop_->Adopt(Descriptor(ends[0]));
    thread_ = std::thread([this] { loop_->Drive(*this); });
    auto agent = std::make_unique<FakeAgent>(job_, Descriptor(ends[1]));
    return Task(std::make_shared<Worker>(std::move(agent), nullptr));
  }

  static std::vector<int> Step(Task& task, Feed& feed, size_t max_rows) {
    std::vector<int> tenths;
    EXPECT_TRUE(feed.BeginStep(max_rows));
    for (Rows rows; feed.Read(rows, 2);) {
      for (const float label : rows.labels)
        tenths.push_back(static_cast<int>(std::lround(label * 10)));
    }
    task.Tick(kDense);
    task.WaitUntilSaved(task.Commit(feed.EndStep()));
    return tenths;
  }

  void OnFrame(Time, ConnectionId connection, FrameType type, ByteView payload) override {
    if (type == FrameType::kRequest) return OnRequest(connection, ParseRequest(payload));
    const pb::Control message = ParseControl(payload).value();
    if (message.has_worker_report()) return OnReport(connection, message.worker_report());
    const ShardId shard = message.hello().shard();
    const auto saved = std::span(saved_).first(shard == 0 ? saved_.size() : saved_at_1_);
    SendControl(*loop_, connection, WelcomeAfter(shard, saved, 1, counts_));
  }

  void OnRequest(ConnectionId connection, const Request& request) {
    const ReplyHeader reply{.shard = request.header.shard,
                            .saved_steps = request.step ? request.step->number + 1 : 0,
                            .read = request.read};
    loop_->Send(connection, FrameType::kReply, AsBytes(std::span(&reply, 1)), nullptr);
  }

  void OnReport(ConnectionId connection, const pb::WorkerReport& report) {
    pb::Control message;
    for (const ShardId shard : {0, 1}) Place(*message.mutable_placement(), shard, 0, 1, address_);
    SendControl(*loop_, connection, message);
    *message.mutable_grants() = grants_;
    if (granting_) SendControl(*loop_, connection, message);
    message.mutable_dismiss()->set_job_ended(true);
    if (report.done() || !report.failure().empty()) SendControl(*loop_, connection, message);
    if (!report.damaged().empty()) heard_of_damage_ = true;
  }

  void OnClosed(Time, ConnectionId) override {}
  Time Poll(Time now) override {
    if (now < next_roll_call_) return next_roll_call_;
    pb::Control message;
    message.mutable_roll_call();
    SendControl(*loop_, link_, message);
    return next_roll_call_ = now + 10ms;
  }

  const std::filesystem::path folder_ = ::testing::TempDir() + "feed-" + RandomHex(8);
  pb::JobSpec job_ = WholeJob(TestJob(2));
  pb::Grants grants_;
  std::vector<StepCounts> counts_;
  std::vector<Cursor> saved_;
  size_t saved_at_1_ = 0;
  std::atomic<bool> granting_ = true;
  std::atomic<bool> heard_of_damage_ = false;
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create("secret");
  const std::string address_ = loop_->Listen({}).value();
  ConnectionId link_ = 0;
  Time next_roll_call_;
  std::thread thread_;
};

TEST_F(FeedTest, StepsCrossSplitsAndCountDamagedRecords) {
  Task task = Join();
  Feed feed(task);
  EXPECT_THAT(Step(task, feed, 8), ElementsAre(1, 2, 3, 4, 5, 11, 12));
  EXPECT_EQ(task.position(), (Position{1, 3}));
  EXPECT_THAT(Step(task, feed, 100), ElementsAre(13, 14, 15, 21, 22, 23, 24, 25));
  EXPECT_FALSE(feed.BeginStep(1));
  task.Finish();
  EXPECT_TRUE(heard_of_damage_);
  EXPECT_THROW(task.Commit({}), Superseded);
}

TEST_F(FeedTest, RedoesTheSameRecordsWhateverTheQuota) {
  saved_ = {{{0, 0}, {0, 3}}, {{0, 3}, {1, 0}}, {{1, 0}, {1, 0}}, {{1, 0}, {2, 2}}};
  counts_ = {{3, 0}, {2, 0}, {0, 0}, {7, 1}};
  saved_at_1_ = 1;
  Task task = Join();
  Feed feed(task);
  EXPECT_THAT(Step(task, feed, 1), ElementsAre(4, 5));
  EXPECT_THAT(Step(task, feed, 100), IsEmpty());
  EXPECT_THAT(Step(task, feed, 1), ElementsAre(11, 12, 13, 14, 15, 21, 22));
  EXPECT_THAT(Step(task, feed, 1), ElementsAre(23));
  EXPECT_EQ(task.clock(kDense), 5);
}

TEST_F(FeedTest, ARedoneStepCannotBeCutShort) {
  saved_ = {{{0, 0}, {0, 3}}};
  Task task = Join();
  Feed feed(task);
  Rows rows;
  ASSERT_TRUE(feed.BeginStep(10, 0s));
  ASSERT_TRUE(feed.Read(rows, 1));
  EXPECT_THAT([&] { feed.EndStep(); }, ThrowsMessage<Error>(HasSubstr("read to its end")));
  ASSERT_TRUE(feed.Read(rows, 10));
  EXPECT_THAT(rows.labels, ElementsAre(0.2F, 0.3F));
  EXPECT_EQ(feed.EndStep().rows, 3);
}

TEST_F(FeedTest, ADeadlineEndsAStepButNeverBeforeItsFirstRows) {
  Task task = Join();
  Feed feed(task);
  Rows rows;
  ASSERT_TRUE(feed.BeginStep(100, 0s));
  EXPECT_TRUE(feed.Read(rows, 2));
  EXPECT_FALSE(feed.Read(rows, 2));
  EXPECT_EQ(feed.EndStep().cursor.end, (Position{0, 2}));
}

TEST_F(FeedTest, TicksEmptyStepsUntilItHasAGrant) {
  granting_ = false;
  Task task = Join();
  Feed feed(task);
  for (int step = 0; step < 3; ++step) EXPECT_THAT(Step(task, feed, 2), IsEmpty());
  granting_ = true;
  std::vector<int> first;
  while (first.empty()) first = Step(task, feed, 2);
  EXPECT_THAT(first, ElementsAre(1, 2));
}

TEST_F(FeedTest, TicksEmptyStepsWhileItSeeks) {
  std::promise<void> release;
  httplib::Server slow;
  const std::string text = "u,i,0.1\nu,i,0.2\nu,i,0.3\n";
  slow.Get("/file", [&, released = release.get_future().share()](auto&, auto& response) {
    released.wait();
    response.set_content(text, "text/plain");
  });
  const BlobInfo file{
      absl::StrCat("http://127.0.0.1:", slow.bind_to_any_port("127.0.0.1"), "/file"), text.size()};
  const std::jthread server([&] { slow.set_keep_alive_max_count(1).listen_after_bind(); });
  grants_.set_splits(0, WholeFiles({&file, 1}).SerializeAsString());
  saved_ = {{{0, 0}, {0, 1}}};
  saved_at_1_ = 1;
  Task task = Join();
  Feed feed(task);
  for (int step = 0; step < 3; ++step) EXPECT_THAT(Step(task, feed, 3), IsEmpty());
  EXPECT_EQ(task.clock(kDense), 4);
  release.set_value();
  std::vector<int> first;
  while (first.empty()) first = Step(task, feed, 3);
  EXPECT_THAT(first, ElementsAre(2, 3));
  slow.stop();
}

TEST_F(FeedTest, AMissingFileFailsTheJob) {
  std::filesystem::remove(folder_ / "1.csv");
  Task task = Join();
  Feed feed(task);
  EXPECT_THAT([&] { Step(task, feed, 100); }, ThrowsMessage<Error>(HasSubstr("1.csv")));
  EXPECT_THAT([&] { feed.EndStep(); }, ThrowsMessage<Error>(HasSubstr("earlier read")));
}

TEST_F(FeedTest, APullThatWouldWaitForItsOwnTaskThrows) {
  Task task = Join();
  Pulled pulled = task.Pull({task.Route(kDense, {})}, {.ahead = 2});
  EXPECT_THAT([&] { pulled.Wait(); }, ThrowsMessage<Error>(HasSubstr("commit first")));
  task.Tick(kDense);
  task.Commit({});
  pulled.Wait();
  EXPECT_TRUE(pulled.ready());
}

}  // namespace
}  // namespace nightjar::testing
