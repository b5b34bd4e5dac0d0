#include "cli/submit/parent_sample.h"

#include "data/input/plan/sampler.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {

absl::StatusOr<pb::Baseline> PlanParentSample(const pb::ModelIndex& parent,
                                              const InputSurvey& input) {
  constexpr Sampling kSampling{.places = kSpreadPlaces};
  NJ_ASSIGN_OR_RETURN(const std::vector<pb::Piece> places, ChoosePlaces(input, kSampling));
  pb::Baseline sample;
  *sample.mutable_model() = parent;
  sample.mutable_model()->clear_bases();  // They could outgrow the job's record in the store.
  sample.set_is_init(true);
  sample.mutable_rows()->mutable_pieces()->Add(places.begin(), places.end());
  // An extract costs its writer a visit to each place, which a small model is not worth.
  const uint64_t model_bytes = WholeBytes(parent, PartKind::kWeights);
  sample.set_extracts(model_bytes > places.size() * kSampling.max_seek_bytes);
  return sample;
}

}  // namespace nightjar
