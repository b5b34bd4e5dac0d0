#include "core/session/step_builder.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <numeric>

#include "base/vectorize.h"
#include "core/protocol/save_points.h"
#include "core/session/repeated_keys.h"
#include "core/table/coarse_push.h"
#include "core/table/row_kernels.h"
#include "core/table/rowwise_adagrad.h"

namespace nightjar {
namespace {

// Compares bit patterns, so that the loop is vectorized. The largest floats round to infinity as
// bfloat16.
NJ_VECTORIZED bool AllFinite(std::span<const float> values, Encoding encoding) {
  const int32_t largest = encoding == Encoding::kFloat32 ? 0x7f7fffff : 0x7f7f7fff;
  int32_t beyond = 0;
  for (const float value : values) beyond |= largest - (std::bit_cast<int32_t>(value) & INT32_MAX);
  return beyond >= 0;
}

// Returns whether every value fits.
NJ_VECTORIZED bool Narrow(std::span<const int64_t> values, int32_t* narrow) {
  int64_t lost = 0;
  for (size_t i = 0; i < values.size(); ++i) {
    narrow[i] = static_cast<int32_t>(values[i]);
    lost |= values[i] ^ narrow[i];
  }
  return lost == 0;
}

template <typename Value>
void Encode(std::span<const Value> values, Value* wire) {
  std::ranges::copy(values, wire);
}

NJ_VECTORIZED void Encode(std::span<const float> values, uint16_t* wire) {
  for (size_t i = 0; i < values.size(); ++i) wire[i] = ToBfloat16(values[i]);
}

template <typename Value>
void Place(std::span<const Value> values, const uint32_t* places, Value* sorted) {
  for (size_t i = 0; i < values.size(); ++i) sorted[places[i]] = values[i];
}

NJ_VECTORIZED void Place(std::span<const float> values, const uint32_t* places, uint16_t* sorted) {
  constexpr size_t kRun = 512;  // Rounded together, as vectors.
  for (size_t first = 0; first < values.size(); first += kRun) {
    const size_t count = std::min(kRun, values.size() - first);
    uint16_t rounded[kRun];
    for (size_t i = 0; i < count; ++i) rounded[i] = ToBfloat16(values[first + i]);
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) sorted[places[first + i]] = rounded[i];
  }
}

}  // namespace

StepBuilder::StepBuilder(const pb::JobShape& job) : job_(job) { Restart(); }

void StepBuilder::Keep(uint64_t id, ByteView record) {
  kept_[KeeperOf(id, ServersOfChain(job_))] += record;
}

absl::Status StepBuilder::Push(const RoutedKeys& keys, std::span<const float> values,
                               Encoding encoding) {
  NJ_CHECK(!IsInteger(encoding));
  if (!AllFinite(values, encoding)) {
    return absl::InvalidArgumentError(
        absl::StrCat("a value pushed to matrix '",
                     job_.matrices(static_cast<int>(keys.matrix)).name(), "' is not finite"));
  }
  NJ_RETURN_IF_ERROR(CheckShape(job_, keys, encoding, values.size()));
  if (IsEmbedding(job_.matrices(static_cast<int>(keys.matrix)))) {
    if (keys.ids.empty()) return AddEmbeddings(keys, values, encoding);
    return AddEmbeddings(keys, SumRepeats(keys.ids, keys.sent(), values), encoding);
  }
  if (!keys.ids.empty()) {  // As bfloat16, a sum would lose its small terms.
    return AddSections<float, float>(keys, SumRepeats(keys.ids, keys.sent(), values),
                                     Encoding::kFloat32);
  }
  if (encoding == Encoding::kFloat32) return AddSections<float>(keys, values, encoding);
  return AddSections<uint16_t>(keys, values, encoding);
}

absl::Status StepBuilder::Push(const RoutedKeys& keys, std::span<const int64_t> values) {
  NJ_RETURN_IF_ERROR(CheckShape(job_, keys, Encoding::kInt64, values.size()));
  std::vector<int64_t> sums;
  if (!keys.ids.empty()) values = sums = SumRepeats(keys.ids, keys.sent(), values);
  const auto narrow = std::make_unique_for_overwrite<int32_t[]>(values.size());
  if (!Narrow(values, narrow.get())) return AddSections<int64_t>(keys, values, Encoding::kInt64);
  return AddSections<int32_t, int32_t>(keys, {narrow.get(), values.size()}, Encoding::kInt32);
}

