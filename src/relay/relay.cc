#include "relay/relay.h"

#include <spdlog/spdlog.h>

#include "protocol/sparse_reply.h"

namespace nightjar {
namespace {

// A batch waits for late members for a third of a step, within these bounds. A step may wait twice,
// so with half of it the waits would feed on themselves.
constexpr Duration kShortestWait = 2ms;
constexpr Duration kLongestWait = 100ms;
constexpr int kStepsUntilAbsent = 4;

}  // namespace

Relay::Relay(const pb::JobSpec& job, Network& network, KeyUnion& keys, const pb::Hello& hello,
             const std::string& address)
    : job_(job),
      network_(network),
      keys_(keys),
      shard_(hello.shard()),
      group_(job, hello.task()),
      primary_(network.Connect(address)),
      lowest_clocks_(job.matrices_size()) {
  pb::Control message;
  *message.mutable_hello() = hello;
  message.mutable_hello()->set_relay(true);
  SendControl(network_, primary_, message);
}

Relay::~Relay() {
  network_.Close(primary_);
  while (!members_.empty()) Dismiss(members_.begin()->first);
}

void Relay::Dismiss(TaskIndex task) {
  const auto member = members_.extract(task);
  SendEnvelope(network_, member.mapped().connection, FrameType::kReply,
               {Envelope::kClose, shard_, member.mapped().stream});
}

void Relay::Open(ConnectionId connection, uint64_t stream, StreamOpening opening) {
  if (members_.contains(opening.task)) Dismiss(opening.task);
  members_[opening.task] = {connection, stream, opening.attempt};
  // A new attempt may number its streams and reads as the old one did.
  for (auto& [id, open] : open_reads_) {
    for (Reader& reader : open.readers) {
      if (reader.task == opening.task) reader.stream = 0;
    }
  }
}

void Relay::Forget(ConnectionId connection, std::optional<uint64_t> stream) {
  std::erase_if(members_, [&](const auto& each) {
    return each.second.connection == connection && (!stream || each.second.stream == *stream);
  });
}

bool Relay::OnRequest(Time now, ConnectionId connection, uint64_t stream, ByteView request) {
  for (auto& [task, member] : members_) {
    if (member.connection != connection || member.stream != stream) continue;
    if (!Take(now, member, task, request)) Dismiss(task);
    return true;
  }
  return false;
}

bool Relay::Take(Time now, Member& member, TaskIndex task, ByteView request) {
  ByteReader reader(request);
  const auto header = reader.Take<RequestHeader>();
  const auto step = header ? reader.TakePadded(header->step_bytes) : std::nullopt;
  const auto read = step ? reader.TakePadded(header->read_bytes) : std::nullopt;
  if (!read || !reader.done()) return false;
  // A batch has room for one step of each member, and then one read of its own.
  const bool has_content = !step->empty() || !read->empty();
  if ((member.step && !step->empty()) || (has_content && !member.own_read.empty())) Flush();
  if (!step->empty() && !TakeStep(now, member, task, *step)) return false;
  if (!read->empty() && !TakeRead(member, header->flags, *read)) return false;
  member.present = true;
  member.waiting |= !read->empty() || (header->flags & kAcknowledge) != 0;
  member.awaits_saves |= (header->flags & kAcknowledge) != 0;
  member.awaits_echo |= (header->flags & kEcho) != 0;
  flags_ |= header->flags & (kAcknowledge | kEcho);
  if (!flush_at_) flush_at_ = now + Patience();
  if (bytes_ > kMostRelayedBytes) Flush();
  return true;
}

bool Relay::TakeStep(Time now, Member& member, TaskIndex task, ByteView step) {
  ByteReader reader(step);
  const auto header = reader.Take<StepHeader>();
  if (!header || header->task != task || header->attempt != member.attempt) return false;
  member.step = Parcel::Open(job_, SectionKind::kStep, reader.rest(), member.recent_keys);
  if (!member.step) return false;
  member.step_header = *header;
  member.sent_steps = header->number + 1;
  bytes_ += member.step->storage.size();
  if (const auto last = std::exchange(member.stepped_at, now)) {
    step_period_ += (now - *last - step_period_) / 16;
  }
  return true;
}

bool Relay::TakeRead(Member& member, uint32_t flags, ByteView read) {
  ByteReader reader(read);
  const auto header = reader.Take<ReadHeader>();
  if (!header) return false;
  auto parcel = Parcel::Open(job_, SectionKind::kRead, reader.rest(), member.recent_keys);
  if (!parcel || parcel->value_bytes > kMostRelayedBytes) return false;
  member.recent_keys.Note(job_, read);
  if (CountKeys(parcel->sections) == 0) {
    member.own_read = Bytes(read);
    member.own_flags = flags & kTurn;
  } else {
    bytes_ += std::max(parcel->storage.size(), parcel->value_bytes);
    member.reads.emplace_back(header->id, *std::move(parcel));
  }
  return true;
}

// Under turns only some members are on their way, and a wait uses up the turns of the rest.
Duration Relay::Patience() const {
  constexpr double kAmpleTurns = 4;  // For each worker.
  const double turns =
      static_cast<double>(job_.rows_in_flight()) / job_.step_rows() / job_.workers();
  const double share = turns > 0 ? std::min(1.0, turns / kAmpleTurns) : 1;
  return std::clamp(std::chrono::duration_cast<Duration>(step_period_ * share / 3), kShortestWait,
                    kLongestWait);
}

bool Relay::Complete(Time now) const {
  return std::ranges::all_of(members_, [&](const auto& each) {
    const Member& member = each.second;
    return member.waiting || !member.stepped_at ||
           now - *member.stepped_at > kStepsUntilAbsent * step_period_;
  });
}

Time Relay::Poll(Time now) {
  if (flush_at_ && (now >= *flush_at_ || Complete(now))) Flush();
  return flush_at_.value_or(Time::max());
}

void Relay::Flush() {
  Bytes batch = MergeSteps();
  const std::vector<uint64_t> reads = MergeReads();
  SendBatch(std::exchange(flags_, 0), std::move(batch), reads.empty() ? 0 : reads[0]);
  for (size_t i = 1; i < reads.size(); ++i) SendBatch(0, {}, reads[i]);
  for (auto& [task, member] : members_) {
    member.present = member.waiting = false;
    member.step.reset();
    member.reads.clear();
    member.own_read = {};
  }
  flush_at_.reset();
  bytes_ = 0;
}

Bytes Relay::MergeSteps() {
  std::vector<const Parcel*> steps;
  std::vector<Bytes> frames;
  for (const auto& [task, member] : members_) {
    if (!member.step) continue;
    steps.push_back(&*member.step);
    frames.emplace_back().Reserve(sizeof(StepHeader) +
                                  (member.step->sections.size() + 1) * sizeof(SectionHeader) +
                                  sizeof(LabelSums));
    frames.back().Put(member.step_header);
  }
  SumSteps(job_, steps, keys_, frames);

  Bytes batch;
  auto frame = frames.begin();
  for (const auto& [task, member] : members_) {
    if (!member.present) continue;
    Bytes step = member.step ? std::move(*frame++) : Bytes();
    if (auto shorter = member.step ? recent_keys_.Shorten(job_, step.view()) : std::nullopt) {
      step = *std::move(shorter);
    }
    batch.Put(MemberHeader{task, member.attempt, static_cast<uint32_t>(step.size()),
                           static_cast<uint32_t>(member.own_read.size()), member.own_flags});
    batch.Append(step.view());
    batch.Append(member.own_read.view());
  }
  return batch;
}

// Reads merge only if they wait for the same clocks, or for none. A read that waited for a faster
// member's clock could be waiting for its own task's next step.
std::vector<uint64_t> Relay::MergeReads() {
  struct Alike {
    std::vector<Reader> readers;
    std::vector<const Parcel*> parcels;
  };
  std::map<std::vector<TaskClock>, Alike> by_wait;
  for (const auto& [task, member] : members_) {
    for (const auto& [id, parcel] : member.reads) {
      std::vector<TaskClock> wait(lowest_clocks_.size());
      for (const Section& section : parcel.sections) {
        if (section.clock - std::min<TaskClock>(section.clock, job_.staleness()) >
            lowest_clocks_[section.matrix]) {
          wait[section.matrix] = std::max(wait[section.matrix], section.clock);
        }
      }
      Alike& alike = by_wait[std::move(wait)];
      alike.readers.push_back({task, member.stream, id});
      alike.parcels.push_back(&parcel);
    }
  }
  std::vector<uint64_t> ids;
  for (auto& [wait, alike] : by_wait) {
    Bytes request;
    request.Put(ReadHeader{ids.emplace_back(++last_read_)});
    MergedRead merged(job_, alike.parcels, keys_, request);
    open_reads_.emplace(last_read_,
                        OpenRead{std::move(alike.readers), std::move(request), std::move(merged)});
  }
  return ids;
}

void Relay::SendBatch(uint32_t flags, Bytes batch, uint64_t read) {
  RequestHeader header{shard_, flags, static_cast<uint32_t>(batch.size())};
  if (read != 0) {
    const ByteView request = open_reads_.at(read).request.view();
    header.read_bytes = request.size();
    batch.Append(request);
    recent_keys_.Note(job_, request);
  }
  if (!welcomed_) return unsent_.push_back({header, Share(std::move(batch))});
  network_.Send(primary_, FrameType::kRequest, AsBytes<RequestHeader>({&header, 1}),
                Share(std::move(batch)));
}

bool Relay::OnPrimaryFrame(FrameType type, ByteView payload) {
  if (type == FrameType::kReply) return OnReply(payload);
  const pb::Control message = ParseControl(payload).value_or(pb::Control());
  if (message.has_read_again() && open_reads_.contains(message.read_again().read())) {
    SendBatch(0, {}, message.read_again().read());
    return true;
  }
  if (!message.has_welcome()) {
    spdlog::info("shard {} refused this relay: {}", shard_, message.refusal().ShortDebugString());
    return false;
  }
  welcomed_ = true;
  for (const auto& [header, batch] : std::exchange(unsent_, {})) {
    network_.Send(primary_, FrameType::kRequest, AsBytes<RequestHeader>({&header, 1}), batch);
  }
  return true;
}

bool Relay::OnReply(ByteView payload) {
  ByteReader reader(payload);
  auto header = reader.Take<ReplyHeader>();
  const auto saves_bytes = reader.TakePadded(group_.size * sizeof(MemberSaves));
  const auto clocks = reader.TakePadded(lowest_clocks_.size() * sizeof(TaskClock));
  if (!header || !saves_bytes || !clocks) return false;
  std::ranges::copy(AsSpan<TaskClock>(*clocks), lowest_clocks_.begin());
  const auto saves = [&](TaskIndex task) {
    return AsSpan<MemberSaves>(*saves_bytes)[task - group_.first];
  };
  for (auto next = members_.begin(); next != members_.end();) {
    const auto& [task, member] = *next++;
    if (member.attempt != saves(task).attempt) Dismiss(task);
  }
  const auto answer = [&](TaskIndex task, Member& member, uint64_t read, Bytes values) {
    header->saved_steps = saves(task).steps;
    header->read = read;
    member.awaits_saves &= header->saved_steps < member.sent_steps;
    member.awaits_echo = false;
    Answer(member, *header, std::move(values));
  };

  if (header->read != 0) {
    const auto open = open_reads_.extract(header->read);
    if (!open) return false;
    ByteView values = reader.rest();
    std::optional<Bytes> whole;
    if (const size_t size = open.mapped().merged.reply_bytes(); values.size() != size) {
      whole = RestoreZeros(values, size);
      if (!whole) return false;
      values = whole->view();
    }
    for (size_t index = 0; const Reader& asking : open.mapped().readers) {
      const auto member = members_.find(asking.task);
      if (member != members_.end() && member->second.stream == asking.stream) {
        answer(asking.task, member->second, asking.read,
               open.mapped().merged.ValuesFor(index, values));
      }
      ++index;
    }
  }
  for (auto& [task, member] : members_) {
    if (member.awaits_echo || (member.awaits_saves && saves(task).steps >= member.sent_steps)) {
      answer(task, member, 0, {});
    }
  }
  return true;
}

void Relay::Answer(const Member& member, const ReplyHeader& header, Bytes values) {
  SendEnvelope(network_, member.connection, FrameType::kReply,
               {Envelope::kData, shard_, member.stream}, AsBytes<ReplyHeader>({&header, 1}),
               values.empty() ? nullptr : Share(std::move(values)));
}

}  // namespace nightjar
