// Embeddings under row-wise AdaGrad, for the ids that have occurred often enough.
//
// There is no window: each push is one update, made where the row lies. The log holds the pushes as
// they came, and every replica counts and admits for itself, from the same counts to the same end.
// Rows are dropped only between jobs, so a coarse push can name them by number. See
// journal/embedding-table.md.
//
// A table may restart in each epoch. Tasks cross from one epoch to the next at different times, so
// each row restarts by itself. Every read and push names its epoch, and a row's age tells the epoch
// of its last push. A read finds only the rows of its own epoch. A push of a later epoch empties
// the row first, and a push of an earlier one is ignored. So whatever the order of the pushes, a
// row ends with exactly those of the last epoch, beside a trace of its earlier values.
// See journal/epochs-of-deep.md.

#include "core/table/coarse_push.h"
#include "core/table/coarse_rows.h"
#include "core/table/id_counts.h"
#include "core/table/key_index.h"
#include "core/table/noise.h"
#include "core/table/position_order.h"
#include "core/table/rate_schedule.h"
#include "core/table/row_kernels.h"
#include "core/table/row_order.h"
#include "core/table/rowwise_adagrad.h"

namespace nightjar {
namespace {

class EmbeddingTable final : public Table {
 public:
  explicit EmbeddingTable(const Slice& slice)
      : spec_(slice.spec),
        matrix_(slice.matrix),
        width_(spec_.width()),
        stored_(spec_.bfloat16() ? Encoding::kBfloat16 : Encoding::kFloat32),
        value_bytes_(RowBytes(spec_)),
        row_bytes_(HeldRowBytes(spec_)),
        age_(static_cast<uint16_t>(spec_.age())),
        restarts_(spec_.restarts_each_epoch()),
        rule_(spec_),
        index_(row_bytes_),
        tracked_(row_bytes_),
        counts_(slice),
        fresh_(width_) {
    if (spec_.init_scale() > 0) noise_.emplace(spec_, slice.noise_seed);
  }

  void Prefetch(const Section& section) const override {
    const auto keys = AsSpan<Key>(section.keys);
    for (const Key key : keys.first(std::min(keys.size(), kBatch))) index_.Prefetch(key);
  }

  void Apply(const Section& section) override {
    if (restarts_) EnterEpoch(PlaceOfSection(section));
    const KeyedPush push =
        section.encoding == Encoding::kCoarse ? UpdateNumberedRows(section) : KeyedPushOf(section);
    UpdateRows(push);
    CountNewcomers();
    AddNewcomers(push);
    order_.Follow(index_.keys());
  }

  bool BeginsWith(const IdNumbering& ids) const override {
    return ids.known <= index_.size() &&
           order_.DigestOf(index_.keys().first(ids.known)) == ids.order;
  }

  void Read(const Section& section, char* out) const override {
    auto* const mask = reinterpret_cast<uint64_t*>(out);
    out += MaskBytes(section.count);
    Bytes unconverted;
    const uint16_t epochs_left = PlaceOfSection(section).epochs_left;
    const size_t row_bytes = ReplyRowBytes(spec_, section.encoding);
    std::optional<NumberedIdsWriter> found;
    if (section.found_ids != nullptr) {
      found.emplace(index_.size(), order_.DigestOf(index_.keys()), section.count,
                    *section.found_ids);
    }
    Search(KeysOf(section), value_bytes_, [&](const KeyIndex::Search& search) {
      const uint64_t held = HeldIn(search, std::equal_to(), epochs_left);
      mask[search.first / kBatch] = held;
      if (found) found->Add({search.keys, search.count}, held, search.places);
      char* rows[kBatch];
      size_t count = 0;
      ForEachBit(held, [&](size_t i) { rows[count++] = index_.RowAt(search.places[i]); });
      char* const values = std::exchange(out, out + count * row_bytes);
      if (section.encoding == Encoding::kCoarse) {
        return EncodeNibbleRows(CoarseShape::Of(spec_), {rows, count}, spec_.bfloat16(), values);
      }
      if (section.encoding == stored_) return GatherBytes({{rows, count}}, value_bytes_, values);
      if (section.encoding == Encoding::kSquares) return ReadSquares({rows, count}, values);
      unconverted.Resize(count * value_bytes_);
      GatherBytes({{rows, count}}, value_bytes_, unconverted.data());
      if (spec_.bfloat16()) {
        DecodeFloats(stored_, unconverted.data(), count * width_, reinterpret_cast<float*>(values));
      } else {
        EncodeFloats(section.encoding, AsSpan<float>(unconverted.view()).data(), count * width_,
                     values);
      }
    });
    if (found) found->Finish();
  }

