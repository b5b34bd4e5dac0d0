#include "data/input/text/misshapen_lines.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "data/input/encode/column_encoder.h"

namespace nightjar {

float MostDoubtfulClicks(const Rows& sample, uint64_t rows, double max_damaged_share) {
  if (sample.size() == 0 || sample.weights.empty()) return 0;
  const double clicks =
      std::inner_product(sample.labels.begin(), sample.labels.end(), sample.weights.begin(), 0.0);
  const double scale = static_cast<double>(rows) / static_cast<double>(sample.size());
  return static_cast<float>(clicks * scale * max_damaged_share / 4);
}

MisshapenLines::MisshapenLines(const pb::InputSpec& spec)
    : targets_(spec), most_doubtful_clicks_(spec.most_doubtful_clicks()) {
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    const bool is_category = encoding.type() == pb::ColumnEncoding::CATEGORY;
    const bool has_numbers = encoding.type() == pb::ColumnEncoding::NUMBER ||
                             HasWholeSpelling(encoding) || encoding.of_numbers();
    const bool has_words =
        is_category && encoding.form() == pb::ColumnEncoding::OTHER && !encoding.has_numbers();
    kinds_.push_back(has_numbers ? Kind::kNumber : has_words ? Kind::kWord : Kind::kAny);
    number_starts_.push_back(kinds_.back() == Kind::kWord ? encoding.longest_number_start() : 0);
  }
}

// What is left of a torn id may be all digits, but hardly more than any whole one begins with.
bool MisshapenLines::MayBeTornId(std::string_view value, size_t field,
                                 const FileLayout& layout) const {
  for (size_t column = 0; column < std::min(kinds_.size(), layout.columns.size()); ++column) {
    if (layout.columns[column].field == field && value.size() <= number_starts_[column])
      return true;
  }
  return false;
}

bool MisshapenLines::Fits(std::string_view value, Kind kind) const {
  if (kind == Kind::kAny || IsMissingNumber(value)) return true;
  if (ParseNumber(value, 1e300)) return kind != Kind::kWord;
  return kind == Kind::kLabel ? targets_.Label(value).has_value() : kind == Kind::kWord;
}

// The fields from `fault` on are counted from the line's end. Nothing if the line then lacks its
// label, count or weight.
std::optional<RowTarget> MisshapenLines::Read(Values values, size_t fault,
                                              const FileLayout& layout) const {
  bool lacks_one = false;
  const auto text =
      [&](const std::optional<ValueSource>& source) -> std::optional<std::string_view> {
    if (!source) return std::nullopt;
    if (!source->field) return source->constant;
    if (*source->field < fault) return values[*source->field];
    const size_t from_end = layout.fields - *source->field;
    if (fault + from_end <= values.size()) return values[values.size() - from_end];
    lacks_one = true;
    return std::nullopt;
  };
  const TargetTexts texts{text(layout.label).value_or(""), text(layout.trials),
                          text(layout.weight)};
  return lacks_one ? std::nullopt : std::optional(targets_.Read(texts));
}

std::vector<MisshapenLines::Kind> MisshapenLines::KindsOfFields(const FileLayout& layout) const {
  std::vector<Kind> kinds(layout.fields, Kind::kAny);
  const auto expect = [&](const std::optional<ValueSource>& source, Kind kind) {
    if (source && source->field && kind != Kind::kAny) kinds[*source->field] = kind;
  };
  for (size_t column = 0; column < std::min(kinds_.size(), layout.columns.size()); ++column) {
    expect(layout.columns[column], kinds_[column]);
  }
  expect(layout.label, Kind::kLabel);
  expect(layout.trials, Kind::kNumber);
  expect(layout.weight, Kind::kNumber);
  return kinds;
}

