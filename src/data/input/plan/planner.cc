#include "data/input/plan/planner.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <set>

#include "data/input/encode/values.h"
#include "data/input/plan/cut_input.h"
#include "data/input/plan/input_order.h"
#include "data/input/plan/label_runs.h"
#include "data/input/plan/sampler.h"
#include "data/input/read/packing.h"
#include "io/blob/parallel.h"
#include "io/os/machine.h"

namespace nightjar {
namespace {

using Splits = std::vector<pb::Split>;

constexpr uint64_t kSplitsPerWorker = 16;  // Enough for a slow machine to take fewer.
constexpr uint64_t kMinSplitBytes = 32 << 10;
constexpr uint64_t kMaxSplits = 100'000;
constexpr uint64_t kFileCostBytes = 4 << 10;  // Opening a file takes as long as reading this.
constexpr uint64_t kQuickSeekBytes = 64 << 20;
// In fewer rows, each hour passes in too few steps to be told from the bias, so they are mixed.
constexpr uint64_t kFewestRowsInOrder = 200'000;
constexpr uint64_t kInterleavedPieces = 16;
constexpr uint64_t kArchivePieces = 64;  // In all, when archives must be cut for the model's sake.
constexpr uint64_t kPiecesInMixedArchive = 4;  // At least, as it may have an order of its own.

uint64_t DivideUp(uint64_t a, uint64_t b) { return (a + b - 1) / b; }

uint64_t SplitBytes(const InputSurvey& survey, uint32_t workers) {
  const uint64_t total = survey.text_bytes() + survey.files.size() * kFileCostBytes;
  const uint64_t share = total / (std::max(workers, 1U) * kSplitsPerWorker);
  return std::max(std::clamp(share, kMinSplitBytes, kMaxSplitBytes), DivideUp(total, kMaxSplits));
}

// Steps through the segments by the golden ratio, so that every stretch of the new order draws
// evenly on the whole input.
std::vector<Segment> Mix(std::span<const Segment> segments) {
  const size_t count = segments.size();
  auto stride = static_cast<size_t>(static_cast<double>(count) / std::numbers::phi);
  while (count > 0 && std::gcd(stride, count) != 1) ++stride;
  std::vector<Segment> mixed(count);
  for (size_t i = 0; i < count; ++i) mixed[i] = segments[i * stride % count];
  return mixed;
}

// Scoring a split takes a request to every shard, however few its rows are.
uint64_t ScoredSplitBytes(const InputSurvey& eval, uint32_t workers) {
  constexpr uint64_t kWorthARound = 4 << 20;
  constexpr uint32_t kFewWorkers = 4;
  return std::max(SplitBytes(eval, workers), std::min(SplitBytes(eval, kFewWorkers), kWorthARound));
}

// Makes splits of one input's segments.
class SplitMaker {
 public:
  SplitMaker(const InputSurvey& input, bool held_out) : input_(input), held_out_(held_out) {}

  Splits Take() { return std::move(splits_); }

  // Small segments share a split.
  void AddInOrder(std::span<const Segment> segments, uint64_t split_bytes) {
    while (!segments.empty()) {
      size_t count = 0;
      for (uint64_t filled = 0; count < segments.size(); ++count) {
        filled += segments[count].bytes() + kFileCostBytes;
        if (count > 0 && filled > split_bytes) break;
      }
      Add(segments.first(count), false);
      segments = segments.subspan(count);
    }
  }

  // `mixed` is in the order that Mix gives.
  void AddMixed(std::span<const Segment> mixed, uint64_t split_bytes, size_t fewest_splits) {
    const size_t count = mixed.size();
    uint64_t bytes = 0;
    for (const Segment& segment : mixed) bytes += segment.bytes();
    // Tiny files mix well enough one after another.
    if (bytes < count * kFileCostBytes / 4) return AddInOrder(mixed, split_bytes);
    // Segments of archives may be large, and every worker must still get some splits.
    const size_t splits =
        std::max(DivideUp(count, kInterleavedPieces), std::min(count, fewest_splits));
    for (size_t i = 0; i < splits; ++i) {
      const size_t begin = i * count / splits;
      AddInterleaved(mixed.subspan(begin, (i + 1) * count / splits - begin));
    }
  }

