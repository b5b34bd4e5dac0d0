#include "registry/gate/uncompared.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "data/input/read/tallying_reader.h"
#include "registry/model_io/id_prints.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

// The hashed columns that only some files had. A model without types also marks a folder's key such
// as `hour` as optional, for the sake of scoring, so a key that all of `files` have does not count.
Names UnevenColumns(const pb::InputSpec& spec, std::span<const BlobInfo> files) {
  Names uneven;
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    const std::string& name = encoding.source();
    const auto has_key = [&](const BlobInfo& file) {
      return NameIndex(FolderValues(file.url).keys, RivalNames(spec)).Find(name).has_value();
    };
    if (encoding.optional() && IsHashed(encoding) && std::ranges::count(uneven, name) == 0 &&
        !std::ranges::all_of(files, has_key)) {
      uneven.push_back(name);
    }
  }
  return uneven;
}

// Says why rows that are read under `spec` can be recognized only by their ids, if that is so.
std::optional<Obstacle> FindNeedOfIds(const pb::InputSpec& spec, std::span<const BlobInfo> files) {
  if (!spec.trials().empty()) return Obstacle{"a new row of totals may equal an old one", spec};
  const Names uneven = UnevenColumns(spec, files);
  if (uneven.empty()) return std::nullopt;
  return Obstacle{"only some files have " + ListNames(uneven), spec, uneven};
}

// Releases 0.2.0 to 0.4.0 began a history without a word when they continued a model of 0.1.0,
// which has none. Only the version of the history's first night shows whether it had a parent.
absl::StatusOr<bool> MayLackFirstNights(const std::string& model, pb::InputHistory& history) {
  const pb::TrainedNight& first = history.nights(0);
  // Later releases count a night's rows, or else give it a bound and no digest.
  const bool is_later =
      first.row_count() != 0 || (first.rows().digest() == 0 && first.rows().bound() != 0);
  if (is_later || history.begins_series() || history.waived_nights() > 0) return false;
  const absl::StatusOr<Manifest> version = ReadVersionOfJob(model, first.job());
  if (IsTransient(version.status())) return version.status();
  history.set_begins_series(version.ok() && version->parent_job.empty());
  return !history.begins_series();
}

// `nights` are those for which the user has not accepted `uncompared`.
std::optional<Obstacle> FindOtherIds(const InputSurvey& input, const pb::InputSpec& parent,
                                     NightList nights) {
  std::erase_if(nights, [&](const pb::TrainedNight* night) {
    return night->rows().digest() == 0 || HasSameIds(*night, input.spec);
  });
  if (nights.empty()) return std::nullopt;
  for (const pb::TrainedNight* night : nights) {
    if (night->ids().columns().empty()) continue;
    return Obstacle{absl::StrCat("earlier nights are known by --id ",
                                 absl::StrJoin(night->ids().columns(), ","), ", and this job has ",
                                 input.spec.id().empty() ? "no" : "another",
                                 " --id. Give theirs, or accept this once")};
  }
  std::optional<Obstacle> need = FindNeedOfIds(input.spec, input.files);
  if (!need) need = FindNeedOfIds(parent, input.files);
  if (need) {
    need->reason = absl::StrCat("earlier nights had no --id, and ", need->reason,
                                ", so a repeat of their rows could go unnoticed. Accept this once");
  }
  return need;
}

}  // namespace

bool LacksFingerprint(const pb::TrainedNight& night) {
  // A night that was found to have no rows has a bound, though no digest. Release 0.2.0 put a
  // sample without a job before a night of many files.
  return night.rows().digest() == 0 && night.rows().bound() == 0 && night.listing() != 0 &&
         !night.job().empty() && night.input() != kGivenUp;
}

absl::StatusOr<std::vector<Obstacle>> FindUncomparedNights(const InputSurvey& input,
                                                           const std::string& model,
                                                           const pb::InputSpec* parent,
                                                           pb::InputHistory& history) {
  std::vector<Obstacle> obstacles;
  NightList nights = NightsOf(history);
  nights.erase(nights.begin(),
               nights.begin() + std::min<int>(history.waived_nights(), history.nights_size()));
  std::optional<Obstacle> need =
      input.spec.id().empty() ? FindNeedOfIds(input.spec, input.files) : std::nullopt;
  if (need) {
    need->reason = absl::StrCat(
        "a repeated row cannot be told from a new one, since ", need->reason,
        ". Name the columns that identify a row across all nights, with a line such as id = ",
        need->columns.empty() ? R"(["page", "date"])" : R"(["request"])", " in the job file");
    obstacles.push_back(*need);
  }
  if (parent != nullptr && !nights.empty()) {
    NJ_ASSIGN_OR_RETURN(const bool may_lack_nights, MayLackFirstNights(model, history));
    const auto lacks_print = [](const pb::TrainedNight* night) { return LacksFingerprint(*night); };
    if (may_lack_nights || std::ranges::any_of(nights, lacks_print)) {
      obstacles.push_back(
          {"release 0.4.0 or earlier began this series, and may have trained nights "
           "whose rows it did not record, so a repeat of those would go unnoticed. "
           "Accept this once"});
    }
    const std::optional<Obstacle> other = FindOtherIds(input, *parent, nights);
    if (other && !(need && other->columns == need->columns && parent->id().empty())) {
      obstacles.push_back(*other);
    }
  }
  if (!obstacles.empty()) history.set_waived_nights(history.nights_size() + (need ? 1 : 0));
  return obstacles;
}

void ForgetSamplesWithoutIds(const pb::InputSpec& spec, pb::InputHistory& history) {
  if (spec.id().empty()) return;
  for (pb::TrainedNight& night : *history.mutable_nights()) {
    if (!HasSameIds(night, spec)) night.mutable_rows()->clear_sample();
  }
  history.set_waived_nights(history.nights_size());
}

}  // namespace nightjar
