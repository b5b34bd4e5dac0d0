// Rows that are generated as they are needed, for more than the disk holds.
#pragma once

#include <absl/strings/str_format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "data/generate/clicks.h"
#include "data_set.h"

namespace nightjar {

class FreshClicks {
 public:
  // Those of `nightjar generate clicks`.
  void AddOptions(CLI::App& app) {
    app.add_option("--fresh-rows", rows, "Generate this many clicks instead of reading --data");
    app.add_option("--fresh-seed", seed_);
    app.add_option("--click-rate", options_.click_rate);
    app.add_option("--correlation", options_.correlation);
    app.add_option("--tail", options_.tail);
    app.add_option("--viral", options_.viral);
    app.add_option("--drift", options_.drift);
    app.add_option("--interactions", options_.interactions);
    app.final_callback([this] { source_ = PlantClicks(options_, seed_); });
  }

  // Visits `count` rows from `first` on, or none if that is past the end. Their text passes through
  // a temporary file, and so through the real parser.
  template <typename Visit>
  uint32_t Read(const pb::InputSpec& spec, uint64_t first, uint32_t count, Visit visit) const {
    constexpr uint32_t kChunk = 512;
    if (first >= rows) return 0;
    const std::string path =
        std::filesystem::temp_directory_path() / absl::StrFormat("nightjar-fresh-%d.tsv", gettid());
    std::ofstream file(path);
    Draws draws(~first);
    const double time = static_cast<double>(first) / static_cast<double>(rows);
    Bytes text;
    for (uint32_t row = 0; row < count; row += kChunk, text.Resize(0)) {
      source_->AppendRows(std::min(kChunk, count - row), time, draws, text);
      file << text.view();
    }
    file.close();
    ReadAll({.spec = spec, .files = OrThrow(ListBlobs(path))}, visit);
    std::filesystem::remove(path);
    return count;
  }

  uint64_t rows = 0;

 private:
  uint64_t seed_ = 1;
  ClickOptions options_;
  std::unique_ptr<LogSource> source_;
};

}  // namespace nightjar
