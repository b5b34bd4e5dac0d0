#include "registry/gate/unprinted_nights.h"

#include <absl/strings/str_cat.h>

#include "registry/gate/other_columns.h"

namespace nightjar {
namespace {

// A night that was found to have no rows has a bound, though no digest.
bool LacksFingerprint(const pb::TrainedNight& night) {
  return night.rows().digest() == 0 && night.rows().bound() == 0 && !night.files().empty() &&
         night.input() != kGivenUp;
}

absl::Status FingerprintAgain(const pb::InputSpec& spec, pb::TrainedNight& night) {
  NJ_ASSIGN_OR_RETURN(const InputSurvey input,
                      SurveyInput({night.data().begin(), night.data().end()}, spec));
  if (!std::ranges::equal(input.files, night.files(), {}, IdentifyFile)) {
    return absl::FailedPreconditionError("they have changed since");
  }
  NJ_ASSIGN_OR_RETURN(const InputPrints prints, PrintsUnder(spec, input));
  prints.StoreIn(night);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::optional<std::string>> SupplyFingerprints(const pb::JobSpec& parent,
                                                              bool may_read,
                                                              pb::InputHistory& history) {
  if (parent.model() != pb::JobSpec::CUSTOM && parent.model() != pb::JobSpec::TORCH)
    return std::nullopt;
  absl::Status status = may_read ? absl::OkStatus() : absl::CancelledError("they were not read");
  int given_up = 0;
  // Logs expire oldest first, so in this order a refusal comes before any long reading.
  for (pb::TrainedNight& night : *history.mutable_nights()) {
    if (!LacksFingerprint(night)) continue;
    if (status.ok()) status = FingerprintAgain(parent.input(), night);
    if (IsTransient(status)) return status;
    if (status.ok()) continue;
    night.set_input(kGivenUp);
    ++given_up;
  }
  if (given_up == 0) return std::nullopt;
  return absl::StrCat("an earlier release kept no fingerprint of ", given_up,
                      " of them, and their files cannot supply it: ", status.message());
}

}  // namespace nightjar