template <typename Wire, typename Value>
absl::Status StepBuilder::AddSections(const RoutedKeys& keys, std::span<const Value> values,
                                      Encoding encoding) {
  const size_t width = job_.matrices(static_cast<int>(keys.matrix)).width();
  for (ShardId shard = 0; shard < frames_.size(); ++shard) {
    NJ_RETURN_IF_ERROR(
        CheckRoom(shard, keys.KeysIn(shard).size() + keys.CountIn(shard) * width * sizeof(Wire)));
  }
  std::unique_ptr<Wire[]> sorted;
  if (!keys.places.empty()) {
    sorted = std::make_unique_for_overwrite<Wire[]>(keys.size());
    Place(values, keys.Places().data(), sorted.get());
  }
  for (ShardId shard = 0; shard < frames_.size(); ++shard) {
    const uint32_t count = keys.CountIn(shard);
    Bytes& frame = frames_[shard];
    AddHeader(shard, keys.HeaderFor(shard, 0, encoding));
    frame.AppendPadded(keys.KeysIn(shard));
    auto* wire = reinterpret_cast<Wire*>(frame.ExtendPadded(count * width * sizeof(Wire)));
    if (sorted) {
      std::copy_n(sorted.get() + keys.starts[shard], count, wire);
    } else if (keys.form == KeyForm::kPacked) {
      Encode(values.subspan(keys.starts[shard], count), wire);
    } else {
      EncodeRows(values.data(), keys.OriginsIn(shard), width, encoding, wire);
    }
  }
  NoteSection(keys.matrix);
  pushed_ |= !values.empty();
  return absl::OkStatus();
}

// `values` has a row for each key that is sent.
absl::Status StepBuilder::AddEmbeddings(const RoutedKeys& keys, std::span<const float> values,
                                        Encoding encoding) {
  const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(keys.matrix));
  // As if every key had a row, or a step could be refused only once the table has filled.
  for (ShardId shard = 0; shard < frames_.size(); ++shard) {
    const SectionHeader header = keys.HeaderFor(shard, 0, encoding);
    NJ_RETURN_IF_ERROR(CheckRoom(shard, keys.KeysIn(shard).size() + MostPushBytes(spec, header)));
  }
  std::optional<CoarsePushWriter> coarse;
  if (encoding == Encoding::kCoarse) coarse.emplace(spec, values);
  const auto chosen = std::make_unique_for_overwrite<uint32_t[]>(keys.sent());
  for (ShardId shard = 0; shard < frames_.size(); ++shard) {
    AddHeader(shard, keys.HeaderFor(shard, 0, encoding));
    const std::span<const uint8_t> marks = keys.MarksIn(shard);
    if (marks.empty()) continue;
    Bytes& frame = frames_[shard];
    frame.AppendPadded(keys.KeysIn(shard));
    if (coarse) {
      coarse->Append(marks, keys.OriginsIn(shard), keys.place, frame);
      continue;
    }
    uint32_t gradients = 0;
    for (const uint8_t* mark = marks.data(); const uint32_t origin : keys.OriginsIn(shard)) {
      chosen[gradients] = origin;
      gradients += *mark++ / kHasGradient;
    }
    frame.Put(EmbeddingHead{gradients, keys.place});
    frame.AppendPadded(AsBytes(marks));
    char* const wire = frame.ExtendPadded(gradients * GradientBytes(spec, encoding));
    if (encoding == Encoding::kInt8) {
      EncodeInt8Rows(spec, values.data(), {chosen.get(), gradients}, wire);
    } else {
      EncodeRows(values.data(), {chosen.get(), gradients}, spec.width(), encoding, wire);
    }
  }
  NoteSection(keys.matrix);
  pushed_ |= !values.empty();
  return absl::OkStatus();
}

// Leaves room for a section's header and padding, for a tick of every matrix, and for counters.
absl::Status StepBuilder::CheckRoom(ShardId shard, size_t bytes) const {
  const size_t room = kMaxStepBytes - (ticked_.size() + 4) * sizeof(SectionHeader) -
                      sizeof(Position) - kMaxCountersBytes;
  if (frames_[shard].size() + bytes <= room) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("a step may hold ", kMaxStepBytes >> 20, " MiB for each server"));
}

