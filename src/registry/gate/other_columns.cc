#include "registry/gate/other_columns.h"

#include <mutex>

#include "data/input/plan/planner.h"
#include "data/input/read/tallying_reader.h"
#include "io/blob/parallel.h"
#include "registry/gate/input_checks.h"
#include "registry/gate/profile.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

// A larger input is read again only for the kFullySampledNights after a change.
constexpr uint64_t kBytesSoonRead = 256 << 20;
constexpr char kGivenUp[] = "-";  // In place of TrainedNight.input.

// An error that is not transient means that the files do not suit `spec`.
absl::StatusOr<InputPrints> PrintsUnder(pb::InputSpec spec, const InputSurvey& input) {
  AdaptToFiles(input, spec);
  // A column that was always empty added nothing to the hashes, so the files need not have it.
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) {
    if (encoding.untyped() && encoding.untyped_values().empty()) encoding.set_optional(true);
  }
  const pb::InputSummary bounds = SampleBoundsOf(input);
  NJ_ASSIGN_OR_RETURN(std::vector<pb::Split> splits, CutSplits(input, kUsualThreads));
  std::mutex mutex;
  Tallies all;
  uint64_t records = 0;
  NJ_RETURN_IF_ERROR(ForEachInParallel(splits.size(), [&](size_t i) -> absl::Status {
    AdaptToFiles(input, splits[i]);
    Tallies own;
    NJ_ASSIGN_OR_RETURN(const uint64_t read,
                        TallyingReader(spec, splits[i], bounds).ReadToEnd(own));
    const std::lock_guard lock(mutex);
    all.Add(own.Serialize());
    records += read;
    return absl::OkStatus();
  }));
  InputPrints prints(all, input.files, bounds.sample_bound(), 1, spec, bounds.click_bound());
  // A record that those nights could not have had is new, unless all are written in another way.
  if (2 * prints.rows() >= records) return prints;
  return absl::InvalidArgumentError("most rows are written in another way");
}

// No hash depends on what the label and the weight are called, so they may have new names.
absl::StatusOr<InputPrints> PrintsAsBefore(pb::InputSpec spec, const InputSurvey& input) {
  absl::StatusOr<InputPrints> prints = PrintsUnder(spec, input);
  if (prints.ok() || IsTransient(prints.status())) return prints;
  spec.set_label(input.spec.label());
  *spec.mutable_positive() = input.spec.positive();
  if (!spec.weight().empty() && !input.spec.weight().empty()) spec.set_weight(input.spec.weight());
  if (!spec.trials().empty() && !input.spec.trials().empty()) spec.set_trials(input.spec.trials());
  return PrintsUnder(std::move(spec), input);
}

bool KeepsHashes(pb::InputSpec before, const pb::InputSpec& tonight) {
  // A column that gets its first type keeps its rows' hashes: see RowHasher.
  for (int column = 0; column < before.encodings_size(); ++column) {
    if (!before.encodings(column).untyped()) continue;
    before.mutable_encodings(column)->set_retypings(
        EncodingOf(tonight, before.columns(column)).retypings());
  }
  return IsHashedAlike(EmptyPrint(before), EmptyPrint(tonight)) &&
         before.label() == tonight.label() && before.weight() == tonight.weight() &&
         before.trials() == tonight.trials();
}

// To name a lost column in --ignore is the user's word, as it is for the check `columns`.
bool DropsAbsentColumn(const pb::InputSpec& before, const pb::InputSpec& tonight) {
  for (int column = 0; column < before.encodings_size(); ++column) {
    const std::string source = FoldName(before.encodings(column).source());
    if (IsLeftOutByName(before, column, tonight) &&
        std::ranges::count(tonight.unused_columns(), source, FoldName) == 0) {
      return true;
    }
  }
  return false;
}

// The spec of a night after which the hashes changed. Releases up to 0.4.0 stored none, but the
// folder may still keep that night's version.
absl::StatusOr<std::optional<pb::InputSpec>> SpecBeforeChange(const std::string& model,
                                                              const pb::InputHistory& history,
                                                              int index) {
  const pb::TrainedNight& night = history.nights(index);
  if (!night.input().empty()) {
    pb::InputSpec spec;
    if (night.input() == kGivenUp || !spec.ParseFromString(night.input())) return std::nullopt;
    return spec;
  }
  if (night.rows().digest() == 0 || index + 1 == history.nights_size() ||
      IsHashedAlike(night.rows(), history.nights(index + 1).rows())) {
    return std::nullopt;
  }
  const absl::StatusOr<Manifest> version = ReadVersionOfJob(model, night.job());
  if (IsTransient(version.status())) return version.status();
  return version.ok() ? std::optional(version->job().input()) : std::nullopt;
}

}  // namespace

void AdaptToFiles(const InputSurvey& input, pb::InputSpec& spec) {
  *spec.mutable_field_names() = input.spec.field_names();
  // A column that is spelt otherwise tonight is unseen to it, and must not end the comparison.
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) {
    encoding.clear_form();
    encoding.clear_spelling();
  }
}

void AdaptToFiles(const InputSurvey& input, pb::Split& split) {
  for (pb::Piece& piece : *split.mutable_pieces()) {
    *piece.mutable_held_out_dialect() = input.spec.dialect();
  }
}

void NoteChangeOfColumns(const pb::InputSpec& parent, const pb::InputSpec& tonight,
                         pb::InputHistory& history) {
  if (KeepsHashes(parent, tonight) || history.nights().empty()) return;
  pb::TrainedNight& last = *history.mutable_nights()->rbegin();
  if (last.rows().digest() != 0) last.set_input(parent.SerializeAsString());
}

absl::StatusOr<AcrossColumns> CompareAcrossColumns(const InputSurvey& input,
                                                   const std::string& model, bool may_read,
                                                   pb::InputHistory& history) {
  AcrossColumns found;
  for (NightList nights = NightsOf(history); !nights.empty(); nights.pop_back()) {
    const int index = static_cast<int>(nights.size()) - 1;
    pb::TrainedNight& night = *history.mutable_nights(index);
    const bool is_recent = history.nights_size() - index <= kFullySampledNights;
    if (!is_recent && (night.input().empty() || input.text_bytes() > kBytesSoonRead)) continue;
    NJ_ASSIGN_OR_RETURN(const auto spec, SpecBeforeChange(model, history, index));
    if (!spec || KeepsHashes(*spec, input.spec)) continue;
    const absl::StatusOr<InputPrints> prints =
        may_read ? PrintsAsBefore(*spec, input) : absl::CancelledError("they were not read");
    if (IsTransient(prints.status())) return prints.status();
    if (!prints.ok()) {
      if (!is_recent || night.input().empty()) continue;
      if (!DropsAbsentColumn(*spec, input.spec))
        found.obstacle = std::string(prints.status().message());
      found.complete = false;
      night.set_input(kGivenUp);
    } else if (const InputPrints::Shared shared = prints->FindIn(nights); shared.any()) {
      found.known = {.some = shared.files, .elsewhere = true};
      break;
    }
  }
  return found;
}

}  // namespace nightjar
