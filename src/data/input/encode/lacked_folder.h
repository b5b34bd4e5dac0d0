// What to tell a caller whose rows lack a folder of times that the model needs.
#pragma once

#include <string>

#include "job/schema.pb.h"

namespace nightjar {

// A sentence to follow the error. Empty for any other column.
inline std::string RemedyForLackedFolder(const pb::ColumnEncoding& encoding) {
  if (!encoding.dropout()) return "";
  return ". The model learnt that time both from folders' names and from a field, so give it as a "
         "column, or train the next night with --ignore " +
         encoding.source();
}

}  // namespace nightjar
