// The part of converting old data that models and job records have in common.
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

}  // namespace nightjar
