// What scorers need to know of the training files, to read a request as those were read.
#pragma once

#include "data/input/schema/text_sample.h"

namespace nightjar {

// Sets `seen_null_words` and `has_stored_items` of each category and list, from the sample and from
// the model of a warm start. `previous` may be null.
void NoteForScorers(const TextSample& sample, const pb::InputSpec* previous, pb::InputSpec& spec);

}  // namespace nightjar
