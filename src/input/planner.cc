#include "input/planner.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "blob/parallel.h"
#include "input/closing_sample.h"
#include "input/cut_input.h"
#include "input/label_runs.h"
#include "input/packing.h"
#include "input/values.h"
#include "os/machine.h"
#include "protocol/data_frames.h"

namespace nightjar {
namespace {

using Splits = std::vector<pb::Split>;

constexpr uint64_t kSplitsPerWorker = 16;  // Enough for a slow machine to take fewer.
constexpr uint64_t kMinSplitBytes = 32 << 10;
constexpr uint64_t kMaxSplitBytes = 32 << 20;
constexpr uint64_t kMaxSplits = 100'000;
constexpr uint64_t kFileCostBytes = 4 << 10;  // Opening a file takes as long as reading this.
constexpr uint64_t kInterleavedPieces = 16;
constexpr uint64_t kArchivePieces = 64;  // In all, when archives must be cut for the model's sake.
constexpr uint64_t kPiecesInGap = 2;     // Between two restart points, otherwise.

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
  SplitMaker(const CutInput& input, bool held_out) : input_(input), held_out_(held_out) {}

  void BeginStage(Rows::Stage stage) { stage_ = stage; }
  void SetDriftSince(double drift) { drift_since_ = static_cast<float>(drift); }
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

  void AddMixed(std::span<const Segment> segments, uint64_t split_bytes, size_t fewest_splits) {
    const size_t count = segments.size();
    const std::vector<Segment> mixed = Mix(segments);
    uint64_t bytes = 0;
    for (const Segment& segment : segments) bytes += segment.bytes();
    // Tiny files mix well enough one after another.
    if (bytes < count * kFileCostBytes / 4) return AddInOrder(mixed, split_bytes);
    // Segments of archives may be large, and every worker must still get some splits.
    const size_t splits =
        std::max(DivideUp(count, kInterleavedPieces), std::min(count, fewest_splits));
    for (size_t i = 0; i < splits; ++i) {
      const size_t begin = i * count / splits;
      AddInterleaved(std::span(mixed).subspan(begin, (i + 1) * count / splits - begin));
    }
  }

  void AddBalanced(const SegmentsByLabel& by_label, size_t splits) {
    uneven_ = true;
    auto portions = Apportion(Mix(by_label[0]), splits);
    const auto clicks = Apportion(Mix(by_label[1]), splits);
    for (size_t i = 0; i < splits; ++i) {
      std::vector<Segment>& pieces = portions[i];
      pieces.insert(pieces.end(), clicks[i].begin(), clicks[i].end());
      if (!pieces.empty()) AddInterleaved(pieces);
    }
  }

 private:
  void AddInterleaved(std::span<const Segment> segments) {
    uint64_t seek_bytes = 0;
    for (const Segment& segment : segments) seek_bytes += input_.SeekBytes(segment);
    if (seek_bytes <= kMaxSeekBytes || segments.size() == 1) return Add(segments, true);
    AddInterleaved(segments.first(segments.size() / 2));
    AddInterleaved(segments.subspan(segments.size() / 2));
  }

  void Add(std::span<const Segment> segments, bool interleaved) {
    pb::Split split;
    split.set_interleaved(interleaved);
    split.set_uneven(uneven_);
    split.set_stage(static_cast<uint32_t>(stage_));
    split.set_drift_since(drift_since_);
    for (const Segment& segment : segments) {
      pb::Piece& piece = *split.add_pieces() = input_.PieceOf(segment);
      if (held_out_) *piece.mutable_held_out_dialect() = input_.spec().dialect();
    }
    splits_.push_back(PackSplit(std::move(split)));
  }

