// How far a replica has synced its log, in memory that its agent keeps for the server's next
// attempt. A process that has ended can thus still bound its shard's commits, which its disk
// cannot.
#pragma once

#include <atomic>

#include "core/protocol/shard.pb.h"

namespace nightjar {

// All zeros are a blank note. It must hold wherever a kill stops its writer.
class SyncNote {
 public:
  // Call it before anyone hears of `position`. Between blanks, an attempt's terms only grow, or its
  // log was cut, so half a write leaves a position that is too high at worst.
  void Write(uint32_t attempt, const pb::LogPosition& position) {
    if (attempt_ != attempt) Blank();
    term_ = position.term();
    index_ = position.index();
    attempt_ = attempt;
  }
  void Blank() { attempt_ = 0; }

  pb::LastSync Read() const {
    pb::LastSync last;
    last.set_attempt(attempt_);
    last.mutable_position()->set_term(term_);
    last.mutable_position()->set_index(index_);
    return last;
  }

 private:
  std::atomic<uint32_t> attempt_;
  std::atomic<uint64_t> term_;
  std::atomic<uint64_t> index_;
};

}  // namespace nightjar
