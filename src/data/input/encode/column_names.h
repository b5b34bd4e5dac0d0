// Finds columns by name, in headers and in key=value folders.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "job/job.pb.h"

namespace nightjar {

using Names = std::vector<std::string>;

// Names are stored as UTF-8. One that is not is taken for Latin-1, as Excel saves it in the West.
std::string NameInUtf8(std::string name);
Names NamesInUtf8(Names names);

// Lower case, without spaces or punctuation, and without Hive's "table." in front. Writers change
// these on the way: Snowflake turns ad_id into AD_ID. Different columns can fold alike, such as
// user.id and ad.id, so only a NameIndex can tell whether two names mean one column.
std::string FoldName(std::string_view name);

// The words of snake_case, camelCase or plain text, in lower case.
Names WordsOfName(std::string_view name);

// Whether the name suggests a date or a time.
bool IsTimeName(std::string_view name);

// Whether this is what pandas and R call the row numbers that they write first.
bool IsRowNumberName(std::string_view name);

// Of FoldName(name), without making that.
uint64_t HashFoldedName(std::string_view name);

// Not thread-safe.
class NameIndex {
 public:
  // `rivals` are the names of different columns. None of them is found in a place whose name is
  // as close or closer to another of them: previous.click is never read from click.
  explicit NameIndex(Names names, Names rivals = {});

  // The place of the name or, failing that, of the only one that is closest to it.
  std::optional<uint32_t> Find(const std::string& name) const;
  // The same, with an error for the user if the name is absent or is there twice.
  absl::StatusOr<uint32_t> Require(const std::string& name) const;
  // The name in the place that Find gives, or else the name itself.
  std::string Resolve(const std::string& name) const;
  // Whether any of `given`, such as the names in an option, resolves to exactly `column`.
  bool IsNamedIn(const std::string& column, const auto& given) const {
    return std::ranges::any_of(given,
                               [&](const std::string& one) { return Resolve(one) == column; });
  }
  // Whether the name is there with the same table in front, or with none if it has none.
  bool HasUnderSameTable(const std::string& name) const;

  const Names& names() const { return names_; }

 private:
  // What two names may differ in, from the closest on.
  enum Distance { kNothing, kCase, kPunctuation, kTable, kDistances };

  struct Place {
    uint32_t first;
    bool repeated = false;
  };
  struct Match {
    uint32_t place;
    Distance distance;
  };

  using Places = absl::flat_hash_map<std::string, Place>;

  static std::string KeyOf(const std::string& name, Distance distance);
  const Places& PlacesAt(Distance distance) const;
  std::optional<Match> FindClosest(const std::string& name) const;
  bool LosesToRival(const std::string& name, Match match) const;

  Names names_;
  Names rivals_;
  // These are filled when first needed. Most files need only the exact names.
  mutable std::array<Places, kDistances> places_;
  mutable absl::flat_hash_map<uint32_t, std::map<std::string, Distance>> claims_;  // By place.
};

// The names of all the columns that the spec knows of, whether or not it reads them.
Names RivalNames(const pb::InputSpec& spec);

// The same, with each name once and no empty one, so that a NameIndex can search them.
Names ColumnsOfInput(const pb::InputSpec& spec);

// The input's columns that a model has learnt from, with those that its last night lacked.
Names LearntColumns(const pb::InputSpec& spec);

// The one column of the input that a user's name for a column, or for one of its features, means.
// It may be a column that the model has not learnt from.
std::optional<std::string> FindInputColumn(const pb::InputSpec& spec, const std::string& name);

Names DistinctNames(Names names);

// For messages: the first few, each in quotes.
std::string ListNames(const Names& names);

// A web address without its escapes and its query, so that its names read as they do on disk.
std::string PathAsNamed(std::string_view url);

// The key=value folders above a file, as Hive and Spark write them. Of two with one key, the inner.
struct FolderValues {
  explicit FolderValues(std::string_view url);

  Names keys;
  Names values;
};

// The header's names, and then the keys that it lacks: the file itself knows best.
Names WithFolderKeys(Names header, const FolderValues& folders);

// The columns of the labels, the weight and the trials. One that the job lacks has no name.
Names TargetNames(const pb::InputSpec& spec);

}  // namespace nightjar
