#include "learn/calibration/chunks.h"

#include <algorithm>
#include <numeric>

#include "data/input/read/packing.h"

namespace nightjar {
namespace {

absl::StatusOr<std::vector<uint64_t>> BytesOfSplits(const pb::InputPlan& input) {
  std::vector<uint64_t> sizes;
  for (const pb::Split& packed : input.train()) {
    NJ_ASSIGN_OR_RETURN(const pb::Split split, UnpackSplit(packed));
    uint64_t& bytes = sizes.emplace_back();
    for (const pb::Piece& piece : split.pieces()) bytes += piece.text_bytes();
  }
  return sizes;
}

// A group ends once it has its share of the bytes, so there are at most kGroupsOfPart for each
// part.
void GroupSplits(std::span<const uint64_t> sizes, pb::TablePlan& plan) {
  constexpr uint64_t kGroupsOfPart = 8;
  const uint64_t total = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
  const uint64_t share = total / (plan.parts() * kGroupsOfPart) + 1;
  plan.clear_first_splits();
  uint64_t gathered = share;
  for (uint32_t split = 0; split < sizes.size(); ++split) {
    if (gathered >= share) {
      plan.add_first_splits(split);
      gathered = 0;
    }
    gathered += sizes[split];
  }
}

absl::Status PlanChunksOfOutput(const pb::InputPlan& input, pb::ColumnAverages& averages) {
  pb::LevelTable table;
  const bool has_table = !averages.tables().empty() && table.ParseFromString(averages.tables(0));
  if (!has_table || table.plan().parts() <= 1) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const std::vector<uint64_t> sizes, BytesOfSplits(input));
  GroupSplits(sizes, *table.mutable_plan());
  averages.set_tables(0, table.SerializeAsString());
  return absl::OkStatus();
}

}  // namespace

absl::Status PlanChunks(const pb::InputPlan& input, pb::JobSpec& job) {
  if (!job.has_averages()) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(PlanChunksOfOutput(input, *job.mutable_averages()));
  for (pb::ColumnAverages& further : *job.mutable_averages()->mutable_further()) {
    NJ_RETURN_IF_ERROR(PlanChunksOfOutput(input, further));
  }
  return absl::OkStatus();
}

// A row's id has its split's number above its place in that split.
uint32_t ChunkOf(uint64_t row_id, const pb::TablePlan& plan) {
  constexpr int kPlaceBits = 40;
  constexpr uint64_t kChunksOfGroup = 4096;
  const uint64_t split = row_id >> kPlaceBits;
  const uint64_t place = row_id & ((uint64_t{1} << kPlaceBits) - 1);
  const auto& firsts = plan.first_splits();
  const uint64_t group =
      firsts.empty() ? split : std::ranges::upper_bound(firsts, split) - firsts.begin() - 1;
  return group * kChunksOfGroup + std::min(place / plan.rows_of_chunk(), kChunksOfGroup - 1);
}

}  // namespace nightjar
