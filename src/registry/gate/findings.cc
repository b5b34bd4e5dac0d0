#include "registry/gate/findings.h"

#include <algorithm>

namespace nightjar {

Findings::Findings(const pb::GatePlan& plan) {
  if (!plan.parent_binds()) return;
  for (const pb::Night& night : plan.parent().nights()) {
    for (const pb::Fault& fault : night.faults()) {
      overruled_[fault.measure()] = std::max(overruled_[fault.measure()], fault.size());
    }
  }
}

void Findings::Add(Check check, const std::string& reason) {
  const std::string name = kCheckNames.at(static_cast<size_t>(check));
  const auto found = std::ranges::find(list_, name, &pb::Finding::check);
  if (found != list_.end()) return found->set_reason(found->reason() + "; " + reason);
  list_.emplace_back().set_check(name);
  list_.back().set_reason(reason);
}

void Findings::AddFault(Check check, const std::string& measure, double size,
                        const std::string& reason) {
  constexpr double kAlikeFactor = 1.5;
  constexpr double kLargestSize = 1e6;  // An infinite one would excuse anything.
  const double overruled = overruled_[measure];
  const bool is_usual = size <= kAlikeFactor * overruled;
  pb::Fault& fault = faults_.emplace_back();
  fault.set_measure(measure);
  // Only the user may raise the limit, or it would creep up night by night.
  fault.set_size(is_usual ? overruled : std::min(size, kLargestSize));
  if (!is_usual) return Add(check, reason);
  usual_.emplace_back().set_check(kCheckNames.at(static_cast<size_t>(check)));
  usual_.back().set_reason(reason + ", as on an earlier night that was accepted");
}

void Findings::Complete(std::initializer_list<Check> checks) {
  complete_.insert(complete_.end(), checks);
}

std::vector<Refusal> Findings::Settle(pb::GatePlan& plan) const {
  for (const Check check : complete_) plan.add_complete(kCheckNames.at(static_cast<size_t>(check)));
  const auto accept = [&](const pb::Finding& finding) {
    if (std::ranges::count(plan.accepted(), finding.check(), &pb::Finding::check) == 0) {
      *plan.add_accepted() = finding;
    }
  };
  std::vector<Refusal> refusals;
  for (const pb::Finding& finding : list_) {
    const auto covers = [&](const std::string& name) {
      return name == finding.check() || name == kEveryCheck;
    };
    if (std::ranges::none_of(plan.accept(), covers)) {
      refusals.push_back({finding.check(), finding.reason()});
    } else {
      accept(finding);
    }
  }
  for (const pb::Finding& finding : usual_) {
    if (std::ranges::count(list_, finding.check(), &pb::Finding::check) == 0) accept(finding);
  }
  return refusals;
}

}  // namespace nightjar
