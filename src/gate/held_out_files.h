// Held-out rows show nothing about a model that was trained on them.
#pragma once

#include "model_io/overlap.h"

namespace nightjar {

// Calls block on storage.
class HeldOutFiles {
 public:
  // `eval` may be empty, and must outlive this.
  static absl::StatusOr<HeldOutFiles> Read(const InputSurvey& eval);

  // Says where `train` has held-out rows, if it has any. `hashed` is its files, or a sample of
  // them.
  absl::StatusOr<std::optional<std::string>> FindIn(const InputSurvey& train,
                                                    const NightFiles& hashed) const;

  // The held-out input without the files that a model of this history was trained on.
  absl::StatusOr<InputSurvey> NewTo(const pb::InputHistory& history) const;

 private:
  HeldOutFiles(const InputSurvey& eval, NightFiles hashed)
      : eval_(&eval), hashed_(std::move(hashed)) {}

  absl::StatusOr<std::optional<std::string>> FindAmong(const NightFiles& train) const;

  const InputSurvey* eval_;
  NightFiles hashed_;
};

}  // namespace nightjar