absl::Status StepBuilder::Tick(MatrixId matrix) {
  NJ_RETURN_IF_ERROR(CheckMatrix(matrix, job_.matrices_size()));
  if (ticked_[matrix]) return absl::OkStatus();
  const Encoding encoding = ExactEncoding(job_.matrices(static_cast<int>(matrix)));
  for (ShardId shard = 0; shard < frames_.size(); ++shard) {
    AddHeader(shard, {0, 0, static_cast<uint16_t>(matrix), encoding});
  }
  NoteSection(matrix);
  return absl::OkStatus();
}

void StepBuilder::AddHeader(ShardId shard, const SectionHeader& header) {
  section_starts_.push_back(frames_[shard].size());
  frames_[shard].Put(header);
}

void StepBuilder::NoteSection(MatrixId matrix) {
  ticked_[matrix] = true;
  sections_.push_back(matrix);
}

std::vector<MatrixId> StepBuilder::Ticked() const {
  std::vector<MatrixId> ticked;
  for (MatrixId matrix = 0; matrix < ticked_.size(); ++matrix) {
    if (ticked_[matrix]) ticked.push_back(matrix);
  }
  return ticked;
}

std::vector<Bytes> StepBuilder::Build(const StepHeader& header, std::span<const TaskClock> clocks) {
  static_assert(offsetof(SectionHeader, clock) == 0);
  const bool ascending = std::ranges::is_sorted(sections_);
  for (ShardId shard = 0; shard < frames_.size(); ++shard) {
    char* frame = frames_[shard].data();
    std::memcpy(frame, &header, sizeof header);
    for (size_t section = 0; section < sections_.size(); ++section) {
      std::memcpy(frame + StartOf(section, shard), &clocks[sections_[section]], sizeof(TaskClock));
    }
    if (!ascending) frames_[shard] = InMatrixOrder(shard);
    // A step that has no room for its whole trailer carries only its counters and its span.
    const size_t trailer_bytes = 4 * sizeof(SectionHeader) + sizeof(Position) +
                                 keyed_counters_.size() + kept_[shard].size() + kMaxCountersBytes;
    const bool fits = frames_[shard].size() + trailer_bytes <= kMaxStepBytes;
    StepTrailer trailer{.counters = counters_, .span_end = span_end_};
    if (fits && shard == kKeyedCounterKeeper) trailer.keyed_counters = keyed_counters_;
    if (fits && !kept_[shard].empty()) trailer.kept = kept_[shard];
    AppendTrailer(trailer, frames_[shard]);
    largest_frame_ = std::max(largest_frame_, frames_[shard].size());
  }
  std::vector<Bytes> built = std::exchange(frames_, {});
  Restart();
  return built;
}

size_t StepBuilder::StartOf(size_t section, ShardId shard) const {
  if (section == sections_.size()) return frames_[shard].size();
  return section_starts_[section * frames_.size() + shard];
}

Bytes StepBuilder::InMatrixOrder(ShardId shard) const {
  std::vector<size_t> order(sections_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [this](size_t section) { return sections_[section]; });
  const ByteView frame = frames_[shard].view();
  Bytes sorted;
  sorted.Reserve(frame.size());
  sorted.Append(frame.substr(0, sizeof(StepHeader)));
  for (const size_t section : order) {
    const size_t start = StartOf(section, shard);
    sorted.Append(frame.substr(start, StartOf(section + 1, shard) - start));
  }
  return sorted;
}

void StepBuilder::Restart() {
  span_end_.reset();
  pushed_ = false;
  frames_.resize(ShardMap(job_).shards());
  for (Bytes& frame : frames_) {
    // The next step will be about as large, and needs room for a read's keys after it.
    frame.Reserve(2 * largest_frame_);
    frame.Resize(sizeof(StepHeader));
  }
  largest_frame_ = 0;
  ticked_.assign(job_.matrices_size(), false);
  counters_ = {};
  keyed_counters_.clear();
  kept_.assign(frames_.size(), {});
  sections_.clear();
  section_starts_.clear();
}

}  // namespace nightjar