// What a short line surely held if it lost its end, or nothing if its values rule that out. A
// number never does, since any column of words may hold one that the sample lacked.
std::optional<RowTarget> MisshapenLines::ReadAsTorn(Values values, const FileLayout& layout) const {
  const std::vector<Kind> kinds = KindsOfFields(layout);
  for (size_t field = 0; field < values.size(); ++field) {
    if (kinds[field] != Kind::kWord && !Fits(values[field], kinds[field])) return std::nullopt;
  }
  if (const std::optional<RowTarget> target = Read(values, values.size(), layout)) {
    return target->fault.empty() ? target : std::nullopt;
  }
  const std::optional<uint32_t> place = layout.label->field;
  if (!place || *place >= values.size()) return RowTarget();
  const std::string_view label = values[*place];
  if (layout.trials) return RowTarget{targets_.Read({label, ""}).label, 1};
  return targets_.Label(label) ? std::optional(RowTarget()) : std::nullopt;
}

// The places at which a short line may lack its fields: those that leave the fewest words in
// columns of numbers, and numbers in columns of words.
std::vector<size_t> MisshapenLines::LikeliestGaps(Values values, bool is_broken_off,
                                                  const FileLayout& layout) const {
  const std::vector<Kind> kinds = KindsOfFields(layout);
  const auto misfit = [&](size_t value, size_t field) {
    const bool may_be_torn = !is_broken_off && value + 1 == values.size() && field == value &&
                             MayBeTornId(values[value], field, layout);
    return may_be_torn || Fits(values[value], kinds[field]) ? 0 : 1;
  };
  int misfits = 0;
  for (size_t value = 0; value < values.size(); ++value) misfits += misfit(value, value);
  std::vector<size_t> gaps{values.size()};
  if (is_broken_off) return misfits == 0 ? gaps : std::vector<size_t>();
  int fewest = misfits;
  for (size_t gap = values.size(); gap-- > 0;) {
    misfits += misfit(gap, gap + layout.fields - values.size()) - misfit(gap, gap);
    if (misfits < fewest) gaps.clear();
    fewest = std::min(fewest, misfits);
    if (misfits == fewest) gaps.push_back(gap);
  }
  return gaps;
}

RowTarget MisshapenLines::LeastTarget(Values values, bool is_broken_off,
                                      const FileLayout& layout) const {
  if (!layout.label) return {};
  const std::optional<uint32_t> place = layout.label->field;
  TargetTexts in_place{layout.label->constant};
  if (place && *place < values.size()) in_place.label = values[*place];
  if (layout.trials) in_place.trials = "";
  const RowTarget one{targets_.Read(in_place).label > 0 ? 1.0F : 0.0F, 1};
  if (!layout.trials && !layout.weight) return one;

  std::vector<size_t> faults;
  if (values.size() < layout.fields) {
    faults = LikeliestGaps(values, is_broken_off, layout);
  } else if (!is_broken_off) {
    faults.resize(layout.fields);
    std::iota(faults.begin(), faults.end(), 1);
  }
  const auto clicks = [](const RowTarget& target) { return target.label * target.weight; };
  std::optional<RowTarget> least;
  for (const size_t fault : faults) {
    const std::optional<RowTarget> target = Read(values, fault, layout);
    // A torn line loses its end, or its start up to any field. Hardly any loses just its count.
    const bool is_torn =
        fault == values.size() || (fault == 0 && values.size() + 1 < layout.fields);
    if (!target && is_torn) return one;
    if (target && target->fault.empty() && (!least || clicks(*target) < clicks(*least))) {
      least = target;
    }
  }
  if (least && values.size() < layout.fields) {
    const std::optional<RowTarget> torn = ReadAsTorn(values, layout);
    const float most = layout.held_out ? 0 : most_doubtful_clicks_;  // It suits the night's size.
    const RowTarget doubtful{1, std::floor(std::min(clicks(*least), most))};
    if (torn && clicks(*torn) < clicks(*least))
      least = std::ranges::max(*torn, doubtful, {}, clicks);
  }
  return least && clicks(*least) > clicks(one) ? *least : one;
}

}  // namespace nightjar
