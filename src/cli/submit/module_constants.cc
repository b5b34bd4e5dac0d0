#include "cli/submit/module_constants.h"

#include <absl/strings/str_cat.h>

#include <cmath>
#include <cstring>
#include <map>

#include "core/protocol/shard_map.h"
#include "registry/model_io/parent.h"

namespace nightjar {
namespace {

using ConstantBytes = std::map<int, std::vector<uint8_t>>;  // By tensor.

// The constants among a module's initial values, or zeros where those end.
ConstantBytes ConstantsAmong(const pb::ModuleSpec& module, std::string_view initial_values) {
  ConstantBytes constants;
  for (int index = 0; index < module.tensors_size(); ++index) {
    const pb::ModuleTensor& tensor = module.tensors(index);
    std::vector<float> values(tensor.rows() * tensor.width());
    initial_values.remove_prefix(
        initial_values.copy(reinterpret_cast<char*>(values.data()), values.size() * sizeof(float)));
    if (tensor.role() != pb::ModuleTensor::CONSTANT || tensor.follows()) continue;
    constants[index].assign(values.begin(), values.end());
  }
  return constants;
}

absl::StatusOr<ConstantBytes> ReadConstants(const Manifest& parent, const pb::JobSpec& job) {
  const pb::JobSpec& old = parent.job();
  const ShardMap map(old);
  ConstantBytes constants = ConstantsAmong(job.module(), "");
  for (const pb::ModelPart& part : parent.index.parts()) {
    const auto take = [&](Plane /*plane*/, const RowBatch& rows) {
      const auto id = static_cast<int>(rows.matrix);
      const auto found = constants.find(id - old.module().tables_size());
      if (found == constants.end()) return absl::OkStatus();
      const pb::MatrixSpec& matrix = old.matrices(id);
      for (size_t i = 0, width = matrix.width(); i < rows.keys.size(); ++i) {
        const Key key = map.GlobalKey(matrix, part.shard(), rows.keys[i]);
        if (key >= matrix.rows()) return absl::DataLossError(job.init() + " has an impossible row");
        std::ranges::copy(AsSpan<float>(rows.values).subspan(i * width, width),
                          &found->second[key * width]);
      }
      return absl::OkStatus();
    };
    NJ_RETURN_IF_ERROR(ReadHeadsOfPart(FilesOfParent(job), parent.index, part.shard(), take));
  }
  return constants;
}

// Another processor or release of PyTorch may round a sine otherwise, even one that is near zero.
template <typename Float>
bool AreCloseFloats(const std::vector<uint8_t>& one, const std::vector<uint8_t>& other) {
  constexpr Float kRounding = 2e-6;
  constexpr Float kRoundingOfLargest = 1e-3;
  std::vector<Float> a(one.size() / sizeof(Float));
  std::vector<Float> b(a.size());
  std::memcpy(a.data(), one.data(), a.size() * sizeof(Float));
  std::memcpy(b.data(), other.data(), b.size() * sizeof(Float));
  Float largest = 0;
  for (const Float value : a) largest = std::max(largest, std::abs(value));
  // A few values are settings, of any sizes. Many are a table that was computed.
  constexpr size_t kMostSettings = 64;
  const Float slack =
      a.size() > kMostSettings ? kRoundingOfLargest * std::min<Float>(largest, 1) : 0;
  return std::ranges::equal(a, b, [&](Float x, Float y) {
    if (x == std::trunc(x) && y == std::trunc(y)) return x == y;  // Dates and ids are exact.
    // A large float64 was not computed in float32, and may be a time.
    const Float size = std::min({std::abs(x), std::abs(y), sizeof(Float) == 4 ? largest : 1});
    return x == y || (std::isnan(x) && std::isnan(y)) ||
           std::abs(x - y) <= slack + kRounding * size;
  });
}

bool AreAlike(const pb::ModuleTensor& tensor, const std::vector<uint8_t>& one,
              const std::vector<uint8_t>& other) {
  return one == other ||
         (tensor.type().starts_with("float32") && AreCloseFloats<float>(one, other)) ||
         (tensor.type().starts_with("float64") && AreCloseFloats<double>(one, other));
}

}  // namespace

absl::Status CheckConstantsRemain(const JobOptions& options, const Manifest& parent,
                                  const pb::JobSpec& job) {
  const pb::ModuleSpec& module = job.module();
  ConstantBytes changed = ConstantsAmong(module, options.initial_values);
  if (changed.empty()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const ConstantBytes kept, ReadConstants(parent, job));
  const auto forget = [&](const ConstantBytes& others, bool if_alike) {
    std::erase_if(changed, [&](const auto& own) {
      return AreAlike(module.tensors(own.first), own.second, others.at(own.first)) == if_alike;
    });
  };
  forget(kept, /*if_alike=*/true);
  // If the seed of the kept values is unknown, another one shows which constants depend on it.
  const uint64_t seed = module.has_first_seed() ? module.first_seed() : job.seed() ^ 1;
  if (!changed.empty() && module.has_first_seed() && seed != job.seed()) {
    NJ_ASSIGN_OR_RETURN(const std::string values, options.construct_module(seed));
    changed = ConstantsAmong(module, values);
    forget(kept, /*if_alike=*/true);
  }
  if (changed.empty()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const std::string again, options.construct_module(seed));
  forget(ConstantsAmong(module, again), /*if_alike=*/false);
  if (changed.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      "cannot start from ", job.init(), ", since the module has changed: its constructor gives '",
      module.tensors(changed.begin()->first).name(),
      "' other values than the model has. Give it the model's, or train a new model, without "
      "--init. A setting that may change from night to night can be a Python number"));
}

}  // namespace nightjar
