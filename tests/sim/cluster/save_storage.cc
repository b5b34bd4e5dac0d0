#include "sim/cluster/save_storage.h"

#include "core/master/state/cluster.h"
#include "core/replica/save_part.h"
#include "core/session/resume.h"
#include "sim/cluster/audited_weights.h"
#include "sim/cluster/finishing.h"

namespace nightjar::sim {
namespace {

constexpr char kSavePointCheck[] = "a save point is exact";

// How often each record has been trained, as far as this column counts it. With spans, that is the
// slow lane, which moves the cursor.
std::map<Key, int64_t> CountTrained(const Scenario& scenario, uint32_t column,
                                    const Weights& weights) {
  std::map<Key, int64_t> counts;
  const pb::JobShape& job = scenario.job;
  const auto count = [&](const RowBatch& rows) {
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const Key key = ShardMap(job).GlobalKey(job.matrices(kRecordMatrix),
                                              scenario.ShardOfColumn(column), rows.keys[i]);
      if (!job.has_spans()) {
        counts[key] = AsSpan<int64_t>(rows.values)[i];
      } else if (key % scenario.columns == column) {
        counts[key / scenario.columns] = AsSpan<LaneCounts>(rows.values)[i].slow;
      }
    }
    return absl::OkStatus();
  };
  NJ_CHECK(weights.ExportRows(Plane::kValues, kRecordMatrix, count).ok());
  return counts;
}

// Adds what a continuation will bring to the shard that has this ledger: the rest of each task's
// grants, and the splits that no task holds.
void AddUntrained(const Scenario& scenario, const pb::MasterState& state, const Ledger& ledger,
                  std::map<Key, int64_t>& counts) {
  const std::vector<std::string>& splits = scenario.plan.splits;
  const auto add = [&](uint64_t split, uint64_t first) {
    const auto records = Unpack<Records>(splits[split % splits.size()]);
    for (Key record = records.begin + first; record < records.end; ++record) {
      counts[record] += IsDamaged(record) ? 0 : 1;
    }
  };
  for (int id = 0; id < state.tasks_size(); ++id) {
    const pb::TaskState& task = state.tasks(id);
    Position end;
    if (std::cmp_less(id, ledger.tasks()) && ledger.steps(id) > 0) {
      end = Unpack<StepSummary>(ledger.Describe(id).recent().rbegin()->summary()).cursor.end;
    }
    for (uint64_t sequence = task.first_sequence(); const uint64_t split : task.splits()) {
      if (sequence >= end.split) add(split, sequence == end.split ? end.record : 0);
      ++sequence;
    }
  }
  for (const uint64_t split : state.returned_splits()) add(split, 0);
  for (uint64_t split = state.next_split(); split < splits.size() * scenario.job.epochs();
       ++split) {
    add(split, 0);
  }
}

std::optional<std::string> FindWrongCount(const Scenario& scenario, const pb::MasterState& state,
                                          uint32_t column, const ReplicaState& part) {
  const pb::JobShape& job = scenario.job;
  const ShardId shard = scenario.ShardOfColumn(column);
  std::map<Key, int64_t> counts = CountTrained(scenario, column, *part.weights);
  AddUntrained(scenario, state, part.ledger, counts);
  for (Key record = 0; record < scenario.records; ++record) {
    const bool is_here =
        job.has_spans() || ShardMap(job).ShardOf(job.matrices(kRecordMatrix), record) == shard;
    if (!is_here || counts[record] == (IsDamaged(record) ? 0 : job.epochs())) continue;
    return absl::StrCat("record ", record, " would reach shard ", shard, " ", counts[record],
                        " times");
  }
  return std::nullopt;
}

}  // namespace

class SaveStorage::Upload : public AppendFile {
 public:
  Upload(SaveStorage& storage, uint32_t number, ShardId shard)
      : storage_(storage), number_(number), shard_(shard) {}

