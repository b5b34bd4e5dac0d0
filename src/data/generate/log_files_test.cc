#include "data/generate/log_files.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "data/generate/clicks.h"

namespace nightjar {
namespace {

std::string TextOf(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

std::vector<std::vector<std::string>> Impressions(const ClickOptions& options, uint32_t rows) {
  Draws draws(5);
  Bytes text;
  PlantClicks(options, 1)->AppendRows(rows, 0, draws, text);
  std::vector<std::vector<std::string>> lines;
  for (const auto line : absl::StrSplit(std::string(text.view()), '\n', absl::SkipEmpty())) {
    lines.push_back(absl::StrSplit(line, '\t'));
  }
  return lines;
}

TEST(WriteLogs, ARangeOfFilesEqualsThoseOfTheWholeSet) {
  const std::filesystem::path root = testing::TempDir() + "logs-" + std::to_string(getpid());
  const auto source = PlantClicks({.drift = 0.5}, 7);
  LogPlan files{.out = root / "whole", .rows = 10001, .test_rows = 100, .files = 4, .threads = 3};
  const auto whole = WriteLogs(*source, files);
  ASSERT_TRUE(whole.ok());
  EXPECT_EQ(whole->train.rows, 10001);
  EXPECT_EQ(whole->test.rows, 100);

  files.out = root / "range";
  files.first_file = files.last_file = 2;
  ASSERT_TRUE(WriteLogs(*source, files).ok());
  const std::string text = TextOf(root / "range/train/part-00002.tsv");
  EXPECT_EQ(std::ranges::count(text, '\n'), 2500);
  EXPECT_EQ(text, TextOf(root / "whole/train/part-00002.tsv"));
  EXPECT_NE(text, TextOf(root / "whole/train/part-00003.tsv"));
  EXPECT_FALSE(std::filesystem::exists(root / "range/train/part-00001.tsv"));
  std::filesystem::remove_all(root);
}

TEST(PlantClicks, RowsHaveFortyFieldsAndTheClickRate) {
  int clicks = 0;
  for (const auto& fields : Impressions({.click_rate = 0.02}, 20000)) {
    ASSERT_EQ(fields.size(), 40);
    clicks += fields[0] == "1" ? 1 : 0;
  }
  EXPECT_NEAR(clicks, 400, 80);
}

TEST(PlantClicks, ATailMakesASmallColumnLarge) {
  const auto values = [](double tail) {
    std::set<std::string> seen;
    for (const auto& fields : Impressions({.tail = tail}, 10000)) seen.insert(fields[22]);
    return static_cast<double>(seen.size());
  };
  EXPECT_EQ(values(0), 3);
  EXPECT_NEAR(values(0.1), 1000, 100);
}

}  // namespace
}  // namespace nightjar
