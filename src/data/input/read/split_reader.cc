#include "data/input/read/split_reader.h"

#include <algorithm>
#include <deque>
#include <future>

#include "data/input/encode/timestamps.h"
#include "data/input/parquet/parquet_parser.h"
#include "data/input/read/mixed_batch.h"
#include "data/input/read/open_piece.h"
#include "data/input/read/packing.h"
#include "data/input/text/parser.h"

namespace nightjar {
namespace {

constexpr size_t kRemotePiecesAhead = 8;    // Opened early, or small files would each wait.
constexpr size_t kMostTextAhead = 4 << 20;  // More would leave the cache before it is parsed.

// A piece's share of its split's `bytes`.
size_t PrefetchBytes(size_t bytes, const pb::Split& split, const pb::Piece& piece) {
  const size_t pieces = split.pieces_size();
  const size_t share =
      bytes / (split.interleaved() ? pieces : std::min(pieces, kRemotePiecesAhead + 1));
  // Nobody knows which stored byte ends such a piece, and what is fetched beyond it is wasted.
  const bool ends_inside_archive = piece.compressed() && piece.end() != UINT64_MAX;
  return ends_inside_archive ? std::min<uint64_t>(share, piece.text_bytes() / 32) : share;
}

// In an interleaved split. With longer bursts, a small job's steps would often hold one label only,
// and a sliver of rare clicks would be used up well before the split's end. An archive's pieces
// are large even in a small job.
size_t BurstRecords(const pb::Split& split, const pb::Piece& piece) {
  const uint64_t records = (split.uneven() ? piece : split.pieces(0)).text_bytes() / (32 << 10);
  return split.uneven() ? std::clamp<uint64_t>(records, 1, piece.compressed() ? 2 : 8)
                        : std::clamp<uint64_t>(records, 2, 64);
}

// A worker reads held-out rows with its training spec, and only their pieces say what they are.
pb::InputSpec SpecForSplit(pb::InputSpec spec, const pb::Split& split) {
  if (split.pieces_size() > 0 && split.pieces(0).held_out_dialect().held_out()) {
    spec.mutable_dialect()->set_held_out(true);
  }
  return spec;
}

}  // namespace

class SplitReader::Impl {
 public:
  Impl(pb::InputSpec spec, pb::Split split, Labels labels, OddNumbers* odd_numbers)
      : spec_(SpecForSplit(std::move(spec), split)),
        first_id_(uint64_t{split.number()} << 40),
        split_(std::move(split)),
        labels_(labels),
        odd_numbers_(odd_numbers) {
    parser_ = spec_.format() == pb::InputSpec::LIBSVM ? MakeLibsvmParser(spec_, labels)
                                                      : MakeTableParser(spec_, odd_numbers_);
  }

  // Parses into `rows`, unless it is null.
  absl::StatusOr<uint64_t> Consume(uint64_t wanted, Rows* rows) {
    damaged.clear();
    origins.clear();
    if (rows != nullptr) rows->columns.resize(spec_.columns_size());
    const size_t first_row = rows != nullptr ? rows->size() : 0;
    uint64_t consumed = 0;
    while (true) {
      if (open_.empty()) NJ_RETURN_IF_ERROR(OpenPieces());
      if (open_.empty() || consumed == wanted) break;
      const uint64_t limit =
          split_.interleaved() ? open_.front()->burst_records - burst_taken_ : UINT64_MAX;
      NJ_ASSIGN_OR_RETURN(const uint64_t count, Take(std::min(limit, wanted - consumed), rows));
      if (rows != nullptr) origins.push_back({open_.front()->planned, count, open_.front()->day});
      consumed += count;
      position += count;
      MoveOn(count);
    }
    if (rows != nullptr) {
      NJ_RETURN_IF_ERROR(ParseMixed(*rows));
      AddRuns(first_row, first_id_ + position - consumed, *rows);
      if (spec_.days_in_paths()) AddDaysOfPaths(first_row, *rows);
    }
    // Skipping Parquet only counts. The place is found now, while the caller can afford to wait.
    for (size_t piece = 0; rows == nullptr && piece < open_.size(); ++piece) {
      if (open_[piece]->parser) NJ_RETURN_IF_ERROR(open_[piece]->parser->Prepare());
    }
    return consumed;
  }

