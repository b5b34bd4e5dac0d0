#define ZSTD_STATIC_LINKING_ONLY  // For ZSTD_decompressBlock.
#define ZSTD_DISABLE_DEPRECATE_WARNINGS
#include "input/zstd_decoder.h"

#include <algorithm>
#include <utility>

#include "input/zstd_blocks.h"

namespace nightjar::zstd {
namespace {

constexpr size_t kVector = 32;
constexpr int64_t kWordBits = 56;  // What one load is sure to give.
// Of sequences. A corrupt run may read beyond the literals, which is noticed after it.
constexpr size_t kLongestRun = 512;

// The bits before `end`, which must be at least kWordBits, with the last of them highest.
inline uint64_t WordBefore(const char* stream, int64_t end) {
  uint64_t word = 0;
  std::memcpy(&word, stream + ((end - 1) >> 3) - 7, sizeof word);
  return word << (-end & 7);
}

// Takes `count` bits off the low end of `word`.
inline size_t TakeLow(uint64_t& word, unsigned count) {
  return std::exchange(word, word >> count) & ((uint64_t{1} << count) - 1);
}

// Numbers up to 3 name one of the latest offsets. The result is 0 only in a corrupt block.
inline size_t ResolveOffset(size_t number, size_t literals, std::array<size_t, 3>& latest) {
  if (number > 3) [[likely]] {
    latest = {number - 3, latest[0], latest[1]};
  } else if (const size_t place = number - (literals > 0 ? 1 : 0); place == 1) {
    latest = {latest[1], latest[0], latest[2]};
  } else if (place > 1) {
    latest = {place == 2 ? latest[2] : latest[0] - 1, latest[0], latest[1]};
  }
  return latest[0];
}

inline void CopyVector(char* to, const char* from) {
  using Vector = char __attribute__((vector_size(kVector), aligned(1), may_alias));
  *reinterpret_cast<Vector*>(to) = *reinterpret_cast<const Vector*>(from);
}

}  // namespace

void Decoder::BeginFrame(uint64_t window) {
  ZSTD_decompressBegin(context_.get());
  tables_.accuracy = {};
  offsets_ = {1, 4, 8};
  window_ = window;
  filled_ = last_lap_ = 0;
  ring_.Resize(0);
  ring_.Reserve(window + kMaxBlockBytes + 3 * kMargin);
  literals_.Reserve(kMaxBlockBytes + kLongestRun * Tables::kUsualLiterals + kMargin);
}

// False if the distance reaches beyond the window.
inline bool Decoder::CopyMatch(char* out, size_t distance, size_t length) {
  if (distance - 1 >= std::min<size_t>(window_, last_lap_ + (out - lap()))) return false;
  for (const char* const end = out + length; out < end; out += std::min(distance, kVector)) {
    const char* const from = out - distance;
    CopyVector(out, from < lap() - kVector ? from + last_lap_ : from);
  }
  return true;
}

// Runs some sequences, but not the last nor a very long one. Each takes one load of bits and copies
// of fixed size, whose bounds are checked once for all. False if one is corrupt.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
__attribute__((target_clones("arch=x86-64-v3", "default")))
#endif
bool Decoder::RunUsualSequences(Progress& progress) {
  const char* const stream = progress.stream;
  const char* const lap_begin = lap() - kVector;
  const size_t last_lap = last_lap_;
  // So many distances, from kVector on, are sure to be sound.
  const size_t reach =
      std::max(std::min<size_t>(window_, last_lap + (progress.out - lap())), kVector) - kVector;
  const size_t count =
      std::min<size_t>({progress.left - 1, kLongestRun,
                        static_cast<size_t>(std::max<int64_t>(progress.bits - 64, 0)) / kWordBits,
                        static_cast<size_t>(progress.out_end - progress.out) /
                            (Tables::kUsualLiterals + Tables::kUsualMatch)});
  auto [literals_state, offset_state, match_state] = progress.states;
  int64_t bits = progress.bits;
  const char* literals = progress.literals;
  char* out = progress.out;
  size_t left = count;
  for (; left > 0; --left) {
    const State& literal = tables_.states[literals_state];
    const State& offset = tables_.states[offset_state];
    const State& match = tables_.states[match_state];
    const size_t cost = size_t{literal.cost} + offset.cost + match.cost;
    if (cost > kWordBits) [[unlikely]]
      break;
    uint64_t word = std::rotl(WordBefore(stream, bits), static_cast<int>(cost));
    bits -= static_cast<int64_t>(cost);
    offset_state = offset.next + TakeLow(word, offset.next_bits);
    match_state = match.next + TakeLow(word, match.next_bits);
    literals_state = literal.next + TakeLow(word, literal.next_bits);
    const size_t literal_length = literal.length + TakeLow(word, literal.extra_bits);
    const size_t length = match.length + TakeLow(word, match.extra_bits);
    const size_t number = (size_t{1} << offset.extra_bits) + TakeLow(word, offset.extra_bits);
    for (size_t at = 0; at < Tables::kUsualLiterals; at += kVector)
      CopyVector(out + at, literals + at);
    literals += literal_length;
    out += literal_length;
    const size_t distance = ResolveOffset(number, literal_length, offsets_);
    if (distance - kVector < reach && length <= kVector) [[likely]] {
      const char* const from = out - distance;
      CopyVector(out, from < lap_begin ? from + last_lap : from);
    } else if (!CopyMatch(out, distance, length)) {
      return false;
    }
    out += length;
  }
  progress.left -= count - left;
  progress.states = {literals_state, offset_state, match_state};
  progress.bits = bits;
  progress.literals = literals;
  progress.out = out;
  return true;
}

// Runs any one sequence. False if it is corrupt.
bool Decoder::RunSequence(Progress& progress) {
  const auto take = [&](int count) -> size_t {
    const int64_t end = std::exchange(progress.bits, progress.bits - count);
    if (end >= 64) return WordBefore(progress.stream, end) >> 1 >> (63 - count);
    if (progress.bits < 0 || count == 0) return 0;
    return Bits(NumberAt({progress.stream, static_cast<size_t>(end + 7) / 8}, 0),
                static_cast<int>(progress.bits), count);
  };
  const auto state = [&](Tables::Kind kind) { return tables_.states[progress.states[kind]]; };
  const auto read = [&](Tables::Kind kind) {
    return Tables::Base(kind, state(kind)) + take(state(kind).extra_bits);
  };
  const size_t number = read(Tables::kOffset);
  const size_t length = read(Tables::kMatch);
  const size_t literals = read(Tables::kLiterals);
  if (--progress.left > 0) {
    for (const Tables::Kind kind : {Tables::kLiterals, Tables::kMatch, Tables::kOffset}) {
      progress.states[kind] = state(kind).next + take(state(kind).next_bits);
    }
  }
  if (progress.bits < 0 || std::cmp_greater(literals, progress.literals_end - progress.literals) ||
      std::cmp_greater(literals + length, progress.out_end - progress.out)) {
    return false;
  }
  char* out = progress.out;
  for (size_t at = 0; at < literals; at += kVector) CopyVector(out + at, progress.literals + at);
  out += literals;
  progress.literals += literals;
  progress.out = out + length;
  return CopyMatch(out, ResolveOffset(number, literals, offsets_), length);
}

bool Decoder::BeginSequences(ByteView section, Progress& progress) {
  const auto [count, bytes] = ParseSequenceCount(section);
  if (bytes > section.size()) return false;
  section.remove_prefix(bytes);
  progress.left = count;
  if (count == 0) return section.empty();
  // The highest bit that is set only marks the end.
  if (!tables_.Read(section) || section.empty() || section.back() == 0) return false;
  progress.stream = section.data();
  progress.bits =
      std::ssize(section) * 8 - 1 - std::countl_zero(static_cast<uint8_t>(section.back()));
  for (size_t kind = 0; kind < progress.states.size(); ++kind) {
    const int accuracy = tables_.accuracy[kind].value_or(0);
    progress.bits -= accuracy;
    if (progress.bits < 0) return false;
    progress.states[kind] =
        kind * Tables::kMostStates +
        Bits(NumberAt(section, progress.bits / 8), static_cast<int>(progress.bits % 8), accuracy);
  }
  return true;
}

std::optional<size_t> Decoder::DecodeCompressed(std::span<char> content, char* out) {
  const size_t split = LiteralsSectionBytes(NumberAt({content.data(), content.size()}, 0));
  if (split >= content.size()) return std::nullopt;
  // To libzstd it is a block without sequences.
  const char first = std::exchange(content[split], 0);
  const size_t literals = ZSTD_decompressBlock(context_.get(), literals_.data(), kMaxBlockBytes,
                                               content.data(), split + 1);
  content[split] = first;
  if (ZSTD_isError(literals) != 0) return std::nullopt;
  Progress progress{.literals = literals_.data(),
                    .literals_end = literals_.data() + literals,
                    .out = out,
                    .out_end = out + kMaxBlockBytes};
  if (!BeginSequences({&content[split], content.size() - split}, progress)) return std::nullopt;
  while (progress.left > 0) {
    if (!RunUsualSequences(progress) || !RunSequence(progress)) return std::nullopt;
  }
  if (progress.bits != 0 ||
      progress.literals_end - progress.literals > progress.out_end - progress.out) {
    return std::nullopt;
  }
  return std::copy(progress.literals, progress.literals_end, progress.out) - out;
}

std::optional<ByteView> Decoder::Decode(std::span<char> block) {
  if (filled_ >= window_ + kMargin) {
    last_lap_ = std::exchange(filled_, 0);
    std::memcpy(lap() - kMargin, lap() + last_lap_ - kMargin, kMargin);
  }
  char* const out = lap() + filled_;
  const uint64_t header = NumberAt({block.data(), block.size()}, 0);
  const std::span<char> content = block.subspan(kBlockHeaderBytes);
  std::optional<size_t> size = Bits(header, 3, 21);
  if (size > kMaxBlockBytes) return std::nullopt;
  switch (Bits(header, 1, 2)) {
    case kRaw:
      std::ranges::copy(content, out);
      break;
    case kRle:
      std::fill_n(out, *size, content[0]);
      break;
    case kCompressed:
      size = DecodeCompressed(content, out);
      break;
    default:
      size.reset();
  }
  if (!size) return std::nullopt;
  filled_ += *size;
  return ByteView(out, *size);
}

}  // namespace nightjar::zstd
