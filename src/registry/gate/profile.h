// Sums up a sample of a night's rows, so that the next night can be compared with it.
#pragma once

#include "data/input/plan/survey.h"
#include "job/gate.pb.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// A smaller sample says too little about its columns to be compared.
constexpr uint64_t kLeastProfileRows = 200;

// A column of no more values, such as the device, is one of kinds and not of ids.
constexpr uint32_t kFewValues = 12;

// `parent` may be empty. It only serves to measure each column's `kept`.
pb::SampleProfile ProfileSample(const InputSurvey& input, const Rows& rows,
                                const pb::SampleProfile& parent);

// The list in which the survey saw an item whose feature has these low bits, or "".
std::string ListWithItem(const InputSurvey& input, uint32_t item);

// Whether the parent's frequent values are all but gone.
bool ValuesWereReplaced(const pb::ColumnProfile& column);

// Whether the odds of a click surely deviate by a tenth from one of the column's values to another.
// Mean ratings need to deviate by a tenth as much as single ones do.
bool Predicts(const pb::ColumnProfile& column, const pb::SampleProfile& sample);
// Whether the sample is too small to show even twice that.
bool MayPredict(const pb::ColumnProfile& column, const pb::SampleProfile& sample);

// A plain category if the spec has no encoding for that column.
pb::ColumnEncoding EncodingOf(const pb::InputSpec& spec, const std::string& column);

// Null if there is none of that name.
const pb::ColumnProfile* FindColumn(const pb::SampleProfile& profile, const std::string& name);

}  // namespace nightjar
