// Any bytes, read as any format, must give the same records however the file is cut and batched,
// and with or without vector instructions. The first three bytes choose those.
#include <hwy/targets.h>

#include <cmath>

#include "data/input/test_files.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nightjar;
  static const TestFolder folder;
  if (size < 4) return 0;
  const pb::InputSpec spec = SpecOf(static_cast<pb::InputSpec::Format>(data[0] % 4));
  const Labels labels = (data[0] & 4) != 0 ? Labels::kIgnored : Labels::kRequired;
  const BlobInfo file = folder.Write("input", {reinterpret_cast<const char*>(data + 3), size - 3});

  hwy::SetSupportedTargetsForTest(0);
  const auto whole = ReadInPieces(spec, file, file.size, 1000, labels);
  if (!whole.ok()) return 0;
  for (const TestRecord& record : *whole) {
    NJ_CHECK(std::isfinite(record.label.value_or(0)));
    for (const float value : record.values) NJ_CHECK(std::isfinite(value));
  }
  if (MeasureText(file).value().storage == FileText::kCompressed) return 0;
  hwy::SetSupportedTargetsForTest(HWY_STATIC_TARGET);
  const uint64_t piece_bytes = 1 + file.size / 16 + data[1];
  NJ_CHECK(ReadInPieces(spec, file, piece_bytes, 1 + data[2], labels).value() == *whole);
  return 0;
}
