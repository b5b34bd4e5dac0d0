// Sums up a sample of a night's rows, so that the next night can be compared with it.
#pragma once

#include "nightjar/rows.h"
#include "protocol/gate.pb.h"
#include "protocol/job.pb.h"

namespace nightjar {

// A smaller sample says too little about its columns to be compared.
constexpr uint64_t kLeastProfileRows = 200;

// `parent` may be empty. It only serves to measure each column's `kept`.
pb::SampleProfile ProfileSample(const pb::InputSpec& spec, const Rows& rows,
                                const pb::SampleProfile& parent);

// A plain category if the spec has no encoding for that column.
pb::ColumnEncoding EncodingOf(const pb::InputSpec& spec, const std::string& column);

// Null if there is none of that name.
const pb::ColumnProfile* FindColumn(const pb::SampleProfile& profile, const std::string& name);

}  // namespace nightjar
