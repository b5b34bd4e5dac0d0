// Edits frames on their way to the real master, servers and sessions of a simulated job,
// with or without other faults. Peers are trusted, so a lie may spoil the job. It must not crash or
// hang a process. The first eight bytes choose the job. FRAMES_FUZZER_TRACE=1 prints the run.
#include <spdlog/spdlog.h>

#include <iostream>

#include "core/replica/context.h"
#include "core/storage/record.h"
#include "edits.h"
#include "sim/cluster/faults.h"

namespace nightjar::sim {
namespace {

constexpr uint32_t kKinds = 24;

class Editor {
 public:
  explicit Editor(std::vector<Edit> edits) : edits_(std::move(edits)) {}

  void operator()(const Process& receiver, FrameType type, Bytes& payload) {
    if (receiver.name().starts_with("agent")) return;  // Only a stand-in.
    std::optional<pb::Control> message;
    if (type == FrameType::kControl) message = ParseControl(payload.view());
    const uint32_t kind = (message ? static_cast<uint32_t>(message->message_case())
                                   : kKinds + 1 - static_cast<uint32_t>(type)) %
                          kKinds;
    const uint8_t nth = seen_[kind]++;
    for (const Edit& edit : edits_) {
      // Most edits fall on the first few frames, as some kinds have no more.
      if (edit.kind % kKinds != kind || (edit.nth >> edit.kind / kKinds % 6) != nth) continue;
      std::string bytes(payload.view());
      if (message && edit.how < 240) {
        EditMessage(edit, *message);
        bytes = message->SerializeAsString();
      } else if (type == FrameType::kEntry && edit.how < 240) {
        EditEntry(edit, bytes);
      } else {
        EditBytes(edit, bytes);
      }
      payload = Bytes(bytes);
    }
  }

 private:
  static void EditEntry(const Edit& edit, std::string& frame) {
    constexpr size_t kStart = sizeof(EntryFrameHeader);
    if (frame.size() < kStart + kRecordHeaderBytes) return;
    std::string body = frame.substr(kStart + kRecordHeaderBytes);
    EditBytes(edit, body);
    frame.replace(kStart, std::string::npos, MakeRecord(body).view());
  }

  std::vector<Edit> edits_;
  std::array<uint8_t, kKinds> seen_{};
};

void Run(uint64_t seed, std::vector<Edit> edits) {
  const Weather weather = seed % 2 == 0 ? Weather::kCalm : Weather::kStorm;
  Overrides shape{.workers = 2, .servers = 3, .matrices = 3, .steps = 8, .weather = weather};
  Scenario scenario(seed, shape);
  scenario.step_time = 20ms;
  scenario.world.tamper = Editor(std::move(edits));
  const bool trace = std::getenv("FRAMES_FUZZER_TRACE") != nullptr;
  scenario.world.trace = trace ? &std::cout : nullptr;
  scenario.world.trace_frames = trace;
  spdlog::set_level(trace ? spdlog::level::info : spdlog::level::off);

  Stage stage(seed, scenario);
  stage.audit.ForgetHistory();
  std::deque<Machine> machines;
  Masters masters(stage, machines);
  masters.Submit();
  for (MachineId id = 0; id < scenario.server_machines + scenario.worker_machines; ++id) {
    machines.emplace_back(stage, id).Boot();
  }
  const Faults faults(stage, machines, masters);
  stage.world.RunUntil([&] { return HasEnded(masters.last_answer().state()); }, 5s);
  stage.world.EndAllProcesses();
}

}  // namespace
}  // namespace nightjar::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const google::protobuf::LogSilencer silencer;
  nightjar::ByteReader reader({reinterpret_cast<const char*>(data), size});
  if (const auto seed = reader.Take<uint64_t>()) nightjar::sim::Run(*seed, ReadEdits(reader));
  return 0;
}
