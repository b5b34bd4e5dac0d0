// A column of one value gets its type on a later night, and with it other features. The earlier
// nights must stay recognizable: see data/input/read/row_hasher.h.
#pragma once

#include "data/input/schema/schema.h"

namespace nightjar {

// Sets `untyped_values` and `retypings` in a spec whose encodings are final. `previous` may be
// null.
void NoteUntypedValues(const TextSample& sample, const pb::InputSpec* previous,
                       pb::InputSpec& spec);

}  // namespace nightjar
