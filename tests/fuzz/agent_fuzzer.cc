// Plays a master, and an agent's children, against the agent's real session. No process is started
// or signalled: the link replaces fork and kill. Children send an agent nothing but their exit
// status and their log. The input is a list of events, each with one edit to the next frame.
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "cli/roles/children.h"
#include "cluster/agent/job_session.h"
#include "core/protocol/control.h"
#include "edits.h"

namespace nightjar {
namespace {

constexpr char kJob[] = "0123456789abcdef012";
constexpr pid_t kFirstPid = 1 << 23;  // Beyond any that Linux gives out.

struct FakeChild {
  bool killed = false;
  bool reaped = false;
  std::optional<pb::ProcessId> process;  // Known once it has been reported.
};

std::vector<FakeChild> children;

struct Event {
  uint8_t what;
  uint8_t who;
  uint16_t status;
  Edit edit;
};

// Checks every report, as the master would rely on it.
class FakeMaster : public EventLoop {
 public:
  ConnectionId connection() const { return connection_; }
  uint64_t incarnation() const { return incarnation_; }

  ConnectionId Connect(const std::string&) override { return ++connection_; }
  void Send(ConnectionId, FrameType, ByteView head, SharedBytes) override {
    const std::optional<pb::Control> message = ParseControl(head);
    NJ_CHECK(message.has_value());
    incarnation_ = message->agent_report().incarnation();
    for (const pb::ProcessReport& report : message->agent_report().processes()) Check(report);
  }

  void Close(ConnectionId) override {}
  void SetReading(ConnectionId, bool) override {}
  size_t UnsentBytes(ConnectionId) const override { return 0; }
  void Run(uint32_t, std::function<void()>, std::function<void()>) override {}
  absl::StatusOr<std::string> Listen(const pb::ListenSpec&) override { return ""; }
  ConnectionId Adopt(Descriptor) override { return ++link_; }
  void Drive(Node&, const std::function<bool()>&) override {}
  void RunOnce(Node&, Time) override {}
  void Post(std::function<void()>) override {}
  void Stop() override {}
  void Watch(int, std::function<void()>) override {}
  void Unwatch(int) override {}
  const absl::Status& close_cause() const override { return close_cause_; }
  void StopBackground() override {}

 private:
  // A child is one attempt, an attempt is one child, and a server's folder has one user.
  static void Check(const pb::ProcessReport& report) {
    const pb::ProcessId& id = report.process();
    NJ_CHECK(id.role() == pb::ProcessId::WORKER || id.role() == pb::ProcessId::SERVER);
    if (report.pid() == 0) return;
    FakeChild& child = children.at(report.pid() - kFirstPid);
    NJ_CHECK(child.reaped == (report.state() == pb::ProcessReport::EXITED));
    if (!child.process) child.process = id;
    for (const FakeChild& other : children) {
      const bool same_task =
          other.process && other.process->role() == id.role() && other.process->id() == id.id();
      NJ_CHECK((same_task && other.process->attempt() == id.attempt()) == (&other == &child));
      const bool rivals = same_task && &other != &child && id.role() == pb::ProcessId::SERVER;
      NJ_CHECK(!rivals || child.reaped || other.reaped);
    }
  }

  ConnectionId connection_ = 0;
  ConnectionId link_ = UINT32_MAX;
  uint64_t incarnation_ = 0;
  absl::Status close_cause_;
};

class AgentRun {
 public:
  AgentRun(const std::filesystem::path& folder, uint8_t shape) : disk_(StateFolder(folder)) {
    pb::AgentReport machine;
    machine.set_runs_workers(shape % 8 != 1);
    machine.set_runs_servers(shape % 8 != 2);
    current_.set_job(kJob);
    current_.set_custom_worker((shape & 8) != 0);
    ChildSetup setup{.folder = StateFolder(folder), .worker_spares = shape / 32U % 4};
    setup.notes = &notes_;
    setup.disk = &disk_;
    setup.server_spares = shape / 128;
    if ((shape & 16) != 0) setup.program = {"/proc/self/exe"};
    machine.set_incarnation(shape);
    children_.emplace(master_, setup, current_);
    session_.emplace(now_, master_, *children_, machine, current_);
    session_->Attach(now_, master_.Connect(""));
    session_->Poll(now_);
  }

