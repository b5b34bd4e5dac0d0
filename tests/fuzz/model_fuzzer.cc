// Feeds any bytes to the readers of snapshot chunks, model parts and manifests. The first byte
// picks the reader. FUZZER_SEEDS=DIR writes one sound input of each kind, to start from.
#include <cstdlib>

#include "core/table/testing.h"
#include "job/shape.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/part_file.h"

namespace nightjar {
namespace {

const pb::JobSpec& Job() {
  static const pb::JobSpec job = WholeJob(MixedJob(2, 600));
  return job;
}

class MemoryReader : public BlobReader {
 public:
  explicit MemoryReader(ByteView bytes) : rest_(bytes) {}
  absl::StatusOr<size_t> Read(std::span<char> buffer) override {
    const size_t count = rest_.copy(buffer.data(), buffer.size());
    rest_.remove_prefix(count);
    return count;
  }

 private:
  ByteView rest_;
};

void Train(Weights& weights) {
  std::mt19937_64 random(1);
  for (int step = 0; step < 4; ++step) RandomStep(ShapeOf(Job()), 0, 4, random).ApplyTo(weights);
}

// Whatever was accepted must train on to a state that is itself acceptable.
void CheckUsable(Weights& weights) {
  Train(weights);
  const auto copy = Weights::Create(ShapeOf(Job()), 0).value();
  weights.BeginSnapshot();
  while (const auto chunk = weights.NextSnapshotChunk())
    NJ_CHECK(copy->Restore(chunk->view()).ok());
}

void Fuzz(uint8_t kind, ByteView bytes) {
  if (kind == 0) return ParseManifest("report.json", bytes).IgnoreError();
  const auto weights = Weights::Create(ShapeOf(Job()), 0).value();
  if (kind == 1) {
    if (weights->Restore(bytes).ok()) CheckUsable(*weights);
    return;
  }
  MemoryReader reader(bytes);
  ParsePart(reader, {.bytes = bytes.size()}, Job(), 0, [&](Plane plane, const RowBatch& rows) {
    return weights->Import(plane, rows);
  }).IgnoreError();
  CheckUsable(*weights);
}

void WriteSeeds(const std::string& folder) {
  pb::JobSpec job = Job();
  job.set_out(folder + "/../model");
  const auto weights = Weights::Create(ShapeOf(job), 0).value();
  Train(*weights);
  std::vector parts(2, ExportPart(job, 0, 0, 1, *weights).value());
  parts[1].set_shard(1);
  weights->BeginSnapshot();
  const std::string seeds[] = {FormatManifest(job, parts, {.eval = Metrics{.logloss = 1}}),
                               std::string(weights->NextSnapshotChunk().value_or(Bytes()).view()),
                               ReadBlob(FileOf(job.out(), parts[0], PartKind::kState).url).value()};
  for (char kind = 0; const std::string& seed : seeds) {
    NJ_CHECK(WriteBlob(JoinUrl(folder, std::to_string(kind)), kind + seed).ok());
    ++kind;
  }
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  if (const char* folder = std::getenv("FUZZER_SEEDS")) nightjar::WriteSeeds(folder);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const nightjar::Bytes aligned({reinterpret_cast<const char*>(data) + 1, size - 1});
  nightjar::Fuzz(data[0] % 3, aligned.view());
  return 0;
}
