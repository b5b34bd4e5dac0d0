#include "serving/predict/mapped_weights.h"

namespace nightjar {
namespace {

// Those of one float a row, unless their index would be larger than a private copy.
std::vector<MatrixId> MatricesWorthMapping(const pb::ModelIndex& index, uint64_t least_weights) {
  const pb::JobSpec& job = index.job();
  if (job.model() != pb::JobSpec::LR && job.model() != pb::JobSpec::FM) return {};
  std::vector<MatrixId> matrices;
  uint64_t groups = 0;
  for (MatrixId matrix = 0; const pb::MatrixSpec& spec : job.matrices()) {
    if (!IsSparse(spec) && IsDealtInTurn(spec) && spec.width() == 1 &&
        RowBytes(spec) == sizeof(float) && spec.init_scale() == 0) {
      matrices.push_back(matrix);
      groups += spec.rows() / RankedWeights::kGroupRows;
    }
    ++matrix;
  }
  uint64_t stored = 0;
  for (const pb::ModelPart& part : index.parts()) stored += part.nonzero_rows();
  // A group takes 16 bytes, as a weight does in a ThinArray.
  if (groups > stored || groups < least_weights / RankedWeights::kGroupRows) matrices.clear();
  return matrices;
}

// Calls `take` for the blocks of the matrices that `wants` picks. It returns false for rows that
// are out of order. Removed rows come without values.
absl::Status VisitWantedBlocks(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                               absl::FunctionRef<bool(const RowBlock&)> wants,
                               absl::FunctionRef<bool(const RowBatch&)> take) {
  NJ_ASSIGN_OR_RETURN(const auto blocks, OpenHead(file, nullptr, shard));
  while (true) {
    NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, blocks->Next());
    if (!block) return absl::OkStatus();
    if (!wants(*block)) continue;
    if (block->content % kRemovalBit != 0 || !CheckBlock(job, shard, *block, file.is_delta).ok()) {
      return DamagedPart(file.url, "it holds rows that suit no matrix");
    }
    if (!take(block->rows)) return absl::OutOfRangeError(file.url + " has rows out of order");
  }
}

absl::StatusOr<std::shared_ptr<RankedWeights>> NewRanks(const pb::JobSpec& job, MatrixId matrix,
                                                        ShardId shard) {
  auto weights = std::make_shared<RankedWeights>(
      ShardMap(job).RowsIn(job.matrices(static_cast<int>(matrix)), shard));
  if (weights->has_memory()) return weights;
  return NoMemoryForModel();
}

absl::Status RankPart(const pb::JobSpec& job, ShardId shard, RankedPart& part) {
  for (auto& [matrix, weights] : part.weights) {
    if (weights != nullptr) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(weights, NewRanks(job, matrix, shard));
  }
  constexpr size_t kFileHeaderBytes = 16;
  const ByteView file(part.mapping->data(), part.file.bytes);
  size_t end = kFileHeaderBytes;  // Of the latest block.
  const auto wants = [&](const RowBlock& block) {
    end += RowBlockBytes(file.substr(std::min(end, file.size()), kBlockHeaderBytes));
    return part.weights.contains(block.rows.matrix);
  };
  NJ_RETURN_IF_ERROR(VisitWantedBlocks(part.file, job, shard, wants, [&](const RowBatch& rows) {
    const std::span<const float> copy = AsSpan<float>(rows.values);
    const size_t bytes = PadTo8(rows.values.size());
    return end <= file.size() && bytes <= end && copy.size() == rows.keys.size() &&
           part.weights[rows.matrix]->AddInPlace(
               rows.keys, reinterpret_cast<const float*>(file.data() + end - bytes), copy);
  }));
  return part.mapping->CheckMatchesItsPath();
}

}  // namespace

MappedWeights MappedWeights::Open(const std::string& url, const pb::ModelIndex& index,
                                  uint64_t least_weights, const MappedWeights& earlier) {
  MappedWeights made;
  made.matrices_ = MatricesWorthMapping(index, least_weights);
  while (!made.matrices_.empty() && std::ssize(made.chains_) < index.parts_size()) {
    if (absl::Status status = made.OpenChain(url, index, earlier); !status.ok())
      made.GiveUp(std::move(status));
  }
  return made;
}

void MappedWeights::GiveUp(absl::Status why) {
  *this = {};
  sharing_ = std::move(why);
}

