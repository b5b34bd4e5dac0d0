// Edits a copy's checkpoints and log, and recovers from them. An edit to a record gets a new
// checksum; it may be refused, but must crash nothing. Damage that checksums can see must leave
// exactly the state after some entry. Either way, a second recovery finds the same state and no
// damage.
#include "core/replica/changes.h"
#include "core/replica/checkpoint_loader.h"
#include "core/table/testing.h"
#include "edits.h"
#include "sim/world/disk.h"

namespace nightjar {
namespace {

constexpr LogIndex kEntries = 11;
constexpr LogIndex kSnapshotIndex = 4;
constexpr DeltaSpan kDelta{kSnapshotIndex, 6};

pb::JobShape MakeJob() {
  pb::JobShape job = MixedJob(1, 24);
  job.set_window_rows(3);
  return job;
}

const ServerSetup& Setup() {
  static const ServerSetup setup{.job = MakeJob(), .initial_weights = [](ShardId shard) {
                                   return Weights::Create(Setup().job, shard);
                                 }};
  return setup;
}

struct Files {
  absl::StatusOr<RecoveredState> Recover() {
    LoadProgress progress;
    return RecoverState(Setup(), 0, checkpoints, log, progress);
  }

  sim::World world{1, {.disk_block_bytes = 64}};
  sim::SimDisk media{world};
  std::unique_ptr<Disk> disk = media.Open();
  CheckpointFiles checkpoints{*disk, {"job", 0}};
  LogFiles log{*disk, {"job", 0}, 2000};
};

std::vector<std::string> CheckpointRecords(ReplicaState& state, const CheckpointName& name) {
  std::vector<std::string> records{std::string(state.HeadRecord(name).view())};
  name ? state.weights->BeginDelta(state.generations.Covering(name->from)->generation)
       : state.weights->BeginSnapshot();
  state.StartGeneration();
  while (const auto chunk = state.weights->NextSnapshotChunk()) {
    if (!chunk->empty()) records.emplace_back(MakeRecord(chunk->view()).view());
  }
  records.emplace_back(MakeRecord({}).view());
  return records;
}

SharedBytes MakeEntry(LogIndex index, std::mt19937_64& random) {
  const auto task = static_cast<TaskIndex>((index - 1) % Setup().job.workers());
  const StepNumber number = (index - 1) / Setup().job.workers();
  const TestStep drawn = RandomStep(Setup().job, 0, 2, random);
  Step step{{task, 1, number, number}, {drawn.sections().begin(), drawn.sections().end()}};
  step.header.summary.rows = 1;
  for (Section& section : step.sections) section.clock = number;
  const std::array<uint32_t, 2> rows{1, 5};
  const std::array<uint16_t, 2> gradients{0x3f80, 0xbe00};
  PushMerger sums(Setup().job);
  NJ_CHECK(sums.Take({{.count = 2, .matrix = 6, .encoding = Encoding::kBfloat16},
                      AsBytes<uint32_t>(rows),
                      AsBytes<uint16_t>(gradients)}));
  Bytes entry = StartEntry();
  AddChange(entry, TaskFence{task, 1});
  AddChange(entry, sums);
  AddChange(entry, step);
  return SealEntry(std::move(entry), {1 + index / 3, index, index - 1});
}

// Plays the whole log, and describes the result.
absl::StatusOr<std::string> Digest(ReplicaState& state) {
  NJ_RETURN_IF_ERROR(state.LedgerAtTip(Setup().job).status());
  NJ_RETURN_IF_ERROR(state.ApplyThrough(Setup().job, state.last()));
  std::string digest(CheckpointRecords(state, kTheSnapshot).front());
  NJ_RETURN_IF_ERROR(state.weights->Export(Plane::kValues, [&](const RowBatch& rows) {
    digest.append(AsBytes(rows.keys)).append(rows.values);
    return absl::OkStatus();
  }));
  return digest;
}

struct History {
  History() {
    Files files;
    ReplicaState state = files.Recover().value().state.value();
    std::mt19937_64 random(1);
    digests.push_back(Digest(state).value());
    for (LogIndex index = 1; index <= kEntries; ++index) {
      const SharedBytes entry = MakeEntry(index, random);
      NJ_CHECK(files.log.Append({&entry, 1}).ok());
      state.Append(entry);
      digests.push_back(Digest(state).value());
      if (index != kSnapshotIndex && index != kDelta.through) continue;
      const CheckpointName name = index == kSnapshotIndex ? kTheSnapshot : kDelta;
      NJ_CHECK(files.checkpoints.Begin().ok());
      for (const auto& record : CheckpointRecords(state, name)) {
        NJ_CHECK(files.checkpoints.Write(record).ok());
      }
      NJ_CHECK(files.checkpoints.Finish(name).ok());
    }
    image = files.media.Image();
  }

  sim::DiskImage image;
  std::vector<std::string> digests;  // After each entry.
};

void EditRecord(const Edit& edit, bool checkpoint, std::string& file) {
  std::vector<std::string> payloads;
  for (ByteReader reader(file); const auto header = reader.Take<std::array<uint64_t, 2>>();) {
    payloads.emplace_back(reader.TakePadded((*header)[1]).value_or(""));
  }
  if (payloads.empty()) return;
  const size_t nth = edit.nth % payloads.size();
  pb::SnapshotHead head;
  if (edit.how >= 250) {
    std::swap(payloads[nth], payloads[edit.where % payloads.size()]);
  } else if (checkpoint && nth == 1 && head.ParseFromString(payloads[nth])) {
    EditMessage(edit, head);
    payloads[nth] = head.SerializeAsString();
  } else {
    EditBytes(edit, payloads[nth]);
  }
  file.clear();
  for (const std::string& payload : payloads) file.append(MakeRecord(payload).view());
}

void Run(const std::vector<Edit>& edits) {
  static const History history;
  sim::DiskImage image = history.image;
  bool forged = false;
  for (const Edit& edit : edits) {
    auto& [name, file] = *std::next(image.begin(), edit.kind % image.size());
    forged |= edit.kind < 192;
    edit.kind < 192 ? EditRecord(edit, !name.starts_with("shard-0.log-"), file)
                    : EditBytes(edit, file);
  }
  Files files;
  files.media.Restore(image);
  auto first = files.Recover();
  const auto digest = first.ok() ? Digest(*first->state) : first.status();
  NJ_CHECK(forged || (digest.ok() && *digest == history.digests.at(first->state->last())));
  if (!digest.ok()) return;
  RecoveredState second = files.Recover().value();
  NJ_CHECK(second.damage.empty() && Digest(*second.state) == digest);
  for (LogIndex next = second.state->checkpoint_index + 1; next <= second.state->last();) {
    next += files.log.Open(next, SIZE_MAX).value().Read(SIZE_MAX).value().size();
  }
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nightjar;
  Run(ReadEdits(ByteReader({reinterpret_cast<const char*>(data), size})));
  return 0;
}