  size_t prefetch_bytes = 0;
  bool decompresses_ahead = false;
  uint64_t position = 0;
  std::vector<DamagedRecord> damaged;
  std::vector<Origin> origins;

 private:
  using Opened = absl::StatusOr<OpenPiece>;

  struct Source : OpenPiece {
    std::unique_ptr<ParquetParser> parser;  // Text has one parser for all its pieces.
    size_t layout_id = 0;                   // The same for open pieces of text with equal layouts.
    size_t burst_records = 0;
    const pb::Piece* planned = nullptr;
    uint32_t day = 0;
  };

  // A damaged record takes an id too, since Skip cannot tell it from a row.
  void AddRuns(size_t row, uint64_t id, Rows& rows) const {
    for (size_t next = 0; next <= damaged.size(); ++next) {
      const size_t end = next < damaged.size() ? damaged[next].before_row : rows.size();
      if (end > row) rows.runs.push_back({row, end - row, id});
      id += end - row + 1;
      row = end;
    }
  }

  void AddDaysOfPaths(size_t first_row, Rows& rows) const {
    rows.days.resize(first_row);
    for (std::span<const DamagedRecord> left = damaged; const Origin& origin : origins) {
      size_t end = rows.days.size() + origin.records;
      for (; !left.empty() && left[0].before_row < end; left = left.subspan(1)) --end;
      rows.days.resize(end, origin.day);
    }
  }

  // Up to `most` records of the front piece. 0 only at its end.
  absl::StatusOr<uint64_t> Take(uint64_t most, Rows* rows) {
    const Source& source = *open_.front();
    if (source.parquet && rows == nullptr) return source.parquet->Skip(most);
    if (rows != nullptr && (mixed_.full() || source.layout_id != mixed_layout_id_)) {
      NJ_RETURN_IF_ERROR(ParseMixed(*rows));
      mixed_layout_id_ = source.layout_id;
    }
    if (source.parquet) {
      return source.parser->Read(most, *rows, damaged);
    }
    const std::span<Record> room(batch_.data(),
                                 std::min<uint64_t>(most, kBatchRecords - mixed_.size()));
    NJ_ASSIGN_OR_RETURN(const size_t count, source.text->Next(room));
    if (rows == nullptr) return count;
    if (count == 0) {
      NJ_RETURN_IF_ERROR(ParseMixed(*rows));  // The scanner is about to go.
    } else if (split_.interleaved()) {
      mixed_.Add(room.first(count), *source.text);
    } else {
      NJ_RETURN_IF_ERROR(Parse(
          room.first(count), [&](size_t) -> auto& { return *source.text; }, *rows));
    }
    return count;
  }

  Opened Open(int index) const {
    NJ_ASSIGN_OR_RETURN(OpenPiece open, OpenPiece::Open(spec_, labels_, split_.pieces(index)));
    if (prefetch_bytes > 0 && open.text) {
      const size_t bytes = PrefetchBytes(prefetch_bytes, split_, split_.pieces(index));
      open.text->Prefetch(bytes);
      if (decompresses_ahead) open.text->DecompressAhead(std::min(bytes, kMostTextAhead));
    }
    return open;
  }

  absl::Status OpenPieces() {
    if (!split_.packed().empty()) {
      NJ_ASSIGN_OR_RETURN(split_, UnpackSplit(split_));
    }
    while (open_.empty() || split_.interleaved()) {
      while (next_piece_ < split_.pieces_size() && opening_.size() < kRemotePiecesAhead) {
        const int index = next_piece_++;
        const bool early = index > 0 && IsRemoteUrl(split_.pieces(index).url());
        opening_.push_back(std::async(early ? std::launch::async : std::launch::deferred,
                                      [this, index] { return Open(index); }));
      }
      if (opening_.empty()) break;
      const pb::Piece& piece = split_.pieces(next_piece_ - static_cast<int>(opening_.size()));
      Opened scanner = opening_.front().get();
      opening_.pop_front();
      NJ_RETURN_IF_ERROR(scanner.status());
      auto source = std::make_unique<Source>(Source{*std::move(scanner), nullptr, open_.size()});
      source->burst_records = BurstRecords(split_, piece);
      source->planned = &piece;
      if (spec_.days_in_paths()) source->day = DayOfPath(piece.url()).value_or(0);
      if (source->parquet)
        source->parser = std::make_unique<ParquetParser>(spec_, *source->parquet, odd_numbers_);
      const auto alike = std::ranges::find_if(open_, [&](const auto& other) {
        return source->text && other->text && source->layout() == other->layout();
      });
      if (alike != open_.end()) source->layout_id = (*alike)->layout_id;
      progress_.push_back(source->progress());
      open_.push_back(std::move(source));
    }
    return absl::OkStatus();
  }

