#include "learn/train/lot_room.h"

#include <gtest/gtest.h>

#include "core/protocol/data_frames.h"

namespace nightjar {
namespace {

// How many ids a lot gets, counting repeats, if rows of `items` take them in turn from `known`.
size_t IdsOfLot(uint32_t width, size_t items, size_t known, size_t most) {
  pb::JobSpec job;
  job.set_servers(2);
  pb::MatrixSpec& table = *job.add_matrices();
  table.set_rule(pb::MatrixSpec::ROWWISE_ADAGRAD);
  table.set_width(width);
  size_t ids = 0;
  for (LotRoom room(job); !room.full() && ids < most;) {
    Rows rows;
    rows.labels.resize(room.chunk_rows());
    while (rows.features.size() < rows.size() * items) rows.features.push_back(ids++ % known);
    room.Add(rows);
  }
  return ids;
}

TEST(LotRoom, EndsALotWellWithinOnePullWhateverTheRows) {
  for (const uint32_t width : {65, 257, 1024}) {
    for (const size_t items : {1, 64, 300, 3000}) {
      const size_t of_server = IdsOfLot(width, items, SIZE_MAX, 1 << 23) / 2;
      EXPECT_LT(of_server * width * sizeof(uint16_t), kMaxStepBytes * 2 / 3) << width << items;
      EXPECT_GT(of_server * width * sizeof(uint16_t), kMaxStepBytes / 3) << width << items;
    }
  }
}

TEST(LotRoom, OnlyALargeStepOfFactorsEndsEarly) {
  for (const uint32_t rank : {16, 256}) {
    pb::JobSpec job;
    job.set_model(pb::JobSpec::FM);
    job.set_servers(2);
    job.set_step_rows(20'480);
    job.add_matrices()->set_rows(4'000'000'000);
    job.add_matrices()->set_width(rank);
    size_t ids = 0;
    for (LotRoom room(job); !room.full() && ids < 40 * size_t{job.step_rows()};) {
      Rows rows;
      rows.labels.resize(room.chunk_rows());
      while (rows.features.size() < rows.size() * 40) rows.features.push_back(ids++);
      room.Add(rows);
    }
    EXPECT_EQ(ids == 40 * size_t{job.step_rows()}, rank == 16);
    EXPECT_LT(ids / 2 * rank * sizeof(uint16_t), kMaxStepBytes * 2 / 3);
  }
}

TEST(LotRoom, RepeatedIdsTakeNoRoom) { EXPECT_GE(IdsOfLot(257, 300, 40'000, 1 << 22), 1 << 22); }

}  // namespace
}  // namespace nightjar
