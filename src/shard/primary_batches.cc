// What a primary does for relays: see protocol/batch_frames.h.
#include "protocol/batch_frames.h"
#include "shard/primary.h"

namespace nightjar {
namespace {

struct BatchMember {
  MemberHeader header;
  std::optional<Step> step;
  ByteView read;
  RowUnpacker unpacker;
};

bool ParseBatch(const pb::JobSpec& job, const RelayGroup& group, const RecentKeys& recent_keys,
                ByteView bytes, std::vector<BatchMember>& members) {
  for (ByteReader reader(bytes); !reader.done();) {
    const auto header = reader.Take<MemberHeader>();
    const auto step = header ? reader.TakePadded(header->step_bytes) : std::nullopt;
    const auto read = step ? reader.TakePadded(header->read_bytes) : std::nullopt;
    if (!read || !group.Has(header->task)) return false;
    if (!members.empty() && members.back().header.task >= header->task) return false;
    BatchMember& member = members.emplace_back(BatchMember{*header, {}, *read});
    if (step->empty()) continue;
    Step& parsed = member.step.emplace();
    if (!ParseStep(job, *step, parsed).ok() || parsed.header.task != header->task ||
        parsed.header.attempt != header->attempt || !recent_keys.Recall(parsed.sections) ||
        !member.unpacker.Unpack(job, parsed.sections)) {
      return false;
    }
  }
  return true;
}

}  // namespace

Primary::Session* Primary::OwnSession(TaskIndex task, AttemptNumber attempt) {
  const auto found = sessions_.find(own_connections_[task]);
  if (found == sessions_.end()) return nullptr;
  Session& session = found->second;
  return session.attempt == attempt && session.welcomed && !session.refused ? &session : nullptr;
}

// A sum cannot be partly refused. The steps also share one log entry, so they commit together.
bool Primary::OnBatch(Session& relay, uint32_t flags, ByteView batch, ByteView read) {
  std::vector<BatchMember> members;
  const RelayGroup group(context_.job(), relay.task);
  if (!ParseBatch(context_.job(), group, relay.recent_keys, batch, members)) return false;
  const auto fault_in = [this](const Step& step) -> std::optional<std::string> {
    if (const auto objection = tip_.Judge(step.header, step.sections)) return objection->detail;
    if (tip_.Holds(step.header)) return "a step is saved already";
    const absl::Status checked = storage_.state().weights->Check(step.sections);
    return checked.ok() ? std::nullopt : std::optional(std::string(checked.message()));
  };
  for (const BatchMember& member : members) {
    const auto fault = member.step ? fault_in(*member.step) : std::nullopt;
    if (!fault) continue;
    Refuse(relay, {pb::Refusal::BATCH, *fault});
    return true;
  }
  // Only once: a barrier may seal the entry, and the first step holds the sums of all.
  if (std::ranges::any_of(members, [](const auto& member) { return member.step.has_value(); }))
    relay.last_push = Barrier();
  for (const BatchMember& member : members) {
    Session* own = OwnSession(member.header.task, member.header.attempt);
    if (own != nullptr) last_heard_[own->task] = context_.now;
    if (!member.step) continue;
    Admit(relay, *member.step, batch.size());
    if (own == nullptr) continue;
    own->last_push = relay.last_push;
    turns_.End(own->id);
  }
  for (const BatchMember& member : members) {
    Session* own = OwnSession(member.header.task, member.header.attempt);
    if (own == nullptr || member.read.empty()) continue;
    if (!OnRead(*own, member.read, (member.header.flags & kTurn) != 0)) return false;
  }
  if (!read.empty() && !OnRead(relay, read, /*turn=*/false)) return false;
  if ((flags & kAcknowledge) != 0) Acknowledge(relay);
  if ((flags & kEcho) != 0) Reply(relay);
  return true;
}

Bytes Primary::HeadForRelay(const Session& relay, const ReplyHeader& header) const {
  Bytes head;
  head.Put(header);
  const RelayGroup group(context_.job(), relay.task);
  for (TaskIndex task = group.first; group.Has(task); ++task) {
    head.Put(MemberSaves{committed().steps(task), committed().attempt(task)});
  }
  for (int matrix = 0; matrix < context_.job().matrices_size(); ++matrix) {
    head.Put(committed().lowest_clock(matrix));
  }
  return head;
}

}  // namespace nightjar