// That of the next shard.
absl::Status MappedWeights::OpenChain(const std::string& url, const pb::ModelIndex& index,
                                      const MappedWeights& earlier) {
  const auto shard = static_cast<int>(chains_.size());
  std::vector<Layer>& layers = chains_.emplace_back().layers;
  for (std::vector<MatrixId> left = matrices_; !left.empty(); left = layers.back().changed) {
    const auto depth = static_cast<int>(layers.size());
    const pb::ModelPart& part =
        depth == 0 ? index.parts(shard) : index.bases(depth - 1).parts(shard);
    Layer& layer = layers.emplace_back(Layer{FileOf(url, part, PartKind::kWeights)});
    RankedPart whole{layer.file};
    for (const MatrixId matrix : left) {
      if (std::ranges::binary_search(part.delta_matrices(), matrix)) {
        layer.changed.push_back(matrix);
      } else {
        whole.weights[matrix] = nullptr;
      }
    }
    if (whole.weights.empty()) continue;
    layer.whole = earlier.FindLike(whole);
    if (layer.whole != nullptr) continue;
    NJ_ASSIGN_OR_RETURN(whole.mapping, LeasedMapping::Open({layer.file.url, layer.file.bytes}));
    layer.whole = std::make_shared<RankedPart>(std::move(whole));
  }
  return absl::OkStatus();
}

std::shared_ptr<RankedPart> MappedWeights::FindLike(const RankedPart& wanted) const {
  const auto matrix = [](const auto& entry) { return entry.first; };
  for (const Chain& chain : chains_) {
    for (const Layer& layer : chain.layers) {
      if (layer.whole != nullptr && IsSameFile(layer.file, wanted.file) &&
          std::ranges::includes(layer.whole->weights, wanted.weights, {}, matrix, matrix) &&
          layer.whole->mapping->CheckIntact().ok()) {
        return layer.whole;
      }
    }
  }
  return nullptr;
}

absl::Status MappedWeights::Check(const pb::JobSpec& job, ShardId shard) {
  Chain& chain = chains_[shard];
  for (const Layer& layer : chain.layers) {
    if (layer.whole != nullptr) NJ_RETURN_IF_ERROR(RankPart(job, shard, *layer.whole));
  }
  // An index for each delta would be as large as the base's, so they are merged in memory.
  const auto visit_changes = [&](absl::FunctionRef<bool(const RowBatch&)> take) -> absl::Status {
    for (size_t depth = chain.layers.size() - 1; depth-- > 0;) {
      const Layer& layer = chain.layers[depth];
      const auto wants = [&](const RowBlock& block) {
        return std::ranges::binary_search(layer.changed, block.rows.matrix);
      };
      NJ_RETURN_IF_ERROR(VisitWantedBlocks(layer.file, job, shard, wants, take));
    }
    return absl::OkStatus();
  };
  for (const MatrixId matrix : chain.layers[0].changed) {
    NJ_ASSIGN_OR_RETURN(chain.changes[matrix], NewRanks(job, matrix, shard));
  }
  NJ_RETURN_IF_ERROR(visit_changes([&](const RowBatch& rows) {
    chain.changes[rows.matrix]->Mark(rows.keys);
    return true;
  }));
  for (const auto& [matrix, changes] : chain.changes) {
    if (!changes->Allocate()) return NoMemoryForModel();
  }
  return visit_changes([&](const RowBatch& rows) {
    return chain.changes[rows.matrix]->Set(rows.keys, AsSpan<float>(rows.values));
  });
}

RankedMatrix MappedWeights::WeightsOf(MatrixId matrix) const {
  std::vector<RankedMatrix::Shard> shards;
  for (const Chain& chain : chains_) {
    const auto base = std::ranges::find_if_not(chain.layers, [&](const Layer& layer) {
      return std::ranges::binary_search(layer.changed, matrix);
    });
    shards.push_back({base->whole->weights.at(matrix),
                      base == chain.layers.begin() ? nullptr : chain.changes.at(matrix)});
  }
  return RankedMatrix(std::move(shards));
}

void MappedWeights::AppendMappings(std::vector<const LeasedMapping*>& mappings) const {
  for (const Chain& chain : chains_) {
    for (const Layer& layer : chain.layers) {
      if (layer.whole != nullptr) mappings.push_back(layer.whole->mapping.get());
    }
  }
}

}  // namespace nightjar
