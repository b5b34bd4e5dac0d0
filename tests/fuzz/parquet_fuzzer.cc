// Takes any bytes as one column chunk of a Parquet file. Whatever rows it gives must be the same
// after a seek, and must get the features of their text. The first bytes say what the footer would.
#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>

#include "data/input/parquet/parquet_features.h"
#include "data/input/parquet/parquet_file.h"

namespace nightjar {
namespace {

struct ChunkShape {
  uint16_t rows;
  uint16_t values;
  uint8_t kind;
  uint8_t physical;
  uint8_t value_bytes;
  uint8_t present_level;
  uint8_t scale;
  uint8_t codec;
  uint8_t flags;
  uint8_t seek;  // In 256ths of the rows.

  enum : uint8_t { kList = 1, kUuid = 2, kFewRows = 4, kNumbers = 8 };
};

// The text of each row from `first` on, or nothing if the chunk is refused.
std::optional<std::vector<std::string>> ReadTexts(const ChunkShape& shape, PageSource& source,
                                                  size_t first, uint64_t wanted) {
  constexpr std::array<uint32_t, 7> kValueBytes{1, 4, 8, 12, 4, 8, 0};
  const auto physical = static_cast<StoredType::Physical>(shape.physical % 8);
  const FieldType type{.kind = static_cast<ValueKind>(shape.kind % 10),
                       .is_list = (shape.flags & ChunkShape::kList) != 0,
                       .ticks_per_second = 1000};
  const StoredType stored{
      physical, physical == StoredType::kFixed ? 1U + shape.value_bytes : kValueBytes[physical],
      shape.present_level % 4U, shape.scale, (shape.flags & ChunkShape::kUuid) != 0};
  const ColumnChunk chunk{.bytes = source.blob.size,
                          .codec = static_cast<arrow_reader::Codec>(shape.codec % 5)};
  pb::ColumnEncoding encoding;
  if ((shape.flags & ChunkShape::kNumbers) != 0) encoding.set_type(pb::ColumnEncoding::NUMBER);
  const ColumnEncoder encoder("column", encoding);

  ParquetColumn column;
  ChunkDecoder decoder(type, stored, PageReader({source, {.end = chunk.bytes}, 0}, chunk),
                       shape.values, column);
  absl::Status status = decoder.Seek(first, wanted);
  ValueTexts texts;
  EntryTable<Feature> features;
  std::vector<std::string> rows;
  for (size_t count = 0; status.ok() && first < shape.rows; first += count) {
    count = std::min(shape.rows - first, 1 + first * 5 % kParquetBatchRows);
    status = decoder.Read(count);
    if (!status.ok()) break;
    texts.Update(column);
    EncodeEntries(encoder, /*held_out=*/false, column, features);
    for (size_t row = 0; row < count; ++row) {
      const std::string& text = rows.emplace_back(texts.Of(column, row));
      NJ_CHECK(type.is_list || features[column.index(row)] == encoder.Encode(text).value_or(0));
    }
  }
  NJ_CHECK(!absl::StrContains(status.message(), "keeps stopping"));
  return status.ok() ? std::optional(rows) : std::nullopt;
}

void Fuzz(const ChunkShape& shape, std::string_view bytes) {
  static const Descriptor file(memfd_create("chunk", MFD_CLOEXEC));
  static PageSource source{
      .local = OpenFile::Open("/proc/self/fd/" + std::to_string(file.get()), O_RDONLY).value()};
  NJ_CHECK(pwrite(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  static uint64_t count = 0;
  source.blob = {"chunk", bytes.size(), std::to_string(++count)};
  const auto all = ReadTexts(shape, source, 0, UINT64_MAX);
  const size_t first = shape.rows * shape.seek / 256;
  const auto rest =
      ReadTexts(shape, source, first, (shape.flags & ChunkShape::kFewRows) != 0 ? 0 : UINT64_MAX);
  if (all && rest) NJ_CHECK(std::ranges::equal(std::span(*all).subspan(first), *rest));
}

// One for each chunk of the file's first row group.
void WriteSeeds(const std::filesystem::path& sample, const std::filesystem::path& folder) {
  const BlobInfo blob = StatBlob(sample).value();
  const auto footer = ReadParquetFooter(blob);
  if (!footer.ok()) return;  // This build lacks Arrow.
  for (size_t field = 0; field < (*footer)->names.size(); ++field) {
    const FieldType& type = (*footer)->types[field];
    const StoredType& stored = (*footer)->stored[field];
    const ColumnChunk& chunk = (*footer)->chunks[field];
    const auto byte = [](auto value) { return static_cast<uint8_t>(value); };
    const ChunkShape shape{static_cast<uint16_t>((*footer)->group_ends[0]),
                           static_cast<uint16_t>(chunk.values),
                           byte(type.kind),
                           byte(stored.physical),
                           byte(stored.value_bytes - 1),
                           byte(stored.present_level),
                           byte(stored.scale),
                           byte(chunk.codec),
                           byte((type.is_list ? ChunkShape::kList : 0) | field % 4 << 2),
                           100};
    const std::string seed = std::string(AsBytes<ChunkShape>({&shape, 1})) +
                             ReadBlobRange(blob, chunk.begin, chunk.begin + chunk.bytes).value();
    NJ_CHECK(WriteBlob(folder / (sample.stem().string() + std::to_string(field)), seed).ok());
  }
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* folder = std::getenv("FUZZER_SEEDS");
  if (folder == nullptr) return 0;
  for (const std::filesystem::path& sample : std::filesystem::directory_iterator(SAMPLES)) {
    if (sample.extension() == ".parquet") nightjar::WriteSeeds(sample, folder);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nightjar;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  if (size > sizeof(ChunkShape)) {
    Fuzz(LoadUnaligned<ChunkShape>(bytes.data()), bytes.substr(sizeof(ChunkShape)));
  }
  return 0;
}
