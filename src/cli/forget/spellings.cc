#include "cli/forget/spellings.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/other_spellings.h"
#include "data/input/encode/values.h"
#include "data/input/schema/spelling.h"

namespace nightjar {
namespace {

using Texts = std::vector<std::string>;

std::optional<std::string> BytesOfHex(std::string_view text) {
  if (!TakePrefix(text, "0x")) TakePrefix(text, "\\x");  // As MySQL and PostgreSQL print bytes.
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) return {};
  return absl::HexStringToBytes(std::string(text));
}

// Logs in Latin-1 count as bytes too.
std::optional<std::string> Latin1OfUtf8(const std::string& text) {
  if (!IsUtf8(text)) return {};
  std::string latin1;
  for (size_t at = 0; at < text.size(); ++at) {
    const auto byte = static_cast<uint8_t>(text[at]);
    if (byte > 0xC3) return {};
    latin1 += static_cast<char>(byte < 0x80 ? byte : byte << 6 | (text[++at] & 0x3F));
  }
  return latin1;
}

// As Python and DuckDB print bytes: each is itself, or \x and exactly two digits.
std::optional<std::string> BytesOfEscapes(std::string_view text) {
  if (text.find("\\x") == text.npos) return {};
  if (text.ends_with('\'') && TakePrefix(text, "b'")) text.remove_suffix(1);
  std::string bytes;
  // C would take any further digit for a part of the escape, so each byte is read by itself.
  while (!text.empty()) {
    const size_t length = text.starts_with("\\x") ? 4 : text.starts_with('\\') ? 2 : 1;
    std::string byte;
    if (!absl::CUnescape(std::string(text.substr(0, length)), &byte)) return {};
    bytes += byte;
    text.remove_prefix(std::min(length, text.size()));
  }
  return bytes;
}

void AddBinarySpellings(const std::string& value, Texts& texts) {
  for (const auto& bytes : {BytesOfHex(value), BytesOfEscapes(value), Latin1OfUtf8(value)}) {
    if (bytes) texts.push_back(*bytes);
  }
  if (std::string bytes;
      absl::Base64Unescape(value, &bytes) && absl::Base64Escape(bytes) == value) {
    texts.push_back(bytes);
  }
}

// In a hashed table, each text costs the weight of any other value that shares its key. So a UUID
// is spelt only in the ways that the column has shown.
void AddUuidSpellings(const std::string& uuid, const pb::ColumnEncoding& encoding, Texts& texts) {
  const std::string digits = absl::StrReplaceAll(uuid, {{"-", ""}});
  if (encoding.uuids() == pb::ColumnEncoding::USUAL_UUIDS) texts.push_back(uuid);
  if (encoding.uuids() == pb::ColumnEncoding::RAW_UUIDS ||
      encoding.spelling() == pb::ColumnEncoding::BYTES) {
    texts.push_back(absl::HexStringToBytes(digits));
  }
  if (encoding.uuids() != pb::ColumnEncoding::WRITTEN_UUIDS) return;
  for (const std::string& text : {uuid, digits, "{" + uuid + "}"}) {
    texts.insert(texts.end(), {text, absl::AsciiStrToUpper(text)});
  }
}

// Only the spellings that are surely the same value. 007 may be another user than 7.
Texts OtherSpellings(const std::string& value, const pb::ColumnEncoding& encoding) {
  Texts texts;
  if (encoding.spelling() == pb::ColumnEncoding::UUID || encoding.has_capital_uuids() ||
      encoding.spelling() == pb::ColumnEncoding::UTF8) {
    if (const auto learnt = RespellAsLearnt(value, encoding)) texts.push_back(*learnt);
  }
  if (const auto uuid = IsUuid(value) ? value : UsualUuidOf(value)) {
    AddUuidSpellings(*uuid, encoding, texts);
  }
  if (encoding.spelling() == pb::ColumnEncoding::BYTES) AddBinarySpellings(value, texts);
  std::erase(texts, value);
  return texts;
}

// The check of scored files lets a few odd values pass, but here a single one matters.
absl::Status CheckSpeltLikeColumn(Texts values, pb::ColumnEncoding encoding) {
  if (encoding.type() == pb::ColumnEncoding::LIST) encoding.set_type(pb::ColumnEncoding::CATEGORY);
  const ColumnEncoder encoder("", encoding);
  for (const std::string& value : values) {
    const std::optional<std::string> learnt = RespellAsLearnt(value, encoding);
    if (!learnt || encoder.Encode(*learnt) == encoder.Encode(value)) continue;
    return absl::InvalidArgumentError(absl::StrCat("the logs would have spelt ", Excerpt(value),
                                                   " as ", Excerpt(*learnt),
                                                   ". Spell the values as the logs did"));
  }
  constexpr size_t kEnoughToTell = 10;
  for (size_t i = 0; !values.empty() && values.size() < kEnoughToTell; ++i) {
    values.push_back(values[i]);
  }
  return CheckSpelling(values, encoding);
}

}  // namespace

absl::StatusOr<Texts> SpellAsInLogs(const Texts& values,
                                    std::span<const pb::ColumnEncoding> encodings) {
  Texts texts;
  Texts as_given;
  absl::flat_hash_set<std::string> known;
  for (const std::string& value : values) {
    if (known.insert(value).second) texts.push_back(value);
    bool is_respelt = false;
    for (const pb::ColumnEncoding& encoding : encodings) {
      for (std::string& text : OtherSpellings(value, encoding)) {
        is_respelt = true;
        if (known.insert(text).second) texts.push_back(std::move(text));
      }
    }
    if (!is_respelt) as_given.push_back(value);
  }
  absl::Status fault;
  for (const pb::ColumnEncoding& encoding : encodings) {
    const absl::Status own = CheckSpeltLikeColumn(as_given, encoding);
    if (own.ok()) return texts;
    fault.Update(own);
  }
  NJ_RETURN_IF_ERROR(fault);
  return texts;
}

}  // namespace nightjar
