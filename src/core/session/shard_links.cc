#include "core/session/shard_links.h"

namespace nightjar {
namespace {

// A backup has its own work, so it meets only 40 workers a second.
constexpr Duration kStandbyGap = 25ms;

}  // namespace

ShardLinks::ShardLinks(const SessionSetup& setup, Network& network, SessionOutbox& outbox,
                       Jitter& jitter)
    : job_(setup.job),
      witness_(setup.task % ShardMap(setup.job).shards()),
      servers_(ShardMap(setup.job).servers()) {
  pb::Hello hello;
  hello.set_job(setup.job.id());
  hello.set_task(setup.task);
  hello.set_attempt(setup.attempt);
  links_.reserve(ShardMap(setup.job).shards());
  for (ShardId shard = 0; shard < ShardMap(setup.job).shards(); ++shard) {
    hello.set_shard(shard);
    links_.emplace_back(setup.job, hello, network, outbox, jitter);
  }
}

ShardLink* ShardLinks::Find(ShardId shard, ConnectionId connection) {
  return shard < links_.size() && links_[shard].connection() == connection ? &links_[shard]
                                                                           : nullptr;
}

bool ShardLinks::HasReplicaOn(ShardId shard, std::string_view host) const {
  return std::ranges::any_of(links_[shard].config().in_sync(), [&](const pb::Member& member) {
    if (member.server() >= servers_.size()) return false;
    const std::string_view address = servers_[member.server()].address;
    return address.substr(0, address.rfind(':')) == host;
  });
}

void ShardLinks::OnPlacement(Time now, const pb::Placement& placement) {
  for (const pb::ServerAddress& news : placement.servers()) {
    if (news.member().server() >= servers_.size()) continue;
    Server& server = servers_[news.member().server()];
    if (news.member().attempt() > server.attempt) {
      server = {news.member().attempt(), news.address()};
    } else if (news.member().attempt() == server.attempt && server.address.empty()) {
      server.address = news.address();
    }
  }
  for (const pb::ShardConfig& config : placement.shards()) {
    if (config.shard() < links_.size()) links_[config.shard()].Configure(now, config);
  }
  for (ShardLink& link : links_) {
    if (link.connection() != 0 && PrimaryOf(link) == nullptr) link.Retry(now);
  }
}

ShardLinks::Server* ShardLinks::PrimaryOf(const ShardLink& link) {
  return link.config().has_primary() ? Locate(link.config().primary()) : nullptr;
}

ShardLinks::Server* ShardLinks::Locate(const pb::Member& member) {
  if (member.server() >= servers_.size()) return nullptr;
  Server& server = servers_[member.server()];
  return server.attempt == member.attempt() && !server.address.empty() ? &server : nullptr;
}

// Other things being equal, the master promotes the first replica that is in sync. In a ring that
// one leads a shard already, and in a shard that is being rebuilt it is not yet known.
void ShardLinks::PrepareStandby(Time now, ShardLink& link) {
  const pb::ShardConfig& config = link.config();
  if (!job_.spread_replicas() || !link.welcomed() || config.in_sync_size() < 2 ||
      !config.joining().empty()) {
    return;
  }
  const pb::Member& next_primary = config.in_sync(config.in_sync(0) == config.primary() ? 1 : 0);
  if (next_primary == link.standby().next_primary()) return;
  if (const Server* server = Locate(next_primary)) {
    link.standby().Prepare(now, next_primary, server->address, kStandbyGap * job_.workers());
  }
}

void ShardLinks::ForgetRead(ReadId id) {
  for (ShardLink& link : links_) link.ForgetRead(id);
}

void ShardLinks::Drop(Time now, ConnectionId connection) {
  if (connection == 0) return;
  for (ShardLink& link : links_) {
    if (link.connection() == connection) link.Retry(now);
    link.standby().OnClosed(connection);
  }
}

Time ShardLinks::Poll(Time now) {
  Time next = Time::max();
  for (ShardLink& link : links_) {
    if (link.mute()) link.Retry(now);
    link.RetryIfTrickling(now);
    Server* server = link.connection() == 0 ? PrimaryOf(link) : nullptr;
    if (server != nullptr && now < link.hello_at()) {
      next = std::min(next, link.hello_at());
    } else if (server != nullptr) {
      link.SayHello(now, server->address);
    }
    PrepareStandby(now, link);
    next = std::min({next, link.Poll(now), link.standby().Poll(now)});
  }
  return std::min(next, links_[witness_].Pulse(now));
}

}  // namespace nightjar
