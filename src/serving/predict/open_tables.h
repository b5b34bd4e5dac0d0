// A version's embedding tables: its own parts and those of its bases, which it may share with the
// version before it.
#pragma once

#include "serving/predict/open_part.h"

namespace nightjar {

// Use: Open, Check, and then read from any number of threads.
class OpenTables {
 public:
  // Takes over the parts of `earlier` that this version has too. They are not read again.
  static absl::StatusOr<OpenTables> Open(const std::string& url, const pb::ModelIndex& index,
                                         const OpenTables& earlier, bool maps, size_t threads);
  // What the parts that cannot be mapped take, without a filter.
  uint64_t copied_bytes() const;
  // Reads every new part once. `filter` and `share` are as for OpenPart::Prepare.
  absl::Status Check(const KeyFilter* filter, double share, size_t threads);

  LayeredRows RowsOf(MatrixId matrix) const;

  absl::Status sharing() const;  // As in Model.
  void AppendMappings(std::vector<const LeasedMapping*>& mappings) const;

 private:
  struct Entry {
    size_t layer;
    OpenPart::Tables tables;
    std::vector<MatrixId> changed;  // The matrices of which it holds only changes.
    std::shared_ptr<OpenPart> part = nullptr;
    bool is_new = false;
  };

  std::vector<Entry> entries_;  // By layer, and then by shard.
};

}  // namespace nightjar
