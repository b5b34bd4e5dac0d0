// The --out of a simulated chain of jobs, as far as it holds save points. It checks every save
// point as its manifest is written, and fails the run if the store then names one that has a flaw.
#pragma once

#include <map>

#include "core/replica/server.h"
#include "sim/cluster/audit.h"

namespace nightjar::sim {

class SaveStorage {
 public:
  explicit SaveStorage(World& world) : world_(world) {}

  // As in ServerSetup.
  absl::StatusOr<std::unique_ptr<AppendFile>> CreatePart(uint32_t number, ShardId shard);
  absl::StatusOr<StoredPart> OpenPart(uint32_t number, ShardId shard) const;

  // `audit` is that of the job that has made the save point.
  absl::Status WriteManifest(const pb::SavePointManifest& manifest, Audit& audit);
  absl::StatusOr<pb::SavePointManifest> ReadManifest(const pb::SavePoint& save_point) const;
  absl::Status Find(const pb::SavePoint& save_point) const;
  void Remove(const SavePointSweep& sweep);
  // The save points that this state names must be exact, and still there.
  void CheckNamed(const pb::MasterState& stored, Audit& audit);
  // The two highest numbers that the store has ever named.
  const std::set<uint32_t>& last_named() const { return last_named_; }

  // Makes every call fail for a while, but for reading a part, which would wait.
  void GoAway(Duration span) { away_until_ = world_.now() + span; }
  // Spoils or removes one of the save point's files.
  void Damage(uint32_t number);
  // The next part of a resize is spoilt or lost on its way, and its maker is told of no error.
  void SpoilNextDealtPart() { spoils_dealt_part_ = true; }
  bool IsDamaged(uint32_t number) const { return damaged_.contains(number); }

  // What a continuation's audit begins with. Null unless the manifest was written.
  const Audit::Heritage* HeritageOf(const pb::SavePoint& save_point) const;

 private:
  class Upload;
  struct Files {
    std::map<ShardId, std::string> parts;
    std::optional<pb::SavePointManifest> manifest;
  };

  absl::Status Reach() const;
  void Spoil(Files& files, ShardId shard);
  void Check(const pb::SavePointManifest& manifest, Audit& audit);

  World& world_;
  Time away_until_;
  bool spoils_dealt_part_ = false;
  std::map<uint32_t, Files> files_;
  std::set<uint32_t> damaged_;
  std::set<uint32_t> last_named_;
  std::map<std::string, Audit::Heritage> heritages_;  // By the serialized SavePoint.
};

}  // namespace nightjar::sim
