#include "models/batch.h"

#include "models/counting.h"
#include "models/factorization.h"
#include "models/logistic.h"

namespace nightjar {

std::unique_ptr<Batch> Batch::Create(const pb::JobSpec& job) {
  if (job.model() == pb::JobSpec::LR) return std::make_unique<LogisticBatch>(job);
  if (job.model() == pb::JobSpec::MF) return std::make_unique<FactorizationBatch>(job);
  return std::make_unique<CountingBatch>(job);
}

}  // namespace nightjar
