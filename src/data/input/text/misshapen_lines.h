// How many clicks are lost with a line of the wrong shape, in which a neighbour, such as an id, may
// stand in the place of a count or a weight.
#pragma once

#include <span>

#include "data/input/encode/labels.h"
#include "data/input/text/file_layout.h"

namespace nightjar {

// For InputSpec.most_doubtful_clicks. One line cannot show whether it lacks a field or its end, but
// several that all seem to lack a field do. So each counts at most a quarter of what the night may
// lose. `sample` is of a night of `rows`.
float MostDoubtfulClicks(const Rows& sample, uint64_t rows, double max_damaged_share);

class MisshapenLines {
 public:
  explicit MisshapenLines(const pb::InputSpec& spec);

  // The least that any way of matching the values to the columns gives, or at most one click if the
  // line seems to have lost its count or weight. `is_broken_off` says that bad quotes hide the rest
  // of the line. A line with too many values may come without those that are far from both ends.
  RowTarget LeastTarget(std::span<const std::string_view> values, bool is_broken_off,
                        const FileLayout& layout) const;

 private:
  enum class Kind { kAny, kNumber, kWord, kLabel };
  using Values = std::span<const std::string_view>;

  std::optional<RowTarget> Read(Values values, size_t fault, const FileLayout& layout) const;
  std::vector<Kind> KindsOfFields(const FileLayout& layout) const;
  std::optional<RowTarget> ReadAsTorn(Values values, const FileLayout& layout) const;
  std::vector<size_t> LikeliestGaps(Values values, bool is_broken_off,
                                    const FileLayout& layout) const;
  bool MayBeTornId(std::string_view value, size_t field, const FileLayout& layout) const;
  bool Fits(std::string_view value, Kind kind) const;

  TargetReader targets_;
  float most_doubtful_clicks_;
  std::vector<Kind> kinds_;              // By column: what the sample had.
  std::vector<uint32_t> number_starts_;  // By column of words: its `longest_number_start`.
};

}  // namespace nightjar