  absl::Status Append(std::span<const ByteView> pieces) override {
    for (const ByteView piece : pieces) bytes_ += piece;
    return storage_.Reach();
  }
  absl::Status Sync() override {
    NJ_RETURN_IF_ERROR(storage_.Reach());
    storage_.files_[number_].parts[shard_] = bytes_;
    // An ordinary part ends with an empty record.
    const ByteView tail = ByteView(bytes_).substr(bytes_.size() - kRecordHeaderBytes);
    const bool is_dealt = !FirstRecord(tail) || !IsIntactRecord(tail);
    if (is_dealt && std::exchange(storage_.spoils_dealt_part_, false))
      storage_.Spoil(storage_.files_[number_], shard_);
    return absl::OkStatus();
  }

 private:
  SaveStorage& storage_;
  const uint32_t number_;
  const ShardId shard_;
  std::string bytes_;
};

absl::Status SaveStorage::Reach() const {
  return world_.now() < away_until_ ? absl::UnavailableError("storage is away") : absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<AppendFile>> SaveStorage::CreatePart(uint32_t number,
                                                                    ShardId shard) {
  NJ_RETURN_IF_ERROR(Reach());
  return std::make_unique<Upload>(*this, number, shard);
}

absl::StatusOr<StoredPart> SaveStorage::OpenPart(uint32_t number, ShardId shard) const {
  if (!files_.contains(number) || !files_.at(number).parts.contains(shard)) {
    return absl::DataLossError("no such file");
  }
  const ByteView bytes = files_.at(number).parts.at(shard);
  const auto read = [bytes](uint64_t begin, uint64_t end,
                            const StoredPart::TakePiece& take) -> absl::Status {
    constexpr uint64_t kPieceBytes = 999;  // So that pieces end anywhere in a record.
    for (; begin < end; begin += kPieceBytes) {
      NJ_RETURN_IF_ERROR(take(bytes.substr(begin, std::min(kPieceBytes, end - begin))));
    }
    return absl::OkStatus();
  };
  return StoredPart{bytes.size(), read};
}

absl::Status SaveStorage::WriteManifest(const pb::SavePointManifest& manifest, Audit& audit) {
  NJ_RETURN_IF_ERROR(Reach());
  Check(manifest, audit);
  files_[manifest.save_point().number()].manifest = manifest;
  return absl::OkStatus();
}

// It uses the parts' weights and the worker's own rule for resuming, and nothing of FindFlawInCut.
void SaveStorage::Check(const pb::SavePointManifest& manifest, Audit& audit) {
  const Scenario scenario = audit.scenario().StartingFrom(&manifest.save_point());
  Audit unprobed(world_, scenario);
  ServerSetup setup{.job = scenario.job,
                    .open_part = std::bind_front(&SaveStorage::OpenPart, this),
                    .create_weights = std::bind_front(CreateAuditedWeights, std::ref(unprobed))};
  const ShardMap map(scenario.job);
  Audit::Heritage heritage{.maker = &audit, .state = manifest.state()};
  std::vector<std::vector<pb::Welcome>> welcomes(manifest.state().tasks_size());
  for (ShardId shard = 0; shard < map.shards(); ++shard) {
    const absl::StatusOr<ReplicaState> part = LoadBase(setup, shard);
    // A later master removes the parts of a paused one, which can never name its save point.
    if (!part.ok()) return;
    std::vector<StepNumber>& steps = heritage.steps.emplace_back(welcomes.size());
    for (TaskIndex task = 0; task < welcomes.size(); ++task) {
      const bool is_known = task < part->ledger.tasks();
      welcomes[task].push_back(is_known ? part->ledger.Describe(task) : pb::Welcome());
      steps[task] = welcomes[task].back().steps();
    }
    for (uint32_t column = shard.value(); column < scenario.columns; column += map.shards()) {
      if (const auto flaw = FindWrongCount(scenario, manifest.state(), column, *part))
        heritage.flaw = *flaw;
    }
  }
  for (const std::vector<pb::Welcome>& of_task : welcomes) {
    const absl::StatusOr<ResumePoint> point = FindResumePoint(scenario.job, of_task);
    if (!point.ok()) heritage.flaw = std::string(point.status().message());
    audit.probes.Hit(Probe::kUnevenSavePoint, point.ok() && !point->redo.empty());
    heritage.has_open_span |= point.ok() && point->span_rows > 0;
  }
  audit.probes.Hit(Probe::kSavePointInSpan, heritage.has_open_span);
  heritages_[manifest.save_point().SerializeAsString()] = std::move(heritage);
}

void SaveStorage::CheckNamed(const pb::MasterState& stored, Audit& audit) {
  if (!audit.history_holds()) return;
  for (const pb::SavePoint& named : stored.summary().save_points()) {
    last_named_.insert(named.number());
    if (last_named_.size() > 2) last_named_.erase(last_named_.begin());
    const Audit::Heritage* heritage = HeritageOf(named);
    audit.Require(heritage != nullptr, kSavePointCheck, named.number(), " has no sound parts");
    if (heritage == nullptr) return;
    audit.Require(heritage->flaw.empty() || !heritage->maker->history_holds(), kSavePointCheck,
                  "in ", named.number(), ", ", heritage->flaw);
    audit.Require(IsDamaged(named.number()) || !absl::IsDataLoss(Find(named)),
                  "a save point is kept", named.number(), " is named, and has been removed");
  }
  for (const uint32_t number : last_named_) audit.probes.SeeNamedSavePoint(number);
  audit.probes.Hit(Probe::kSavePointMade, !stored.summary().save_points().empty());
  audit.probes.Hit(Probe::kCutDropped, !stored.summary().save_point_failure().empty());
}

absl::StatusOr<pb::SavePointManifest> SaveStorage::ReadManifest(
    const pb::SavePoint& save_point) const {
  NJ_RETURN_IF_ERROR(Reach());
  const auto files = files_.find(save_point.number());
  if (files == files_.end() || !files->second.manifest) return absl::DataLossError("no such file");
  if (files->second.manifest->save_point().SerializeAsString() != save_point.SerializeAsString()) {
    return absl::DataLossError("it is another's");
  }
  return *files->second.manifest;
}

absl::Status SaveStorage::Find(const pb::SavePoint& save_point) const {
  NJ_ASSIGN_OR_RETURN(const pb::SavePointManifest manifest, ReadManifest(save_point));
  const size_t parts = files_.at(save_point.number()).parts.size();
  return std::cmp_equal(parts, manifest.state().shards_size())
             ? absl::OkStatus()
             : absl::DataLossError("no such part");
}

void SaveStorage::Remove(const SavePointSweep& sweep) {
  if (!Reach().ok()) return;
  std::erase_if(files_, [&](const auto& entry) { return sweep.Removes(entry.first); });
}

void SaveStorage::Damage(uint32_t number) {
  Files& files = files_[number];
  if (files.parts.empty() || !damaged_.insert(number).second) return;
  world_.Trace("== save point ", number, " is damaged");
  Random& random = world_.random();
  if (random.OneIn(6)) return files.manifest.reset();
  Spoil(files, std::next(files.parts.begin(), random.Below(files.parts.size()))->first);
}

void SaveStorage::Spoil(Files& files, ShardId shard) {
  Random& random = world_.random();
  std::string& bytes = files.parts.at(shard);
  const auto& [other, its_bytes] =
      files.parts.begin()->first == shard ? *files.parts.rbegin() : *files.parts.begin();
  const uint64_t kind = random.Below(5);
  if (kind == 0) {
    files.parts.erase(shard);
  } else if (kind == 1) {
    bytes.resize(random.Below(bytes.size()));
  } else if (kind == 2 && other != shard) {
    bytes = its_bytes;
  } else {
    bytes[random.Below(bytes.size())] ^= 1;
  }
}

const Audit::Heritage* SaveStorage::HeritageOf(const pb::SavePoint& save_point) const {
  const auto found = heritages_.find(save_point.SerializeAsString());
  return found == heritages_.end() ? nullptr : &found->second;
}

}  // namespace nightjar::sim
