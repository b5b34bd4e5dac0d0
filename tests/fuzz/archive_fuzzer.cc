// Writes a gzip or zstd archive as the input directs, perhaps damages it, and indexes it. Unless it
// is refused, each restart point must lead to the same text as reading from the start.
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <zlib.h>
#include <zstd.h>

#include <sstream>

#include "data/input/plan/archive_index.h"
#include "data/input/test_files.h"
#include "edits.h"

namespace nightjar {
namespace {

constexpr size_t kMostRuns = 12;

struct Shape {
  uint8_t kind;  // The format, and whether to make the edit.
  uint8_t level;
  uint8_t window;
  uint8_t spacing;
  Edit edit;
};

// Some lines, and whether a block or a member ends after them.
struct Run {
  uint8_t lines;
  uint8_t letters;
  uint8_t variety;
  uint8_t ending;

  std::string Text() const {
    std::string text;
    for (std::minstd_rand random(letters); text.size() < size_t{lines} * lines / 2;) {
      std::minstd_rand line(random() % (1U << variety % 16) + 1);
      for (size_t left = line() % 40; left > 0; --left) {
        text += static_cast<char>('0' + line() % (1 + letters % 75));
      }
      text += '\n';
    }
    return text;
  }
  bool ends_member() const { return ending % 8 == 0; }
  bool ends_block() const { return ending % 8 < 6; }
};

constexpr size_t kRoomForRun = 1 << 20;

std::string Gzip(const Shape& shape, const std::vector<Run>& runs) {
  z_stream stream{};
  constexpr int kGzipHeader = 16;
  deflateInit2(&stream, shape.level % 10, Z_DEFLATED, kGzipHeader + 9 + shape.window % 7,
               1 + shape.window / 8 % 9, shape.level / 16 % 5);
  std::string archive(kRoomForRun, '\0');
  stream.next_out = reinterpret_cast<Bytef*>(archive.data());
  stream.avail_out = archive.size();
  for (const Run& run : runs) {
    std::string text = run.Text();
    stream.next_in = reinterpret_cast<Bytef*>(text.data());
    stream.avail_in = text.size();
    constexpr std::array kFlushes = {Z_FINISH,     Z_BLOCK,      Z_BLOCK,    Z_PARTIAL_FLUSH,
                                     Z_SYNC_FLUSH, Z_FULL_FLUSH, Z_NO_FLUSH, Z_NO_FLUSH};
    deflate(&stream, kFlushes[run.ending % 8]);
    if (run.ends_member()) deflateReset(&stream);
  }
  archive.resize(archive.size() - stream.avail_out);
  deflateEnd(&stream);
  return archive;
}

std::string Zstd(const Shape& shape, const std::vector<Run>& runs) {
  static ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, shape.level % 24 - 4);
  ZSTD_CCtx_setParameter(context, ZSTD_c_windowLog, 10 + shape.window % 7);
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, shape.window / 128);
  std::string archive(kRoomForRun, '\0');
  ZSTD_outBuffer out{archive.data(), archive.size()};
  for (const Run& run : runs) {
    const std::string text = run.Text();
    ZSTD_inBuffer in{text.data(), text.size()};
    const auto ending = run.ends_block() ? ZSTD_e_flush : ZSTD_e_continue;
    ZSTD_compressStream2(context, &out, &in, run.ends_member() ? ZSTD_e_end : ending);
  }
  archive.resize(out.pos);
  return archive;
}

absl::StatusOr<std::string> ReadAll(BlobReader& reader) {
  std::string text;
  for (std::array<char, 5000> block{};;) {
    NJ_ASSIGN_OR_RETURN(const size_t count, reader.Read(block));
    if (count == 0) return text;
    text.append(block.data(), count);
  }
}

absl::Status CheckPoints(const TestFolder& folder, const BlobInfo& file, uint64_t spacing) {
  // A point that does not work costs only a warning, and a read from the start.
  static auto* const warnings = new std::ostringstream;
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::ostream_sink_mt>(*warnings)};
  pb::JobSpec job;
  job.set_id("job");
  job.set_out(folder.path());
  RestartFile states(job);
  ArchiveIndexes indexes;
  ArchiveIndex& index = indexes[0];
  NJ_ASSIGN_OR_RETURN(index, IndexArchive(SpecOf(pb::InputSpec::LIBSVM), file, spacing, states));
  NJ_CHECK(states.Commit({&indexes}).ok());
  const std::string text = ReadAll(*OpenText(file, UINT64_MAX)->reader).value();
  NJ_CHECK(index.text_bytes == std::max<size_t>(text.size(), 1));
  for (const pb::RestartPoint& point : index.points) {
    NJ_CHECK(ReadAll(*OpenTextAt(file, point).value()).value() ==
             text.substr(point.record_offset()));
  }
  NJ_CHECK(warnings->view().empty());
  return absl::OkStatus();
}

void Fuzz(const Shape& shape, ByteReader input) {
  std::vector<Run> runs;
  while (const auto run = runs.size() < kMostRuns ? input.Take<uint64_t>() : std::nullopt) {
    runs.push_back(std::bit_cast<Run>(static_cast<uint32_t>(*run)));
  }
  if (runs.empty()) return;
  runs.back().ending = 0;
  std::string archive = shape.kind % 2 == 0 ? Gzip(shape, runs) : Zstd(shape, runs);
  const bool damaged = shape.kind >= 192;
  if (damaged) EditBytes(shape.edit, archive);
  static const TestFolder folder;
  const uint64_t spacing = 2000 + 200 * shape.spacing;
  NJ_CHECK(CheckPoints(folder, folder.Write("archive", archive), spacing).ok() || damaged);
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nightjar::ByteReader input({reinterpret_cast<const char*>(data), size});
  if (const auto shape = input.Take<nightjar::Shape>()) nightjar::Fuzz(*shape, input);
  return 0;
}
