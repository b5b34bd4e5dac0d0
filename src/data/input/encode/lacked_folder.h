// Which columns a scored row needs, and what to tell a caller whose rows lack a folder of times.
#pragma once

#include <string>

#include "job/schema.pb.h"

namespace nightjar {

inline bool IsNeededToScore(const pb::ColumnEncoding& encoding) {
  return !encoding.optional() || encoding.needed_to_score();
}

// A sentence to follow the error. Empty for any other column.
inline std::string RemedyForLackedFolder(const pb::ColumnEncoding& encoding) {
  if (!encoding.dropout()) return "";
  return ". The model learnt that time both from folders' names and from a field, so give it as a "
         "column, or train the next night with --ignore " +
         encoding.source();
}

}  // namespace nightjar
