// The gate's checks, by the names that refusals and --accept use.
//
// A check objects only if a difference is both large and beyond chance. Size alone would refuse
// small jobs for their noise, and chance alone would refuse large ones for a weekend.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "job/gate.pb.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

enum class Check {
  kOneClass,
  kVolume,
  kHours,
  kDates,
  kRepeats,
  kColdStart,
  kClickRate,
  kLostClicks,
  kRatings,
  kColumns,
  kEmpty,
  kUnseen,
  kSlices,
  kLeak,
  kNoSignal,
  kHeldOutOverlap,
  kHeldOut,
  kConstant,
  kCalibration,
  kWorse,
  kMaxLoss,
  // Submit makes the last four checks.
  kEmptyFolder,
  kUncompared,
  kCopies,
  kOverlap,  // With the files that the parent has trained on.
};
inline constexpr std::array kCheckNames = {
    "one-class", "volume",       "hours",       "dates",
    "repeats",   "cold-start",   "click-rate",  "lost-clicks",
    "ratings",   "columns",      "empty",       "unseen",
    "slices",    "leak",         "no-signal",   "held-out-overlap",
    "held-out",  "constant",     "calibration", "worse",
    "max-loss",  "empty-folder", "uncompared",  "copies",
    "overlap"};
inline constexpr char kEveryCheck[] = "all";

// Fails unless `accepted` is CHECK or CHECK:COLUMN. The message follows the option's name.
absl::Status CheckAccepted(const std::string& accepted);
inline bool NamesAColumn(const std::string& accepted) {
  return accepted.find(':') != std::string::npos;
}

// Standard errors that count as beyond chance. More than usual, since a log's rows are not
// independent and each night makes many tests.
constexpr double kSureDeviations = 5;

// The objections of one round of checks.
class Findings {
 public:
  Findings() = default;
  explicit Findings(const pb::GatePlan& plan);  // Knows the faults of the parent's nights.

  // Applies the plan's CHECK:COLUMN entries to every feature that those columns give, tonight or in
  // the parent. Warns of a column that neither has.
  void LiftColumns(const pb::GatePlan& plan, const pb::InputSpec& tonight,
                   const pb::InputSpec& parent);
  bool IsLifted(Check check, const std::string& column) const;

  // Goes before every reason and measure from now on.
  void SetSubject(std::string subject) { subject_ = std::move(subject); }

  // A check's further reasons are joined to its first.
  void Add(Check check, const std::string& reason) { Add(check, {}, reason); }
  // For a reason that concerns only `columns`. It counts as accepted if they are all lifted.
  void Add(Check check, const std::vector<std::string>& columns, const std::string& reason) {
    AddQuotingValues(check, columns, reason, reason);
  }
  // Accepted objections are published, and so are refusals after training, so the reasons above
  // must quote no value of the input. This takes a reason that does, for a refusal before training.
  // If the objection is accepted, `without_values` is published in its place.
  void AddQuotingValues(Check check, const std::vector<std::string>& columns,
                        const std::string& reason, const std::string& without_values);

  // For a check that needs no parent. Its objection counts as accepted if a recent night was
  // published although the same `measure` was about as large.
  void AddFault(Check check, const std::string& measure, double size, const std::string& reason);
  const std::vector<pb::Fault>& faults() const { return faults_; }  // For tonight's record.

  // Notes that these have made their last test. No other check is shown as passed.
  void Complete(std::initializer_list<Check> checks);

  // Returns those that the plan does not accept, and appends the others to plan.accepted.
  std::vector<Refusal> Settle(pb::GatePlan& plan) const;

 private:
  std::string subject_;
  std::vector<Refusal> list_;
  std::vector<Refusal> quoting_values_;  // The same objections, as a refusal gives them.
  std::set<std::pair<Check, std::string>> lifted_;
  std::vector<Check> complete_;
  std::map<std::string, double> overruled_;  // The largest size of each measure.
  std::vector<Refusal> excused_;             // By a lifted column, or by an earlier night.
  std::vector<pb::Fault> faults_;
};

}  // namespace nightjar
