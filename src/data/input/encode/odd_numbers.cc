#include "data/input/encode/odd_numbers.h"

#include <absl/strings/ascii.h>

#include <map>

#include "data/input/encode/learnt_spelling.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

// A tally's `file` is this plus the column. Its `hash` is the typed number's, its `variety` the
// packed shape, and its `count` the rows, of which a reader counts at most kRowsOfADoubt.
constexpr uint64_t kFirstOddNumberKey = 1 << 16;
static_assert(2 * kFirstOddNumberKey < kFirstCellKey);

constexpr uint64_t kRowsOfADoubt = 2;  // A spelling that only one row has is a slip.
// More numbers of one shape put the whole shape in doubt, even if each has one row. This bounds the
// tallies.
constexpr size_t kMostTalliedOfShape = 64;

// Rules out most texts that ReadNumber would only slowly refuse: words, dates and IP addresses.
bool MayBeANumber(std::string_view text) {
  // The first bytes of the currencies, signs and digits that ParseFormatted knows beyond ASCII.
  constexpr std::string_view kLeads = "\xc2\xd9\xdb\xe0\xe2\xe3\xef";
  int points = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = static_cast<uint8_t>(text[i]);
    if (absl::ascii_isdigit(byte)) continue;
    const bool is_inside = i > 0 && i + 1 < text.size() && absl::ascii_isdigit(text[i - 1]) &&
                           absl::ascii_isdigit(text[i + 1]);
    if (NumberSieve::LettersOfNoNumber(byte) != 0 || byte == ':' || byte == '/' ||
        (byte == '-' && is_inside) || (byte >= 0xc0 && kLeads.find(text[i]) == kLeads.npos)) {
      return false;
    }
    if (byte == '.') ++points;
  }
  return points < 2 || text.find(',') != text.npos;
}

size_t LeadingDigits(std::string_view text) {
  return std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
}

// A byte for each mark of a shape such as -#.##, with its highest bit set, and one for the length
// of each run of digits. The first is the lowest. No number's shape needs more than seven.
uint64_t PackShape(std::string_view shape) {
  uint64_t packed = 0;
  while (!shape.empty()) {
    const size_t run = shape.size() - 1 - shape.find_last_not_of('#');
    packed = packed << 8 | (run > 0 ? run : 0x80 | static_cast<uint8_t>(shape.back()));
    shape.remove_suffix(std::max<size_t>(run, 1));
  }
  return packed;
}

std::string UnpackShape(uint64_t packed) {
  std::string shape;
  for (; packed != 0; packed >>= 8) {
    const auto low = static_cast<char>(packed & 0x7f);
    shape += (packed & 0x80) != 0 ? std::string(1, low) : std::string(low, '#');
  }
  return shape;
}

// Whether the column takes typed numbers, and tells their spellings apart.
bool CanHaveDoubts(const pb::ColumnEncoding& encoding) {
  return (encoding.type() == pb::ColumnEncoding::CATEGORY ||
          encoding.type() == pb::ColumnEncoding::LIST) &&
         encoding.kind() == pb::ColumnEncoding::UNSTATED && !encoding.has_written_numbers() &&
         !encoding.verbatim() && !encoding.passing();
}

}  // namespace

std::unique_ptr<OddNumbers> OddNumbers::For(const pb::InputSpec& spec) {
  // Criteo's categories are hexadecimal hashes, which no program holds as numbers.
  if (spec.format() == pb::InputSpec::CRITEO || spec.dialect().held_out()) return nullptr;
  return std::make_unique<OddNumbers>(spec);
}

OddNumbers::OddNumbers(const pb::InputSpec& spec) {
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    std::unique_ptr<Column>& column = columns_.emplace_back();
    if (!CanHaveDoubts(encoding)) continue;
    column = std::make_unique<Column>(Column{ColumnEncoder("", encoding), Mix64(columns_.size())});
    if (!encoding.written_numbers().empty()) {
      column->sieve.fewest_digits =
          SIZE_MAX;  // An old model may read any typed number as other text.
    } else if (encoding.ignores_zeros() && encoding.type() == pb::ColumnEncoding::CATEGORY) {
      column->sieve.most_padded = SIZE_MAX;
    } else {
      column->sieve.fewest_digits = std::max(encoding.written_digits(), 1U);
      if (encoding.plain_lengths() == 0) column->sieve.most_padded = column->sieve.fewest_digits;
    }
    for (const std::string& doubt : encoding.doubted_numbers()) {
      if (doubt.size() < 64 && doubt.find_first_not_of('#') == doubt.npos) {
        column->doubted_lengths |= uint64_t{1} << doubt.size();
      }
    }
  }
}

