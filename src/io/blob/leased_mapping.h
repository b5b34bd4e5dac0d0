// A local file in memory that all processes share, and whose bytes stay as they were whatever
// happens to the file. journal/mapped-models.md has the options that lost.
//
// Removing or renaming over a file leaves a mapping alone, but writing into it does not. So the
// mapping holds a read lease, under which the kernel makes a writer wait. A thread looks at the
// leases, replaces the mapping of a wanted file by a private copy, and then lets the writer go on.
// The pages are also locked in memory, since the kernel would read a reclaimed one from the disk
// again, with no checksum.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <memory>

#include "base/time.h"
#include "io/blob/blob.h"
#include "io/blob/descriptor_mark.h"

namespace nightjar {

class OpenFile;

// How long the kernel makes a writer wait for a lease's holder.
Duration LeaseBreakTime();

// Thread-safe.
class LeasedMapping {
 public:
  // The error says why the file must be read instead.
  static absl::StatusOr<std::unique_ptr<LeasedMapping>> Open(
      const BlobInfo& blob, Duration break_time = LeaseBreakTime());
  LeasedMapping(const LeasedMapping&) = delete;
  LeasedMapping& operator=(const LeasedMapping&) = delete;
  ~LeasedMapping();

  const char* data() const { return data_; }

  // Whether all that was read from data() so far is right. It fails for good if a writer came while
  // this process stood still for the whole break time, or had no memory for the copy.
  absl::Status CheckIntact() const;
  // A quick test that spares CheckIntact for every mapping of this process.
  static bool AllAreIntact();
  // Fails unless the path has named data()'s bytes so far, so that checks of the file hold for
  // them.
  absl::Status CheckMatchesItsPath() const;

  // A child shares its parent's leases, and a writer waits for both. Without a thread, a child
  // looks at them only in CheckIntact.
  static void BeforeFork();
  static void AfterForkInParent();
  static void AfterForkInChild(bool may_start_thread);

 private:
  class Watcher;

  LeasedMapping(OpenFile file, const struct stat& status, char* data, Duration patience);
  bool LockPages() const;
  void LookAtLease();
  bool ReplaceByCopy(bool has_descriptor);

  const std::string path_;
  const struct stat status_;
  char* const data_;
  const size_t size_;
  const Duration patience_;  // A writer surely waits this long.
  const DescriptorMark mark_;
  std::unique_ptr<OpenFile> file_;  // While it is leased. Under the watcher's lock.
  bool needs_locking_ = false;      // A forked child inherits no locks. Under the same lock.
  std::atomic<Time> intact_until_;
};

}  // namespace nightjar
