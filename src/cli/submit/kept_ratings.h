// The ratings of a young series, which its refits need. Their files may be moved or overwritten, so
// the folder `_ratings` in --out has a copy of each night for as long as refits are to come. No
// version of the model needs that folder. See journal/refit-of-ratings.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <vector>

#include "io/blob/blob.h"
#include "job/input_history.pb.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// A copy is a sealed array of these.
struct KeptRating {
  // Such a rating is all zeros. It keeps its place, so that the copies still add up to the series.
  bool is_forgotten() const { return user == 0 && item == 0; }

  Feature user;
  Feature item;
  float rating;
  float weight;
};
using KeptRatings = std::vector<KeptRating>;

// From the night's copy, or else from its files. NotFound if those are gone or have changed, or if
// they may hold ratings that the series has forgotten.
absl::StatusOr<KeptRatings> ReadRatingsOfNight(const pb::TrainedNight& night,
                                               const pb::JobSpec& job);

// Leaves in --out the copies of the nights of `history` and of `tonight`, and those of the jobs in
// `spared`. If one of the nights is NotFound, the others are of no use, and only `spared` stay.
absl::Status KeepRatings(const pb::InputHistory& history, std::span<const BlobInfo> tonight,
                         const std::set<std::string>& spared, const pb::JobSpec& job);

absl::Status RemoveKeptRatings(const std::set<std::string>& spared, const std::string& model);

// Erases from the copies in `model` the ratings of these users or items.
absl::Status ForgetKeptRatings(const std::string& model,
                               const absl::flat_hash_set<Feature>& features);

}  // namespace nightjar