bool OddNumbers::MayBeOdd(size_t column, std::string_view text) const {
  if (!sieve(column).Keeps(text)) return false;
  const Column& watched = *columns_[column];
  const bool is_negative = text[0] == '-';
  const std::string_view bare = text.substr(is_negative ? 1 : 0);
  const size_t digits = LeadingDigits(bare);
  const std::string_view rest = bare.substr(digits);
  if (digits == 0) return MayBeANumber(text);
  if (rest.empty() || (rest == ".0" && bare[0] != '0')) {
    if (is_negative) return bare[0] == '0';
    if (digits >= watched.sieve.fewest_digits &&
        (text[0] != '0' || digits <= watched.sieve.most_padded)) {
      return false;
    }
    const size_t length = WithoutLeadingZeros(text.substr(0, digits)).size();
    return length >= 64 || (watched.doubted_lengths >> length & 1) == 0;
  }
  // A double keeps 15 digits, and is spelt without an exponent from 0.0001 on.
  const bool is_typed_decimal = rest.size() > 1 && rest[0] == '.' && rest.back() != '0' &&
                                bare.size() <= 16 && (bare[0] != '0' || digits == 1) &&
                                !bare.starts_with("0.0000") &&
                                LeadingDigits(rest.substr(1)) == rest.size() - 1;
  return !is_typed_decimal && MayBeANumber(text);
}

void OddNumbers::NoteList(size_t column, const ColumnEncoder& encoder, std::string_view text,
                          std::vector<Feature>& features) {
  encoder.VisitItems(text, [&](std::string_view item) {
    features.push_back(encoder.EncodeItem(item).value_or(0));
    if (sieve(column).Keeps(item)) Note(column, item);
  });
}

bool OddNumbers::Count(size_t column, std::string_view text) {
  if (!MayBeOdd(column, text)) return true;
  text = WithoutPadding(text);
  Column& watched = *columns_[column];
  const std::optional<std::string> typed = text.empty() ? std::nullopt : RetypeNumber(text);
  if (!typed || IsSpeltAsTyped(text, *typed, watched.encoder).value_or(true)) return true;
  const uint64_t hash = HashText(0, *typed);
  const uint64_t shape = PackShape(ShapeOfNumber(*typed));
  if (!watched.rows.contains(hash) && watched.numbers_of_shape[shape]++ > kMostTalliedOfShape) {
    if (shape < 64) watched.doubted_lengths |= uint64_t{1} << shape;
    return true;
  }
  uint64_t& rows = watched.rows[hash];
  if (rows == kRowsOfADoubt) return true;
  noted_.push_back({kFirstOddNumberKey + column, hash, 1, shape});
  return ++rows == kRowsOfADoubt;
}

void OddNumbers::MoveTo(Tallies& tallies) {
  for (const Tally& tally : std::exchange(noted_, {})) tallies.Add(tally);
}

void AddTalliedDoubts(const Tallies& tallies, uint32_t epochs, pb::InputSpec& spec) {
  std::map<std::pair<uint64_t, uint64_t>, std::vector<Tally>> numbers;  // By column and shape.
  for (const Tally& tally : tallies.Sorted()) {
    const uint64_t column = tally.file - kFirstOddNumberKey;
    if (std::cmp_less(column, spec.encodings_size())) {
      numbers[{column, tally.variety}].push_back(tally);
    }
  }
  // Python spells a typed value once for all the features of its source, so they share its doubts.
  std::map<std::string, std::vector<std::string>> doubts;
  for (const auto& [key, of_shape] : numbers) {
    const std::string shape = UnpackShape(key.second);
    std::vector<std::string>& found = doubts[spec.encodings(static_cast<int>(key.first)).source()];
    if (of_shape.size() > kMostTalliedOfShape) found.push_back(shape);
    for (const Tally& number : of_shape) {
      if (number.count > (kRowsOfADoubt - 1) * epochs) {
        found.push_back(DoubtOfHash(shape, number.hash));
      }
    }
  }
  for (pb::ColumnEncoding& encoding : *spec.mutable_encodings()) {
    if (CanHaveDoubts(encoding)) AddDoubts(doubts[encoding.source()], encoding);
  }
}

}  // namespace nightjar
