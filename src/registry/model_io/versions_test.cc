// Runs on a path or, from tests/cluster/test_storage.py, in $NIGHTJAR_TEST_FOLDER on nginx and S3.
#include "registry/model_io/versions.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <curl/curl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <filesystem>

#include "core/table/testing.h"
#include "job/testing.h"
#include "registry/model_io/claims.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/export.h"
#include "registry/model_io/input_history.h"
#include "registry/model_io/part_file.h"
#include "registry/model_io/read_back.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

// Counts the changes made to storage, and before a chosen one kills or pauses the writer.
struct Tripwire {
  std::atomic<int> changes_left = -1;
  std::function<void()> meanwhile;  // Runs during the pause. If there is none, the writer dies.
  std::atomic<bool> dead = false;

  bool AllowsChange() {
    if (changes_left-- == 0) meanwhile ? meanwhile() : void(dead = true);
    return !dead;
  }
} tripwire;

int FailLikeTheDead() {
  errno = EIO;
  return -1;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl*)
extern "C" {
int __real_rename(const char* from, const char* to);
int __real_unlink(const char* path);
CURLMcode __real_curl_multi_add_handle(CURLM* multi, CURL* easy);

int __wrap_rename(const char* from, const char* to) {
  return tripwire.AllowsChange() ? __real_rename(from, to) : FailLikeTheDead();
}
int __wrap_unlink(const char* path) {
  return tripwire.AllowsChange() ? __real_unlink(path) : FailLikeTheDead();
}
CURLMcode __wrap_curl_multi_add_handle(CURLM* multi, CURL* easy) {
  const char* method = "";
  curl_easy_getinfo(easy, CURLINFO_EFFECTIVE_METHOD, &method);
  const bool reads = std::string_view(method) == "GET" || std::string_view(method) == "HEAD";
  if (!reads && !tripwire.AllowsChange()) curl_easy_setopt(easy, CURLOPT_URL, "dead://");
  return __real_curl_multi_add_handle(multi, easy);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl*)

namespace {

using ::testing::AnyOf;
using ::testing::HasSubstr;

class VersionsTest : public testing::Test {
 protected:
  struct Night {
    pb::JobSpec job;
    std::vector<pb::ModelPart> parts;
    Report report;
    absl::Status Publish() const { return PublishModel(job, parts, report); }
  };

  VersionsTest() {
    std::string name = testing::TempDir() + "nightjar-versions-XXXXXX";
    scratch_ = mkdtemp(name.data());
    UseNewFolder();
  }
  ~VersionsTest() override { std::filesystem::remove_all(scratch_); }

  void UseNewFolder() {
    const char* remote = std::getenv("NIGHTJAR_TEST_FOLDER");  // NOLINT(concurrency-mt-unsafe)
    out_ = JoinUrl(remote != nullptr ? remote : scratch_.string(),
                   scratch_.filename().string() + std::to_string(++folders_));
  }

  Night Train(std::optional<uint32_t> keep = 1, bool warm = false) {
    Night night = {WholeJob(TestJob(1, {TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, 10, 1)}))};
    pb::JobSpec& job = night.job;
    job.set_id(std::to_string(++jobs_));
    job.set_out(out_);
    if (keep) job.set_keep(*keep);
    if (warm) job.set_init(out_);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    night.parts = {ExportPart(job, 0, 0, 1, *Weights::Create(ShapeOf(job), 0).value()).value()};
    return night;
  }

  Night TrainBadly() {
    Night night = Train();
    night.report.refusals = {{"volume", "too few rows"}};
    return night;
  }

  void Publish(int nights, std::optional<uint32_t> keep = 1) {
    for (int i = 0; i < nights; ++i) ASSERT_EQ(Train(keep).Publish(), absl::OkStatus());
  }
  void Refuse() { ASSERT_THAT(TrainBadly().Publish().ToString(), HasSubstr("too few rows")); }

  // Such as "1e 2c 3x 4b 5n 6e!": earlier, current, refused, rolled back from, not published (a
  // candidate), and damaged.
  std::string Kept() const {
    const ModelFolder folder = ModelFolder::Read(out_).value();
    std::deque<std::string> words;
    for (const auto& [number, version] : folder.versions()) {
      const std::optional<VersionState> state = folder.StateOf(version);
      if (!state) continue;
      const bool whole = CheckWhole(out_, version).ok();
      words.push_front(std::to_string(number) + "cexbn"[static_cast<int>(*state)] +
                       (whole ? "" : "!"));
      if (state == VersionState::kCurrent) {
        EXPECT_EQ(ReadManifest(out_).value().job().id(), version.job().id());
      }
    }
    return absl::StrJoin(words, " ");
  }

  size_t Files(const char* folder) const { return ListBlobs(JoinUrl(out_, folder))->size(); }
  void Truncate(const std::string& url) const { ASSERT_EQ(WriteBlob(url, ""), absl::OkStatus()); }
  void TruncatePart() const {
    Truncate(FileOf(out_, ReadManifest(out_)->index.parts(0), PartKind::kWeights).url);
  }

  void FlipBit(const std::string& url, const std::string& after = "NIGHTJAR") const {
    std::string bytes = ReadBlob(url).value();
    bytes.at(bytes.find(after) + after.size()) ^= 1;
    ASSERT_EQ(WriteBlob(url, bytes), absl::OkStatus());
  }

  // In a new folder for each change that `act` makes, stops it just before that change.
  void AtEveryPoint(const std::function<void()>& prepare, const std::function<void()>& act,
                    const std::function<void()>& meanwhile, const std::function<void()>& check) {
    for (int point = 0; !HasFailure(); ++point) {
      SCOPED_TRACE(point);
      UseNewFolder();
      prepare();
      tripwire.meanwhile = meanwhile;
      tripwire.changes_left = point;
      act();
      const bool tripped = tripwire.changes_left.exchange(-1) < 0;
      tripwire.dead = false;
      EXPECT_TRUE(tripped || point > 0);
      if (!tripped) return;
      check();
    }
  }

  // As release 0.1.0 left its folders: no versions, and no word of them in report.json.
  void PublishWithoutVersions() {
    const Night night = Train();
    const std::string text = FormatManifest(night.job, night.parts, {});
    ASSERT_TRUE(WriteBlob(out_ + "/report.json", "{" + text.substr(text.find("\"rows_"))).ok());
  }

  std::filesystem::path scratch_;
  std::string out_;
  int folders_ = 0;
  int jobs_ = 0;
};

TEST_F(VersionsTest, KeepsAsManyAsWereLastAskedFor) {
  Publish(9, std::nullopt);
  EXPECT_EQ(Kept(), "2e 3e 4e 5e 6e 7e 8e 9c");
  Publish(1, 3);
  Publish(1, std::nullopt);
  EXPECT_EQ(Kept(), "8e 9e 10e 11c");
  Publish(1, 0);
  EXPECT_EQ(Kept(), "12c");
  EXPECT_EQ(Files("parts"), 2);
  EXPECT_EQ(Files("versions"), 1 + 4);  // With the copies of report.json.
}

TEST_F(VersionsTest, NeverSwapsInAVersionWithAWrongChecksum) {
  Publish(3, 5);
  Refuse();
  const ModelFolder folder = ModelFolder::Read(out_).value();
  for (const auto& [number, kind] : {std::pair(2, PartKind::kWeights), {4, PartKind::kState}}) {
    const std::string url = FileOf(out_, folder.Find(number)->index.parts(0), kind).url;
    std::string bytes = ReadBlob(url).value();
    bytes.back() ^= 1;
    ASSERT_EQ(WriteBlob(url, bytes), absl::OkStatus());
  }
  EXPECT_THAT(RollBack(out_, 2).status().ToString(), HasSubstr("checksum"));
  EXPECT_THAT(Promote(out_, {}).status().ToString(), HasSubstr("checksum"));
  EXPECT_EQ(Kept(), "1e 2e 3c 4x");
  const VersionChange change = RollBack(out_, {}).value();
  EXPECT_EQ(change.to, 1);
  EXPECT_THAT(change.passed_over, testing::ElementsAre(HasSubstr("version 2")));
}

TEST_F(VersionsTest, APromotionMayPauseAtAnyPointWithoutLosingALaterNight) {
  AtEveryPoint(
      [&] {
        Publish(1);
        Refuse();
      },
      [&] { Promote(out_, {}).IgnoreError(); }, [&] { Publish(1); },
      [&] { EXPECT_THAT(Kept(), testing::EndsWith("3c")); });
}

TEST_F(VersionsTest, RollsBackFurtherEachTimeAndNeverToWhatItLeft) {
  Publish(3, 5);
  EXPECT_EQ(RollBack(out_, {})->to, 2);
  Publish(1, 5);
  EXPECT_EQ(Kept(), "1e 2e 3b 4c");
  EXPECT_EQ(RollBack(out_, {})->to, 2);
  EXPECT_EQ(RollBack(out_, {})->to, 1);
  EXPECT_THAT(RollBack(out_, {}).status().ToString(), HasSubstr("no earlier version"));
  EXPECT_EQ(RollBack(out_, 4)->to, 4);
  EXPECT_EQ(Kept(), "1e 2b 3b 4c");
  EXPECT_THAT(RollBack(out_, 9).status().ToString(), HasSubstr("no version 9"));
}

TEST_F(VersionsTest, ALateMasterDoesNotUndoARollback) {
  Publish(1);
  const Night stale = Train();
  const Night night = Train();
  ASSERT_TRUE(night.Publish().ok() && RollBack(out_, {}).ok());
  EXPECT_TRUE(night.Publish().ok());
  EXPECT_THAT(stale.Publish().ToString(), HasSubstr("newer job"));
  EXPECT_EQ(Kept(), "1c 2b");
}

TEST_F(VersionsTest, AJobWhoseParentWasRolledBackIsRefused) {
  Publish(2);
  const Night night = Train(1, /*warm=*/true);
  ASSERT_TRUE(RollBack(out_, {}).ok());
  EXPECT_THAT(night.Publish().ToString(), HasSubstr("(parent)"));
  EXPECT_TRUE(absl::IsInvalidArgument(Promote(out_, {}).status()));
  EXPECT_EQ(Kept(), "1c 2b 3x");
}

TEST_F(VersionsTest, RefusalsLeaveTheReportAloneAndDoNotPileUp) {
  Publish(2);
  const std::string report = ReadManifest(out_)->text;
  for (int i = 0; i < 3; ++i) Refuse();
  EXPECT_EQ(ReadManifest(out_)->text, report);
  EXPECT_EQ(Kept(), "1e 2c 5x");
  EXPECT_EQ(Files("parts"), 6);
  EXPECT_EQ(ReadVersionOfJob(out_, "5")->refusals.at(0).check, "volume");
  EXPECT_THAT(RollBack(out_, 5).status().ToString(), HasSubstr("promote"));
  for (int i = 0; i < 2; ++i) EXPECT_EQ(Promote(out_, {})->to, 5);
  EXPECT_EQ(Kept(), "2e 5c");  // A promotion obeys --keep.
}

TEST_F(VersionsTest, AFirstModelThatIsRefusedCanBePromoted) {
  Refuse();
  EXPECT_TRUE(absl::IsNotFound(ReadManifest(out_).status()));
  EXPECT_EQ(Promote(out_, {})->to, 1);
  EXPECT_EQ(Kept(), "1c");
}

// A host that loses power may keep the names of the newest files, but not their contents.
TEST_F(VersionsTest, SurvivesTheLossOfAnyOfTheNewestFiles) {
  for (int lost = 1; lost < 8; ++lost) {
    SCOPED_TRACE(lost);
    UseNewFolder();
    Publish(3);
    if ((lost & 1) != 0) TruncatePart();
    if ((lost & 2) != 0) Truncate(VersionUrl(out_, 3));
    if ((lost & 4) != 0) Truncate(out_ + "/report.json");
    // With only report.json gone, the newest model is itself the one to return to.
    ASSERT_EQ(RollBack(out_, {}).value().to, lost == 4 ? 3 : 2);
    Publish(1);
    EXPECT_THAT(Kept(), testing::StartsWith(lost == 4 ? "3e" : "2e"));
    EXPECT_THAT(Kept(), testing::EndsWith(" 4c"));
  }
}

TEST_F(VersionsTest, ADamagedModelDoesNotPushOutTheLastGoodOne) {
  Publish(2);
  TruncatePart();
  Publish(1);
  EXPECT_EQ(Kept(), "1e 2e! 3c");
  EXPECT_THAT(RollBack(out_, 2).status().ToString(), HasSubstr("is damaged"));
  EXPECT_EQ(RollBack(out_, {})->to, 1);
}

TEST_F(VersionsTest, AFlippedBitInAnyKeptVersionPushesOutNoSoundOne) {
  for (const PartKind kind : kPartKinds) {
    for (const uint32_t number : {2, 3}) {
      UseNewFolder();
      Publish(3, 2);
      FlipBit(FileOf(out_, ModelFolder::Read(out_)->Find(number)->index.parts(0), kind).url);
      Publish(1, 2);
      EXPECT_EQ(Kept(), "1e 2e 3e 4c");
      Publish(2, 2);
      EXPECT_EQ(Kept(), "4e 5e 6c");
    }
  }
}

TEST_F(VersionsTest, PublishingMayDieAtAnyPoint) {
  Night night;
  for (const auto& [before, after] : {std::pair(0, "1c"), std::pair(2, "2e 3c")}) {
    AtEveryPoint(
        [&, nights = before] {
          Publish(nights);
          night = Train();
        },
        [&] { night.Publish().IgnoreError(); }, nullptr,
        [&, nights = before, wanted = after] {
          EXPECT_THAT(Kept(), AnyOf(nights > 0 ? "1e 2c" : "", wanted, nights > 0 ? wanted : "1e"));
          EXPECT_EQ(night.Publish(), absl::OkStatus());
          EXPECT_EQ(Kept(), wanted);
          EXPECT_EQ(Files("parts"), nights > 0 ? 4 : 2);
        });
  }
}

TEST_F(VersionsTest, AFolderWithoutVersionsBecomesTheFirstWhereverItsSuccessorDies) {
  Night night;
  AtEveryPoint(
      [&] {
        PublishWithoutVersions();
        night = Train();
        (void)RemoveBlob(VersionUrl(out_, 1));
      },
      [&] { night.Publish().IgnoreError(); }, nullptr,
      [&] {
        EXPECT_THAT(Kept(), AnyOf("1c", "1e 2c"));
        EXPECT_EQ(night.Publish(), absl::OkStatus());
        EXPECT_EQ(Kept(), "1e 2c");
      });
}

TEST_F(VersionsTest, RefusingMayDieAtAnyPoint) {
  Night night;
  AtEveryPoint(
      [&] {
        Publish(1);
        Refuse();
        night = TrainBadly();
      },
      [&] { night.Publish().IgnoreError(); }, nullptr,
      [&] {
        EXPECT_THAT(Kept(), AnyOf("1c 2x", "1c 2x 3x", "1c 3x"));
        EXPECT_THAT(night.Publish().ToString(), HasSubstr("version 3"));
        EXPECT_EQ(Kept(), "1c 3x");
      });
}

TEST_F(VersionsTest, RollbackAndPromotionMayDieAtAnyPoint) {
  AtEveryPoint([&] { Publish(2); }, [&] { RollBack(out_, {}).IgnoreError(); }, nullptr,
               [&] {
                 EXPECT_THAT(Kept(), AnyOf("1e 2c", "1c 2b"));
                 EXPECT_TRUE(RollBack(out_, 1).ok());
                 EXPECT_EQ(Kept(), "1c 2b");
               });
  AtEveryPoint(
      [&] {
        Publish(1);
        Refuse();
      },
      [&] { Promote(out_, {}).IgnoreError(); }, nullptr,
      [&] {
        EXPECT_THAT(Kept(), AnyOf("1c 2x", "1e 2c"));
        EXPECT_TRUE(Promote(out_, {}).ok());
        EXPECT_EQ(Kept(), "1e 2c");
      });
}

TEST_F(VersionsTest, AWriterMayPauseAtAnyPointWhileOthersRemoveItsVersion) {
  AtEveryPoint([&] { Publish(2); }, [&] { RollBack(out_, {}).IgnoreError(); }, [&] { Publish(1); },
               [&] { EXPECT_THAT(Kept(), AnyOf("2e 3c", "1e 2b 3c")); });
  AtEveryPoint(
      [&] {
        Publish(1);
        Refuse();
      },
      [&] { Promote(out_, {}).IgnoreError(); }, [&] { Refuse(); },
      [&] { EXPECT_THAT(Kept(), AnyOf("1c 3x", "1e 2c 3x")); });
}

TEST_F(VersionsTest, AMasterMayPauseAtAnyPointThroughItsSuccessorAndAnotherJob) {
  Night night;
  AtEveryPoint(
      [&] {
        Publish(2);
        night = Train();
      },
      [&] { EXPECT_TRUE(night.Publish().ok()); },
      [&] {
        EXPECT_TRUE(night.Publish().ok() && RollBack(out_, {}).ok());
        Publish(1);
      },
      [&] { EXPECT_EQ(Kept(), "2e 3b 4c"); });
}

TEST_F(VersionsTest, AMasterMayPauseAtAnyPointWhileItsPublicationIsWithdrawn) {
  for (const int nights : {0, 1}) {
    Night night;
    absl::Status withdrawn;
    AtEveryPoint(
        [&] {
          Publish(nights);
          night = Train();
        },
        [&] { night.Publish().IgnoreError(); },
        [&] { withdrawn = WithdrawPublication(night.job, 0); },
        [&] {
          const auto is_current = [&] {
            const absl::StatusOr<Manifest> current = ReadManifest(out_);
            return current.ok() && current->job().id() == night.job.id();
          };
          EXPECT_EQ(is_current(), !withdrawn.ok()) << withdrawn;
          EXPECT_EQ(PublishModel(night.job, night.parts, night.report, 1), absl::OkStatus());
          EXPECT_TRUE(is_current());
        });
  }
}

TEST_F(VersionsTest, ACandidateAndALaterNightMayEachPauseAtAnyPoint) {
  Night trial;
  Night later;
  const auto prepare = [&] {
    Publish(1);
    trial = Train();
    trial.job.set_no_publish(true);
    ASSERT_EQ(ClaimCandidate(trial.job), absl::OkStatus());
    later = Train();
  };
  const auto leave_candidate = [&] { EXPECT_EQ(trial.Publish(), absl::OkStatus()); };
  const auto publish_later = [&] { EXPECT_EQ(later.Publish(), absl::OkStatus()); };
  const auto check = [&] {
    EXPECT_THAT(Kept(), AnyOf("1e 2n 3c", "1e 2c 3n"));
    Publish(1);
    EXPECT_THAT(Kept(), AnyOf("2n 3e 4c", "2e 3n 4c"));
    EXPECT_TRUE(absl::IsNotFound(StatBlob(ClaimUrl(trial.job)).status()));
  };
  AtEveryPoint(prepare, leave_candidate, publish_later, check);
  AtEveryPoint(prepare, publish_later, leave_candidate, check);
}

TEST_F(VersionsTest, AClaimThatALaterNightMayHaveMissedIsRefused) {
  Night trial;
  Night later;
  absl::Status outcome;
  AtEveryPoint(
      [&] {
        Publish(1);
        trial = Train();
        trial.job.set_no_publish(true);
        later = Train();
      },
      [&] { EXPECT_EQ(later.Publish(), absl::OkStatus()); },
      [&] {
        outcome = ClaimCandidate(trial.job);
        if (outcome.ok()) outcome = trial.Publish();
      },
      [&] {
        EXPECT_TRUE(outcome.ok() || absl::IsAborted(outcome)) << outcome;
        EXPECT_EQ(absl::StrContains(Kept(), "n"), outcome.ok());
        EXPECT_THAT(Kept(), testing::Not(HasSubstr("!")));
      });
}

TEST_F(VersionsTest, APartThatWasDamagedOnItsWayIsNotPublished) {
  Publish(1, 0);
  for (const PartKind kind : {PartKind::kWeights, PartKind::kState}) {
    const Night night = Train(0);
    FlipBit(FileOf(out_, night.parts[0], kind).url);
    EXPECT_THAT(night.Publish().ToString(), HasSubstr("checksum is wrong"));
    EXPECT_EQ(Kept(), "1c");
  }
}

TEST_F(VersionsTest, AServerFindsDamageInAnyOfItsParts) {
  pb::JobSpec job = Train().job;
  job.set_parts_of_shard(2);
  for (const PartKind kind : kPartKinds) {
    for (const bool in_first : {true, false}) {
      pb::ModelPart part =
          ExportPart(job, 0, 0, 1, *Weights::Create(ShapeOf(job), 0).value()).value();
      FlipBit(FileOf(out_, in_first ? part : part.others(0), kind).url);
      EXPECT_THAT(ReadPartBack(out_, part, ReadFrom::kStorage).ToString(),
                  HasSubstr("checksum is wrong"));
      EXPECT_FALSE(part.has_read_back());
    }
  }
}

TEST_F(VersionsTest, APartThatWasReadBackIsReadAgainOnlyIfItsFileHasChanged) {
  out_ = scratch_ / "local";  // A path's version can be set.
  Publish(1);
  Night night = Train();
  ASSERT_EQ(ReadPartBack(out_, night.parts[0], ReadFrom::kStorage), absl::OkStatus());
  const std::string path = FileOf(out_, night.parts[0], PartKind::kState).url;
  const auto written = std::filesystem::last_write_time(path);
  FlipBit(path);
  std::filesystem::last_write_time(path, written + 1s);
  EXPECT_THAT(night.Publish().ToString(), HasSubstr("checksum is wrong"));
  EXPECT_EQ(Kept(), "1c");
  // With the version that its server saw, only a reading would show the damage.
  std::filesystem::last_write_time(path, written);
  EXPECT_EQ(night.Publish(), absl::OkStatus());
  EXPECT_THAT(VerifyChecksums(out_, ReadManifest(out_).value()).ToString(),
              HasSubstr("checksum is wrong"));
}

TEST_F(VersionsTest, AVersionIsNotPublishedWithoutItsListOfInputs) {
  Night night = Train();
  night.job.mutable_inputs()->set_history_checksum(1);
  EXPECT_THAT(night.Publish().ToString(), HasSubstr("trained.inputs"));
  EXPECT_THAT(CheckOutKnowsJob(night.job).ToString(), HasSubstr("same output folder"));
  EXPECT_EQ(Kept(), "");
}

TEST_F(VersionsTest, TheSameAttemptExportsUnderANewNameAndFindsThatItHasPublished) {
  const Night night = Train();
  EXPECT_EQ(SettledOutcome(night.job), std::nullopt);
  ASSERT_EQ(night.Publish(), absl::OkStatus());
  EXPECT_NE(ExportPart(night.job, 0, 0, 1, *Weights::Create(ShapeOf(night.job), 0).value())->name(),
            night.parts[0].name());
  EXPECT_EQ(SettledOutcome(night.job), absl::OkStatus());
  FlipBit(FileOf(out_, night.parts[0], PartKind::kWeights).url);
  EXPECT_EQ(SettledOutcome(night.job), std::nullopt);
  EXPECT_THAT(night.Publish().ToString(), HasSubstr("checksum is wrong"));
}

TEST_F(VersionsTest, DamageToAReportShows) {
  for (const char* after : {"\"rows_trained\": ", "\"keep\": ", "\"width\": "}) {
    UseNewFolder();
    Publish(1);
    FlipBit(out_ + "/report.json", after);
    EXPECT_THAT(ReadManifest(out_).status().ToString(), HasSubstr("checksum is wrong")) << after;
    EXPECT_EQ(RollBack(out_, {}).value().to, 1);
  }
}

TEST_F(VersionsTest, TheHistoryOutlivesTheReport) {
  Publish(3, 30);
  ASSERT_TRUE(RollBack(out_, {}).ok());
  const Night night = Train(std::nullopt);
  ASSERT_EQ(RemoveBlob(out_ + "/report.json"), absl::OkStatus());
  if (IsWebUrl(out_)) {  // A MOVE may have lost it, so the job restores it.
    EXPECT_EQ(night.Publish(), absl::OkStatus());
    EXPECT_EQ(Kept(), "1e 2e 3b 4c");
  } else {
    EXPECT_THAT(night.Publish().ToString(), HasSubstr("rollback"));
    ASSERT_TRUE(RollBack(out_, {}).ok());
    EXPECT_EQ(Kept(), "1e 2c 3b");
  }
  EXPECT_EQ(ReadManifest(out_)->history.value_or(History()).keep, 30);
}

TEST_F(VersionsTest, AVersionWhoseFileIsDamagedIsKeptUntilItsTurn) {
  Publish(2, 3);
  Refuse();
  std::map<std::string, std::string> sound;
  for (const uint32_t number : {1, 3}) {
    const std::string url = VersionUrl(out_, number);
    sound[url] = ReadBlob(url).value();
    FlipBit(url, "\"rows_trained\": ");
  }
  Publish(1, 3);
  EXPECT_THAT(RollBack(out_, 1).status().ToString(), HasSubstr("checksum is wrong"));
  for (const auto& [url, text] : sound) ASSERT_EQ(WriteBlob(url, text), absl::OkStatus());
  EXPECT_EQ(Kept(), "1e 2e 3x 4c");
  FlipBit(VersionUrl(out_, 1), "\"rows_trained\": ");
  Publish(1, 1);
  EXPECT_EQ(Kept(), "3x 4e 5c");
  EXPECT_EQ(Files("parts"), 6);
}

TEST_F(VersionsTest, AReportFromAnEarlierVersionsFileIsARollback) {
  Publish(3, 30);
  ASSERT_TRUE(WriteBlob(out_ + "/report.json", ReadBlob(VersionUrl(out_, 2)).value()).ok());
  EXPECT_EQ(Kept(), "1e 2c 3b");
  Publish(1, std::nullopt);
  EXPECT_EQ(Kept(), "1e 2e 3b 4c");
  EXPECT_EQ(ReadManifest(out_)->history.value_or(History()).keep, 30);
}

TEST_F(VersionsTest, AJobKnowsDamageToItsListOfInputsThatStillParses) {
  Night night = Train();
  night.job.mutable_inputs()->set_files(1);
  night.job.mutable_inputs()->set_sample_bound(UINT64_MAX);  // As every job of this release has.
  pb::InputHistory history;
  history.add_nights()->set_job(night.job.id());
  history.mutable_nights(0)->add_data("day_2");
  ASSERT_EQ(WriteInputHistory(history, night.job), absl::OkStatus());
  EXPECT_EQ(CheckOutKnowsJob(night.job), absl::OkStatus());
  FlipBit(InputHistoryUrl(out_, night.job), "day_");
  EXPECT_TRUE(absl::IsDataLoss(CheckOutKnowsJob(night.job)));
}

TEST_F(VersionsTest, APublicationRemovesTheProbesOfEarlierJobs) {
  const std::string draft = IsWebUrl(out_) ? ".drafts/of-" : ".draft-of-";
  const std::vector<std::string> names = {"_5-a-nightjar-probe", draft + "_5-a-nightjar-probe-1-2"};
  for (const std::string& name : names) ASSERT_TRUE(WriteBlob(JoinUrl(out_, name), "new").ok());
  Publish(1);
  for (const std::string& name : names) EXPECT_FALSE(StatBlob(JoinUrl(out_, name)).ok()) << name;
}

TEST_F(VersionsTest, AFirstNightExpectsAnEmptyFolder) {
  const Night first = Train();
  Night second = Train();
  second.job.set_expected_job("");
  ASSERT_EQ(first.Publish(), absl::OkStatus());
  EXPECT_THAT(second.Publish().ToString(), HasSubstr("(parent)"));
  EXPECT_TRUE(absl::IsInvalidArgument(Promote(out_, {}).status()));
  EXPECT_EQ(Kept(), "1c 2x");
}

TEST_F(VersionsTest, ABarePromotionSparesALaterNightOnceTheParentIsGone) {
  Publish(1, 0);
  const Night first = Train(0, /*warm=*/true);
  Night second = Train(0, /*warm=*/true);
  second.report.refusals = {{"volume", "too few rows"}};
  ASSERT_EQ(first.Publish(), absl::OkStatus());
  ASSERT_FALSE(second.Publish().ok());
  EXPECT_TRUE(absl::IsInvalidArgument(Promote(out_, {}).status()));
}

TEST_F(VersionsTest, ARollbackNeverUndoesANightThatCameMeanwhile) {
  AtEveryPoint([&] { Publish(2, 5); }, [&] { RollBack(out_, {}).IgnoreError(); },
               [&] { Publish(1, 5); }, [&] { EXPECT_THAT(Kept(), testing::EndsWith("3c")); });
}

TEST_F(VersionsTest, ARefusalThatWasAnnouncedSurvivesALaterJobsSwap) {
  Night refused;
  Night later;
  bool announced = false;
  AtEveryPoint(
      [&] {
        Publish(1);
        refused = TrainBadly();
        later = Train();
      },
      [&] { EXPECT_EQ(later.Publish(), absl::OkStatus()); },
      [&] { announced = absl::StrContains(refused.Publish().message(), "is kept"); },
      [&] {
        EXPECT_EQ(absl::StrContains(Kept(), "x"), announced) << Kept();
        EXPECT_THAT(Kept(), testing::Not(HasSubstr("!")));
      });
}

TEST_F(VersionsTest, AVersionStaysWhileAJobForAnotherFolderNeedsIt) {
  Publish(1, 0);
  const std::string first = out_;
  UseNewFolder();
  Night night = Train();
  night.job.set_init(first);
  ASSERT_EQ(PrepareModelFolders(night.job), absl::OkStatus());
  HoldParent(night.job);
  out_ = first;
  Publish(3, 0);
  EXPECT_EQ(InitialWeights(night.job, 0).status(), absl::OkStatus());
  EXPECT_EQ(Kept(), "1e 4c");
  ASSERT_EQ(night.Publish(), absl::OkStatus());
  Publish(1, 0);
  EXPECT_EQ(Kept(), "5c");
}

TEST_F(VersionsTest, TheUsersFilesStay) {
  Publish(1, 0);
  const std::string part = ReadManifest(out_)->index.parts(0).name();
  const std::vector<std::string> names = {"parts/2027-01-05-shard0.tsv", part + ".weights.bak",
                                          "versions/1-my.inputs", "versions/2.json"};
  for (const std::string& name : names) ASSERT_TRUE(WriteBlob(JoinUrl(out_, name), "{}").ok());
  Publish(3, 0);
  for (const std::string& name : names) EXPECT_TRUE(StatBlob(JoinUrl(out_, name)).ok()) << name;
}

}  // namespace
}  // namespace nightjar
