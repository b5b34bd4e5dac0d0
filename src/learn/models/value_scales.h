// AdaGrad moves every weight by about the same amount, which suits values that spread by about 1
// around 0. Value scales bring a libsvm file's features there, whatever their units.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Whether even the rare features differ in unit, so that each needs a scale. A larger sample then
// pays.
bool HasUnitsOfTheirOwn(const Rows& sample);

// Gives the sample's frequent features a scale each, and one to all the others together.
void ChooseValueScales(const Rows& sample, pb::InputSpec& spec);

// For a warm start. Keeps the scales under which the weights were learnt, and adds some for
// features that have become frequent and lie far from the common scale.
void ExtendValueScales(const Rows& sample, const pb::InputSpec& previous, pb::InputSpec& spec);

// Gives the entries that a model counts: libsvm values scaled, or each item of a row's lists once.
class ValueScaler {
 public:
  explicit ValueScaler(const pb::InputSpec& spec);

  // Only the entries and the row ends of the result are set. It is valid until the next call.
  const Rows& Scale(const Rows& given);
  // Gives each row's features once: with the sum of their values if it `sums`, or else with 1.
  const Rows& MergeRepeats(const Rows& rows, bool sums);
  bool drops_repeats() const { return drops_repeats_; }
  bool sums_repeats() const { return sums_repeats_; }

 private:
  struct Rule {
    explicit Rule(const pb::ValueScale& scale);
    float Apply(float value) const;

    float offset;
    float divisor;
    float limit;
    bool marks_presence;
  };

  absl::flat_hash_map<Feature, Rule> own_;
  Rule common_;
  bool changes_values_;
  bool drops_repeats_;
  bool sums_repeats_;
  std::vector<uint32_t> kept_;  // A hash table of places in `merged_`, plus 1.
  Rows merged_;
  Rows scaled_;
};

}  // namespace nightjar
