#include "learn/client/worker.h"

#include <ctime>
#include <random>

#include "data/input/parquet/arrow_client.h"
#include "io/net/listener.h"
#include "io/os/logins.h"
#include "io/os/processor_time.h"
#include "job/carried.h"

namespace nightjar {
namespace {

constexpr Duration kInterruptInterval = 100ms;
// The gaps between the empty steps of a task that has nothing to read.
constexpr Duration kIdleGap = 20ms;
constexpr Duration kIdleGapWhileOthersWait = 1ms;

// A worker is not idle while it waits for its Parquet reader to decode a page.
Duration ComputedByOtherThreads() {
  return ProcessorTime(CLOCK_PROCESS_CPUTIME_ID) - ProcessorTime(CLOCK_THREAD_CPUTIME_ID) +
         ParquetReaderProcessorTime();
}

// Opening a split counts as a wait for input, but decoding its first pages may honestly take long.
StorageProgress StorageProgressOfWorker() {
  StorageProgress progress = CurrentStorageProgress();
  if (AwaitsParquetReader()) progress.awaits_input = false;
  return progress;
}

SessionSetup SetupOf(const pb::Assignment& assignment, ProgramDigests program,
                     Duration preparation) {
  const pb::Launch& launch = assignment.launch();
  return {launch.job(),
          launch.process().id(),
          launch.process().attempt(),
          std::random_device()(),
          StorageProgressOfWorker,
          ComputedByOtherThreads,
          std::move(program),
          AdvertisedHost(assignment.listen()),
          preparation};
}

Time Now() { return std::chrono::steady_clock::now(); }

}  // namespace

Worker::Worker(std::unique_ptr<AgentChannel> agent, std::function<void()> while_waiting,
               ProgramDigests program, Duration preparation)
    : agent_(std::move(agent)),
      job_(JobOf(agent_->assignment().launch())),
      setup_(SetupOf(agent_->assignment(), std::move(program), preparation)),
      while_waiting_(std::move(while_waiting)),
      loop_(EventLoop::Create(agent_->assignment().secret())),
      session_(Session::Create(setup_, *loop_)) {
  session_->SetAgent(loop_->Adopt(agent_->TakeLink()));
  thread_ = std::thread([this] { loop_->Drive(*this); });
}

Worker::~Worker() {
  agent_.reset();
  loop_->Stop();
  thread_.join();
}

void Worker::OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) {
  Use([&](Session& session) { session.OnFrame(now, connection, type, payload); });
}

void Worker::OnClosed(Time now, ConnectionId connection) {
  Use([&](Session& session) { session.OnClosed(now, connection); });
}

// Testing the condition here wakes the caller once for a read, rather than once for each reply.
Time Worker::Poll(Time now) {
  std::unique_lock lock(mutex_);
  const Time next = session_->Poll(now);
  const bool wake = std::ranges::any_of(awaited_, [this](const Condition* condition) {
    return session_->end() || (*condition)(*session_);
  });
  lock.unlock();
  if (wake) changed_.notify_all();
  return next;
}

void Worker::Flush() {
  loop_->Post([] {});
}

bool Worker::Await(const Condition& condition, Time deadline) {
  while (true) {
    std::unique_lock lock(mutex_);
    // A failure is thrown only once the master has heard it: this process may be its only witness.
    const auto holds = [&] { return session_->failure().empty() && condition(*session_); };
    if (holds()) return true;
    awaited_.push_back(&condition);
    changed_.wait_until(lock, std::min(deadline, Now() + kInterruptInterval),
                        [&] { return session_->end() || holds(); });
    std::erase(awaited_, &condition);
    if (holds()) return true;
    if (session_->end() && !session_->failure().empty()) throw Error(session_->failure());
    if (session_->end()) throw Superseded(session_->end()->reason);
    lock.unlock();
    if (while_waiting_) while_waiting_();
    if (Now() >= deadline) return false;
  }
}

void Worker::Fail(const std::string& message) {
  Use([&](Session& session) { session.Fail(HidePasswords(message)); });
  Flush();
  Await([](const Session&) { return false; });
  throw Error(message);
}

void Worker::FailAttempt(const std::string& message) {
  Use([&](Session& session) { session.FailAttempt(HidePasswords(message)); });
  Fail(message);
}

Grant::State Worker::PeekGrant(uint64_t sequence, pb::Split& split) {
  return Use([&](Session& session) {
    if (session.BeyondLastSplit(sequence)) return Grant::State::kNoMore;
    const std::string* granted = session.Granted(sequence);
    if (granted == nullptr) return Grant::State::kPending;
    split = Carried<pb::Split>(*granted);
    return Grant::State::kGranted;
  });
}

Grant::State Worker::AwaitGrant(uint64_t sequence, pb::Split& split) {
  Use([sequence](Session& session) { session.SetReadingSplit(sequence); });
  Idle([sequence](const Session& session) { return session.Decided(sequence); });
  return PeekGrant(sequence, split);
}

// An idle task must tick, or it would stall the others. It must not tick faster than they do
// either, or its first real read would wait for them to catch up. An empty read sets that pace.
void Worker::Idle(const Condition& has_work) {
  const bool idle = Use([&](Session& session) {
    if (has_work(session)) return false;
    StartPacingRead(session);
    return true;
  });
  Flush();
  if (!idle) return;
  const auto paced = [this](const Session& session) {
    return !pacing_read_ || session.Answered(*pacing_read_);
  };
  Await([&](const Session& session) { return has_work(session) || paced(session); });
  const bool others_wait = Use([&](Session& session) {
    return pacing_read_ && paced(session) &&
           session.TakeRead(*std::exchange(pacing_read_, {})).parked_reads() > 0;
  });
  Await(has_work, Now() + (others_wait ? kIdleGapWhileOthersWait : kIdleGap));
}

void Worker::StartPacingRead(Session& session) {
  // An older one may be parked for good, on a matrix that this task turns out not to read.
  const size_t pulled = session.matrices_pulled();
  if (std::exchange(paced_matrices_, pulled) != pulled && pacing_read_) {
    session.AbandonRead(*std::exchange(pacing_read_, {}));
  }
  if (pacing_read_) return;
  if (const auto read = session.StartEmptyRead(/*turn=*/false); read.ok()) pacing_read_ = *read;
  session.SendReads();
}

}  // namespace nightjar