  void CloseWindow() override {}

  TableUsage Usage() const override {
    return {index_.size(),
            index_.bytes() + tracked_.bytes() + counts_.bytes() + counts_.tracked().bytes()};
  }

  void SetJobRows(uint64_t rows) override {
    rule_.SetShare(ShareOfRate(spec_.schedule(), rows));
    rule_.SetLateShare(ShareOfLateRows(spec_.schedule(), rows));
  }

  void StartGeneration(Generation generation) override {
    tracked_.StartGeneration(generation);
    counts_.tracked().StartGeneration(generation);
  }

  void BeginSnapshot() override {
    tracked_.BeginSnapshot();
    counts_.tracked().BeginSnapshot();
  }

  void BeginDelta(Generation since) override {
    tracked_.BeginDelta(since);
    counts_.tracked().BeginDelta(since);
  }

  bool ContinueSnapshot(RowCollector& collector, Bytes& out) override {
    const RowArray rows{matrix_, kEmbeddingRows, index_.RowAt(0), row_bytes_, index_.keys().data()};
    // The counts go first, since steps soon change all of their lines, and each change is copied.
    return counts_.tracked().ContinueSnapshot(counts_.Lines(), collector, out) ||
           tracked_.ContinueSnapshot(rows, collector, out);
  }

  void PrepareForDelta() override {}

  absl::Status Restore(const RowBlock& block) override {
    if (block.content == kListedCounts && block.rows.values.size() == block.rows.keys.size() &&
        IdCounts::IsPossible(block.rows)) {
      counts_.Import(block.rows);
      return absl::OkStatus();
    }
    if (block.content == kCountLines ? counts_.Restore(block.rows)
                                     : block.content == kEmbeddingRows && RestoreRows(block.rows)) {
      return absl::OkStatus();
    }
    return absl::DataLossError("a snapshot's rows do not suit matrix " + spec_.name());
  }

  uint64_t SnapshotBytes() const override {
    return index_.size() * (sizeof(Key) + row_bytes_) + counts_.SnapshotBytes();
  }

  uint64_t DeltaBytes(Generation since) const override {
    return tracked_.DeltaBytes(since) + counts_.tracked().DeltaBytes(since);
  }

  uint64_t UndoBytes() const override {
    return tracked_.UndoBytes() + counts_.tracked().UndoBytes();
  }

  // A row that is still fresh is exported too, since its id has been admitted.
  absl::Status Export(Plane plane, const RowVisitor& visit) const override {
    if (plane == Plane::kCounts) return counts_.Export(visit);
    const size_t bytes = RowBytes(spec_, plane);
    std::vector<char*> rows(RowsPerBlock(std::max(bytes, sizeof(Key))));
    std::vector<uint32_t> places = OrderByPosition(index_.keys());
    // A late push of an earlier epoch can admit an id that the last epoch has passed.
    if (restarts_)
      std::erase_if(places, [&](uint32_t place) { return EpochsLeftAt(index_.RowAt(place)) > 0; });
    std::vector<Key> keys;
    Bytes block;
    for (size_t first = 0; first < places.size(); first += rows.size()) {
      rows.resize(std::min(rows.size(), places.size() - first));
      keys.resize(rows.size());
      // A block's rows fit in the cache, so all are asked for before the first is copied.
      for (size_t i = 0; i < rows.size(); ++i) {
        rows[i] = index_.RowAt(places[first + i]);
        PrefetchFar(rows[i] + OffsetOf(plane));
        PrefetchFar(rows[i] + OffsetOf(plane) + bytes - 1);
        PrefetchFar(&index_.keys()[places[first + i]]);
      }
      for (size_t i = 0; i < rows.size(); ++i) keys[i] = index_.KeyAt(places[first + i]);
      block.Resize(rows.size() * bytes);
      GatherBytes({rows, OffsetOf(plane)}, bytes, block.data());
      NJ_RETURN_IF_ERROR(visit({matrix_, keys, block.view()}));
    }
    return absl::OkStatus();
  }