  void AddBalanced(const SegmentsByLabel& by_label, size_t splits) {
    uneven_ = true;
    auto portions = Apportion(Mix(by_label[0]), splits);
    const auto clicks = Apportion(Mix(by_label[1]), splits);
    for (size_t i = 0; i < splits; ++i) {
      std::vector<Segment>& pieces = portions[i];
      pieces.insert(pieces.end(), clicks[i].begin(), clicks[i].end());
      if (!pieces.empty()) Add(pieces, true);
    }
  }

 private:
  void AddInterleaved(std::span<const Segment> segments) {
    uint64_t seek_bytes = 0;
    for (const Segment& segment : segments) seek_bytes += SeekBytes(input_, segment);
    if (seek_bytes <= kMaxSeekBytes || segments.size() == 1) return Add(segments, true);
    AddInterleaved(segments.first(segments.size() / 2));
    AddInterleaved(segments.subspan(segments.size() / 2));
  }

  void Add(std::span<const Segment> segments, bool interleaved) {
    pb::Split split;
    split.set_interleaved(interleaved);
    split.set_uneven(uneven_);
    for (const Segment& segment : segments) {
      pb::Piece& piece = *split.add_pieces() = PieceOf(input_, segment);
      if (held_out_) *piece.mutable_held_out_dialect() = input_.spec.dialect();
    }
    splits_.push_back(PackSplit(std::move(split)));
  }

