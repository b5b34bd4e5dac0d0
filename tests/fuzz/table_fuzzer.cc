// Takes any bytes, text or Parquet, through what a job does with a file: it infers the schema,
// reads the rows whole and in pieces, and hashes them. The first byte picks the format and the
// pieces. Only the seeds lead past a Parquet footer: see samples/make.py.
#include <spdlog/spdlog.h>

#include <cmath>

#include "data/input/encode/values.h"
#include "data/input/plan/summary.h"
#include "data/input/read/tallying_reader.h"
#include "data/input/test_files.h"
#include "registry/model_io/fingerprint.h"

namespace nightjar {
namespace {

// A refusal travels in a protocol buffer. A reader that stops has crashed.
bool Accepted(const absl::Status& status) {
  NJ_CHECK(IsUtf8(std::string(status.message())));
  NJ_CHECK(!absl::StrContains(status.message(), "keeps stopping"));
  return status.ok();
}

void CheckRows(const InputSurvey& survey, uint64_t pieces) {
  TestRecords whole;
  if (!Accepted(ReadRecords({survey.spec, WholeFiles(survey.files)}, 1000, whole))) return;
  for (const TestRecord& record : whole) {
    NJ_CHECK(std::isfinite(record.label.value_or(0)));
    for (const float value : record.values) NJ_CHECK(std::isfinite(value));
  }
  const FileText text = MeasureText(survey.files[0]).value();
  if (text.storage == FileText::kCompressed) return;
  pb::Split split;
  const uint64_t step = text.bytes / pieces + 1;
  for (uint64_t begin = 0; begin < text.bytes; begin += step) {
    *split.add_pieces() = text.Cut(survey.files[0], begin, begin + step);
  }
  TestRecords cut;
  if (Accepted(ReadRecords({survey.spec, split}, 7, cut))) NJ_CHECK(cut == whole);
}

void CheckPrints(const InputSurvey& survey) {
  TallyingReader reader(survey.spec, WholeFiles(survey.files), UINT64_MAX);
  Rows rows;
  Tallies tallies;
  for (uint64_t read = 1; read > 0;) {
    const absl::StatusOr<uint64_t> result = reader.Read(7, rows, tallies);
    if (!result.ok()) return;
    read = *result;
  }
  NJ_CHECK(InputPrints(tallies, survey.files, UINT64_MAX, 1, survey.spec).rows() == rows.size());
}

void Fuzz(uint8_t shape, std::string_view bytes) {
  static const TestFolder folder;
  static uint64_t count = 0;  // The Parquet reader knows a file by its name, size and time.
  const BlobInfo file = folder.Write(std::to_string(++count), bytes);
  pb::InputSpec spec;
  spec.set_format(shape % 8 < 4 ? pb::InputSpec::CSV : pb::InputSpec::Format(shape % 4));
  spec.set_max_damaged_share(1);
  if (spec.format() == pb::InputSpec::CSV) spec.set_label("click");
  const absl::StatusOr<InputSurvey> survey = SurveyInput({file.url}, spec);
  if (Accepted(survey.status()) && !survey->files.empty()) {
    NJ_CHECK(!DescribeInput(*survey).empty());
    NJ_CHECK(pb::InputSpec().ParseFromString(survey->spec.SerializeAsString()));
    CheckRows(*survey, 2 + shape / 32);
    CheckPrints(*survey);
  }
  std::filesystem::remove(file.url);
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  using namespace nightjar;
  spdlog::set_level(spdlog::level::off);
  const char* folder = std::getenv("FUZZER_SEEDS");
  if (folder == nullptr) return 0;
  for (const std::filesystem::path& sample : std::filesystem::directory_iterator(SAMPLES)) {
    if (sample.extension() == ".py") continue;
    NJ_CHECK(WriteBlob(folder / sample.filename(), '@' + ReadBlob(sample).value()).ok());
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) nightjar::Fuzz(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
