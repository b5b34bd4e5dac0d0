#include "cli/submit/option_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "io/os/process.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kLeast[] = "data = '/logs'\nformat = 'criteo'\nout = '/model/'\n";

absl::StatusOr<JobRequest> Parse(const std::string& file_text, OptionTexts command_line = {}) {
  const std::string path = testing::TempDir() + RandomHex(8) + ".toml";
  std::ofstream(path) << file_text;
  auto request = ParseJobRequest(path, std::move(command_line), WorkerKind::kBuiltIn);
  std::filesystem::remove(path);
  return request;
}

std::string ErrorOf(const std::string& more) {
  return std::string(Parse(kLeast + more).status().message());
}

TEST(OptionTable, TheCommandLineWins) {
  const auto request = Parse(std::string(kLeast) + "workers = 8\nweights = 4e9\nno_worse = false",
                             {{"workers", {"3"}}, {"data", {"/a", "s3://b/c"}}});
  ASSERT_TRUE(request.ok()) << request.status();
  EXPECT_EQ(request->job.workers, 3);
  EXPECT_EQ(request->job.weights, 4'000'000'000);
  EXPECT_EQ(request->job.out, "/model");
  EXPECT_THAT(request->job.data, ElementsAre("/a", "s3://b/c"));
}

TEST(OptionTable, ReadsAFileSavedOnWindows) {
  EXPECT_TRUE(Parse("\xEF\xBB\xBF"
                    "data = '/logs'\r\nformat = 'criteo'\r\nout = '/m'")
                  .ok());
}

TEST(OptionTable, NamesMayBeAListOrSeparatedByCommas) {
  const auto request = Parse(std::string(kLeast) + "ignore = ['a', 'b']\nnumeric = 'c,d'",
                             {{"format", {"csv"}}, {"label", {"y"}}});
  ASSERT_TRUE(request.ok()) << request.status();
  EXPECT_THAT(request->job.input.ignore(), ElementsAre("a", "b"));
  EXPECT_THAT(request->job.input.numeric(), ElementsAre("c", "d"));
}

TEST(OptionTable, ReadsMatrixTables) {
  const auto request =
      Parse(std::string(kLeast) + "[[matrix]]\nname = 'ads'\ncolumns = ['C1', 'C2']\nsize = 1_000");
  ASSERT_TRUE(request.ok()) << request.status();
  ASSERT_EQ(request->job.matrix_tables.size(), 1);
  EXPECT_EQ(request->job.matrix_tables[0].size, 1000);
  EXPECT_THAT(request->job.matrix_tables[0].columns, ElementsAre("C1", "C2"));
}

TEST(OptionTable, WhereAJobRunsIsNoPartOfWhatItIs) {
  EXPECT_EQ(Parse(kLeast)->given, Parse(kLeast, {{"state", {"/s"}}, {"fresh", {"true"}}})->given);
  EXPECT_NE(Parse(kLeast)->given, Parse(kLeast, {{"seed", {"2"}}})->given);
}

TEST(OptionTable, NamesEachMistake) {
  EXPECT_THAT(ErrorOf("wrokers = 2"), HasSubstr(":4: unknown key 'wrokers'"));
  EXPECT_THAT(ErrorOf("workers = "), HasSubstr(":4: "));
  EXPECT_THAT(ErrorOf("workers = -1"), HasSubstr("workers must be a whole number"));
  EXPECT_THAT(ErrorOf("workers = 2.5"), HasSubstr("workers must be a whole number"));
  EXPECT_THAT(ErrorOf("workers = [1]"), HasSubstr("one string or number"));
  EXPECT_THAT(ErrorOf("step-rows = 1\nstep_rows = 2"), HasSubstr("given twice"));
  EXPECT_THAT(ErrorOf("weight = 'w'"), HasSubstr("for --format csv"));
  EXPECT_THAT(ErrorOf("max-loss = 0.5"), HasSubstr("need --eval"));
  EXPECT_THAT(ErrorOf("[[matrix]]\nsize = 1"), HasSubstr("needs a name"));
  EXPECT_THAT(ErrorOf("[[matrix]]\nname = 'a'\nworkers = 1"), HasSubstr("not a key of [[matrix]]"));
}

}  // namespace
}  // namespace nightjar
