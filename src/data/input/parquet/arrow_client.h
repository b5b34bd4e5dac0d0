// Asks the parquet-reader program (src/arrow_reader), of which a process starts one when it first
// meets Parquet.
#pragma once

#include <mutex>

#include "base/status.h"
#include "base/time.h"
#include "data/arrow_reader/messages.h"
#include "io/os/descriptor.h"

namespace nightjar {

// Ends the program and waits for it. The next question starts another.
void StopParquetReader();

// The processor time that the program has used, or zero if none runs. Does not wait for it.
Duration ParquetReaderProcessorTime();
// Some thread is waiting for the program's answer.
bool AwaitsParquetReader();

// Thread-safe.
class ArrowClient {
 public:
  // kDataLoss if Arrow refuses the bytes.
  absl::Status Ask(const arrow_reader::Message& question, arrow_reader::Message& answer);

 private:
  std::mutex mutex_;
  Descriptor socket_;
};

}  // namespace nightjar
