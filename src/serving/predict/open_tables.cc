#include "serving/predict/open_tables.h"

#include "io/blob/parallel.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {

static_assert(kMostBases < LayeredRows::kMostLayers);

absl::StatusOr<OpenTables> OpenTables::Open(const std::string& url, const pb::ModelIndex& index,
                                            const OpenTables& earlier, bool maps, size_t threads) {
  // A base is needed only for the tables to which the layer before it holds changes.
  std::vector<OpenPart::Tables> needed(index.bases_size() + 2);
  for (MatrixId matrix = 0; const pb::MatrixSpec& spec : index.job().matrices()) {
    if (IsEmbedding(spec)) needed[0][matrix] = RowBytes(spec);
    ++matrix;
  }
  OpenTables made;
  std::vector<const pb::ModelPart*> parts;
  for (const auto& [layer, part] : PartsOfAllLayers(index)) {
    const OpenPart::Tables& tables = needed[layer];
    if (tables.empty()) break;
    const auto& changed = part.delta_matrices();
    for (const MatrixId matrix : changed) {
      if (tables.contains(matrix)) needed[layer + 1][matrix] = tables.at(matrix);
    }
    made.entries_.push_back({static_cast<size_t>(layer), tables, {changed.begin(), changed.end()}});
    parts.push_back(&part);
  }
  const auto open = [&](size_t i) -> absl::Status {
    Entry& entry = made.entries_[i];
    const PartFile file = FileOf(url, *parts[i], PartKind::kWeights);
    for (const Entry& old : earlier.entries_) {
      if (old.part->Serves(file, entry.tables)) entry.part = old.part;
    }
    if (entry.part != nullptr) return absl::OkStatus();
    pb::JobSpec shape;
    *shape.mutable_matrices() = index.job().matrices();
    shape.set_servers(std::ranges::count(made.entries_, entry.layer, &Entry::layer));
    NJ_ASSIGN_OR_RETURN(
        entry.part, OpenPart::Open(file, std::move(shape), parts[i]->shard(), entry.tables, maps));
    entry.is_new = true;
    return absl::OkStatus();
  };
  NJ_RETURN_IF_ERROR(ForEachInParallel(parts.size(), open, threads));
  return made;
}

uint64_t OpenTables::copied_bytes() const {
  uint64_t bytes = 0;
  for (const Entry& entry : entries_) bytes += entry.part->copied_bytes();
  return bytes;
}

absl::Status OpenTables::Check(const KeyFilter* filter, double share, size_t threads) {
  std::vector<std::pair<OpenPart*, size_t>> pieces;
  for (const Entry& entry : entries_) {
    if (!entry.is_new) continue;
    NJ_RETURN_IF_ERROR(entry.part->Prepare(filter, share));
    for (size_t i = 0; i < entry.part->pieces(); ++i) pieces.emplace_back(entry.part.get(), i);
  }
  const auto check = [&](size_t i) { return pieces[i].first->Check(pieces[i].second, filter); };
  NJ_RETURN_IF_ERROR(ForEachInParallel(pieces.size(), check, threads));
  const auto finish = [&](size_t i) {
    const Entry& entry = entries_[i];
    return entry.is_new ? entry.part->Finish(/*checks_head=*/entry.layer > 0) : absl::OkStatus();
  };
  return ForEachInParallel(entries_.size(), finish, threads);
}

LayeredRows OpenTables::RowsOf(MatrixId matrix) const {
  std::vector<LayeredRows::Layer> layers;
  for (const Entry& entry : entries_) {
    if (!entry.tables.contains(matrix)) break;
    layers.resize(entry.layer + 1);
    layers.back().push_back(
        entry.part->RowsOf(matrix, std::ranges::count(entry.changed, matrix) > 0));
  }
  return LayeredRows(std::move(layers));
}

absl::Status OpenTables::sharing() const {
  for (const Entry& entry : entries_) NJ_RETURN_IF_ERROR(entry.part->sharing());
  return absl::OkStatus();
}

void OpenTables::AppendMappings(std::vector<const LeasedMapping*>& mappings) const {
  for (const Entry& entry : entries_) {
    if (entry.part->mapping() != nullptr) mappings.push_back(entry.part->mapping());
  }
}

}  // namespace nightjar
