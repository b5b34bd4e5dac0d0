#include "serving/predict/spelling_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include "data/input/encode/date_layouts.h"
#include "data/input/encode/other_spellings.h"
#include "data/input/encode/values.h"

namespace nightjar {

absl::Status CheckSpellingOfValue(const ColumnEncoder& encoder, std::string_view value,
                                  HasWeightFor has_weight) {
  const pb::ColumnEncoding& encoding = encoder.encoding();
  if (encoder.has_whole_ids(/*held_out=*/true) && IsRounded(value)) {
    return absl::InvalidArgumentError(RoundedIdsFault(encoder.source(), value));
  }
  if (!MayBeRespelt(value, encoding)) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const bool is_learnt, has_weight(value));  // The sample may have missed it.
  if (is_learnt) return absl::OkStatus();
  const auto refuse = [&](const auto&... how) {
    return absl::InvalidArgumentError(absl::StrCat("the column ", Excerpt(encoder.source()),
                                                   " has the value ", Excerpt(value),
                                                   ", but the model learnt ", how...));
  };
  const std::optional<std::string> learnt = RespellAsLearnt(value, encoding);
  // 03/04/2019 may be either of two dates, so no other weight can be asked.
  if (!learnt) return refuse("dates like ", Excerpt(ExampleOfDate(encoding.date_layouts())));
  NJ_ASSIGN_OR_RETURN(const bool is_respelt, has_weight(*learnt));
  if (!is_respelt) return absl::OkStatus();
  if (!std::ranges::all_of(value, absl::ascii_isdigit) || !absl::ascii_isdigit(learnt->front())) {
    return refuse("it as ", Excerpt(*learnt));
  }
  return refuse("it as ", Excerpt(*learnt), ". Train with --categorical ",
                Excerpt(encoder.source() + ":number"),
                " if those are one value, or with :text if they are two");
}

}  // namespace nightjar
