#include "learn/models/formula.h"

namespace nightjar {

const FormulaKind* FormulaOf(pb::JobSpec::Model model) {
  switch (model) {
    case pb::JobSpec::LR:
      return &kLogisticFormula;
    case pb::JobSpec::FM:
      return &kMachineFormula;
    case pb::JobSpec::DEEP:
      return &kDeepFormula;
    case pb::JobSpec::MF:
      return &kFactorizationFormula;
    default:
      return nullptr;
  }
}

}  // namespace nightjar
