// Fills in what the models and jobs of earlier releases did not store.
#pragma once

#include <algorithm>

#include "job/job.pb.h"

namespace nightjar {

// Release 0.1.0 compared categories as bytes and bucketed numbers by powers of two alone. The
// encodings added here give the same features. A spec that has encodings is left as it is.
inline void UpgradeInputSpec(pb::InputSpec& spec) {
  if (!spec.encodings().empty()) return;
  for (const std::string& name : spec.columns()) {
    const bool numeric = spec.format() == pb::InputSpec::CRITEO
                             ? name.starts_with('I')
                             : std::ranges::count(spec.numeric(), name) > 0;
    pb::ColumnEncoding& encoding = *spec.add_encodings();
    encoding.set_source(name);
    encoding.set_type(numeric ? pb::ColumnEncoding::NUMBER : pb::ColumnEncoding::CATEGORY);
    encoding.set_declared(true);
    encoding.set_verbatim(!numeric);
    spec.mutable_dialect()->set_quote_given(true);  // It knew only doubled quotes.
  }
}

// A job that an earlier release began has no level sample of the rows that it has trained.
inline void UpgradeJobSpec(pb::JobSpec& job) {
  if (!job.has_input()) return;
  UpgradeInputSpec(*job.mutable_input());
  const bool clicks = job.model() == pb::JobSpec::LR || job.model() == pb::JobSpec::FM;
  if (!clicks || job.latest_level() || job.has_level_sample()) return;
  job.mutable_level_sample()->set_rows(65536);
  job.mutable_level_sample()->set_reread(true);
}

}  // namespace nightjar