  void Import(Plane plane, const RowBatch& rows) override {
    if (plane == Plane::kCounts) return counts_.Import(rows);
    if (rows.keys.empty()) return;
    const size_t bytes = RowBytes(spec_, plane);
    // A model's states come in the order of its values, so they need no search.
    const size_t first = FindOrAdd(rows.keys[0]);
    if (first + rows.keys.size() > index_.size() ||
        !std::ranges::equal(rows.keys, index_.keys().subspan(first, rows.keys.size()))) {
      return Overwrite(rows, OffsetOf(plane), bytes);
    }
    for (size_t i = 0, offset = OffsetOf(plane); i < rows.keys.size(); ++i) {
      std::memcpy(index_.RowAt(first + i) + offset, rows.values.data() + i * bytes, bytes);
    }
  }

  void EndImport() override {
    index_.DropRowsIf([&](char* row) { return HasExpired(spec_, StateOf(row).age); });
    tracked_.Shrink(index_.size());
    order_ = {};
  }

  void ReadImported(std::span<const Key> keys, std::span<float> values) override {
    for (size_t i = 0; i < keys.size(); ++i) {
      DecodeFloats(stored_, index_.RowAt(FindOrAdd(keys[i])), width_, &values[i * width_]);
    }
  }

 private:
  static constexpr size_t kBatch = KeyIndex::Search::kMostKeys;
  static_assert(kBatch == 64, "a batch fills one word of a reply's mask");
  static_assert(kBatch <= RowwiseAdagrad::kMostUpdates);
  static_assert(kBatch == kCoarseBatch);
  static constexpr size_t kAhead = 32;
  static constexpr size_t kCachedNewcomers = 4096;

  // A push, or the part of it whose rows must be looked up.
  struct KeyedPush {
    std::span<const Key> keys;
    const uint8_t* marks;
    const char* gradients;  // One for each mark that says so.
    Encoding encoding;      // Never kCoarse.
    TaskClock clock;
    Key drawn_bits;  // Those of a key that Update::key gets.
  };

  // A batch of a section's keys that have rows. Those with gradients come first.
  struct FoundRows {
    size_t count = 0;
    size_t gradients = 0;
    KeyIndex::Place places[kBatch];
    RowwiseAdagrad::Update updates[kBatch];
  };

  // A section's keys that had no row: those that were admitted, and then those not yet counted.
  struct Newcomers {
    size_t admitted = 0;
    size_t count = 0;
    std::vector<Key> keys;
    std::vector<uint8_t> marks;
    std::vector<uint32_t> gradients;  // Offsets, where the mark says that there is one.
  };

  static std::span<const Key> KeysOf(const Section& section) {
    return AsSpan<Key>(section.keys).first(section.count);
  }
  static KeyedPush KeyedPushOf(const Section& section) {
    const EmbeddingPush push(section);
    return {KeysOf(section),  push.marks.data(), push.gradients.data(),
            section.encoding, section.clock,     ~Key{0}};
  }

  EmbeddingState& StateOf(char* row) const {
    return *reinterpret_cast<EmbeddingState*>(row + value_bytes_);
  }
  size_t OffsetOf(Plane plane) const { return plane == Plane::kValues ? 0 : value_bytes_; }

  // Each value gets the sum that sets its steps.
  void ReadSquares(std::span<char* const> rows, char* out) const {
    auto* squares = reinterpret_cast<float*>(out);
    for (char* const row : rows) {
      const EmbeddingState state = StateOf(row);
      squares = std::fill_n(squares, spec_.bias_values(), float{state.bias_squares});
      squares = std::fill_n(squares, width_ - spec_.bias_values(), float{state.squares});
    }
  }

  // A row's age lies below the matrix's by the epochs that were left at its last push.
  uint16_t EpochsLeftAt(char* row) const { return static_cast<uint16_t>(age_ - StateOf(row).age); }
  uint16_t AgeOfPush() const { return static_cast<uint16_t>(age_ - epochs_left_); }

  // The job's count of rows cannot tell where an epoch began, so the push's own place sets the
  // rate.
  void EnterEpoch(EpochPlace place) {
    epochs_left_ = place.epochs_left;
    SetJobRows(RowsAt(spec_.schedule(), place));
  }

