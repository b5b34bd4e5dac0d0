// Describes the input of a model or a job from release 0.1.0, which stored no schema.
#pragma once

#include <algorithm>

#include "protocol/job.pb.h"

namespace nightjar {

// That release compared categories as bytes and bucketed numbers by powers of two alone. The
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
