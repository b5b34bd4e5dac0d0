#include "registry/gate/other_columns.h"

#include <mutex>

#include "data/input/plan/planner.h"
#include "data/input/read/tallying_reader.h"
#include "io/blob/parallel.h"
#include "registry/gate/profile.h"
#include "registry/model_io/fingerprint.h"

namespace nightjar {
namespace {

// A larger input is read again only for the kFullySampledNights after a change.
constexpr uint64_t kBytesSoonRead = 256 << 20;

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
  // A column that gets its first type keeps its rows' hashes: see RowHasher.
  pb::InputSpec typed = parent;
  for (int column = 0; column < parent.encodings_size(); ++column) {
    if (!parent.encodings(column).untyped()) continue;
    typed.mutable_encodings(column)->set_retypings(
        EncodingOf(tonight, parent.columns(column)).retypings());
  }
  const bool alike = IsHashedAlike(EmptyPrint(typed), EmptyPrint(tonight)) &&
                     parent.label() == tonight.label() && parent.weight() == tonight.weight() &&
                     parent.trials() == tonight.trials();
  if (alike || history.nights().empty()) return;
  pb::TrainedNight& last = *history.mutable_nights()->rbegin();
  if (last.rows().digest() != 0) last.set_input(parent.SerializeAsString());
}

absl::StatusOr<AcrossColumns> CompareAcrossColumns(const InputSurvey& input, bool may_read,
                                                   pb::InputHistory& history) {
  AcrossColumns found;
  for (NightList nights = NightsOf(history); !nights.empty(); nights.pop_back()) {
    const int count = static_cast<int>(nights.size());
    pb::TrainedNight& night = *history.mutable_nights(count - 1);
    const bool is_recent = history.nights_size() - count < kFullySampledNights;
    if (night.input().empty() || (!is_recent && input.text_bytes() > kBytesSoonRead)) continue;
    pb::InputSpec spec;
    if (!spec.ParseFromString(night.input()))
      return absl::DataLossError("a night's columns are damaged");
    const absl::StatusOr<InputPrints> prints =
        may_read ? PrintsUnder(std::move(spec), input) : absl::CancelledError("they were not read");
    if (IsTransient(prints.status())) return prints.status();
    if (!prints.ok()) {
      if (!is_recent) continue;
      found.obstacle = std::string(prints.status().message());
      night.clear_input();
    } else if (const InputPrints::Shared shared = prints->FindIn(nights); shared.any()) {
      found.known = {.some = shared.files, .elsewhere = true};
      break;
    }
  }
  return found;
}

}  // namespace nightjar