  const CutInput& input_;
  const bool held_out_;
  Rows::Stage stage_ = Rows::Stage::kOrdinary;
  float drift_since_ = 0;
  bool uneven_ = false;
  Splits splits_;
};

// Mixed splits differ from each other, so the bias must average over many.
uint64_t MixedPieceBytes(const InputSurvey& train, const pb::JobSpec& job) {
  return std::max(SplitBytes(train, std::max(job.workers(), 16U)) / kInterleavedPieces,
                  DivideUp(train.text_bytes(), kMaxSplits));
}

// How many pieces each training archive needs for the model's sake.
uint64_t ArchivePieces(const InputSurvey& train, const pb::JobSpec& job, bool sorted) {
  const uint64_t files = std::max<size_t>(train.files.size(), 1);
  if (sorted) return DivideUp(kArchivePieces, files);
  // With fewer splits than workers, the epochs would run side by side and count as one.
  if (job.epochs() <= 1) return 1;
  return std::min(DivideUp(2 * uint64_t{job.workers()} - 1, files), kArchivePieces);
}

// An index costs one more pass over the archive, on one machine. It pays where a new attempt could
// not soon find its place, or where one worker would still be reading after the others had ended.
absl::Status IndexLargeArchives(const InputSurvey& survey, const pb::JobSpec& job, bool all,
                                CutInput& input, RestartFile& states) {
  const uint64_t split_bytes = SplitBytes(survey, job.workers());
  uint64_t least_bytes = kMaxSeekBytes;
  if (all) {
    least_bytes = 0;
  } else if (job.model() != pb::JobSpec::CUSTOM) {  // Which may read whole archives by itself.
    const uint64_t shares = std::clamp<uint64_t>(2 * uint64_t{job.workers()}, 12, 48);
    least_bytes = std::clamp(survey.text_bytes() / shares, 2 * kMinSplitBytes, kMaxSeekBytes);
  }
  return input.IndexArchives(least_bytes, std::max<uint64_t>(split_bytes, 256 << 10), states);
}

// Without an index, scoring lasts as long as the largest file takes one worker. A pass for an index
// is a few times faster by the byte, but covers all files, with this machine's cores.
bool IndexSpeedsScoring(const InputSurvey& eval) {
  constexpr uint64_t kTimesFaster = 3;
  uint64_t largest = 0;
  for (const FileText& text : eval.texts) largest = std::max(largest, text.bytes);
  // Remote files come through one link, however many cores there are.
  const bool remote = !eval.files.empty() && IsRemoteUrl(eval.files[0].url);
  const uint64_t cores =
      remote ? 1 : std::min<uint64_t>(DescribeMachine("/").cores(), kUsualThreads);
  return largest > kMaxSeekBytes || eval.text_bytes() / cores < kTimesFaster * largest;
}

bool LearnsClicks(const InputSurvey& train, const pb::JobSpec& job) {
  return job.model() != pb::JobSpec::CUSTOM && job.model() != pb::JobSpec::COUNT &&
         train.spec.format() != pb::InputSpec::RATINGS;
}

// Rare clicks that lie together can fall between the survey's places, which then show none.
absl::StatusOr<bool> IsSortedByLabel(const InputSurvey& train, const pb::JobSpec& job,
                                     CutInput& input) {
  const std::vector<float>& labels = train.sample.labels;
  if (train.sorted_by_label) return true;
  if (!LearnsClicks(train, job) || labels.empty() || std::ranges::max(labels) > 0) return false;
  NJ_ASSIGN_OR_RETURN(const auto segments, input.Cut(MixedPieceBytes(train, job), 1));
  return HasRunOfClicks(train, input, segments);
}

// What to train last: see closing_sample.h.
struct Closing {
  double share = 0;
  bool staged = false;  // A short sample, which is there to set the bias: see Rows::Stage.
};

Closing ChooseClosing(const InputSurvey& train, const pb::JobSpec& job, Course course) {
  constexpr double kLongShare = 0.6;  // Enough for the weights too, with no help from the model.
  constexpr double kClicks = 16'000;  // They fix the bias to about 1%.
  if (course == Course::kSteady) return {};
  if (course == Course::kRunsOfKinds) return {kLongShare};
  const auto rows = static_cast<double>(train.estimated_rows);
  const std::vector<float>& labels = train.sample.labels;
  const double rate =
      std::reduce(labels.begin(), labels.end(), 1.0) / static_cast<double>(labels.size() + 1);
  const auto in_flight = static_cast<double>(RowsInFlight(job));
  // Tasks reach the sample a step or two apart.
  const double blur = 2.0 * job.workers() * job.step_rows();
  const double share = std::max({std::clamp(4e6 / rows, 0.05, 0.12), 5 * in_flight / rows,
                                 blur / rows, kClicks / rate / rows});
  return share <= 0.2 ? Closing{share, true} : Closing{kLongShare};
}

absl::StatusOr<Splits> PlanTraining(const InputSurvey& train, const pb::JobSpec& job, bool sorted,
                                    CutInput& input, pb::InputPlan& plan) {
  const uint64_t in_gap = std::max(ArchivePieces(train, job, sorted), kPiecesInGap);
  const uint64_t split_bytes = SplitBytes(train, job.workers());
  SplitMaker maker(input, false);
  if (sorted) {
    NJ_ASSIGN_OR_RETURN(const auto segments, input.Cut(MixedPieceBytes(train, job), in_gap));
    std::optional<SegmentsByLabel> by_label;
    if (LearnsClicks(train, job)) {
      NJ_ASSIGN_OR_RETURN(by_label, SeparateLabels(train, input, segments));
    }
    if (by_label) {
      maker.AddBalanced(*by_label, DivideUp(segments.size(), kInterleavedPieces));
    } else {
      maker.AddMixed(segments, split_bytes, 1);
    }
    return maker.Take();
  }
  NJ_ASSIGN_OR_RETURN(auto segments, input.Cut(split_bytes, in_gap));
  Course course = Course::kSteady;
  if (LearnsClicks(train, job)) {
    NJ_ASSIGN_OR_RETURN(course, FindCourse(input, segments));
  }
  Drift drift;
  if (course == Course::kUnevenRate) {
    const auto before = job.has_parent_rise() ? std::optional(job.parent_rise()) : std::nullopt;
    NJ_ASSIGN_OR_RETURN(drift, MeasureDrift(input, segments, before));
    if (drift.rise) plan.set_rise(static_cast<float>(*drift.rise));
  }
  const auto [share, staged] = ChooseClosing(train, job, course);
  const std::vector<Segment> closing =
      input.Divide(HoldBack(share, kMinSplitBytes / 4, segments), MixedPieceBytes(train, job));
  if (share > 0) {
    spdlog::info("{}, so training ends on {:.0f}% of the rows, drawn from all of the input",
                 course == Course::kUnevenRate ? "the click rate varies along the input"
                                               : "the input has runs of different kinds",
                 100 * share);
  }
  if (std::abs(drift.level) >= 0.005) {
    spdlog::info(
        "drift leaves the odds of a click {:+.0f}% from their mean, which the model follows",
        100 * std::expm1(drift.level));
  }
  const size_t ordinary = staged ? segments.size() * 2 / 3 : segments.size();
  maker.AddInOrder(std::span(segments).first(ordinary), split_bytes);
  if (staged) maker.BeginStage(Rows::Stage::kLastHours);
  maker.AddInOrder(std::span(segments).subspan(ordinary), split_bytes);
  if (staged)
    maker.BeginStage(drift.of_effects ? Rows::Stage::kStaleClosing : Rows::Stage::kClosing);
  maker.SetDriftSince(drift.level);
  maker.AddMixed(closing, split_bytes, job.workers());
  return maker.Take();
}

absl::StatusOr<Splits> PlanInOrder(CutInput& input, uint64_t split_bytes, bool held_out) {
  NJ_ASSIGN_OR_RETURN(const auto segments, input.Cut(split_bytes, kPiecesInGap));
  SplitMaker maker(input, held_out);
  maker.AddInOrder(segments, split_bytes);
  return maker.Take();
}

}  // namespace

