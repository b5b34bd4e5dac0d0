#include "data/input/read/tallying_reader.h"

#include <array>

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/kept_text.h"

namespace nightjar {
namespace {

// Runs that start close together share most of their rows. One in 8 is nearly independent.
constexpr uint64_t kHighestRunBound = UINT64_MAX / 8;

// A column that passes with time is empty to the model. Its dates or counters are what best tells
// two nights apart, and it may pass in one order of the rows and not in another. So it is read for
// the hash, unless other features are made from it.
pb::InputSpec ReadPassingColumns(pb::InputSpec spec,
                                 std::vector<std::pair<uint32_t, Feature>>& passing) {
  for (int column = 0; column < spec.encodings_size(); ++column) {
    pb::ColumnEncoding& encoding = *spec.mutable_encodings(column);
    const auto crosses_it = [&](const pb::ColumnEncoding& other) {
      return std::ranges::count(other.crossed(), spec.columns(column)) > 0;
    };
    if (!encoding.passing() || !IsHashed(encoding) || encoding.type() == pb::ColumnEncoding::LIST ||
        std::ranges::any_of(spec.encodings(), crosses_it)) {
      continue;
    }
    encoding.clear_passing();
    encoding.clear_declared();  // With any_text, no value can make its row damaged.
    encoding.set_any_text(true);
    passing.emplace_back(column, EmptyFeatureOf(spec, column));
  }
  return spec;
}

pb::InputSpec WithIdColumns(pb::InputSpec spec, const Names& ids,
                            pb::InputSummary::IdHashes hashes) {
  const auto add = [&](bool by_first_hash) {
    for (const std::string& name : ids) {
      pb::ColumnEncoding& id =
          *spec.mutable_encodings(AddTextColumn(name, /*optional=*/false, spec));
      id.set_of_id(true);
      id.set_first_id_hash(by_first_hash);
    }
  };
  if (hashes != pb::InputSummary::FIRST) add(false);
  if (hashes != pb::InputSummary::SECOND) add(true);
  return spec;
}

// Now every bit has the label.
uint64_t Labelled(uint64_t hash) { return hash * (2 * (hash & kClickedBit) + 1); }

Tally BareTotals(uint64_t file, std::span<const uint64_t> hashes) {
  Tally totals{.file = BareFileKey(file), .count = hashes.size()};
  for (const uint64_t hash : hashes) totals.sum += Labelled(hash);
  return totals;
}

}  // namespace

uint64_t FileKey(std::string_view url) { return HashText(0, url); }

Names IdColumns(const pb::InputSpec& spec) {
  Names names(spec.id().begin(), spec.id().end());
  std::ranges::stable_sort(names, {}, FoldName);
  return names;
}

TallyingReader::TallyingReader(const pb::InputSpec& spec, pb::Split split, uint64_t bound,
                               const Names& ids, pb::InputSummary::IdHashes hashes,
                               std::unique_ptr<OddNumbers> odd_numbers)
    : bound_(bound),
      spec_(spec),
      hasher_(spec),
      odd_numbers_(std::move(odd_numbers)),
      source_(WithIdColumns(ReadPassingColumns(spec, passing_), ids, hashes), std::move(split),
              Labels::kRequired, odd_numbers_.get()),
      ids_(ids.size() * (hashes == pb::InputSummary::BOTH ? 2 : 1)) {}

TallyingReader::TallyingReader(const pb::InputSpec& spec, pb::Split split, uint64_t bound)
    : TallyingReader(spec, std::move(split), bound, {}, pb::InputSummary::SECOND, nullptr) {}

TallyingReader::TallyingReader(const pb::InputSpec& spec, pb::Split split,
                               const pb::InputSummary& inputs)
    : TallyingReader(spec, std::move(split), inputs.sample_bound(), IdColumns(spec),
                     inputs.id_hashes(),
                     inputs.sample_bound() == 0 ? nullptr : OddNumbers::For(spec)) {
  click_bound_ = inputs.click_bound();
  null_words_.emplace(spec);
  for (const uint64_t hash : inputs.watched()) {
    watched_[hash] = 0;
    watched_[hash ^ kClickedBit] = 0;
    may_be_watched_.set(hash >> (64 - kFilterBits));
  }
}

absl::StatusOr<uint64_t> TallyingReader::Read(uint64_t records, Rows& rows, Tallies& tallies) {
  const size_t first = rows.size();
  NJ_ASSIGN_OR_RETURN(const uint64_t read, ReadWithIds(records, rows));
  for (const DamagedRecord& record : source_.damaged()) {
    if (bound_ != 0 && record.lost_weight) tallies.Add({.file = kUnweighedLines, .count = 1});
  }
  if (bound_ != 0) AddDamagedLines(first, tallies);
  if (odd_numbers_) odd_numbers_->MoveTo(tallies);
  if (rows.size() == first) return read;
  hasher_.Hash(rows, first, hashes_);
  if (bound_ != 0) hasher_.AddClicks(rows, first, tallies);
  if (bound_ != 0 && RowsAreTotals(spec_)) AddKeyedRows(rows, first, tallies);
  for (const auto& [column, empty] : passing_) {
    std::ranges::fill(std::span(rows.columns[column]).subspan(first), empty);
  }
  if (bound_ == 0) return read;
  if (detail_hasher_.columns_digest() != 0) detail_hasher_.Hash(rows, first, hashes_, details_);
  if (!watched_.empty()) AddWatched(tallies);
  if (null_words_) null_words_->Count(rows, first, tallies);

  for (auto& [keys, bare] : bare_) {
    if (bare) bare->of_read.clear();
  }
  size_t row = first;
  std::span<const DamagedRecord> damaged = source_.damaged();
  for (const Origin& origin : source_.origins()) {
    size_t end = row + origin.records;
    for (; !damaged.empty() && damaged[0].before_row < end; damaged = damaged.subspan(1)) --end;
    if (end == row) continue;
    const auto [entry, is_new] = pieces_.try_emplace(origin.piece);
    PieceState& piece = entry->second;
    if (is_new) {
      piece.totals.file = FileKey(origin.piece->url());
      piece.bare = BareHashesFor(origin.piece->url());
    }
    if (piece.totals.count == 0) touched_.push_back(origin.piece);
    Add(std::span(hashes_).subspan(row - first, end - row), piece, tallies);
    if (!ids_.empty()) AddIds(piece.totals.file, IdTally::kOwn, row, end, tallies);
    if (std::ssize(ids_) > spec_.id_size()) {
      AddIds(piece.totals.file, IdTally::kFirstHash, row, end, tallies);
    }
    if (!details_.empty()) {
      Tally totals{DetailFileKey(piece.totals.file), 0, end - row, detail_hasher_.columns_digest()};
      for (size_t i = row; i < end; ++i) totals.sum += details_[i - first];
      tallies.Add(totals);
    }
    if (BareHashes* const bare = piece.bare) {
      if (bare->of_read.empty()) bare->hasher.Hash(rows, first, bare->of_read);
      tallies.Add(
          BareTotals(piece.totals.file, std::span(bare->of_read).subspan(row - first, end - row)));
    }
    row = end;
  }
  for (const pb::Piece* piece : touched_) {
    Tally& totals = pieces_[piece].totals;
    tallies.Add(std::exchange(totals, {.file = totals.file}));
  }
  touched_.clear();
  return read;
}

absl::StatusOr<uint64_t> TallyingReader::ReadToEnd(Tallies& tallies) {
  constexpr uint64_t kRecords = 1024;
  uint64_t total = 0;
  for (Rows rows;; rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, Read(kRecords, rows, tallies));
    if (records == 0) return total;
    total += records;
  }
}

