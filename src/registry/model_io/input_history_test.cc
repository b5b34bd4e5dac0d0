#include "registry/model_io/input_history.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "registry/model_io/cleaning.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<BlobInfo> NumberedFiles(std::initializer_list<int> numbers) {
  std::vector<BlobInfo> files;
  for (const int number : numbers) files.push_back({absl::StrCat("/logs/", number), 100, "stamp"});
  return files;
}

pb::TrainedNight NightOfFiles(const std::vector<BlobInfo>& files) {
  pb::TrainedNight night;
  for (const BlobInfo& file : files) night.add_files(IdentifyFile(file));
  return night;
}

KnownFiles KnownOf(const NightList& nights, const std::vector<BlobInfo>& files) {
  return FindKnownFiles(nights, files);
}

TEST(InputHistory, ListsOnlyTheFilesOfTheLatestNights) {
  pb::InputHistory history;
  for (const int n : {10, 20, 30}) AddNight(NightOfFiles(NumberedFiles({n, n + 1})), history, 4);
  EXPECT_THAT(history.nights(0).files(), IsEmpty());
  EXPECT_TRUE(KnownOf(NightsOf(history), NumberedFiles({21, 30})).all);
  const KnownFiles partial = KnownOf(NightsOf(history), NumberedFiles({40, 20}));
  EXPECT_FALSE(partial.all);
  EXPECT_THAT(partial.some, ElementsAre(1));
}

// Release 0.2.0 left such a list for a job of over 1,000 files.
TEST(InputHistory, OnlyAJobOfAnEarlierReleaseMayHaveAListWithoutAChecksum) {
  pb::JobSpec job;
  job.set_id("unsealed");
  job.set_out(testing::TempDir() + "/unsealed-list");
  pb::InputHistory history;
  history.add_nights()->set_job(job.id());
  ASSERT_EQ(WriteBlob(InputHistoryUrl(job.out(), job), history.SerializeAsString()),
            absl::OkStatus());
  EXPECT_EQ(ReadOwnHistory(job).status(), absl::OkStatus());
  job.mutable_inputs()->set_sample_bound(1);
  EXPECT_TRUE(absl::IsDataLoss(ReadOwnHistory(job).status()));
}

TEST(InputHistory, KnowsAFileByItsPlaceSizeAndStamp) {
  const pb::TrainedNight night = NightOfFiles({{"http://host/a?token=1", 100, "monday"}});
  const auto is_known = [&](const BlobInfo& file) { return KnownOf({&night}, {file}).all; };
  EXPECT_TRUE(is_known({"http://host/a?token=2", 100, "monday"}));
  EXPECT_FALSE(is_known({"http://host/b", 100, "monday"}));
  EXPECT_FALSE(is_known({"http://host/a", 101, "monday"}));
  EXPECT_FALSE(is_known({"http://host/a", 100, "tuesday"}));
}

TEST(InputHistory, AFileWithoutRowsIsNoOverlap) {
  pb::TrainedNight night = NightOfFiles(NumberedFiles({1, 2}));
  night.add_file_digests(7);
  night.add_file_digests(0);
  EXPECT_THAT(KnownOf({&night}, NumberedFiles({2, 3})).some, IsEmpty());
}

}  // namespace
}  // namespace nightjar
