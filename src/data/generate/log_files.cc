#include "data/generate/log_files.h"

#include <absl/strings/str_format.h>
#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <thread>

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRowsPerWrite = 2048;  // Their text stays in cache until it is written.

struct FilePlan {
  fs::path path;
  bool test = false;
  uint64_t seed = 0;
  uint64_t first_row = 0;
  uint64_t end_row = 0;
};

class Compressor {
 public:
  Compressor() {
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, 1);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
  }

  void Write(ByteView text, bool last, std::ostream& file) {
    ZSTD_inBuffer in{text.data(), text.size(), 0};
    size_t unflushed = 0;
    do {
      ZSTD_outBuffer out{buffer_.data(), buffer_.size(), 0};
      unflushed =
          ZSTD_compressStream2(context_.get(), &out, &in, last ? ZSTD_e_end : ZSTD_e_continue);
      NJ_CHECK(!ZSTD_isError(unflushed));
      file.write(buffer_.data(), static_cast<std::streamsize>(out.pos));
    } while (in.pos < in.size || (last && unflushed > 0));
  }

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::vector<char> buffer_ = std::vector<char>(ZSTD_CStreamOutSize());
};

absl::StatusOr<WrittenRows> WriteFile(const LogSource& source, const LogPlan& files,
                                      const FilePlan& plan) {
  const fs::path hidden =
      plan.path.parent_path() / fs::path(".").concat(plan.path.filename().string());
  std::error_code error;
  fs::create_directories(plan.path.parent_path(), error);
  std::ofstream file(hidden, std::ios::binary);
  Compressor compressor;
  Draws draws(plan.seed);
  Bytes text;
  WrittenRows written{.rows = plan.end_row - plan.first_row};
  for (uint64_t row = plan.first_row; row < plan.end_row && file; row += kRowsPerWrite) {
    const double time = plan.test ? 1 : static_cast<double>(row) / static_cast<double>(files.rows);
    const auto rows = static_cast<uint32_t>(std::min(kRowsPerWrite, plan.end_row - row));
    text.Resize(0);
    if (row == plan.first_row) text.Append(source.header());
    written.planted_loss += source.AppendRows(rows, time, draws, text);
    written.text_bytes += text.size();
    if (files.zstd) {
      compressor.Write(text.view(), row + rows == plan.end_row, file);
    } else {
      file << text.view();
    }
  }
  if (file) file.close();
  if (!file || std::rename(hidden.c_str(), plan.path.c_str()) != 0) {
    const absl::Status status = absl::ErrnoToStatus(errno, "cannot write " + plan.path.string());
    fs::remove(hidden, error);
    return status;
  }
  return written;
}

std::vector<FilePlan> PlanFiles(const LogSource& source, const LogPlan& files) {
  std::vector<FilePlan> plans;
  const uint64_t largest = (files.rows + files.files - 1) / files.files;
  for (const bool test : {false, true}) {
    const uint64_t rows = test ? files.test_rows : files.rows;
    const uint64_t count =
        test ? std::min<uint64_t>(files.files, (rows + largest - 1) / largest) : files.files;
    const auto start = [&](uint64_t i) { return rows / count * i + std::min(i, rows % count); };
    const int digits = std::max(5, static_cast<int>(std::to_string(count).size()));
    for (uint64_t i = files.first_file; i < count && i <= files.last_file; ++i) {
      const std::string name = absl::StrFormat(
          "part-%0*d%s%s", digits, i, std::string(source.extension()), files.zstd ? ".zst" : "");
      plans.push_back({files.out / (test ? "test" : "train") / name, test,
                       Mix64(files.seed) + 2 * i + (test ? 2 : 1), start(i), start(i + 1)});
    }
  }
  return plans;
}

}  // namespace

absl::StatusOr<WrittenLogs> WriteLogs(const LogSource& source, const LogPlan& files) {
  if (files.files == 0 || files.files > files.rows) {
    return absl::InvalidArgumentError("--files must be between 1 and the number of rows");
  }
  if (files.first_file > files.last_file || files.first_file >= files.files) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--first-file and --last-file select none of the files 0 to %d", files.files - 1));
  }
  const std::vector<FilePlan> plans = PlanFiles(source, files);
  std::vector<absl::StatusOr<WrittenRows>> results(plans.size(), WrittenRows{});
  std::atomic<size_t> next = 0;
  const auto write = [&] {
    for (size_t i = next++; i < plans.size(); i = next++) {
      results[i] = WriteFile(source, files, plans[i]);
      if (!results[i].ok()) next = plans.size();
    }
  };
  {
    std::vector<std::jthread> threads(std::min<size_t>(files.threads, plans.size()));
    for (std::jthread& thread : threads) thread = std::jthread(write);
  }
  WrittenLogs logs;
  for (size_t i = 0; i < plans.size(); ++i) {
    NJ_RETURN_IF_ERROR(results[i].status());
    WrittenRows& total = plans[i].test ? logs.test : logs.train;
    total.rows += results[i]->rows;
    total.text_bytes += results[i]->text_bytes;
    total.planted_loss += results[i]->planted_loss;
  }
  return logs;
}

}  // namespace nightjar
