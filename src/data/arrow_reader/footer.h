// What a Parquet file's footer says about its top-level fields and its row groups.
#pragma once

#include "data/arrow_reader/messages.h"

namespace nightjar::arrow_reader {

// Answers kFooter. Throws a message for the user.
void DescribeFooter(Message& question, Message& answer);

}  // namespace nightjar::arrow_reader