  // A bit for each key that has a row. If the table restarts in each epoch, only for the rows with
  // `compare(EpochsLeftAt(row), epochs_left)`.
  uint64_t HeldIn(const KeyIndex::Search& search, auto compare, uint16_t epochs_left) const {
    const uint64_t held = ~search.absent & MaskOfFirst(search.count);
    if (!restarts_) return held;
    uint64_t chosen = 0;
    ForEachBit(held, [&](size_t i) {
      if (compare(EpochsLeftAt(index_.RowAt(search.places[i])), epochs_left))
        chosen |= uint64_t{1} << i;
    });
    return chosen;
  }

  template <typename Visit>
  void Search(std::span<const Key> keys, size_t bytes, Visit visit) const {
    index_.ForEachSearch(keys, kBatch, bytes, [&](KeyIndex::Search& search) {
      index_.Find(search);
      visit(search);
    });
  }

  // Applies a coarse push to the rows that it names by number, if any. Returns the rest, widened.
  KeyedPush UpdateNumberedRows(const Section& section) {
    std::optional<NumberedIds> ids;
    if (section.form == KeyForm::kNumbered) ids.emplace(section.coded_keys, section.count);
    const std::span<const Key> keys = ids ? ids->keys : KeysOf(section);
    const size_t gradient_bytes = GradientBytes(spec_, Encoding::kInt8);
    widened_.Resize(0);
    widened_.Resize(PadTo8(keys.size()) + keys.size() * gradient_bytes);
    auto* mark = reinterpret_cast<uint8_t*>(widened_.data());
    char* gradient = widened_.data() + PadTo8(keys.size());
    const KeyedPush rest{keys, mark, gradient, Encoding::kInt8, section.clock, /*drawn_bits=*/0};

    CoarsePushReader reader(spec_, section);
    size_t next_number = 0;
    for (size_t first = 0; first < section.count; first += kBatch) {
      const uint64_t with_gradient = reader.Next();
      const uint64_t numbered = ids ? ids->mask[first / kBatch] : 0;
      const uint64_t keyed =
          MaskOfFirst(std::min<size_t>(kBatch, section.count - first)) & ~numbered;
      ForEachBit(keyed, [&](size_t i) { *mark++ = reader.MarkOf(i); });
      ForEachBit(keyed & with_gradient, [&](size_t i) {
        gradient = std::copy_n(reader.GradientOf(i), gradient_bytes, gradient);
      });
      if (numbered == 0) continue;
      FoundRows found;
      Locate(*ids, next_number, numbered, with_gradient, reader, found);
      next_number += std::popcount(numbered);
      Update(rest, found);
    }
    return rest;
  }

  // Finds a batch's numbered rows, from ids.NumberAt(next) on, and asks for the memory of as many
  // later ones.
  void Locate(const NumberedIds& ids, size_t next, uint64_t numbered, uint64_t with_gradient,
              const CoarsePushReader& reader, FoundRows& found) const {
    char* const first_row = index_.RowAt(0);
    const size_t row_bytes = row_bytes_;
    KeyIndex::Place places[kBatch];
    uint64_t current = numbered;
    ForEachBit(numbered, [&](size_t i) {
      const size_t later = ids.NumberAt(std::min<size_t>(next + kBatch, ids.numbered - 1));
      PrefetchFar(first_row + later * row_bytes);
      PrefetchFar(first_row + (later + 1) * row_bytes - 1);
      tracked_.Prefetch(later);
      places[i] = ids.NumberAt(next++);
      if (restarts_ && EpochsLeftAt(first_row + places[i] * row_bytes) < epochs_left_) {
        current ^= uint64_t{1} << i;
      }
    });
    size_t count = 0;
    const auto note = [&](size_t i) {
      found.places[count] = places[i];
      found.updates[count++] = {first_row + places[i] * row_bytes, reader.GradientOf(i), 0};
    };
    ForEachBit(current & with_gradient, note);
    found.gradients = count;
    ForEachBit(current & ~with_gradient, note);
    found.count = count;
  }