absl::StatusOr<uint64_t> TallyingReader::ReadWithIds(uint64_t records, Rows& rows) {
  if (ids_.empty()) return source_.Read(records, rows);
  const int place = PlainColumns(spec_);
  auto& columns = rows.columns;
  columns.resize(spec_.columns_size());
  for (std::vector<Feature>& column : ids_) column.resize(rows.size());
  columns.insert(columns.begin() + place, std::move_iterator(ids_.begin()),
                 std::move_iterator(ids_.end()));
  absl::StatusOr<uint64_t> read = source_.Read(records, rows);
  const auto begin = columns.begin() + place;
  std::move(begin, begin + std::ssize(ids_), ids_.begin());
  columns.erase(begin, begin + std::ssize(ids_));
  return read;
}

void TallyingReader::AddIds(uint64_t file, IdTally tally, size_t begin, size_t end,
                            Tallies& tallies) const {
  const size_t count = spec_.id_size();
  const std::span columns = std::span(ids_).subspan(static_cast<size_t>(tally) * count, count);
  Tally totals{.file = IdFileKey(file, tally), .count = end - begin};
  for (size_t row = begin; row < end; ++row) {
    uint64_t id = 0;
    for (const std::vector<Feature>& column : columns) id = HashWord(id, column[row]);
    id = std::max<uint64_t>(id, 1);  // 0 stands for the totals.
    totals.sum += id;
    if (id < bound_) tallies.Add({totals.file, id, 1});
  }
  tallies.Add(totals);
}

