// Coarse pulls and pushes, from a worker through a primary's log to a backup.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/highway.h>

#include <numeric>

#include "core/protocol/numbered_ids.h"
#include "core/protocol/recent_keys.h"
#include "core/session/read.h"
#include "core/session/step_builder.h"
#include "core/table/coarse_push.h"
#include "core/table/testing.h"

namespace nightjar {
namespace {

pb::JobShape CoarseJob(uint32_t width, uint32_t min_count = 0, bool bfloat16 = true) {
  pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, width);
  matrix.set_bias_values(width % 2);
  matrix.set_min_count(min_count);
  matrix.set_bfloat16(bfloat16);
  matrix.set_age(9);
  return TestJob(1, {matrix});
}

// One row in 32 has a click, and the others are a thirtieth of its size or less.
std::vector<float> ClickGradients(size_t rows, size_t width, uint64_t seed, float unit = 1) {
  std::vector<float> gradients(rows * width);
  for (size_t i = 0; i < gradients.size(); ++i) {
    const uint64_t of_row = Mix64(Mix64(seed) + i / width) % 32;
    const float residual = of_row == 0 ? -1 : static_cast<float>(of_row) / 1024;
    const auto slope = static_cast<float>(static_cast<int16_t>(Mix64(Mix64(seed + 1) + i))) / 1e5F;
    gradients[i] = unit * residual * (i % width == 0 ? 1 : slope);
  }
  return gradients;
}

absl::Status ApplyLogged(const pb::JobShape& job, ByteView logged, Weights& weights) {
  std::vector<Section> sections;
  NJ_RETURN_IF_ERROR(ParseSections(job, SectionKind::kLoggedStep, logged, sections));
  NJ_RETURN_IF_ERROR(weights.Check(sections));
  weights.Apply(sections, 1);
  return absl::OkStatus();
}

// A worker, and the only shard's primary.
class CoarseShard {
 public:
  CoarseShard(pb::JobShape shape, bool numbers) : job(std::move(shape)), numbers_(numbers) {}

  std::shared_ptr<const RoutedKeys> Route(Key first, size_t count, EpochPlace place = {}) const {
    std::vector<Key> keys(count);
    std::iota(keys.begin(), keys.end(), first);
    return *RouteKeys(job, 0, keys, {}, place);
  }

  std::vector<float> Pull(const std::shared_ptr<const RoutedKeys>& keys,
                          Encoding encoding = Encoding::kCoarse) {
    Read read = *Read::Create(job, {{keys, 0, encoding}}, 0);
    Bytes request;
    read.AppendRequest(0, ++reads_, request);
    recent_.Note(job, request.view());
    std::vector<Section> sections;
    const ByteView body = request.view().substr(sizeof(ReadHeader));
    NJ_CHECK(ParseSections(job, SectionKind::kRead, body, sections).ok());
    Bytes reply;
    std::vector<Bytes> room = AskForNumbers(sections);
    weights->Read(sections, reply);
    if (numbers_) recent_.NoteNumbers(sections);
    reply_bytes = reply.size();
    NJ_CHECK(read.Accept({}, std::move(reply)));
    read.NoteMissingRows();
    std::vector<float> values(keys->size() * job.matrices(0).width(), NAN);
    NJ_CHECK(read.Get(0, values).ok());
    return values;
  }

  // Returns the section as it was logged.
  Bytes Push(const RoutedKeys& keys, std::span<const float> gradients,
             Encoding encoding = Encoding::kCoarse) {
    StepBuilder step(job);
    NJ_CHECK(step.Push(keys, gradients, encoding).ok());
    const TaskClock clock = steps_++;
    Bytes frame = std::move(step.Build({}, {&clock, 1})[0]);
    if (auto shorter = recent_.Shorten(job, frame.view())) frame = *std::move(shorter);
    std::vector<Section> sections;
    const ByteView body = frame.view().substr(sizeof(StepHeader));
    NJ_CHECK(ParseSections(job, SectionKind::kStep, body, sections).ok());
    NJ_CHECK(recent_.Recall(sections) && weights->Check(sections).ok());
    Bytes logged;
    AppendSection(sections[0], logged);
    NJ_CHECK(ApplyLogged(job, logged.view(), *weights).ok());
    return logged;
  }

