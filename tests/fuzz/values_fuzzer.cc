// Reads any bytes as one field: a number, an id or a timestamp. A plain number must come out as it
// does from the C library.
#include <absl/strings/str_cat.h>

#include <cmath>

#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"
#include "io/blob/blob.h"

namespace nightjar {
namespace {

void CheckNumber(std::string_view text) {
  const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber);
  NJ_CHECK(std::abs(number.value_or(0)) <= kMaxBucketedNumber);
  for (const Comma comma : {Comma::kThousands, Comma::kDecimal}) {
    NJ_CHECK(std::abs(ParseFormatted(text, kMaxRating, comma).value_or(0)) <= kMaxRating);
  }
  if (text.empty() || text.find_first_not_of("0123456789+-.eE") != std::string_view::npos) return;
  const std::string plain(text);
  char* end = nullptr;
  const double expected = std::strtod(plain.c_str(), &end);
  if (*end != '\0' || std::abs(expected) > kMaxBucketedNumber) return;
  NJ_CHECK(number == expected);
  std::array<char, 24> buffer{};
  NJ_CHECK(ParseNumber(AsWholeNumber(text, buffer), kMaxBucketedNumber) == expected);
}

void CheckTimestamp(std::string_view text) {
  for (int digits = 0; digits <= pb::ColumnEncoding::Digits_MAX; ++digits) {
    const CalendarTime moment =
        ParseTimestamp(text, static_cast<pb::ColumnEncoding::Digits>(digits))
            .value_or(CalendarTime{});
    NJ_CHECK(static_cast<unsigned>(moment.weekday.value_or(0)) < 7);
    NJ_CHECK(static_cast<unsigned>(moment.hour.value_or(0)) < 24);
  }
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* folder = std::getenv("FUZZER_SEEDS");
  if (folder == nullptr) return 0;
  for (int name = 0;
       const char* seed :
       {"4.25", "-1.2345678E7", "7.000", "($1,234.50)", "1 234,56 €", "１２％", "1706725800123",
        "20240131183000", "45322.77", "2024-01-31T18:30:00.5+05:30", "1/31/2024 6:30 PM"}) {
    NJ_CHECK(nightjar::WriteBlob(absl::StrCat(folder, "/", name++), seed).ok());
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  nightjar::CheckNumber(text);
  nightjar::CheckTimestamp(text);
  NJ_CHECK(nightjar::IsUtf8(nightjar::Excerpt(text)));
  return 0;
}