  const InputSurvey& input_;
  const bool held_out_;
  bool uneven_ = false;
  Splits splits_;
};

// A piece takes up to a millisecond to open, so a small input should have few. But rows that are
// sorted by label need many splits to keep both labels in every step: see journal/calibration.md.
uint64_t MixedPieceBytes(const InputSurvey& train, const pb::JobSpec& job, bool by_label) {
  const uint32_t workers = by_label ? std::max(job.workers(), 16U) : DivideUp(job.workers(), 4);
  return std::max(SplitBytes(train, workers) / kInterleavedPieces,
                  DivideUp(train.text_bytes(), kMaxSplits));
}

// How many pieces each training archive needs for the model's sake.
uint64_t ArchivePieces(const InputSurvey& train, const pb::JobSpec& job, bool mixed) {
  const uint64_t files = std::max<size_t>(train.files.size(), 1);
  if (mixed) return DivideUp(kArchivePieces, files);
  // With fewer splits than workers, the epochs would run side by side and count as one.
  if (job.epochs() <= 1) return 1;
  return std::min(DivideUp(job.workers(), files), kArchivePieces);
}

bool IsRemote(const InputSurvey& input) {
  return !input.files.empty() && IsRemoteUrl(input.files[0].url);
}

// Without an index, the last worker may be busy for as long as the largest file takes it. A pass
// for an index is a few times faster by the byte, but covers all files, with this machine's cores.
bool IndexSavesTime(const InputSurvey& input) {
  constexpr uint64_t kTimesFaster = 3;
  uint64_t largest = 0;
  for (const FileText& text : input.texts) largest = std::max(largest, text.bytes);
  // Remote files come through one link, however many cores there are.
  const uint64_t cores =
      IsRemote(input) ? 1 : std::min<uint64_t>(DescribeMachine("/").cores(), kUsualThreads);
  return largest > kMaxSeekBytes || input.text_bytes() / cores < kTimesFaster * largest;
}

// Whether workers that take whole files in turn would be idle for over a third of the job. Below
// that, a pass for an index costs more than they could gain.
bool LeavesWorkersIdle(const InputSurvey& input, const pb::JobSpec& job) {
  const uint64_t workers = std::max(job.workers(), 1U);
  std::multiset<uint64_t> ends;  // When each worker is done, in bytes.
  while (ends.size() < workers) ends.insert(0);
  for (const FileText& text : input.texts) {
    ends.insert(ends.extract(ends.begin()).value() + text.bytes);
  }
  return 2 * *ends.rbegin() * workers > 3 * input.text_bytes();
}

// An index costs one more pass over the archive, on one machine. It pays where a new attempt could
// not soon find its place, or where one worker would still be reading after the others had ended.
absl::Status IndexLargeArchives(InputSurvey& survey, const pb::JobSpec& job, bool all,
                                RestartFile& states) {
  const uint64_t spacing = std::max(SplitBytes(survey, job.workers()), kLeastPointSpacing);
  uint64_t least_bytes = kMaxSeekBytes;
  if (all) {
    least_bytes = 0;
  } else if (job.model() != pb::JobSpec::CUSTOM) {  // Which may read whole archives by itself.
    // Without points in a few large archives, their order could be neither sampled nor kept.
    constexpr uint64_t kFewestShares = 12;
    const bool finer = job.latest_level() || LeavesWorkersIdle(survey, job);
    const uint64_t shares =
        std::clamp<uint64_t>(finer ? 2 * uint64_t{job.workers()} : 0, kFewestShares, 48);
    least_bytes = std::clamp(survey.text_bytes() / shares, 2 * kMinSplitBytes, kMaxSeekBytes);
  }
  NJ_ASSIGN_OR_RETURN(const std::vector<size_t> large, FindLargeArchives(survey, least_bytes));
  return IndexArchives(survey, large, spacing, states);
}

bool LearnsClicks(const InputSurvey& train, const pb::JobSpec& job) {
  return job.model() != pb::JobSpec::CUSTOM && job.model() != pb::JobSpec::COUNT &&
         train.spec.format() != pb::InputSpec::RATINGS;
}

enum class TrainingOrder { kFiles, kBlurred, kBlurredByDay, kMixed };

// If each hour comes only a few times, a network follows the daily cycle with its biases.
bool WouldForgetHours(const TimeOrder& time) {
  // Without dates, a few rounds may as well be the logs of a few hosts.
  if (time.weekdays == 0) return time.rounds < 6.5;
  return time.weekdays < 3 || (time.rounds > 0 && time.rounds < 2.5);
}

// For a night of clicks that is large enough to go in file order, and is not sorted by label.
absl::StatusOr<TrainingOrder> ChooseOrder(const InputSurvey& train, const pb::JobSpec& job,
                                          const TimeOrder& time) {
  if (job.shifts_level() && WouldForgetHours(time)) return TrainingOrder::kMixed;
  NJ_ASSIGN_OR_RETURN(const bool grouped, IsGrouped(train));
  if (grouped) {
    spdlog::info("the rows are grouped by something other than time, so they are mixed");
    return TrainingOrder::kMixed;
  }
  // In time order, a step would hold a few neighbouring hours. The bias
  // takes each step's own level, so noon would never be compared with midnight.
  if (time.rounds == 0 || job.model() == pb::JobSpec::TORCH) return TrainingOrder::kFiles;
  if (job.model() == pb::JobSpec::LR || time.weekdays < 3) return TrainingOrder::kBlurred;
  // Where days are mixed, a model with interactions takes a drift for the weekdays' tastes.
  return TrainingOrder::kBlurredByDay;
}

// The last rows keep their order, so a history's model still follows a drift. Each of the other
// segments comes up to a day early, or `by_day` anywhere in its own day, so steps hold many hours.
// See journal/true-samples.md.
absl::StatusOr<Splits> PlanBlurred(InputSurvey& train, const pb::JobSpec& job,
                                   const TimeOrder& time, bool by_day, bool sorted_parts) {
  // A network's rates fade over up to a quarter of its rows, and it keeps what came just before.
  uint64_t in_order = train.text_bytes() / (by_day ? 64 : 16);
  if (job.model() == pb::JobSpec::DEEP) in_order = by_day ? 0 : train.text_bytes() / 4;
  const uint64_t split_bytes = SplitBytes(train, job.workers());
  const uint64_t piece_bytes =
      std::max({split_bytes / kInterleavedPieces, kMinSplitBytes, train.text_bytes() / kMaxSplits});
  NJ_ASSIGN_OR_RETURN(const auto segments,
                      CutInput(train, piece_bytes, {kInterleavedPieces, 1, sorted_parts}));
  const auto total = static_cast<double>(train.text_bytes());
  std::set<double> midnights{0, total - static_cast<double>(in_order)};  // As distances.
  for (const double start : time.day_starts)
    midnights.insert((1 - start) * total - static_cast<double>(in_order));
  std::multimap<double, Segment, std::greater<>> by_age;
  for (uint64_t age = train.text_bytes(); age > in_order;) {
    const Segment& segment = segments[by_age.size()];
    const double draw = std::fmod(static_cast<double>(by_age.size()) * std::numbers::phi, 1);
    const auto distance = static_cast<double>(age - in_order);
    const auto day = midnights.lower_bound(distance);
    by_age.emplace(by_day ? std::lerp(*std::prev(day), *day, draw)
                          : distance + draw * std::min(2 * distance, total / time.rounds),
                   segment);
    age -= segment.bytes();
  }
  std::vector<Segment> blurred;
  for (const auto& [age, segment] : by_age) blurred.push_back(segment);
  SplitMaker maker(train, false);
  maker.AddMixed(blurred, split_bytes, kSplitsPerWorker / 4 * job.workers());
  maker.AddInOrder(std::span(segments).subspan(blurred.size()), split_bytes);
  return maker.Take();
}

// Every split draws on many places at once. An archive is cut into `fewest_pieces`, or more if the
// input is small enough to be decompressed again for each.
absl::StatusOr<Splits> PlanMixed(InputSurvey& train, const pb::JobSpec& job, bool by_label,
                                 uint64_t fewest_pieces, bool sorted_parts) {
  const uint64_t affordable = kMaxSeekBytes / std::max<uint64_t>(train.text_bytes(), 1);
  const uint64_t pieces = std::clamp(
      affordable, fewest_pieces, std::max(ArchivePieces(train, job, true), kPiecesInMixedArchive));
  const uint64_t piece_bytes = MixedPieceBytes(train, job, by_label || train.sorted_by_label);
  NJ_ASSIGN_OR_RETURN(auto segments, CutInput(train, piece_bytes, {pieces, pieces, sorted_parts}));
  // A long zstd window makes each piece cost much time and memory, so a split gets about two.
  const bool slow_seeks =
      by_label && std::ranges::any_of(segments, [&](const Segment& segment) {
        return !IsPlain(train, segment) && SeekBytes(train, segment) > kQuickSeekBytes;
      });
  if (slow_seeks) {
    NJ_ASSIGN_OR_RETURN(segments, CutInput(train, piece_bytes, {1, 1}));
  }
  std::optional<SegmentsByLabel> separated;
  if (by_label) {
    NJ_ASSIGN_OR_RETURN(separated, SeparateLabels(train, segments));
  }
  SplitMaker maker(train, false);
  if (separated) {
    maker.AddBalanced(*separated, DivideUp(segments.size(), slow_seeks ? 1 : kInterleavedPieces));
  } else {
    maker.AddMixed(Mix(segments), SplitBytes(train, job.workers()), job.workers());
  }
  return maker.Take();
}

absl::StatusOr<Splits> PlanInOrder(InputSurvey& input, uint64_t split_bytes, bool held_out,
                                   ArchiveCuts cuts = {}) {
  NJ_ASSIGN_OR_RETURN(const auto segments, CutInput(input, split_bytes, cuts));
  SplitMaker maker(input, held_out);
  maker.AddInOrder(segments, split_bytes);
  return maker.Take();
}

absl::StatusOr<Splits> PlanTraining(InputSurvey& train, const pb::JobSpec& job, RestartFile& states,
                                    InputSurvey& eval) {
  bool by_label = false;
  if (LearnsClicks(train, job)) {
    NJ_ASSIGN_OR_RETURN(by_label, HasRunOfClicks(train));
  }
  const bool whole_night = LearnsClicks(train, job) && !job.latest_level();
  const bool mixed = by_label || train.sorted_by_label ||
                     (whole_night && train.estimated_rows < kFewestRowsInOrder);
  TrainingOrder order = mixed ? TrainingOrder::kMixed : TrainingOrder::kFiles;
  TimeOrder time;
  if (whole_night && !mixed) {
    NJ_ASSIGN_OR_RETURN(time, FindTimeOrder(train));
    NJ_ASSIGN_OR_RETURN(order, ChooseOrder(train, job, time));
  }
  const uint64_t pieces = ArchivePieces(train, job, mixed);
  NJ_ASSIGN_OR_RETURN(const bool sorted_parts,
                      order != TrainingOrder::kFiles ? ArePartsSorted(train) : false);
  // To find where the label changes takes each archive's exact size, and short seeks.
  const bool all = by_label || pieces > 1 || sorted_parts;
  if (all || !IsRemote(train) || IndexSavesTime(train)) {
    NJ_RETURN_IF_ERROR(IndexLargeArchives(train, job, all, states));
  }
  NJ_RETURN_IF_ERROR(states.Commit({&train.indexes, &eval.indexes}));
  if (mixed) return PlanMixed(train, job, by_label, kPiecesInMixedArchive, sorted_parts);
  if (order == TrainingOrder::kMixed) return PlanMixed(train, job, false, 1, sorted_parts);
  if (order != TrainingOrder::kFiles)
    return PlanBlurred(train, job, time, order == TrainingOrder::kBlurredByDay, sorted_parts);
  const ArchiveCuts cuts{.between_points = std::max(pieces, ArchiveCuts().between_points)};
  return PlanInOrder(train, SplitBytes(train, job.workers()), false, cuts);
}

// A job's records can hold no other text.
absl::Status RequireUtf8Paths(std::span<const BlobInfo> files) {
  for (const BlobInfo& file : files) {
    if (IsUtf8(file.url)) continue;
    return absl::InvalidArgumentError("the path " + absl::CHexEscape(file.url) +
                                      " is not UTF-8: rename it");
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Splits> CutSplits(InputSurvey survey, uint32_t workers) {
  survey.indexes.clear();  // The splits may outlast their states.
  return PlanInOrder(survey, SplitBytes(survey, workers), false);
}

absl::StatusOr<pb::InputPlan> PlanInput(InputSurvey& train, InputSurvey eval,
                                        const pb::JobSpec& job) {
  for (InputSurvey* input : {&train, &eval}) {
    // An earlier plan's indexes belong to its job, and a custom worker may read whole archives.
    const bool keeps = input->surveyed && job.model() != pb::JobSpec::CUSTOM;
    input->indexes = keeps ? input->surveyed->indexes : ArchiveIndexes();
    NJ_RETURN_IF_ERROR(RequireUtf8Paths(input->files));
    NJ_RETURN_IF_ERROR(RequireUtf8Paths(input->empty_files));
  }
  RestartFile states(job);
  if (IndexSavesTime(eval)) NJ_RETURN_IF_ERROR(IndexLargeArchives(eval, job, false, states));
  NJ_ASSIGN_OR_RETURN(Splits train_splits, PlanTraining(train, job, states, eval));
  NJ_ASSIGN_OR_RETURN(Splits eval_splits,
                      PlanInOrder(eval, ScoredSplitBytes(eval, job.workers()), true));
  pb::InputPlan plan;
  for (pb::Split& split : train_splits) *plan.add_train() = std::move(split);
  for (pb::Split& split : eval_splits) *plan.add_eval() = std::move(split);
  for (const InputSurvey* input : {&train, &eval}) {
    if (!input->empty_files.empty())
      *plan.add_empty_files() = PackSplit(WholeFiles(input->empty_files));
  }
  plan.set_estimated_rows(train.estimated_rows);
  return plan;
}

absl::StatusOr<std::vector<BlobInfo>> FilesOf(const PlannedSplits& splits) {
  std::vector<BlobInfo> files;
  for (const pb::Split& packed : splits) {
    NJ_ASSIGN_OR_RETURN(const pb::Split split, UnpackSplit(packed));
    for (const pb::Piece& piece : split.pieces()) {
      if (piece.begin() == 0)
        files.push_back({piece.url(), piece.file_size(), piece.file_version()});
    }
  }
  return files;
}

}  // namespace nightjar
