#include "cli/submit/hashed_vectors.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"
#include "data/input/schema/absent_columns.h"
#include "learn/models/model_kind.h"

namespace nightjar {
namespace {

Names ColumnsCalledCategories(const pb::InputSpec& given) {
  Names names(given.categorical().begin(), given.categorical().end());
  for (const auto& [name, separator] : given.lists()) names.push_back(name);
  for (const std::string& share : given.shares()) {
    std::ranges::copy(Names(absl::StrSplit(share, ',')), std::back_inserter(names));
  }
  return names;
}

Names ColumnsWithTypes(const pb::InputSpec* previous) {
  Names names;
  for (const pb::AbsentColumn& column : KnownColumns(previous)) {
    if (!column.encoding().untyped()) names.push_back(column.encoding().source());
  }
  return names;
}

std::string HowToReadVectors(pb::JobSpec::Model model, const std::string& name, size_t width) {
  if (model == pb::JobSpec::TORCH) {
    return absl::StrCat("read it with nightjar.torch.Vector(", Excerpt(name), ", ", width, ")");
  }
  return absl::StrCat("give ", model == pb::JobSpec::DEEP ? "" : "--model deep and ", "--vector ",
                      name);
}

}  // namespace

absl::Status CheckNoVectorIsHashed(const JobOptions& options, const pb::InputSpec* previous,
                                   const InputSurvey& train) {
  const ModelTraits traits = KindOf(options.model).traits();
  if (!traits.infers_types && !traits.has_network) return absl::OkStatus();  // It wants the texts.
  const NameIndex columns(ColumnsOfInput(train.spec), ColumnsWithTypes(previous));
  for (int column = 0; const ColumnProfile& profile : train.columns) {
    const pb::ColumnEncoding& encoding = train.spec.encodings(column++);
    const std::string& name = encoding.source();
    const size_t width = profile.plain_vector_width;
    if (width == 0 || columns.IsNamedIn(name, ColumnsCalledCategories(options.input))) continue;
    const std::string finding =
        absl::StrCat("the column ", Excerpt(name), " holds vectors of ", width, " numbers");
    const std::string remedy = HowToReadVectors(options.model, name, width);
    if (columns.IsNamedIn(name, ColumnsWithTypes(previous))) {
      spdlog::warn(
          "{}, which this series hashes as categories. To learn from their sizes, leave it out for "
          "one night with --ignore, and then {}",
          finding, remedy);
      continue;
    }
    const bool is_list = encoding.type() == pb::ColumnEncoding::LIST;
    return absl::InvalidArgumentError(absl::StrCat(
        finding, ", and hashing them as categories would lose their sizes. To learn from those, ",
        remedy, ". Or leave it out with --ignore ", name, ", or hash it with ",
        is_list ? "--list " + name + ":," : "--categorical " + name));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
