#include "data/input/text/hidden_rows.h"

#include <algorithm>

namespace nightjar {

bool IsBinary(std::string_view bytes) {
  // No writer uses these as separators or escapes. In packed data they are one byte in 20.
  const auto is_control = [](char c) { return (c >= 0x0e && c <= 0x19) || c == 0x7f; };
  const auto controls = static_cast<size_t>(std::ranges::count_if(bytes, is_control));
  const auto zeros = static_cast<size_t>(std::ranges::count(bytes, '\0'));
  const auto beyond_ascii = [](char c) { return (c & 0x80) != 0; };
  return 3 * zeros > bytes.size() ||
         (controls > 1 && 64 * controls > bytes.size() && std::ranges::any_of(bytes, beyond_ascii));
}

size_t CountBareCrs(std::string_view text) {
  size_t count = 0;
  for (size_t at = 0; (at = text.find('\r', at + 1)) < text.size() && at + 1 < text.size();) {
    count += text[at - 1] != '\n' && text[at + 1] != '\n' && text[at + 1] != '\r' ? 1 : 0;
  }
  return count;
}

HiddenRows::HiddenRows(const pb::Piece& piece, double max_damaged_share)
    : file_bytes_(piece.file_size()),
      piece_bytes_(piece.text_bytes()),
      max_share_(max_damaged_share) {}

bool HiddenRows::IsTooMuchWith(uint64_t bytes, uint64_t offset) {
  // Other pieces may have lost as much, so a piece gets only its own part of the file's allowance.
  // But a small one must not fail over a single block.
  constexpr uint64_t kLeastPieceBytes = 4 << 20;
  const uint64_t whole =
      std::min(std::max(file_bytes_, offset), std::max(piece_bytes_, kLeastPieceBytes));
  lost_bytes_ += bytes;
  return lost_bytes_ >= kLongLineBytes &&
         static_cast<double>(lost_bytes_) > max_share_ * static_cast<double>(whole);
}

}  // namespace nightjar