  // Pulls these ids and pushes to them. Others push in between, and some ids get rows meanwhile.
  std::vector<Bytes> Trade(Key first, size_t count, EpochPlace place = {}) {
    const size_t width = job.matrices(0).width();
    const auto keys = Route(first, count, place);
    Pull(keys);
    std::vector<Bytes> log;
    log.push_back(Push(*Route(first + count / 2, count), ClickGradients(count, width, steps_)));
    log.push_back(Push(*keys, ClickGradients(count, width, steps_)));
    return log;
  }

  const pb::JobShape job;
  const std::unique_ptr<Weights> weights = *Weights::Create(job, 0);
  size_t reply_bytes = 0;

 private:
  const bool numbers_;
  RecentKeys recent_;
  uint64_t reads_ = 0;
  uint64_t steps_ = 0;
};

// What a server makes of each of a push's gradients, and how many bytes they took.
std::pair<std::vector<float>, size_t> SentCoarsely(const pb::MatrixSpec& matrix,
                                                   std::span<const float> gradients) {
  const CoarseShape shape = CoarseShape::Of(matrix);
  std::vector<uint32_t> rows(gradients.size() / shape.width());
  std::iota(rows.begin(), rows.end(), 0);
  Bytes push;
  CoarsePushWriter(matrix, gradients)
      .Append(std::vector<uint8_t>(rows.size(), kOnlyGradient), rows, {}, push);
  CoarsePushReader reader(matrix, {{.count = static_cast<uint32_t>(rows.size())}, {}, push.view()});
  EXPECT_TRUE(reader.IsSound());
  std::vector<float> received;
  for (const uint32_t row : rows) {
    if (row % 64 == 0) reader.Next();
    const auto* halves = reinterpret_cast<const uint16_t*>(reader.GradientOf(row % 64));
    const auto* multiples = reinterpret_cast<const int8_t*>(halves + shape.biases + 1);
    for (size_t i = 0; i < shape.biases; ++i) received.push_back(FromBfloat16(halves[i]));
    for (size_t i = 0; i < shape.others; ++i) {
      received.push_back(FromBfloat16(halves[shape.biases]) * static_cast<float>(multiples[i]));
    }
  }
  return {received, push.size()};
}

double DotOf(std::span<const float> a, std::span<const float> b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0, std::plus(),
                               std::multiplies<double>());
}

void ForEachInstructionSet(const std::function<void()>& test) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(CoarseTest, EveryGradientArrivesAndTheNoiseIsSmall) {
  ForEachInstructionSet([] {
    for (const auto& [biases, others] : {std::pair(1, 16), {0, 8}, {1, 40}, {3, 32}}) {
      const size_t width = biases + others;
      pb::MatrixSpec matrix = TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, width);
      matrix.set_bias_values(biases);
      std::vector<float> sent = ClickGradients(1000, width, 1);
      for (size_t i = 0; i < width; ++i) sent[i] = 0;
      for (size_t i = width; i < 2 * width; ++i) sent[i] *= 1e-15F;  // Below the scale's ranks.
      const std::vector<float> received = SentCoarsely(matrix, sent).first;
      double squares = 0;
      double noise = 0;
      for (size_t row = 0; row < sent.size(); row += width) {
        for (size_t i = row; i < row + biases; ++i) {
          ASSERT_NEAR(received[i], sent[i], std::abs(sent[i]) / 256);
        }
        const auto given = std::span(sent).subspan(row + biases, others);
        const auto got = std::span(received).subspan(row + biases, others);
        ASSERT_NEAR(DotOf(got, given), DotOf(given, given), DotOf(given, given) / 8) << row;
        squares += DotOf(given, given);
        noise += DotOf(got, got) - 2 * DotOf(got, given) + DotOf(given, given);
      }
      EXPECT_EQ(std::count(received.begin(), received.begin() + width, 0.0F), width);
      EXPECT_LT(noise, 0.03 * squares);
    }
  });
}

// Without the rotation, each push would err in the same way.
TEST(CoarseTest, TheErrorsOfLikeGradientsCancel) {
  constexpr int kPushes = 400;
  const pb::MatrixSpec matrix = CoarseJob(17).matrices(0);
  std::vector<float> like(17);
  for (size_t i = 0; i < like.size(); ++i) like[i] = std::sin(static_cast<float>(i * i)) / 1000;
  std::vector<float> error = like;
  for (int push = 0; push < kPushes; ++push) {
    std::vector<float> sent = ClickGradients(200, 17, push);
    std::ranges::copy(like, sent.begin());
    const std::vector<float> received = SentCoarsely(matrix, sent).first;
    for (size_t i = 0; i < like.size(); ++i) error[i] -= received[i] / kPushes;
  }
  EXPECT_LT(std::sqrt(DotOf(error, error) / DotOf(like, like)), 0.08);
}

