#include "learn/models/inherited_matrices.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include "core/table/noise.h"
#include "registry/model_io/features.h"
#include "registry/model_io/heirs.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {

void DealColumns(const pb::JobSpec* previous, uint32_t count, const pb::MatrixSpec& prototype,
                 pb::JobSpec& job) {
  const int inherited = previous == nullptr ? 0 : LinearMatrices(*previous);
  absl::flat_hash_set<std::string> names;
  for (int i = 0; std::cmp_less(i, count); ++i) {
    std::string name = i < inherited ? previous->matrices(i).name() : absl::StrCat("m", i);
    while (!names.insert(name).second) name += "_";
    pb::MatrixSpec& matrix = *job.add_matrices() = prototype;
    matrix.set_name(name);
  }
  absl::flat_hash_map<std::string, int> known;
  if (previous != nullptr) known = MatrixOfEachColumn(*previous);
  size_t turn = known.size();
  for (int column = 0; column < job.input().columns_size(); ++column) {
    const auto found = known.find(job.input().columns(column));
    // Too few matrices are refused later.
    const size_t matrix = (found != known.end() ? found->second : turn++) % count;
    job.mutable_matrices(static_cast<int>(matrix))->add_columns(column);
  }
}

void OrderAsParent(const pb::JobSpec& previous, const ModelChoices& options,
                   const pb::MatrixSpec& prototype, pb::JobSpec& job) {
  const int inherited = LinearMatrices(previous);
  const std::vector<pb::MatrixSpec> tables(job.matrices().begin(), job.matrices().end());
  std::vector<const pb::MatrixSpec*> ordered(inherited);
  std::vector<bool> placed(tables.size());
  // `place_of` gives a table's place among the parent's matrices, or any number beyond them.
  const auto match = [&](auto place_of) {
    for (size_t table = 0; table < tables.size(); ++table) {
      const auto place = placed[table] ? SIZE_MAX : static_cast<size_t>(place_of(table));
      if (place >= ordered.size() || ordered[place] != nullptr) continue;
      ordered[place] = &tables[table];
      placed[table] = true;
    }
  };
  match([&](size_t table) {
    return std::ranges::find(previous.matrices(), tables[table].name(), &pb::MatrixSpec::name) -
           previous.matrices().begin();
  });
  // A table with a new name is known by its columns. libsvm has none, which leaves the order.
  const auto known = MatrixOfEachColumn(previous);
  match([&](size_t table) {
    for (const std::string& column : options.matrix_tables[table].columns) {
      const auto found = known.find(column);
      if (found != known.end()) return found->second;
    }
    return job.input().columns().empty() ? static_cast<int>(table) : inherited;
  });
  job.clear_matrices();
  for (int i = 0; i < inherited; ++i) {
    pb::MatrixSpec& matrix = *job.add_matrices() = ordered[i] != nullptr ? *ordered[i] : prototype;
    if (ordered[i] == nullptr) matrix.set_name(previous.matrices(i).name());
  }
  for (size_t table = 0; table < tables.size(); ++table) {
    if (!placed[table]) *job.add_matrices() = tables[table];
  }
}

absl::Status SettleNoise(const pb::JobSpec* previous, pb::JobSpec& job) {
  for (pb::MatrixSpec& matrix : *job.mutable_matrices()) {
    if (matrix.init_scale() > 0) matrix.set_noise_seed(NewNoiseSeed(job.seed(), matrix.name()));
  }
  if (previous == nullptr || previous->model() != job.model()) return absl::OkStatus();
  const std::vector<int> heirs = Heirs(*previous, job);
  for (int old = 0; old < previous->matrices_size(); ++old) {
    if (heirs[old] == kNoHeir) continue;  // Refused later.
    const float scale = previous->matrices(old).init_scale();
    pb::MatrixSpec& matrix = *job.mutable_matrices(heirs[old]);
    if (job.model() == pb::JobSpec::CUSTOM && matrix.init_scale() != scale) {
      return absl::InvalidArgumentError(absl::StrCat(
          "matrix '", matrix.name(), "' has init-scale ", scale, " in the model of --init, but ",
          matrix.init_scale(), " here. Its noise is part of the model, so keep that value"));
    }
    matrix.set_init_scale(scale);
    if (scale > 0)
      matrix.set_noise_seed(
          NoiseSeed(previous->matrices(static_cast<int>(old)), previous->seed(), old));
  }
  return absl::OkStatus();
}

void NoteMatricesOfAbsent(const pb::JobSpec& previous, pb::InputSpec& input) {
  auto known = MatrixOfEachColumn(previous);
  for (pb::AbsentColumn& column : *input.mutable_absent()) column.set_matrix(known[column.name()]);
}

}  // namespace nightjar
