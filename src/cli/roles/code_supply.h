// Brings a job's code from the store to an agent's disk.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "cluster/store/job_store.h"
#include "cluster/store/state_folder.h"
#include "core/protocol/ports.h"

namespace nightjar {

class CodeSupply {
 public:
  using Command = absl::StatusOr<std::vector<std::string>>;

  // All must outlive this, and the background work must be stopped first.
  CodeSupply(const StateFolder& folder, const JobStore& store, Background& background)
      : folder_(folder), store_(store), background_(background) {}

  // Starts to fetch the job's code, check its hash and unpack it into StateFolder::code.
  void Join(const pb::CurrentJob& job);
  // Removes the copy.
  void Leave();
  // True while a fetch runs. Starts another if the last one's failure has been taken, or came
  // while no worker was due.
  bool Awaits();
  // Call it when Awaits is false.
  Command TakeCommand();

  // These two may be called from a background lane each.
  void SetDelegates(const pb::Delegates& delegates);
  pb::CodeAnswer Answer(const pb::CodeQuestion& question);

 private:
  void StartFetch();
  Command Fetch(const pb::CurrentJob& job);
  absl::StatusOr<pb::CodeChunk> FetchChunk(const pb::CodeQuestion& question,
                                           std::vector<std::string>& delegates) const;

  const StateFolder& folder_;
  const JobStore& store_;
  Background& background_;

  std::optional<pb::CurrentJob> job_;
  uint64_t departures_ = 0;  // So that a fetch for a job that the agent has left is ignored.
  bool fetching_ = false;
  bool awaited_ = false;  // A worker waits for the present fetch.
  std::optional<Command> fetched_;

  std::mutex mutex_;  // Guards the next.
  std::vector<std::string> delegates_;

  // A delegate reads each chunk from the store once, however many agents ask.
  std::string answered_job_;
  std::map<uint32_t, pb::CodeChunk> answered_chunks_;
};

}  // namespace nightjar
