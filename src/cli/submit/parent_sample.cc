#include "cli/submit/parent_sample.h"

#include "data/input/plan/sampler.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {

absl::Status PlanParentSample(const InputSurvey& input, pb::Baseline& sample) {
  NJ_ASSIGN_OR_RETURN(const auto places, ChoosePlaces(input, {.places = kSpreadPlaces}));
  sample.set_is_init(true);
  sample.mutable_rows()->mutable_pieces()->Add(places.begin(), places.end());
  // An extract costs its writer a visit to each place, which a small model is not worth.
  constexpr uint64_t kBytesOfVisit = 1 << 20;
  sample.set_extracts(WholeBytes(sample.model(), PartKind::kWeights) >
                      places.size() * kBytesOfVisit);
  sample.mutable_model()->clear_bases();  // They could outgrow the job's record in the store.
  return absl::OkStatus();
}

}  // namespace nightjar