  // Applies the pushes to keys that have rows, and lists the others in `newcomers_`.
  void UpdateRows(const KeyedPush& push) {
    const auto gradient_bytes = static_cast<uint32_t>(GradientBytes(spec_, push.encoding));
    newcomers_.count = newcomers_.admitted = 0;
    if (newcomers_.keys.size() < push.keys.size()) {
      newcomers_.keys.resize(push.keys.size());
      newcomers_.marks.resize(push.keys.size());
      newcomers_.gradients.resize(push.keys.size());
    }
    uint32_t next = 0;
    // Each batch is updated during the next one's turn, when its checkpoint stamps have arrived.
    FoundRows found;
    Search(push.keys, row_bytes_, [&](const KeyIndex::Search& search) {
      Update(push, found);
      const uint8_t* const marks = &push.marks[search.first];
      nightjar::Prefetch(marks, 2 * kBatch);
      uint32_t offsets[kBatch];
      uint32_t offset = next;
      uint64_t with_gradient = 0;
      for (size_t i = 0; i < search.count; ++i) {
        const uint32_t has_one = marks[i] / kHasGradient;
        offsets[i] = std::exchange(offset, offset + has_one * gradient_bytes);
        with_gradient |= uint64_t{has_one} << i;
      }
      next = offset;
      size_t count = 0;
      const auto note = [&, first_row = index_.RowAt(0), row_bytes = row_bytes_](size_t i) {
        const KeyIndex::Place place = found.places[count] = search.places[i];
        tracked_.Prefetch(place);
        __builtin_prefetch(push.gradients + offsets[i]);
        found.updates[count++] = {first_row + place * row_bytes, push.gradients + offsets[i],
                                  search.keys[i] & push.drawn_bits};
      };
      const uint64_t held = HeldIn(search, std::greater_equal(), epochs_left_);
      ForEachBit(held & with_gradient, note);
      found.gradients = count;
      ForEachBit(held & ~with_gradient, note);
      found.count = count;
      Key* key = newcomers_.keys.data() + newcomers_.count;
      uint8_t* mark = newcomers_.marks.data() + newcomers_.count;
      uint32_t* gradient = newcomers_.gradients.data() + newcomers_.count;
      ForEachBit(search.absent, [&](size_t i) {
        *key++ = search.keys[i];
        *mark++ = marks[i];
        *gradient++ = offsets[i];
      });
      newcomers_.count = key - newcomers_.keys.data();
      if (newcomers_.count - newcomers_.admitted >= kCachedNewcomers) CountNewcomers();
    });
    Update(push, found);
  }

  void CountNewcomers() {
    if (spec_.min_count() > 1) {
      const size_t first = newcomers_.admitted;
      const size_t end = std::exchange(newcomers_.count, first);
      counts_.Count(std::span(newcomers_.keys).subspan(first, end - first),
                    newcomers_.marks.data() + first, admitted_);
      for (const uint32_t i : admitted_) {
        const size_t to = newcomers_.count++;
        newcomers_.keys[to] = newcomers_.keys[first + i];
        newcomers_.marks[to] = newcomers_.marks[first + i];
        newcomers_.gradients[to] = newcomers_.gradients[first + i];
      }
    }
    newcomers_.admitted = newcomers_.count;
  }

  void Update(const KeyedPush& push, const FoundRows& found) {
    for (size_t i = 0, count = found.count; i < count; ++i) {
      char* const row = found.updates[i].row;
      tracked_.BeforeChange(found.places[i], row);
      if (restarts_ && EpochsLeftAt(row) != epochs_left_) RestartRow(found.places[i]);
      StateOf(row).age = AgeOfPush();
    }
    rule_.Apply({found.updates, found.gradients}, push.encoding, push.clock);
  }

  // Gives the admitted ones their rows, and applies their pushes.
  void AddNewcomers(const KeyedPush& push) {
    const std::span<const Key> keys(newcomers_.keys.data(), newcomers_.admitted);
    index_.ForEachSearch(keys, kBatch, 0, [&](KeyIndex::Search& search) {
      index_.FindOrAdd(search);
      tracked_.Grow(index_.size());
      ForEachBit(search.absent, [&](size_t i) { StartRow(search.places[i]); });
      RowwiseAdagrad::Update updates[kBatch];
      size_t count = 0;
      for (size_t i = 0; i < search.count; ++i) {
        const size_t newcomer = search.first + i;
        if ((newcomers_.marks[newcomer] & kHasGradient) == 0) continue;
        updates[count++] = {index_.RowAt(search.places[i]),
                            push.gradients + newcomers_.gradients[newcomer],
                            search.keys[i] & push.drawn_bits};
      }
      rule_.Apply({updates, count}, push.encoding, push.clock);
    });
  }

