#include "registry/model_io/redaction.h"

#include <gmock/gmock.h>

#include "core/protocol/master_state.pb.h"
#include "job/input_history.pb.h"

namespace nightjar {
namespace {

TEST(Redaction, CutsOnlyTheQueriesOfWebUrls) {
  EXPECT_EQ(WithoutQueries("https://a/b c?sig=1 and http://d/?k=2&x=3"),
            "https://a/b c and http://d/");
  EXPECT_EQ(WithoutQueries("logs/part-?.csv s3://bucket/day=?"),
            "logs/part-?.csv s3://bucket/day=?");
}

TEST(Redaction, DropsAllOptionsOfANightIfOneHasAToken) {
  pb::InputHistory history;
  pb::TrainedNight& plain = *history.add_nights();
  plain.add_arguments("--eval=https://host/eval.csv");
  pb::TrainedNight& with_token = *history.add_nights();
  with_token.add_data("https://host/day.csv?sig=1");
  with_token.add_arguments("--model=deep");
  with_token.add_arguments("--matrix=from = \"https://host/vectors?sig=1\"");
  Redact(history);
  EXPECT_THAT(plain.arguments(), testing::ElementsAre("--eval=https://host/eval.csv"));
  EXPECT_THAT(with_token.data(), testing::ElementsAre("https://host/day.csv"));
  EXPECT_THAT(with_token.arguments(), testing::IsEmpty());
}

TEST(Redaction, DropsQuotesAtAnyDepth) {
  pb::SavePointManifest manifest;
  manifest.mutable_state()->set_job("job");
  (*manifest.mutable_state()->mutable_program())["worker.py"] = 1;
  pb::JobStatus& summary = *manifest.mutable_state()->mutable_summary();
  summary.add_timeline()->set_host("host");
  const std::string expected = manifest.SerializeAsString();
  summary.add_damaged("line 3: 'alice@example.com' is no label");
  summary.mutable_timeline(0)->set_detail("KeyError: 'alice'");
  EXPECT_EQ(SerializeRedacted(manifest), expected);
}

}  // namespace
}  // namespace nightjar
