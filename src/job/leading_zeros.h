// Which zeros a category passes over.
#pragma once

#include "job/schema.pb.h"

namespace nightjar {

// Whether 4.10 is read as 4.1.
inline bool RespellsFractions(const pb::ColumnEncoding& encoding) {
  return encoding.reads_literals() && !encoding.keeps_fractions();
}

// Whether the date 0909-01-01 is read as 909-01-01.
inline bool ShortensYears(const pb::ColumnEncoding& encoding) {
  return encoding.reads_literals() && encoding.short_years() != pb::ColumnEncoding::UNNOTED;
}

// Whether `reader` takes zeros off some sampled value, which `other` would keep.
inline bool DropsZerosThatOtherKeeps(const pb::ColumnEncoding& reader,
                                     const pb::ColumnEncoding& other) {
  return (reader.ignores_zeros() && !other.ignores_zeros() &&
          other.longest_padded() > reader.padded_digits()) ||
         (ShortensYears(reader) && !ShortensYears(other) && other.pads_years());
}

}  // namespace nightjar
