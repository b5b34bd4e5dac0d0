// The hashed weights of an lr or fm model, left in their mapped files.
#pragma once

#include <map>

#include "learn/models/ranked_weights.h"
#include "serving/predict/open_part.h"

namespace nightjar {

// One file, which is indexed for the matrices that it holds whole. Versions may share it.
struct RankedPart {
  PartFile file;
  std::unique_ptr<LeasedMapping> mapping = nullptr;
  std::map<MatrixId, std::shared_ptr<RankedWeights>> weights = {};  // Null until it is checked.
};

// Use: Open, Check, and then read from any number of threads.
class MappedWeights {
 public:
  // Takes over the parts of `earlier` that this version has too. If a file cannot be mapped, it
  // holds no matrix, and `sharing` says why.
  static MappedWeights Open(const std::string& url, const pb::ModelIndex& index,
                            uint64_t least_weights, const MappedWeights& earlier);
  const absl::Status& sharing() const { return sharing_; }
  size_t size() const { return matrices_.size(); }
  bool Holds(MatrixId matrix) const { return std::ranges::binary_search(matrices_, matrix); }

  // Reads the shard's new files, and its deltas. Several threads may check different shards.
  // kOutOfRange if a file's rows do not ascend, which the format allows. GiveUp follows that.
  absl::Status Check(const pb::JobSpec& job, ShardId shard);
  void GiveUp(absl::Status why);
  RankedMatrix WeightsOf(MatrixId matrix) const;
  void AppendMappings(std::vector<const LeasedMapping*>& mappings) const;

 private:
  struct Layer {
    PartFile file;
    std::vector<MatrixId> changed = {};           // The matrices of which it holds only changes.
    std::shared_ptr<RankedPart> whole = nullptr;  // If the others end here.
  };
  struct Chain {
    std::vector<Layer> layers;  // The newest first.
    std::map<MatrixId, std::shared_ptr<RankedWeights>> changes;
  };

  absl::Status OpenChain(const std::string& url, const pb::ModelIndex& index,
                         const MappedWeights& earlier);
  std::shared_ptr<RankedPart> FindLike(const RankedPart& wanted) const;

  absl::Status sharing_;
  std::vector<MatrixId> matrices_;
  std::vector<Chain> chains_;  // By shard.
};

}  // namespace nightjar
