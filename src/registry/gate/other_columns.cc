#include "registry/gate/other_columns.h"

#include <absl/strings/str_cat.h>

#include <mutex>

#include "data/input/encode/raw_numbers.h"
#include "data/input/plan/planner.h"
#include "data/input/read/tallying_reader.h"
#include "io/blob/parallel.h"
#include "registry/gate/profile.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/id_prints.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

// Such a column added nothing to the hashes, so the files need not have it.
bool WasAlwaysEmpty(const pb::ColumnEncoding& encoding) {
  return encoding.untyped() && encoding.untyped_values().empty();
}

// The columns that were part of every row's hash, and that some of tonight's files lack.
std::vector<std::string> LackingColumns(const pb::InputSpec& before, const pb::InputSpec& tonight) {
  Names names(tonight.unused_columns().begin(), tonight.unused_columns().end());
  for (const pb::ColumnEncoding& now : tonight.encodings()) {
    if (!now.optional() || now.dropout()) names.push_back(now.source());
  }
  const NameIndex present(DistinctNames(std::move(names)), RivalNames(before));
  std::vector<std::string> lacking;
  for (const pb::ColumnEncoding& was : before.encodings()) {
    if (IsHashed(was) && !was.optional() && !WasAlwaysEmpty(was) && !present.Find(was.source())) {
      lacking.push_back(was.source());
    }
  }
  return lacking;
}

// Reads all of `input`. An error that is not transient means that the files do not suit `spec`.
absl::StatusOr<InputPrints> PrintsUnder(pb::InputSpec spec, const InputSurvey& input) {
  AdaptToFiles(input, spec);
  spec.clear_id();
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) {
    if (WasAlwaysEmpty(encoding)) encoding.set_optional(true);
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
         before.trials() == tonight.trials() && LackingColumns(before, tonight).empty();
}

// Releases up to 0.4.0 stored no spec with a night after which the hashes changed. This takes it
// from the night's version, and fails if the folder no longer keeps that.
absl::Status RestoreSpec(const std::string& model, int index, pb::InputHistory& history) {
  pb::TrainedNight& night = *history.mutable_nights(index);
  if (!night.input().empty() || index + 1 == history.nights_size()) return absl::OkStatus();
  const pb::Fingerprint& next = history.nights(index + 1).rows();
  if (night.rows().digest() == 0 || IsHashedAlike(night.rows(), next)) {
    return absl::OkStatus();
  }
  const absl::StatusOr<Manifest> version = ReadVersionOfJob(model, night.job());
  if (absl::IsNotFound(version.status())) {
    if (next.digest() == 0) return absl::OkStatus();  // Nothing says that they did change.
    return absl::NotFoundError("the columns changed after job " + night.job() +
                               ", whose version is gone");
  }
  if (version.ok()) night.set_input(version->job().input().SerializeAsString());
  return version.status();
}

}  // namespace

void AdaptToFiles(const InputSurvey& input, pb::InputSpec& spec) {
  *spec.mutable_field_names() = input.spec.field_names();
  // A column that is spelt otherwise tonight is unseen to it, and must not end the comparison.
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) {
    encoding.clear_form();
    encoding.clear_spelling();
    for (const pb::ColumnEncoding& tonight : input.spec.encodings()) {
      if (!HoldsNumbers(encoding)) break;
      if (HoldsNumbers(tonight) && tonight.source() == encoding.source()) {
        encoding.set_comma(tonight.comma());
      }
    }
  }
}

void AdaptToFiles(const InputSurvey& input, pb::Split& split) {
  for (pb::Piece& piece : *split.mutable_pieces()) {
    *piece.mutable_held_out_dialect() = input.spec.dialect();
  }
}

void NoteChangeOfColumns(const pb::InputSpec& parent, const pb::InputSpec& tonight,
                         pb::InputHistory& history) {
  // A column's first type keeps the hashes, but only the spec can show that to later jobs.
  const auto details = [](const pb::InputSpec& spec) {
    return DetailHasher(WithFurtherLabels(spec)).columns_digest();
  };
  const bool is_same = KeepsHashes(parent, tonight) && details(parent) == details(tonight) &&
                       IsHashedAlike(EmptyPrint(parent), EmptyPrint(tonight));
  if (is_same || history.nights().empty()) return;
  pb::TrainedNight& last = *history.mutable_nights()->rbegin();
  if (last.rows().digest() != 0) last.set_input(parent.SerializeAsString());
}

absl::StatusOr<InputPrints::Shared> FindRowsOfModel(const InputSurvey& input,
                                                    const pb::InputSpec& spec,
                                                    const pb::InputHistory& history) {
  const absl::StatusOr<InputPrints> prints = PrintsAsBefore(spec, input);
  if (IsTransient(prints.status())) return prints.status();
  return prints.ok() ? prints->FindIn(NightsOf(history)) : InputPrints::Shared();
}

absl::StatusOr<AcrossColumns> CompareAcrossColumns(const InputSurvey& input,
                                                   const std::string& model, bool may_read,
                                                   pb::InputHistory& history) {
  AcrossColumns found;
  for (NightList nights = NightsOf(history); !nights.empty(); nights.pop_back()) {
    const int index = static_cast<int>(nights.size()) - 1;
    pb::TrainedNight& night = *history.mutable_nights(index);
    const bool is_recent = history.nights_size() - index <= kFullySampledNights;
    if (night.is_input_given_up() || (!is_recent && night.input().empty())) continue;
    NightList without_ids = nights;
    std::erase_if(without_ids, [&](const auto* one) { return HasSameIds(*one, input.spec); });
    if (without_ids.empty()) break;
    pb::InputSpec spec;
    absl::StatusOr<InputPrints> prints = absl::CancelledError("they were not read");
    if (const absl::Status restored = RestoreSpec(model, index, history); !restored.ok()) {
      prints = restored;
    } else if (night.input().empty() || night.input() == kGivenUp ||
               !spec.ParseFromString(night.input()) || KeepsHashes(spec, input.spec)) {
      continue;
    } else if (may_read) {
      prints = PrintsAsBefore(spec, input);
    }
    if (IsTransient(prints.status())) return prints.status();
    if (!prints.ok()) {
      found.obstacles.push_back(
          {"rows of the model's earlier nights would go unnoticed from now on, since these files "
           "cannot be read as those were",
           spec, LackingColumns(spec, input.spec), absl::StrCat(": ", prints.status().message())});
      if (night.input().empty()) night.set_input(kGivenUp);
      night.set_is_input_given_up(true);
    } else if (const InputPrints::Shared shared = prints->FindIn(without_ids); shared.any()) {
      found.known = KnownFiles{.some = shared.files};
      break;
    }
  }
  return found;
}

}  // namespace nightjar
