// CPU time to append to a log and sync it: the product's disk against the alternatives.
// Writes under $TMPDIR.
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <unistd.h>

#include "io/os/posix_disk.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr size_t kSegmentBytes = 64 << 20;

// Fills segments and removes them, as a log does. `open` returns the function that appends and
// syncs.
template <typename Open>
void WriteSegments(benchmark::State& state, Open open) {
  const auto folder = std::filesystem::temp_directory_path() / ("nightjar-" + RandomHex(8));
  const auto disk = OpenPosixDisk(folder).value();
  const std::string bytes = RandomHex(state.range(0) / 2);
  while (state.KeepRunningBatch(static_cast<int64_t>(kSegmentBytes / bytes.size()))) {
    {
      auto append = open(*disk, folder / "log");
      for (size_t i = 0; i < kSegmentBytes / bytes.size(); ++i) append(bytes);
    }
    NJ_CHECK(disk->Remove("log").ok());
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
  std::filesystem::remove_all(folder);
}

void Direct(benchmark::State& state, bool preallocate) {
  WriteSegments(state, [&](Disk& disk, const std::filesystem::path& path) {
    auto file = disk.OpenToAppend("log", 0).value();
    const int fd = open(path.c_str(), O_WRONLY);
    if (preallocate) NJ_CHECK(fallocate(fd, 0, 0, kSegmentBytes) == 0);
    close(fd);
    return [file = std::move(file)](ByteView bytes) {
      NJ_CHECK(file->Append({&bytes, 1}).ok() && file->Sync().ok());
    };
  });
}

void Buffered(benchmark::State& state, bool drop_cache) {
  WriteSegments(state, [&](Disk&, const std::filesystem::path& path) {
    const std::shared_ptr<FILE> file(fopen(path.c_str(), "w"), fclose);
    return [file, fd = fileno(file.get()), drop_cache](ByteView bytes) {
      NJ_CHECK(write(fd, bytes.data(), bytes.size()) == std::ssize(bytes) && fdatasync(fd) == 0);
      if (drop_cache) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    };
  });
}

void Sizes(benchmark::internal::Benchmark* benchmark) {
  for (const int bytes : {10'000, 100'000, 1'000'000, 4'000'000}) benchmark->Arg(bytes);
  benchmark->Unit(benchmark::kMicrosecond)->MinTime(0.1);
}

BENCHMARK_CAPTURE(Direct, product, false)->Apply(Sizes);
BENCHMARK_CAPTURE(Direct, preallocated, true)->Apply(Sizes);
BENCHMARK_CAPTURE(Buffered, cached, false)->Apply(Sizes);
BENCHMARK_CAPTURE(Buffered, dropped, true)->Apply(Sizes);

}  // namespace
}  // namespace nightjar
