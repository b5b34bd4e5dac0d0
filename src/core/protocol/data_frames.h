// The flat frames between workers and primaries. Every part starts on an 8-byte boundary.
//
//   request = RequestHeader [step] [read]
//   step    = StepHeader (SectionHeader keys values)* trailer      see step_trailer.h
//   read    = ReadHeader (SectionHeader keys)* [kept]
//   reply   = ReplyHeader values* u64*          an array for each section, and the kept bytes
//
// A reply may leave out zeros: see sparse_reply.h.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "core/protocol/ports.h"
#include "core/protocol/shard_map.h"
#include "core/protocol/step_trailer.h"
#include "nightjar/types.h"

namespace nightjar {

// What a worker may have open at one shard. The server closes a connection that exceeds them.
constexpr size_t kMaxOpenReads = 16;
constexpr size_t kMaxEmptyReads =
    2;  // On top, for the library: one for a turn, and one for the pace.
constexpr size_t kMaxUnsavedSteps = 64;              // Bounds StepHeader::number - saved_steps.
constexpr size_t kMaxStepBytes = size_t{128} << 20;  // Also bounds a read, and its reply.
static_assert(3 * kMaxStepBytes <= kMaxFrameBytes);

// kInt32 is only for pushes, and stands for the same 64-bit integers. kSquares is only for reads,
// and gives AdaGrad's sums of squared gradients, as 32-bit floats. kInt8 is only for pushes to an
// embedding table: see embedding_sections.h. kCoarse is only for such a table: see
// coarse_sections.h.
enum class Encoding : uint8_t {
  kFloat32 = 0,
  kBfloat16 = 1,
  kInt64 = 2,
  kInt32 = 3,
  kSquares = 4,
  kInt8 = 5,
  kCoarse = 6
};

constexpr bool IsInteger(Encoding encoding) {
  return encoding == Encoding::kInt64 || encoding == Encoding::kInt32;
}

// What a section has in the place of its keys.
enum class KeyForm : uint8_t {
  kPlain = 0,     // 32-bit rows of the shard if the matrix is dense, else 64-bit keys.
  kPacked = 1,    // See packed_rows.h.
  kRecalled = 2,  // A KeyReference, which is never logged. See recent_keys.h.
  kNumbered = 3,  // Only in the log. See numbered_rows.h, and numbered_ids.h.
  kSubset = 4,    // A SubsetReference, and then its mask. Never logged either.
};

struct KeyReference {
  uint32_t read = 0;  // The low bits of its id.
  uint32_t section = 0;
};

// Some of a read's keys. The mask has a bit for each, which is set if the section has that key.
struct SubsetReference {
  KeyReference keys;
  uint64_t mask_bytes = 0;
};

constexpr size_t ValueBytes(Encoding encoding) {
  return encoding == Encoding::kBfloat16 ? 2 : encoding == Encoding::kInt64 ? 8 : 4;
}

// Every reply acknowledges what is saved so far, so a busy worker needs no frames just for that.
// With kAcknowledge the primary also replies as soon as all steps received so far are saved.
// A request with neither step nor read asks for that, and shows that the worker is alive.
constexpr uint32_t kAcknowledge = 1;
// The read also waits for a turn, which lasts until the task's next step: see core/replica/turns.h.
constexpr uint32_t kTurn = 2;
// In place of a read come the 64-bit ids of earlier ones, which need no answer and are no longer
// open.
constexpr uint32_t kForgetReads = 4;
constexpr ShardId kTurnKeeper = 0;
// Takes a JobShape, or the whole description that it comes from.
bool AsksForTurns(const auto& job) { return job.rows_in_flight() > 0 && !job.standing_turns(); }

// A frame trickles only until this share of it has arrived. See core/session/trickle_watch.h.
constexpr double kTricklesBelow = 0.4;

struct RequestHeader {
  ShardId shard = 0;
  uint32_t flags = 0;
  uint32_t step_bytes = 0;
  uint32_t read_bytes = 0;
};

// How many of its task's splits a step that ends here has touched or passed.
inline uint64_t SplitsBegun(Position end) { return end.split + (end.record > 0 ? 1 : 0); }

// Only a worker's own parser knows where a split ends, so its next step may begin at the next
// split.
inline bool BeginsNextSplit(Position last, Position begin) {
  return last.record > 0 && begin == Position{last.split + 1, 0};
}

struct StepHeader {
  TaskIndex task = 0;
  AttemptNumber attempt = 0;
  StepNumber number = 0;
  StepNumber saved_steps = 0;  // Every shard has acknowledged the steps below this.
  StepSummary summary;
};

struct ReadHeader {
  uint64_t id = 0;  // Not 0.
  uint64_t turn_rows =
      0;  // ReplyHeader::job_rows of the task's last turn: see Turns::TrailsKeeper.
};

// A step's sections ascend by matrix, and a matrix may have several. The step ticks each matrix
// that has one, even an empty one. A read's section waits until every task has ticked its matrix
// clock - staleness times; the read is answered whole.
struct SectionHeader {
  TaskClock clock = 0;
  uint32_t count = 0;  // Of keys.
  uint16_t matrix = 0;
  Encoding encoding = Encoding::kFloat32;
  KeyForm form = KeyForm::kPlain;
};

struct ReplyHeader {
  ShardId shard = 0;
  uint32_t parked_reads = 0;   // Other reads now waiting at the bound: a hint to slow tasks.
  StepNumber saved_steps = 0;  // This shard has saved the task's steps below this.
  uint64_t read = 0;           // 0 in a bare acknowledgement.
  // How long this read waited at the bound. In a heartbeat: how long a request has trickled.
  uint32_t parked_micros = 0;
  uint32_t workers = 0;   // How many the job has now.
  uint64_t job_rows = 0;  // In all tasks' saved steps.
  // Ledger::MeanStepsFor, or with standing turns MostStepsFor. Unsaved steps count too.
  StepNumber mean_steps = 0;
  uint64_t arrived_rows = 0;  // In all tasks' steps that have reached this shard, saved or not.
  // The bound would have let this read through even if its clocks had been higher by this much.
  uint64_t spare_ticks = 0;
};

// Points into a frame or a log entry.
struct Section : SectionHeader {
  ByteView keys;          // Plain. In any other form, empty unless they are unpacked or recalled.
  ByteView values;        // count * width of them, or none in a read. Or see embedding_sections.h.
  ByteView coded_keys;    // In any other form.
  bool distinct = false;  // Known to repeat no key, nor one of another section beside it.
  Bytes* found_ids = nullptr;  // In a read, room for its keys as numbered_ids.h has them.

  ByteView wire_keys() const { return form == KeyForm::kPlain ? keys : coded_keys; }
};

inline size_t KeyBytes(const pb::MatrixSpec& matrix) { return IsSparse(matrix) ? 8 : 4; }

inline size_t ValuesSize(const pb::JobShape& job, const SectionHeader& section) {
  return size_t{section.count} * job.matrices(section.matrix).width() *
         ValueBytes(section.encoding);
}

// Of the answer to a read's section, padding included. An embedding table's may be shorter.
size_t MostReplyBytes(const pb::JobShape& job, const SectionHeader& section);

inline uint64_t CountKeys(std::span<const Section> sections) {
  uint64_t keys = 0;
  for (const Section& section : sections) keys += section.count;
  return keys;
}

enum class SectionKind { kStep, kLoggedStep, kRead };

// Replaces `sections` with those in `bytes`. Checks their layout, matrices and encodings, but not
// their keys or values. A trailer goes to `trailer`. Without that, only kept bytes are allowed.
absl::Status ParseSections(const pb::JobShape& job, SectionKind kind, ByteView bytes,
                           std::vector<Section>& sections, StepTrailer* trailer = nullptr);

void AppendSection(const Section& section, Bytes& out);

}  // namespace nightjar
