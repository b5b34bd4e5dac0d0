#include "shard/replicator.h"

#include <algorithm>

#include "shard/changes.h"

namespace nightjar {
namespace {

// Every entry costs each copy a sync and two messages, so steps gather while nobody needs them.
constexpr size_t kFullEntryBytes = size_t{1} << 20;
constexpr Duration kLongestGathering = 100ms;

}  // namespace

Replicator::Replicator(ServerContext& context, Replica& replica, const pb::ShardConfig& config)
    : context_(context),
      replica_(replica),
      term_(config.term()),
      first_index_(open_index()),
      merger_(context.job()) {
  Reconfigure(config);
  // The inherited tail is committed by committing an entry of this term after it.
  OpenEntry();
  Seal();
}

// Gates end with their epoch: the master adds a joiner only in the epoch that vouched for it.
void Replicator::Reconfigure(const pb::ShardConfig& config) {
  std::vector<Member> members;
  const auto add = [&](const pb::Member& id, bool in_sync) {
    if (id == context_.self() || id.server() >= context_.servers.size()) return;
    const auto known =
        std::ranges::find_if(members_, [&](const Member& m) { return m.peer->member() == id; });
    members.push_back({known != members_.end()
                           ? known->peer
                           : std::make_shared<Peer>(context_, replica_, term_, id, !in_sync),
                       in_sync});
  };
  for (const pb::Member& id : config.in_sync()) add(id, true);
  for (const pb::Member& id : config.joining()) add(id, false);
  members_ = std::move(members);
}

void Replicator::OnMessage(ConnectionId connection, const pb::Replication& message) {
  for (const Member& member : members_) member.peer->OnMessage(connection, message);
}

void Replicator::OnClosed(ConnectionId connection) {
  for (const Member& member : members_) member.peer->OnClosed(connection);
}

Bytes& Replicator::OpenEntry() {
  if (open_bytes() >= kFullEntryBytes) Seal();
  if (open_.empty()) {
    open_ = StartEntry();
    opened_at_ = context_.now;
    open_.Reserve(usual_entry_bytes_);
  }
  return open_;
}

void Replicator::AddStep(const Step& step) {
  unmerged_ = step;
  for (Section& section : unmerged_.sections) {
    if (merger_.Take(section)) section = {{section.clock, 0, section.matrix, section.encoding}};
  }
  if (!window_rows_) window_rows_ = replica_.state().weights->WindowRows();
  *window_rows_ += step.header.summary.rows;
  // The sums belong to the window that this step closes.
  if (*window_rows_ >= context_.job().window_rows()) {
    AddChange(open_, merger_);
    window_rows_ = 0;
  }
  AddChange(open_, unmerged_);
}

void Replicator::Seal() {
  AddChange(open_, merger_);
  // Growing by doubling would copy every step again.
  usual_entry_bytes_ =
      std::min(std::max(usual_entry_bytes_ / 8 * 7, open_.size() / 2 * 3), 2 * kFullEntryBytes);
  const EntryHeader header{term_, open_index(), replica_.state().applied()};
  replica_.Append(SealEntry(std::exchange(open_, Bytes()), header));
  sealed_at_.push_back(context_.now);
}

void Replicator::Commit() {
  if (std::ranges::none_of(members_, &Member::in_sync)) return;  // One machine is not enough.
  LogIndex committed = replica_.synced();
  for (const Member& member : members_) {
    if (member.counts()) committed = std::min(committed, member.peer->synced());
  }
  if (committed < first_index_) return;
  if (!serving()) context_.report_soon = true;
  replica_.Commit(committed, term_);
  while (sealed_at_.size() > replica_.state().tail.size()) sealed_at_.pop_front();
}

void Replicator::Poll(bool awaited) {
  const bool due = awaited || context_.now - opened_at_ >= kLongestGathering;
  if (open_bytes() >= kFullEntryBytes || (!open_.empty() && due && sealed_at_.empty())) Seal();
  std::optional<LogIndex> pin;
  for (Member& member : members_) {
    member.peer->Poll();
    if (!member.in_sync) AdvanceJoin(member);
    if (const auto after = member.peer->needs_after()) pin = std::min(*after, pin.value_or(*after));
  }
  replica_.Pin(pin);
}

void Replicator::AdvanceJoin(Member& member) {
  if (!member.gate && member.peer->is_near()) member.gate = replica_.state().last();
  if (member.gate && !member.caught_up && member.peer->synced() >= *member.gate) {
    member.caught_up = true;
    context_.report_soon = true;
  }
}

void Replicator::Report(pb::CopyReport& copy, pb::ServerReport& report) const {
  copy.set_serving(serving());
  const bool waiting = !sealed_at_.empty();
  const LogIndex oldest = open_index() - sealed_at_.size();
  if (waiting) copy.set_commit_wait_ms(context_.MillisSince(sealed_at_.front()));
  if (waiting && replica_.synced() < oldest) *copy.add_lagging() = context_.self();
  for (const Member& member : members_) {
    const Peer& peer = *member.peer;
    if (waiting && member.counts() && peer.synced() < oldest) *copy.add_lagging() = peer.member();
    if (member.caught_up) *copy.add_caught_up() = peer.member();
    context_.NoteIfSilent(report, peer.member(), peer.last_heard());
  }
}

}  // namespace nightjar
