// A warm start cannot change how a column is read, since its weights would lose their meaning.
// Where that reading no longer tells tonight's values apart, the column gains a further feature
// instead.
#pragma once

#include <string>
#include <vector>

#include "data/input/schema/column_types.h"

namespace nightjar {

struct NamedEncoding {
  std::string name;
  pb::ColumnEncoding encoding;
};
using Encodings = std::vector<NamedEncoding>;  // The features of one column of the input.

// A number that rises for ever would otherwise cost each row one more feature every night.
inline constexpr int kMostSetsOfCuts = 32;

// Of a column's second or later set of cuts, such as price.cuts2.
std::string NameOfCuts(const std::string& column, int set);

// Adds new cuts for a number that has left its earlier ones, and the weekday for times that
// first show which of their numbers is the month. For a category or a list that is
// `declared` tonight, adds COL.text if the model reads two of its texts as one.
void AddFeatures(const ColumnSample& column, bool declared, Encodings& encodings);

}  // namespace nightjar
