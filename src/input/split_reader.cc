#include "input/split_reader.h"

#include <algorithm>
#include <deque>
#include <future>

#include "input/open_piece.h"
#include "input/packing.h"
#include "input/parquet_parser.h"
#include "input/parser.h"

namespace nightjar {
namespace {

constexpr size_t kRemotePiecesAhead = 8;  // Opened early, or small files would wait in turn.
constexpr size_t kPrefetchBytes = 32 << 20;

// A piece's share of that.
size_t PrefetchBytes(const pb::Split& split, const pb::Piece& piece) {
  const size_t pieces = split.pieces_size();
  const size_t share =
      kPrefetchBytes / (split.interleaved() ? pieces : std::min(pieces, kRemotePiecesAhead + 1));
  // Nobody knows which stored byte ends such a piece, and what is fetched beyond it is wasted.
  const bool ends_inside_archive = piece.compressed() && piece.end() != UINT64_MAX;
  return ends_inside_archive ? std::min<uint64_t>(share, piece.text_bytes() / 32) : share;
}

// From each piece of an interleaved split. Long turns are cheaper, but a small job's steps would
// often hold one label only. An archive's pieces are large even in a small job.
size_t TurnRecords(const pb::Split& split) {
  if (split.pieces().empty() || split.pieces(0).compressed()) return 2;
  return std::clamp<uint64_t>(split.pieces(0).text_bytes() / (32 << 10), 2, 8);
}

}  // namespace

class SplitReader::Impl {
 public:
  Impl(pb::InputSpec spec, pb::Split split, Labels labels)
      : spec_(std::move(spec)), split_(std::move(split)), labels_(labels) {
    parser_ = spec_.format() == pb::InputSpec::LIBSVM ? MakeLibsvmParser(spec_, labels)
                                                      : MakeTableParser(spec_);
  }

  // Parses into `rows`, unless it is null.
  absl::StatusOr<uint64_t> Consume(uint64_t wanted, Rows* rows) {
    damaged.clear();
    if (rows != nullptr) rows->columns.resize(spec_.columns_size());
    uint64_t consumed = 0;
    while (true) {
      NJ_RETURN_IF_ERROR(OpenPieces());
      if (open_.empty() || consumed == wanted) break;
      const uint64_t limit = split_.interleaved() ? turn_records_ - turn_taken_ : UINT64_MAX;
      NJ_ASSIGN_OR_RETURN(const uint64_t count, Take(std::min(limit, wanted - consumed), rows));
      consumed += count;
      position += count;
      MoveOn(count);
    }
    // Skipping Parquet only counts. The place is found now, while the caller can afford to wait.
    for (size_t piece = 0; rows == nullptr && piece < open_.size(); ++piece) {
      if (open_[piece].parser) NJ_RETURN_IF_ERROR(open_[piece].parser->Prepare());
    }
    return consumed;
  }

  bool prefetches = false;
  uint64_t position = 0;
  std::vector<DamagedRecord> damaged;

 private:
  using Opened = absl::StatusOr<OpenPiece>;

  struct Source : OpenPiece {
    std::unique_ptr<ParquetParser> parser;  // Text has one parser for all its pieces.
  };

  // Up to `most` records of the piece that has the turn. 0 only at its end.
  absl::StatusOr<uint64_t> Take(uint64_t most, Rows* rows) {
    const Source& source = open_.front();
    if (source.parquet && rows == nullptr) return source.parquet->Skip(most);
    if (source.parquet) {
      NJ_ASSIGN_OR_RETURN(const size_t count, source.parser->Read(most, *rows, damaged));
      if (count > 0) Stamp(*rows);
      return count;
    }
    const std::span<Record> room(batch_.data(), std::min<uint64_t>(most, kBatchRecords));
    NJ_ASSIGN_OR_RETURN(const size_t count, source.text->Next(room));
    if (count > 0 && rows != nullptr) NJ_RETURN_IF_ERROR(Parse(room.first(count), *rows));
    return count;
  }

