// The list items and vector numbers that tell the value of a level table's column, such as an item
// `dow:5`, or the sine of the weekday.
//
// The probe measures what a model makes of Saturday by giving that weekday to all its rows. The
// model may have learnt Saturday from such entries instead, so the rows must get those too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "nightjar/rows.h"

namespace nightjar {

// In a young series each weekday is a single date, so a number that only grows, such as a time,
// seems to tell the weekday too. The order of the days shows it up.
struct YoungWeek {
  uint32_t place = 0;             // Of the weekday's column.
  std::vector<Feature> weekdays;  // The latest comes last. Empty if the series is not young.
};

class TellingEntries {
 public:
  // `places` are the table's columns in `rows`, which must outlive it. An entry that tells several
  // columns belongs to the first, so that its effect counts once.
  TellingEntries(const Rows& rows, std::span<const uint32_t> places, const YoungWeek& week = {});

  bool Tell(uint32_t place) const;

  // Gives all of `rows` that value, and in turn the telling entries of the rows that had it.
  void GiveValue(uint32_t place, Feature value, Rows& rows) const;

 private:
  struct Telling {
    uint32_t place;
    bool by_presence;  // Otherwise by its number.
  };

  void FindTelling(uint32_t place, std::span<const Feature> days_in_order);
  const Telling* Find(Feature entry, uint32_t place) const;

  const Rows& rows_;
  std::vector<size_t> distinct_;  // A heavy row has many copies, which would agree in everything.
  absl::flat_hash_map<Feature, Telling> telling_;
};

}  // namespace nightjar