  void StartRow(KeyIndex::Place place) {
    StateOf(index_.RowAt(place)).age = AgeOfPush();
    if (!noise_) return;
    noise_->Fill(index_.KeyAt(place), fresh_);
    EncodeFloats(stored_, fresh_.data(), width_, index_.RowAt(place));
  }

  // From zeros, the ids of an interaction may not find each other again, since none of them
  // predicts anything alone. So a row keeps a trace of its values, from which what is real grows
  // back. The trace of a rare id would give its rows' labels away, so it shrinks with the bias's
  // sum of squares, which is about the id's clicks.
  void RestartRow(KeyIndex::Place place) {
    constexpr float kLargestTrace = 0.5F;
    constexpr float kSquaresOfHalf = 2048;
    char* const row = index_.RowAt(place);
    const float squares = StateOf(row).bias_squares;
    const float trace = kLargestTrace * squares / (squares + kSquaresOfHalf);
    DecodeFloats(stored_, row, width_, fresh_.data());
    std::memset(row, 0, row_bytes_);
    if (trace == 0) return StartRow(place);
    for (float& value : fresh_) value *= trace;
    EncodeFloats(stored_, fresh_.data(), width_, row);
  }

  KeyIndex::Place FindOrAdd(Key key) {
    const size_t fresh = index_.size();
    const KeyIndex::Place place = index_.FindOrAdd(key);
    if (place != fresh) return place;
    tracked_.Grow(index_.size());
    StartRow(place);
    return place;
  }

  void Overwrite(const RowBatch& rows, size_t offset, size_t bytes) {
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      if (i + kAhead < rows.keys.size()) index_.Prefetch(rows.keys[i + kAhead]);
      const KeyIndex::Place place = FindOrAdd(rows.keys[i]);
      std::memcpy(index_.RowAt(place) + offset, rows.values.data() + i * bytes, bytes);
    }
  }

  bool RestoreRows(const RowBatch& rows) {
    if (rows.values.size() != rows.keys.size() * row_bytes_) return false;
    std::vector<char*> stored(rows.keys.size());
    for (size_t i = 0; i < stored.size(); ++i) {
      stored[i] = const_cast<char*>(rows.values.data()) + i * row_bytes_;
    }
    Bytes part;
    for (const Plane plane : {Plane::kValues, Plane::kRowState}) {
      part.Resize(stored.size() * RowBytes(spec_, plane));
      GatherBytes({stored, OffsetOf(plane)}, RowBytes(spec_, plane), part.data());
      if (!ArePossibleEmbeddings(spec_, plane, {matrix_, rows.keys, part.view()})) return false;
    }
    Overwrite(rows, 0, row_bytes_);
    return true;
  }

  const pb::MatrixSpec spec_;
  const MatrixId matrix_;
  const size_t width_;
  const Encoding stored_;
  const size_t value_bytes_;
  const size_t row_bytes_;
  const uint16_t age_;
  const bool restarts_;
  uint16_t epochs_left_ = 0;  // Of the push at hand.
  RowwiseAdagrad rule_;
  std::optional<Noise> noise_;

  KeyIndex index_;
  TrackedRows tracked_;
  IdCounts counts_;
  RowOrder order_;

  Bytes widened_;  // These four are scratch space.
  Newcomers newcomers_;
  std::vector<uint32_t> admitted_;  // Indexes among those counted.
  std::vector<float> fresh_;
};

}  // namespace

bool ArePossibleEmbeddings(const pb::MatrixSpec& matrix, Plane plane, const RowBatch& rows) {
  if (plane == Plane::kCounts) return IdCounts::IsPossible(rows);
  if (plane == Plane::kRowState) {
    return std::ranges::all_of(AsSpan<EmbeddingState>(rows.values),
                               [](const EmbeddingState& state) {
                                 return IsSquares(state.squares) && IsSquares(state.bias_squares);
                               });
  }
  return matrix.bfloat16() ? AllFinite(Encoding::kBfloat16, rows.values)
                           : AllValues(AsSpan<float>(rows.values));
}

std::unique_ptr<Table> MakeEmbeddingTable(const Slice& slice) {
  return std::make_unique<EmbeddingTable>(slice);
}

}  // namespace nightjar