  Opened Open(const pb::Piece& piece) const {
    NJ_ASSIGN_OR_RETURN(OpenPiece open, OpenPiece::Open(spec_, labels_, piece));
    if (prefetches && open.text) open.text->Prefetch(PrefetchBytes(split_, piece));
    return open;
  }

  absl::Status OpenPieces() {
    if (!split_.packed().empty()) {
      NJ_ASSIGN_OR_RETURN(split_, UnpackSplit(split_));
      turn_records_ = TurnRecords(split_);
    }
    while (open_.empty() || split_.interleaved()) {
      while (next_piece_ < split_.pieces_size() && opening_.size() < kRemotePiecesAhead) {
        const pb::Piece& piece = split_.pieces(next_piece_++);
        const bool early = next_piece_ > 1;
        opening_.push_back(std::async(
            early && IsRemoteUrl(piece.url()) ? std::launch::async : std::launch::deferred,
            [this, &piece] { return Open(piece); }));
      }
      if (opening_.empty()) break;
      Opened scanner = opening_.front().get();
      opening_.pop_front();
      NJ_RETURN_IF_ERROR(scanner.status());
      Source& source = open_.emplace_back(Source{*std::move(scanner)});
      if (source.parquet) source.parser = std::make_unique<ParquetParser>(spec_, *source.parquet);
    }
    return absl::OkStatus();
  }

  // The next turn goes to the piece that is least far along, so that all end together.
  void MoveOn(size_t records_taken) {
    turn_taken_ += records_taken;
    if (records_taken == 0) {
      open_.pop_front();
    } else if (!split_.interleaved() || turn_taken_ < turn_records_) {
      return;
    }
    turn_taken_ = 0;
    if (open_.empty()) return;
    std::swap(open_.front(), *std::ranges::min_element(open_, {}, &Source::progress));
  }

  absl::Status Parse(std::span<const Record> records, Rows& rows) {
    const RecordScanner& scanner = *open_.front().text;
    const size_t first_row = rows.size();
    rejections_.clear();
    parser_->Parse(records, scanner.layout(), rows, rejections_);
    for (size_t earlier = 0; const Rejection& rejection : rejections_) {
      const std::string place = scanner.Locate(records[rejection.record]);
      if (rejection.is_other_header) {
        return absl::InvalidArgumentError(
            place + ": this header differs from the file's first; keep the joined files apart");
      }
      damaged.push_back(
          {first_row + rejection.record - earlier++, place + ": " + rejection.reason});
    }
    rows.skipped += rejections_.size();
    Stamp(rows);
    return absl::OkStatus();
  }

  void Stamp(Rows& rows) const {
    rows.stage = static_cast<Rows::Stage>(split_.stage());
    rows.drift_since = split_.drift_since();
  }

  pb::InputSpec spec_;
  pb::Split split_;
  Labels labels_;
  std::unique_ptr<Parser> parser_;
  std::array<Record, kBatchRecords> batch_{};
  std::vector<Rejection> rejections_;

  int next_piece_ = 0;
  std::deque<std::future<Opened>> opening_;
  std::deque<Source> open_;  // The front one has the turn.
  size_t turn_records_ = TurnRecords(split_);
  size_t turn_taken_ = 0;
};

SplitReader::SplitReader(const pb::InputSpec& spec, pb::Split split, Labels labels)
    : impl_(std::make_unique<Impl>(spec, std::move(split), labels)) {}
SplitReader::SplitReader(SplitReader&&) noexcept = default;
SplitReader& SplitReader::operator=(SplitReader&&) noexcept = default;
SplitReader::~SplitReader() = default;

void SplitReader::Prefetch() { impl_->prefetches = true; }

absl::StatusOr<uint64_t> SplitReader::Read(uint64_t records, Rows& rows) {
  return impl_->Consume(records, &rows);
}

absl::StatusOr<uint64_t> SplitReader::Skip(uint64_t records) {
  return impl_->Consume(records, nullptr);
}

uint64_t SplitReader::position() const { return impl_->position; }

std::span<const DamagedRecord> SplitReader::damaged() const { return impl_->damaged; }

}  // namespace nightjar
