#include "registry/gate/findings.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "data/input/encode/column_names.h"

namespace nightjar {
namespace {

constexpr std::array kChecksOfColumns = {Check::kHours,     Check::kColumns, Check::kEmpty,
                                         Check::kUnseen,    Check::kSlices,  Check::kLeak,
                                         Check::kUncompared};

std::string NameOfCheck(Check check) { return kCheckNames.at(static_cast<size_t>(check)); }

// A column's name may hold further colons.
std::pair<std::string, std::string> SplitAccepted(const std::string& accepted) {
  return absl::StrSplit(accepted, absl::MaxSplits(':', 1));
}

// Adds the features that have this name, come from a column of this name, or cross one of those.
void AddFeaturesOf(const std::string& column, const pb::InputSpec& spec,
                   std::set<std::string>& features) {
  // Other spellings count only if no column has this one, so that `ad_id` cannot lift `adid` too.
  const bool is_exact =
      std::ranges::count(spec.columns(), column) > 0 ||
      std::ranges::count(spec.encodings(), column, &pb::ColumnEncoding::source) > 0;
  const std::string meant = is_exact ? column : FindInputColumn(spec, column).value_or(column);
  const auto is_named = [&](const std::string& name) { return name == meant; };
  const auto is_found = [&](const std::string& name) { return features.contains(name); };
  for (int i = 0; i < spec.columns_size(); ++i) {
    const pb::ColumnEncoding encoding =
        i < spec.encodings_size() ? spec.encodings(i) : pb::ColumnEncoding();
    if (is_named(spec.columns(i)) || is_named(encoding.source()) ||
        std::ranges::any_of(encoding.crossed(), is_found)) {
      features.insert(spec.columns(i));
    }
    if (is_named(encoding.source())) features.insert(encoding.source());
  }
}

void JoinObjection(Refusal objection, std::vector<Refusal>& list) {
  const auto first = std::ranges::find(list, objection.check, &Refusal::check);
  if (first == list.end()) return list.push_back(std::move(objection));
  absl::StrAppend(&first->reason, "; ", objection.reason);
  if (objection.columns.empty()) first->columns.clear();
  if (first->columns.empty()) return;
  for (std::string& column : objection.columns) {
    if (std::ranges::count(first->columns, column) == 0)
      first->columns.push_back(std::move(column));
  }
}

}  // namespace

absl::Status CheckAccepted(const std::string& accepted) {
  const auto [check, column] = SplitAccepted(accepted);
  const auto wrong = [&](const std::string& why) {
    return absl::InvalidArgumentError(absl::StrCat("has '", accepted, "', but ", why));
  };
  if (check != kEveryCheck && std::ranges::count(kCheckNames, check) == 0) {
    return wrong("the checks are " + absl::StrJoin(kCheckNames, ", "));
  }
  if (!NamesAColumn(accepted)) return absl::OkStatus();
  if (column.empty()) return wrong("a column's name must follow the colon");
  std::vector<std::string> possible;
  std::ranges::transform(kChecksOfColumns, std::back_inserter(possible), NameOfCheck);
  if (check == kEveryCheck || std::ranges::count(possible, check) > 0) return absl::OkStatus();
  return wrong("the checks that judge single columns are " + absl::StrJoin(possible, ", "));
}

Findings::Findings(const pb::GatePlan& plan) {
  if (!plan.parent_binds()) return;
  for (const pb::Night& night : plan.parent().nights()) {
    for (const pb::Fault& fault : night.faults()) {
      overruled_[fault.measure()] = std::max(overruled_[fault.measure()], fault.size());
    }
  }
}

void Findings::LiftColumns(const pb::GatePlan& plan, const pb::InputSpec& tonight,
                           const pb::InputSpec& parent) {
  for (const std::string& accepted : plan.accept()) {
    if (!NamesAColumn(accepted)) continue;
    const auto [name, column] = SplitAccepted(accepted);
    std::set<std::string> features;
    AddFeaturesOf(column, tonight, features);
    AddFeaturesOf(column, parent, features);
    // Not an error: a job file may name a column that only some nights have.
    if (features.empty()) {
      spdlog::warn("--accept {} lifts nothing, as the model has no column '{}'", accepted, column);
    }
    for (const Check check : kChecksOfColumns) {
      if (name != kEveryCheck && name != NameOfCheck(check)) continue;
      for (const std::string& feature : features) lifted_.emplace(check, feature);
    }
  }
}

bool Findings::IsLifted(Check check, const std::string& column) const {
  return lifted_.contains({check, column});
}

void Findings::AddQuotingValues(Check check, const std::vector<std::string>& columns,
                                const std::string& reason, const std::string& without_values) {
  Refusal objection{NameOfCheck(check), subject_ + without_values};
  for (const std::string& column : std::set(columns.begin(), columns.end())) {
    if (!IsLifted(check, column)) objection.columns.push_back(column);
  }
  const bool is_lifted = !columns.empty() && objection.columns.empty();
  // An empty name stands for a part of the input that is no column.
  if (std::ranges::count(columns, "") > 0) objection.columns.clear();
  JoinObjection(objection, is_lifted ? excused_ : list_);
  objection.reason = subject_ + reason;
  if (!is_lifted) JoinObjection(std::move(objection), quoting_values_);
}

void Findings::AddFault(Check check, const std::string& measure, double size,
                        const std::string& reason) {
  constexpr double kAlikeFactor = 1.5;
  constexpr double kLargestSize = 1e6;  // An infinite one would excuse anything.
  const double overruled = overruled_[subject_ + measure];
  const bool is_usual = size <= kAlikeFactor * overruled;
  pb::Fault& fault = faults_.emplace_back();
  fault.set_measure(subject_ + measure);
  // Only the user may raise the limit, or it would creep up night by night.
  fault.set_size(is_usual ? overruled : std::min(size, kLargestSize));
  if (!is_usual) return Add(check, reason);
  excused_.push_back(
      {NameOfCheck(check), subject_ + reason + ", as on an earlier night that was accepted"});
}

void Findings::Complete(std::initializer_list<Check> checks) {
  complete_.insert(complete_.end(), checks);
}

std::vector<Refusal> Findings::Settle(pb::GatePlan& plan) const {
  for (const Check check : complete_) plan.add_complete(NameOfCheck(check));
  const auto accept = [&](const Refusal& objection) {
    if (std::ranges::count(plan.accepted(), objection.check, &pb::Finding::check) > 0) return;
    pb::Finding& finding = *plan.add_accepted();
    finding.set_check(objection.check);
    finding.set_reason(objection.reason);
  };
  std::vector<Refusal> refusals;
  for (const Refusal& objection : list_) {
    const auto covers = [&](const std::string& name) {
      return name == objection.check || name == kEveryCheck;
    };
    if (std::ranges::none_of(plan.accept(), covers)) {
      refusals.push_back(*std::ranges::find(quoting_values_, objection.check, &Refusal::check));
    } else {
      accept(objection);
    }
  }
  for (const Refusal& objection : excused_) {
    if (std::ranges::count(list_, objection.check, &Refusal::check) == 0) accept(objection);
  }
  return refusals;
}

}  // namespace nightjar
