// A simulated folder that outlives the processes that mount it, and the ways in which it fails.
#pragma once

#include <map>
#include <optional>

#include "core/protocol/ports.h"
#include "sim/world/world.h"

namespace nightjar::sim {

using DiskImage = std::map<std::string, std::string>;

class SimDisk {
 public:
  explicit SimDisk(World& world) : world_(world) {}

  // A view whose calls fail once `alive` is false. Process::Mount is the usual way to get one.
  std::unique_ptr<Disk> Open(std::function<bool()> alive = [] { return true; });

  // Unsynced bytes are kept, cut short or garbled, and some unsynced name changes are undone.
  void LosePower();
  // Calls `crash` just before the nth change from now. It should end the process.
  void CrashBefore(uint32_t nth, std::function<void()> crash);
  // While full, an append writes part of its bytes and fails.
  void SetFull(bool full) { full_ = full; }
  // The next file sync fails. As on Linux, its bytes then look written but may never be.
  void FailNextSync(bool fail = true) { fail_next_sync_ = fail; }
  // Changes one stored byte, if there is one.
  void FlipAByte();
  // Reads that touch one stored byte fail, until the file is cut before it or Heal is called.
  void MakeAByteUnreadable();
  void MakeUnreadable(const std::string& name, size_t offset) {
    names_.at(name)->unreadable = offset;
  }
  void Heal();

  // What is there now. Restore an earlier image for an old disk, or {} for an empty one.
  DiskImage Image() const;
  void Restore(const DiskImage& image);
  size_t UsedBytes() const;

 private:
  class View;
  struct File {
    std::string bytes;
    size_t synced = 0;                  // `bytes` is safe up to here,
    std::optional<std::string> uncut;   // unless this, from before an unsynced cut, comes back.
    std::vector<size_t> never_written;  // Offsets that a failed sync left out.
    std::optional<size_t> unreadable;
  };
  using Names = std::map<std::string, std::shared_ptr<File>>;

  void Damage(File& file);
  // A null file if nothing is stored.
  std::pair<File*, size_t> PickAByte();

  World& world_;
  Names names_;
  Names synced_names_;
  std::vector<Names> unsynced_changes_;  // Each is atomic. A null file removes its name.
  uint32_t changes_to_crash_ = 0;
  std::function<void()> crash_;
  bool full_ = false;
  bool fail_next_sync_ = false;
};

}  // namespace nightjar::sim
