// Saves a job before a notice takes all replicas of one of its shards.
//
// If no copy to another machine is sure to be done in time, the workers pause shortly before the
// notice ends, and Cuts makes an ordinary save point. The pause lasts until the shard has a replica
// that stays, or its machines have gone. So a continuation lacks no step, and if the machines only
// restart, the job goes on from their disks.
//
// Only a master can move servers or make a save point. So the job also pauses and saves before a
// notice takes the last machine that can run one. See journal/notices.md.
#pragma once

#include "core/master/safety/resizer.h"

namespace nightjar {

class LastCut {
 public:
  LastCut(StateEditor& state, const Resizer& resizer);

  // Pauses the workers, or lets them go on.
  void Review();
  // Some shard is about to go, so a save point comes before any other use of the time.
  bool is_wanted() const { return need_ != Need::kNothing; }
  // A suspension would spoil a save point that is needed, and that may yet be made in good time.
  bool NeedsTime() const;
  // A cut should begin now.
  bool IsDue() const;
  // Every cut counts, whatever it was begun for.
  void OnCutOrdered();
  void OnCutSaved();
  // The cut under way began before the pause, and lacks steps. There is time to begin again.
  bool ShouldStartOver() const;

 private:
  enum class Need : uint8_t {
    kNothing,
    kSavePoint,  // The notice is long, but the machines may go sooner than their agents were told.
    kPause,
  };
  // Of a shard whose replicas all have notice. It lasts even if their machines fall silent.
  struct Risk {
    Moment since;
    Moment ends;
    Need need = Need::kNothing;
  };
  // When a cut was ordered, and the steps that it is certain to hold.
  struct Contents {
    Moment ordered{};
    uint64_t steps = 0;
  };

  Duration EarliestPause() const;
  bool IsUnmet() const;
  Need ReviewShard(ShardId shard);
  bool MastersAreAboutToGo() const;
  Need Judge(ShardId shard, Duration left) const;

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  const Resizer& resizer_;
  std::map<ShardId, Risk> risks_;
  Need need_ = Need::kNothing;  // The greatest of any shard.
  Moment need_since_{};
  Contents ordered_;
  Contents saved_;
  Duration took_{};  // The last save point that was made outside a pause.
};

}  // namespace nightjar
