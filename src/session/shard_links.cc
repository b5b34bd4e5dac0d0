#include "session/shard_links.h"

namespace nightjar {

ShardLinks::ShardLinks(const SessionSetup& setup, Network& network, SessionOutbox& outbox,
                       Jitter& jitter)
    : servers_(setup.job.servers()) {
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
  const pb::Member& primary = link.config().primary();
  if (!link.config().has_primary() || primary.server() >= servers_.size()) return nullptr;
  Server& server = servers_[primary.server()];
  return server.attempt == primary.attempt() && !server.address.empty() ? &server : nullptr;
}

void ShardLinks::Drop(Time now, ConnectionId connection) {
  if (connection == 0) return;
  for (ShardLink& link : links_) {
    if (link.connection() == connection) link.Retry(now);
  }
}

Time ShardLinks::Poll(Time now) {
  Time next = Time::max();
  for (ShardLink& link : links_) {
    if (link.mute()) link.Retry(now);
    Server* server = link.connection() == 0 ? PrimaryOf(link) : nullptr;
    if (server != nullptr && now < link.hello_at()) {
      next = std::min(next, link.hello_at());
    } else if (server != nullptr) {
      link.SayHello(now, server->address);
    }
    next = std::min(next, link.Poll(now));
  }
  return next;
}

}  // namespace nightjar