  // The next burst comes from the piece that is least far along, so that all end together.
  void MoveOn(size_t records_taken) {
    burst_taken_ += records_taken;
    if (records_taken == 0) {
      open_.erase(open_.begin());
      progress_.erase(progress_.begin());
    } else if (!split_.interleaved() || burst_taken_ < open_.front()->burst_records) {
      return;
    } else {
      progress_.front() = open_.front()->progress();
    }
    burst_taken_ = 0;
    if (open_.empty()) return;
    const size_t next = std::ranges::min_element(progress_) - progress_.begin();
    std::swap(open_.front(), open_[next]);
    std::swap(progress_.front(), progress_[next]);
  }

  absl::Status ParseMixed(Rows& rows) {
    if (mixed_.size() == 0) return absl::OkStatus();
    return Parse(
        mixed_.Take(), [&](size_t record) -> auto& { return mixed_.scanner(record); }, rows);
  }

  absl::Status Parse(std::span<const Record> records,
                     absl::FunctionRef<RecordScanner&(size_t)> scanner_of, Rows& rows) {
    const size_t first_row = rows.size();
    rejections_.clear();
    parser_->Parse(records, scanner_of(0).layout(), rows, rejections_);
    for (size_t earlier = 0; const Rejection& rejection : rejections_) {
      RecordScanner& scanner = scanner_of(rejection.record);
      std::string message = scanner.Locate(records[rejection.record]) + ": " + rejection.reason;
      if (rejection.is_fatal) return absl::InvalidArgumentError(message);
      NJ_RETURN_IF_ERROR(scanner.WeighDamage(records[rejection.record]));
      damaged.push_back(
          {first_row + rejection.record - earlier++, std::move(message), rejection.lost_weight});
    }
    rows.skipped += rejections_.size();
    return absl::OkStatus();
  }

  pb::InputSpec spec_;
  uint64_t first_id_;
  pb::Split split_;
  Labels labels_;
  OddNumbers* odd_numbers_;
  std::unique_ptr<Parser> parser_;
  std::array<Record, kBatchRecords> batch_{};
  std::vector<Rejection> rejections_;

  int next_piece_ = 0;
  std::deque<std::future<Opened>> opening_;
  std::vector<std::unique_ptr<Source>> open_;  // The front one is being read.
  std::vector<double> progress_;               // Of each, when its last burst ended.
  MixedBatch mixed_;                           // Empty between calls.
  size_t mixed_layout_id_ = 0;
  size_t burst_taken_ = 0;
};

SplitReader::SplitReader(const pb::InputSpec& spec, pb::Split split, Labels labels,
                         OddNumbers* odd_numbers)
    : impl_(std::make_unique<Impl>(spec, std::move(split), labels, odd_numbers)) {}
SplitReader::SplitReader(SplitReader&&) noexcept = default;
SplitReader& SplitReader::operator=(SplitReader&&) noexcept = default;
SplitReader::~SplitReader() = default;

void SplitReader::Prefetch(uint64_t step_rows, uint32_t threads) {
  constexpr uint32_t kThreadsThatOutrunOneReader = 3;
  impl_->decompresses_ahead = threads >= kThreadsThatOutrunOneReader;
  constexpr uint64_t kUsualRowBytes = 256;
  impl_->prefetch_bytes = std::clamp<uint64_t>(step_rows * kUsualRowBytes, 2 << 20, 32 << 20);
}

absl::StatusOr<uint64_t> SplitReader::Read(uint64_t records, Rows& rows) {
  return impl_->Consume(records, &rows);
}

absl::StatusOr<uint64_t> SplitReader::Skip(uint64_t records) {
  return impl_->Consume(records, nullptr);
}

uint64_t SplitReader::position() const { return impl_->position; }

std::span<const DamagedRecord> SplitReader::damaged() const { return impl_->damaged; }

std::span<const Origin> SplitReader::origins() const { return impl_->origins; }

}  // namespace nightjar
