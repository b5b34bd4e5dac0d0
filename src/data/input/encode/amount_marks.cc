#include "data/input/encode/amount_marks.h"

#include <absl/strings/str_cat.h>

#include <cmath>

#include "data/input/encode/other_spellings.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

bool MayGroupByCommas(std::string_view text) {
  return text.find(',') != text.npos && !ParseNumber(text, kMaxBucketedNumber) &&
         ParseFormatted(text, kMaxBucketedNumber, Comma::kThousands);
}

// Which kinds of amount a sample has.
struct SeenMarks {
  void Add(std::string_view text) {
    const size_t last = text.find_last_of(".,");
    if (MayGroupByCommas(text)) {
      unclear_comma = true;
    } else if (MayGroupByPoints(text)) {
      unclear_point = true;
    } else if (const std::optional<double> amount = ParseNumber(text, kMaxBucketedNumber)) {
      if (last == text.npos) {
        whole |= *amount >= 1;  // Writers of three decimals may still write 0 or -1 so.
      } else {
        // A mark that comes twice groups thousands, as in 1,234,567.
        const bool groups = text.find(text[last]) < last;
        ((text[last] == '.') != groups ? decimal_point : decimal_comma) = true;
      }
    }
  }

  bool decimal_point = false;  // 12.5
  bool decimal_comma = false;  // 12,5
  bool unclear_point = false;  // 1.534
  bool unclear_comma = false;  // 1,534
  bool whole = false;          // 987
};

}  // namespace

pb::Output::Marks FindMarks(std::span<const std::string> amounts, pb::Output::Marks before) {
  SeenMarks seen;
  for (const std::string& text : amounts) seen.Add(text);
  if (seen.decimal_point && seen.decimal_comma) return pb::Output::UNCLEAR;
  if (seen.decimal_point) return pb::Output::DECIMAL_POINT;
  if (seen.decimal_comma) return pb::Output::DECIMAL_COMMA;
  // A small hour may well have only 12 and 1.534. If hundreds of amounts have no other kind of
  // fraction, the writer may have changed.
  constexpr size_t kEnoughToOverrule = 200;
  const bool was_settled =
      before == pb::Output::DECIMAL_POINT || before == pb::Output::DECIMAL_COMMA;
  if (was_settled && !(seen.whole && amounts.size() >= kEnoughToOverrule)) return before;
  if (seen.whole || before == pb::Output::NO_FRACTIONS) return pb::Output::NO_FRACTIONS;
  // Every amount has three decimals, as seconds with their thousandths do.
  return seen.unclear_point && !seen.unclear_comma ? pb::Output::DECIMAL_POINT
                                                   : pb::Output::UNCLEAR;
}

bool IsAmountInDoubt(std::string_view text, pb::Output::Marks marks) {
  if (marks == pb::Output::UNNOTED || marks == pb::Output::DECIMAL_POINT) return false;
  text = WithoutPadding(text);
  return MayGroupByPoints(text) || (marks == pb::Output::UNCLEAR && MayGroupByCommas(text));
}

std::optional<double> ReadMarkedAmount(std::string_view text, pb::Output::Marks marks) {
  if (IsAmountInDoubt(text, marks)) return std::nullopt;
  const std::optional<double> amount = ParseNumber(text, kMaxBucketedNumber);
  if (amount || marks == pb::Output::UNNOTED) return amount;
  return ParseFormatted(text, kMaxBucketedNumber,
                        marks == pb::Output::DECIMAL_COMMA ? Comma::kDecimal : Comma::kThousands);
}

std::string DoubtedAmountFault(const std::string& label, std::string_view text) {
  return absl::StrCat("the label ", Excerpt(label), " is ", Excerpt(text),
                      ", and its other values do not show whether that is a fraction or a number "
                      "of thousands. Write amounts without a separator of thousands, and a "
                      "fraction such as 1.534 as 1.5340");
}

}  // namespace nightjar
