// Which models are built on another. Part of the model format.
#pragma once

#include "job/job.pb.h"

namespace nightjar {

// A model has the matrices of its base, and then `added_matrices` of its own. So a warm start can
// make it from a model of that base. Most models are their own base.
struct ModelBase {
  pb::JobSpec::Model model;
  int added_matrices = 0;
};

constexpr ModelBase BaseOf(pb::JobSpec::Model model) {
  return model == pb::JobSpec::FM ? ModelBase{pb::JobSpec::LR, 2} : ModelBase{model};
}

}  // namespace nightjar
