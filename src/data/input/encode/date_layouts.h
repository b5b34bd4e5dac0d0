// The ways in which a category of dates may be written. Its value is its text, so a model that has
// learnt 2019-03-14 knows nothing of 03/14/2019. A set of layouts is a word with a bit for each.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace nightjar {

// The layouts that a date fits, whatever time follows it. 11/12/2019 fits several. 0 for other
// text.
uint32_t LayoutsOfDate(std::string_view text);

// Adds to `known` what it lacks to fit a night's sampled values, if most of those are dates.
uint32_t WithLayoutsOf(std::span<const std::string> values, uint32_t known);

// Whether it is a date, and fits none of the layouts that a column has had.
inline bool IsDateInOtherLayout(std::string_view text, uint32_t known) {
  const uint32_t own = known == 0 ? 0 : LayoutsOfDate(text);
  return own != 0 && (own & known) == 0;
}

// For messages: a date in the first of the layouts, of which there must be one.
std::string ExampleOfDate(uint32_t layouts);

}  // namespace nightjar