absl::StatusOr<Splits> CutSplits(const InputSurvey& survey, uint32_t workers) {
  CutInput input(survey);
  return PlanInOrder(input, SplitBytes(survey, workers), false);
}

absl::StatusOr<pb::InputPlan> PlanInput(const InputSurvey& train, const InputSurvey& eval,
                                        const pb::JobSpec& job) {
  for (const InputSurvey* input : {&train, &eval}) {
    for (const BlobInfo& file : input->files) {
      if (IsUtf8(file.url)) continue;  // As a job's records must be.
      return absl::InvalidArgumentError("the path " + absl::CHexEscape(file.url) +
                                        " is not UTF-8: rename it");
    }
  }
  CutInput train_input(train);
  CutInput eval_input(eval);
  RestartFile states(job);
  NJ_ASSIGN_OR_RETURN(const bool sorted, IsSortedByLabel(train, job, train_input));
  // To find where the label changes takes each archive's exact size, and short seeks.
  const bool index_all =
      (sorted && LearnsClicks(train, job)) || ArchivePieces(train, job, sorted) > 1;
  NJ_RETURN_IF_ERROR(IndexLargeArchives(train, job, index_all, train_input, states));
  if (IndexSpeedsScoring(eval)) {
    NJ_RETURN_IF_ERROR(IndexLargeArchives(eval, job, false, eval_input, states));
  }
  NJ_RETURN_IF_ERROR(states.Commit({train_input.indexes(), eval_input.indexes()}));
  pb::InputPlan plan;
  NJ_ASSIGN_OR_RETURN(Splits train_splits, PlanTraining(train, job, sorted, train_input, plan));
  NJ_ASSIGN_OR_RETURN(Splits eval_splits,
                      PlanInOrder(eval_input, ScoredSplitBytes(eval, job.workers()), true));
  for (pb::Split& split : train_splits) *plan.add_train() = std::move(split);
  for (pb::Split& split : eval_splits) *plan.add_eval() = std::move(split);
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

pb::Split WholeFiles(std::span<const BlobInfo> files) {
  pb::Split split;
  for (const BlobInfo& file : files) *split.add_pieces() = FileText{}.Cut(file, 0, UINT64_MAX);
  return split;
}

}  // namespace nightjar
