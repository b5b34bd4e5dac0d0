// Encodes the pieces of a Parquet file of a matrix's rows. Nothing is kept between questions, so
// several threads can each encode a row group of one file.
#pragma once

#include "data/arrow_reader/messages.h"

namespace nightjar::arrow_reader {

// These answer kEncodeGroup and kEncodeFooter.
void EncodeGroup(Message& question, Message& answer);
void EncodeFooter(Message& question, Message& answer);

}  // namespace nightjar::arrow_reader
