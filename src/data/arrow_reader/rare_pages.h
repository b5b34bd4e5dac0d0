// The codecs and encodings that few files use, and that Nightjar therefore leaves to Arrow.
#pragma once

#include "data/arrow_reader/messages.h"

namespace nightjar::arrow_reader {

// These answer kDecompress and kToPlain. They throw if the page is corrupt.
void Decompress(Message& question, Message& answer);
void ConvertToPlain(Message& question, Message& answer);

}  // namespace nightjar::arrow_reader
