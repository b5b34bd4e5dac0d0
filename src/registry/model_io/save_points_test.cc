#include "registry/model_io/save_points.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "io/blob/blob.h"
#include "registry/model_io/job_files.h"

namespace nightjar {
namespace {

TEST(SavePoints, AMissingFileIsLostOnlyWhereTheJobsOtherFilesAre) {
  std::string name = testing::TempDir() + "nightjar-save-points-XXXXXX";
  pb::JobSpec job;
  job.set_id("job");
  job.set_out(mkdtemp(name.data()));
  job.mutable_inputs()->set_history_checksum(1);
  pb::SavePoint save_point;
  save_point.set_number(3);
  const auto codes = [&] {
    return std::array{FindSavePointFiles(job, save_point).code(),
                      ReadSaveManifest(job, save_point).status().code(),
                      OpenSavePart(job, /*resizes=*/false, save_point.number(), 0).status().code()};
  };

  EXPECT_THAT(codes(), testing::Each(absl::StatusCode::kFailedPrecondition));
  ASSERT_EQ(WriteBlob(InputHistoryUrl(job.out(), job), "its input"), absl::OkStatus());
  EXPECT_THAT(codes(), testing::Each(absl::StatusCode::kDataLoss));
  std::filesystem::remove_all(job.out());
}

}  // namespace
}  // namespace nightjar