void TallyingReader::AddDamagedLines(size_t first, Tallies& tallies) const {
  std::span<const DamagedRecord> damaged = source_.damaged();
  size_t end = first;
  for (const Origin& origin : source_.origins()) {
    if (damaged.empty()) return;
    uint64_t lines = 0;
    for (end += origin.records; !damaged.empty() && damaged[0].before_row < end; --end, ++lines) {
      damaged = damaged.subspan(1);
    }
    if (lines > 0) tallies.Add({DamagedFileKey(FileKey(origin.piece->url())), 0, lines});
  }
}

void TallyingReader::AddKeyedRows(const Rows& rows, size_t first, Tallies& tallies) {
  hasher_.Hash(rows, first, keys_, /*with_outcome=*/false);
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (keys_[i] >= bound_) continue;
    const std::array outcome = {rows.labels[first + i],
                                rows.weights.empty() ? 1 : rows.weights[first + i]};
    const uint64_t bits = Mix64(std::bit_cast<uint64_t>(outcome)) & kOutcomeBits & ~kRunBit;
    tallies.Add({kKeyedRows, (keys_[i] & ~kOutcomeBits) | bits, 1});
  }
}

TallyingReader::BareHashes* TallyingReader::BareHashesFor(std::string_view url) {
  const Names keys = FolderValues(url).keys;
  const auto [entry, is_new] = bare_.try_emplace(keys);
  std::optional<BareHashes>& bare = entry->second;
  const NameIndex index(keys, is_new ? RivalNames(spec_) : Names());
  const auto is_hashed_key = [&](const pb::ColumnEncoding& encoding) {
    return IsHashed(encoding) && index.Find(encoding.source());
  };
  if (is_new && std::ranges::any_of(spec_.encodings(), is_hashed_key)) {
    pb::InputSpec without = spec_;
    for (pb::ColumnEncoding& encoding : *without.mutable_encodings()) {
      if (is_hashed_key(encoding)) encoding.set_dropout(true);
    }
    bare = BareHashes{RowHasher(without)};
  }
  return bare ? &*bare : nullptr;
}

void TallyingReader::AddWatched(Tallies& tallies) {
  constexpr int kMostTimes = 3;  // More tell nothing, and a common row would burden every step.
  for (const uint64_t hash : hashes_) {
    if (!may_be_watched_[hash >> (64 - kFilterBits)]) continue;
    const auto found = watched_.find(hash);
    if (found == watched_.end() || found->second == kMostTimes) continue;
    ++found->second;
    tallies.Add({kWatchedRows, hash, 1});
  }
}

void TallyingReader::Add(std::span<const uint64_t> hashes, PieceState& piece,
                         Tallies& tallies) const {
  const uint64_t bound = bound_;
  const uint64_t run_bound = std::min(bound, kHighestRunBound);
  const std::array<uint64_t, 2> bounds = {bound, std::max(bound, click_bound_)};  // By label.
  auto [totals, run, rows, bare] = piece;  // Copies, which can stay in registers.
  for (const uint64_t hash : hashes) {
    const uint64_t labelled = Labelled(hash);
    totals.sum += labelled;
    totals.variety |= uint64_t{1} << (labelled >> 58);
    run = (run << 64 / kRunRows) + labelled;  // Older rows are shifted out.
    ++rows;
    if (hash < bounds[hash & kClickedBit]) tallies.Add({totals.file, hash, 1});
    if (run < run_bound && rows >= kRunRows) tallies.Add({totals.file, run | kRunBit, 1});
  }
  totals.count += hashes.size();
  piece = {totals, run, rows, bare};
}

}  // namespace nightjar