TEST(CoarseTest, WhatIsSmallDependsOnNoUnit) {
  const pb::MatrixSpec matrix = CoarseJob(17).matrices(0);
  const auto [usual, bytes] = SentCoarsely(matrix, ClickGradients(20'000, 17, 1));
  EXPECT_LT(bytes, 5.6 * 20'000);
  for (const float unit : {0x1p-30F, 0x1p30F}) {
    auto [received, scaled_bytes] = SentCoarsely(matrix, ClickGradients(20'000, 17, 1, unit));
    for (float& value : received) value /= unit;
    EXPECT_TRUE(received == usual && scaled_bytes == bytes) << unit;
  }
  // Where all gradients are alike, none is small.
  EXPECT_GT(SentCoarsely(matrix, std::vector<float>(17'000, 0.01F)).second, 12 * 1000);
}

TEST(CoarseTest, AReplyHasEachValueWithinHalfAStep) {
  ForEachInstructionSet([] {
    for (const auto& [width, bfloat16] :
         {std::pair(17, true), {17, false}, {6, true}, {41, true}}) {
      CoarseShard shard(CoarseJob(width, 0, bfloat16), /*numbers=*/true);
      shard.Push(*shard.Route(0, 100), ClickGradients(100, width, 1), Encoding::kFloat32);
      const std::vector<float> exact = shard.Pull(shard.Route(0, 128), Encoding::kFloat32);
      const std::vector<float> coarse = shard.Pull(shard.Route(0, 128));
      if (width == 17) {
        EXPECT_EQ(shard.reply_bytes, 128 / 8 + 100 * 12);
      }
      for (size_t row = 0; row < exact.size(); row += width) {
        const auto others = std::span(exact).subspan(row, width).subspan(width % 2);
        const float largest =
            std::abs(std::ranges::max(others, {}, [](float x) { return std::abs(x); }));
        for (size_t i = 0; i < static_cast<size_t>(width); ++i) {
          const bool is_bias = i == 0 && width % 2 == 1;
          ASSERT_NEAR(coarse[row + i], exact[row + i],
                      is_bias ? std::abs(exact[row]) / 256 : largest / 14.99);
        }
      }
    }
  });
}

TEST(CoarseTest, TheLargestGradientsLeaveEveryValueFinite) {
  CoarseShard shard(CoarseJob(3), /*numbers=*/true);
  const auto keys = shard.Route(0, 3);
  const std::vector<float> gradients = {3.3e38F, -3.3e38F, 0, 0, 1e-40F, 0, 1, 1e20F, 1};
  shard.Push(*keys, gradients);
  for (const float value : shard.Pull(keys)) EXPECT_LT(std::abs(value), 0.2);
}

TEST(CoarseTest, NumbersChangeNoBitAndShortenTheLog) {
  for (const bool restarts : {false, true}) {
    pb::JobShape job = CoarseJob(17, /*min_count=*/3);
    job.mutable_matrices(0)->set_restarts_each_epoch(restarts);
    CoarseShard keyed(job, /*numbers=*/false), numbered(job, /*numbers=*/true);
    size_t keyed_bytes = 0;
    size_t numbered_bytes = 0;
    for (Key round = 0; round < 12; ++round) {
      // Between a pull of an earlier epoch and its push, the last epoch takes some of its rows.
      const EpochPlace place{static_cast<uint16_t>(round < 6 ? 1 : 0)};
      keyed_bytes = keyed.Trade(round * 100, 3001, place)[1].size();
      numbered_bytes = numbered.Trade(round * 100, 3001, place)[1].size();
      for (CoarseShard* shard : {&keyed, &numbered}) {
        const auto keys = shard->Route(10'000 + round * 100, 300, {1});
        for (int i = 0; i < 3; ++i) shard->Push(*keys, ClickGradients(300, 17, round));
        shard->Pull(keys);
        shard->Push(*shard->Route(10'000 + round * 100, 150), ClickGradients(150, 17, round));
        shard->Push(*keys, ClickGradients(300, 17, round));
      }
      ASSERT_TRUE(SnapshotOf(*keyed.weights) == SnapshotOf(*numbered.weights)) << round;
    }
    EXPECT_LT(numbered_bytes, 0.6 * static_cast<double>(keyed_bytes));
  }
}

TEST(CoarseTest, ABackupNumbersAlikeAfterASnapshotAndDeltas) {
  CoarseShard primary(CoarseJob(17, /*min_count=*/2), /*numbers=*/true);
  const auto backup = *Weights::Create(primary.job, 0);
  Generation since = 0;
  for (Key round = 0; round < 8; round += 2) {
    primary.Trade(round * 1500, 4000);  // The backup misses these steps.
    round == 0 ? primary.weights->BeginSnapshot() : primary.weights->BeginDelta(since);
    since = primary.weights->StartGeneration();
    if (round > 0) backup->PrepareForDelta();
    const std::vector<Bytes> log = primary.Trade((round + 1) * 1500, 4000);
    while (const auto chunk = primary.weights->NextSnapshotChunk()) {
      ASSERT_TRUE(backup->Restore(chunk->view()).ok());
    }
    for (const Bytes& entry : log)
      ASSERT_TRUE(ApplyLogged(primary.job, entry.view(), *backup).ok());
    ASSERT_TRUE(SnapshotOf(*backup) == SnapshotOf(*primary.weights)) << round;
  }
}

TEST(CoarseTest, ABackupThatNumberedOtherwiseRefusesTheLog) {
  CoarseShard primary(CoarseJob(17), /*numbers=*/true), backup(primary.job, /*numbers=*/true);
  const std::vector<float> gradients = ClickGradients(1500, 17, 1);
  for (const Key first : {0, 1500}) primary.Push(*primary.Route(first, 1500), gradients);
  const Bytes entry = std::move(primary.Trade(0, 100)[1]);
  for (const Key first : {1500, 0}) {  // First it has too few rows, and then the wrong order.
    backup.Push(*backup.Route(first, 1500), gradients);
    EXPECT_TRUE(absl::IsDataLoss(ApplyLogged(backup.job, entry.view(), *backup.weights)));
  }
}

TEST(CoarseTest, ADamagedSectionIsRefusedOrLeavesFiniteRows) {
  CoarseShard shard(CoarseJob(17, /*min_count=*/2), /*numbers=*/true);
  shard.Trade(0, 70);
  const Bytes entry = std::move(shard.Trade(20, 70)[1]);
  size_t refused = 0;
  for (size_t at = sizeof(SectionHeader); at < entry.size(); ++at) {
    for (const char flipped : {'\x01', '\x40', '\x80'}) {
      Bytes damaged(entry.view());
      damaged.data()[at] = static_cast<char>(damaged.data()[at] ^ flipped);
      refused += ApplyLogged(shard.job, damaged.view(), *shard.weights).ok() ? 0 : 1;
    }
  }
  EXPECT_GT(refused, 3 * (sizeof(IdNumbering) + 3 * MaskBytes(70)));
  for (const float value : shard.Pull(shard.Route(0, 200), Encoding::kFloat32)) {
    ASSERT_TRUE(std::isfinite(value));
  }
}

// A stored log must give these bits on every processor, and in every later release.
TEST(CoarseTest, EveryProcessorGivesTheSameBits) {
  ForEachInstructionSet([] {
    CoarseShard shard(CoarseJob(17, /*min_count=*/2), /*numbers=*/true);
    // Small whole numbers have the same sums in any order, so the workers' bytes are equal too.
    const auto keys = shard.Route(0, 500);
    uint64_t digest = 0;
    for (int step = 0; step < 4; ++step) {
      std::vector<float> gradients = ClickGradients(500, 17, step, 1024);
      for (float& gradient : gradients) gradient = std::round(gradient);
      for (const float value : shard.Pull(keys)) {
        digest = Mix64(digest + std::bit_cast<uint32_t>(value));
      }
      shard.Push(*keys, gradients);
    }
    for (const char byte : SnapshotOf(*shard.weights)) digest = Mix64(digest + (byte & 255));
    EXPECT_EQ(digest, 15200633094128397678U);
  });
}

}  // namespace
}  // namespace nightjar