  // `rest` is the input after this event, for those that need some bytes.
  void Play(const Event& event, ByteView rest) {
    const bool ended = session_->ended();
    const size_t started = children.size();
    switch (event.what % 16) {
      case 0:
        Deliver(static_cast<FrameType>(event.status % 4), rest.substr(0, event.who));
        break;
      case 1:
        session_->Attach(now_, 0);
        break;
      case 2:
        session_->Attach(now_, master_.Connect(""));
        break;
      case 3:
        session_->Drain(now_ + 20s);
        break;
      case 4:
      case 5:
      case 6:
        if (started > 0) ChangeChild(event, rest.substr(0, event.edit.where % 4096));
        break;
      default:
        Order(event);
    }
    if (event.what < 192) {
      session_->Poll(now_ += event.what / 16 * 200ms);
      children_->StartSpares(now_);
    }
    NJ_CHECK(!ended || children.size() == started);
  }

 private:
  void Deliver(FrameType type, ByteView payload) {
    session_->OnFrame(now_, master_.connection(), type, Bytes(payload).view());
  }

  void Order(const Event& event) {
    pb::ProcessId process;
    process.set_role(event.who % 2 == 0 ? pb::ProcessId::WORKER : pb::ProcessId::SERVER);
    process.set_id(event.who / 2 % 8);
    process.set_attempt(event.who / 16);
    pb::Control message;
    if (event.what % 16 == 7) {
      message.mutable_dismiss()->set_job_ended(event.who == 0);
    } else if (event.what % 16 < 10) {
      *message.mutable_stop()->mutable_process() = process;
    } else {
      *message.mutable_launch()->mutable_process() = process;
      message.mutable_launch()->mutable_job()->set_id(kJob);
      message.mutable_launch()->set_incarnation(master_.incarnation());
    }
    if (event.status % 4 == 1) EditMessage(event.edit, message);
    std::string bytes = message.SerializeAsString();
    if (event.status % 4 == 2) EditBytes(event.edit, bytes);
    Deliver(FrameType::kControl, bytes);
  }

  void ChangeChild(const Event& event, ByteView last_words) {
    const size_t index = event.who % children.size();
    FakeChild& child = children[index];
    if (child.reaped) return;
    if (child.process) std::ofstream(children_->LogOf(*child.process)) << last_words;
    child.reaped = WIFEXITED(event.status) || WIFSIGNALED(event.status);
    const auto change =
        children_->OnWaitStatus(kFirstPid + static_cast<pid_t>(index), event.status);
    if (change) session_->processes().OnProcess(now_, *change);
  }

  FakeMaster master_;
  pb::CurrentJob current_;
  Descriptor notes_;
  DiskWatch disk_;
  std::optional<Children> children_;
  std::optional<JobSession> session_;
  Time now_ = Time::clock::now();
};

void PlayAll(ByteView input) {
  std::string folder = std::filesystem::temp_directory_path() / "nightjar-fuzz-XXXXXX";
  NJ_CHECK(mkdtemp(folder.data()) != nullptr);
  children.clear();
  {
    AgentRun run(folder, input[0]);
    for (input.remove_prefix(1); const auto event = ByteReader(input).Take<Event>();) {
      input.remove_prefix(sizeof(Event));
      run.Play(*event, input);
    }
  }
  for (const FakeChild& child : children) NJ_CHECK(child.killed || child.reaped);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace nightjar

// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming): the linker chooses these names.
extern "C" pid_t __wrap_fork() {
  nightjar::children.emplace_back();
  return nightjar::kFirstPid + static_cast<pid_t>(nightjar::children.size()) - 1;
}

// Anything but the group of one of its own children is out of range.
extern "C" int __wrap_kill(pid_t pid, int /*signal*/) {
  nightjar::children.at(-pid - nightjar::kFirstPid).killed = true;
  return 0;
}
// NOLINTEND(*-reserved-identifier,*-identifier-naming)

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const google::protobuf::LogSilencer silencer;
  spdlog::set_level(spdlog::level::off);
  if (size > 0) nightjar::PlayAll({reinterpret_cast<const char*>(data), size});
  return 0;
}
