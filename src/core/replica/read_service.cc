#include "core/replica/read_service.h"

#include <algorithm>

#include "base/time_spent.h"
#include "core/protocol/sparse_reply.h"
#include "core/protocol/worker_range.h"

namespace nightjar {
namespace {

absl::Status Malformed() { return absl::DataLossError("a malformed read"); }

}  // namespace

// A read on its way through the WeightsQueue. It may outlive its frame and its session.
struct ReadService::Reply {
  ConnectionId connection;
  uint64_t session;
  ReplyHeader header;
  std::vector<Section> sections;
  Bytes keys;
  Bytes values;
  Bytes trailer;  // Follows the values.
  std::vector<Bytes> found_ids;

  // Makes `sections` point into `keys`.
  void KeepKeys() {
    size_t bytes = 0;
    for (const Section& section : sections) {
      bytes += PadTo8(section.keys.size()) + PadTo8(section.values.size());
    }
    keys.Reserve(bytes);
    for (Section& section : sections) {
      section.coded_keys = {};
      for (ByteView* part : {&section.keys, &section.values}) {
        const char* copy = keys.data() + keys.size();
        keys.AppendPadded(*part);
        *part = {copy, part->size()};
      }
    }
  }

  void Build(const pb::JobShape& job, const Weights& weights) {
    const Spending spending(Activity::kReading);
    found_ids = AskForNumbers(sections);
    weights.Read(sections, values);
    // Wider values seldom have zeros enough to pay for looking at each word. An embedding table's
    // answer has no fixed size, so the worker could not tell that zeros were left out.
    const auto embeds = [&](const Section& s) { return IsEmbedding(job.matrices(s.matrix)); };
    if (values.size() <= CountKeys(sections) * sizeof(float) &&
        std::ranges::none_of(sections, embeds)) {
      if (auto sparse = OmitZeros(values.view())) values = *std::move(sparse);
    }
    values.Append(trailer.view());
  }
};

ReadService::ReadService(ServerContext& context, const ReplicaStorage& storage, const Ledger& tip,
                         WorkerSessions& sessions, const BackPressure& back_pressure,
                         QuietTasks& quiet)
    : context_(context),
      storage_(storage),
      tip_(tip),
      sessions_(sessions),
      back_pressure_(back_pressure),
      quiet_(quiet),
      gate_(context, committed()),
      replies_(context),
      turns_(context, storage.shard(), tip, committed()) {}

absl::Status ReadService::OnRead(WorkerSession& session, ByteView bytes, bool turn) {
  ByteReader reader(bytes);
  const auto header = reader.Take<ReadHeader>();
  if (!header || header->id == 0 || !Parse(reader.rest())) return Malformed();
  if (turn && (CountKeys(sections_) > 0 || std::ssize(sections_) > context_.job().matrices_size()))
    return Malformed();
  session.recent_keys.Note(context_.job(), bytes, sections_);
  const size_t reply_bytes = ReplyBytes();
  if (reply_bytes > kMaxStepBytes + sizeof(ReplyHeader)) {
    return absl::InvalidArgumentError("the read is too large");
  }
  NJ_RETURN_IF_ERROR(storage_.state().weights.WithoutWaiting().Check(sections_));
  if (std::ranges::count(session.open_reads, header->id) > 0) return absl::OkStatus();
  if (turn) turns_.End(session.id);
  if (!turn && !back_pressure_.Yields(session.connection) && !turns_.WeightsLag() &&
      !turns_.TrailsKeeper(header->turn_rows) &&
      std::ranges::all_of(sections_, [&](const Section& s) { return gate_.Allows(s); }) &&
      replies_.HasRoom(session.connection, reply_bytes)) {
    Answer(session, header->id, {});
    return absl::OkStatus();
  }
  if (session.open_reads.size() >= kMaxOpenReads + kMaxEmptyReads) return Malformed();
  session.open_reads.push_back(header->id);
  gate_.Park({session.connection,
              session.id,
              header->id,
              context_.now,
              reply_bytes,
              {sections_.begin(), sections_.end()},
              turn,
              header->turn_rows},
             reader.rest());
  return absl::OkStatus();
}

void ReadService::Forget(WorkerSession& session, std::span<const uint64_t> reads) {
  size_t parked = 0;
  for (const uint64_t read : reads) parked += std::erase(session.open_reads, read);
  if (parked > 0) gate_.Forget(session.id, reads);
}

void ReadService::OnEnded(const WorkerSession& session) {
  if (!session.open_reads.empty()) gate_.Forget(session.id, session.open_reads);
  turns_.End(session.id);
}

bool ReadService::AnswerAllowed() {
  const auto has_room = [this](const ParkedRead& read) {
    return (read.turn ? turns_.HasRoom() : !turns_.TrailsKeeper(read.turn_rows)) &&
           !back_pressure_.Yields(read.connection) &&
           replies_.HasRoom(read.connection, read.reply_bytes);
  };
  if (turns_.WeightsLag()) return false;
  const uint64_t enough = keys_read_ + context_.setup.limits.keys_in_one_poll;
  while (keys_read_ < enough) {
    const std::optional<ParkedRead> read = gate_.TakeAllowed(has_room);
    if (!read) return false;
    WorkerSession* session = FindSession(sessions_, read->connection, read->session);
    if (session == nullptr) continue;
    std::erase(session->open_reads, read->id);
    quiet_.OnReadAnswered(session->task);
    if (read->sections) {
      if (read->turn) turns_.Give(session->id, session->task);
      NJ_CHECK(Parse(read->sections->view()));
      Answer(*session, read->id, read->allowed - read->arrived);
      continue;
    }
    pb::Control message;
    message.mutable_read_again()->set_shard(storage_.shard());
    message.mutable_read_again()->set_read(read->id);
    context_.Send(session->connection, message);
  }
  return true;
}

bool ReadService::NeedCommit() const {
  if (turns_.NeedCommit()) return true;
  // Turns bring a commit with every window, well ahead of the reads that need it.
  if (context_.job().rows_in_flight() > 0 && gate_.waiting() == 0) return false;
  for (int matrix = 0; matrix < context_.job().matrices_size(); ++matrix) {
    if (tip_.lowest_clock(matrix) != committed().lowest_clock(matrix)) return true;
  }
  return false;
}

std::vector<TaskIndex> ReadService::HoldingTasks() const {
  std::vector<TaskIndex> holding = gate_.HoldingTasks();
  if (holding.empty() && gate_.has_allowed()) holding = turns_.StuckHolders(QuietTasks::kNotable);
  std::ranges::sort(holding);
  return holding;
}

bool ReadService::Parse(ByteView sections) {
  return ParseSections(context_.job(), SectionKind::kRead, sections, sections_, &trailer_).ok() &&
         unpacker_.Unpack(context_.job(), sections_);
}

ByteView ReadService::WantedKept() const {
  return trailer_.kept ? ByteView(committed().totals().kept) : ByteView();
}

size_t ReadService::ReplyBytes() const {
  size_t bytes = sizeof(ReplyHeader) + WantedKept().size();
  for (const Section& section : sections_) bytes += MostReplyBytes(context_.job(), section);
  return bytes;
}

// The header and the ledger's parts are taken now, so that they describe the same entries as the
// values, which are read behind all committed entries and ahead of any later one.
void ReadService::Answer(WorkerSession& session, uint64_t read, Duration parked) {
  const Spending spending(Activity::kReading);
  const size_t bytes = ReplyBytes();
  const auto reply = std::make_shared<Reply>(
      Reply{session.connection, session.id, HeaderFor(session, read, parked), sections_});
  keys_read_ += CountKeys(sections_);
  reply->values.Reserve(bytes);
  reply->trailer.Append(WantedKept());
  if (const auto range = ByteReader(trailer_.keyed_counters).Take<KeyedCounter>()) {
    reply->trailer.Append(committed().totals().keyed_counters.Serialize(range->key, range->subkey));
  }
  WeightsQueue& weights = storage_.state().weights;
  if (weights.WouldQueue(bytes)) reply->KeepKeys();
  weights.Run(
      bytes,
      [&job = context_.job(), reply](const Weights& rows) {
        reply->Build(job, rows);
        return absl::OkStatus();
      },
      [self = std::weak_ptr(self_), reply] {
        if (const auto alive = self.lock()) (*alive)->OnReplyBuilt(*reply);
      });
}

void ReadService::OnReplyBuilt(Reply& reply) {
  WorkerSession* session = FindSession(sessions_, reply.connection, reply.session);
  if (session == nullptr) return;
  replies_.OnSent(reply.connection, reply.values.size());
  bytes_read_ += reply.values.size();
  session->read_at = context_.now;
  session->recent_keys.NoteNumbers(reply.sections);
  SendReply(*session, reply.header, Share(std::move(reply.values)));
}

ReplyHeader ReadService::HeaderFor(const WorkerSession& session, uint64_t read,
                                   Duration parked) const {
  return {storage_.shard(),
          static_cast<uint32_t>(gate_.waiting()),
          std::min(committed().steps(session.task), session.most_acknowledged),
          read,
          static_cast<uint32_t>(std::min<int64_t>(parked / 1us, UINT32_MAX)),
          IsElastic(context_.job()) ? tip_.active_tasks() : context_.job().workers(),
          committed().totals().rows,
          context_.job().standing_turns() ? tip_.MostStepsFor(session.task)
                                          : tip_.MeanStepsFor(session.task),
          tip_.totals().rows,
          read == 0 ? 0 : gate_.SpareTicks(sections_)};
}

void ReadService::SendReply(const WorkerSession& session, const ReplyHeader& header,
                            SharedBytes values) {
  context_.network.Send(session.connection, FrameType::kReply, AsBytes(std::span(&header, 1)),
                        std::move(values));
}

}  // namespace nightjar
