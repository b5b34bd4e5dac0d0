#include "relay/detour.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "relay/relay.h"

namespace nightjar {
namespace {

// Silence is counted in unanswered echoes, so that a member's own pause is not held against a
// relay.
constexpr Duration kEchoInterval = 250ms;
constexpr uint32_t kMuteEchoes = 3;
constexpr Duration kRedialRelayAfter = 2s;
constexpr Duration kRedialUnreachableAfter = 30s;
// After a failure a shard is reached directly for a while, and twice as long after each further
// one.
constexpr Duration kShortestBan = 1s;
constexpr Duration kLongestBan = 32s;

// A network on which a process can also send to itself.
class Loopback final : public Network {
 public:
  static constexpr ConnectionId kSelf = UINT64_MAX;

  explicit Loopback(Network& network) : network_(network) {}

  ConnectionId Connect(const std::string& address) override { return network_.Connect(address); }
  void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) override {
    if (closed) return;
    if (connection != kSelf) return network_.Send(connection, type, head, std::move(body));
    Bytes& frame = frames.emplace_back(type, Bytes(head)).second;
    if (body) frame.Append(body->view());
  }
  void Close(ConnectionId connection) override {
    if (!closed) network_.Close(connection);
  }
  void SetReading(ConnectionId connection, bool on) override {
    network_.SetReading(connection, on);
  }
  size_t UnsentBytes(ConnectionId id) const override { return network_.UnsentBytes(id); }
  size_t PartialFrameBytes(ConnectionId id) const override {
    return network_.PartialFrameBytes(id);
  }

  std::deque<std::pair<FrameType, Bytes>> frames;
  bool closed = false;  // The process is ending.

 private:
  Network& network_;
};

class DetourImpl final : public Detour {
 public:
  DetourImpl(DetourSetup setup, Network& network)
      : setup_(std::move(setup)),
        group_(setup_.job, setup_.task),
        network_(network),
        peers_(group_.size),
        bans_(ShardMap(setup_.job).shards()) {
    peers_[setup_.task - group_.first] = {.connection = Loopback::kSelf};
  }
  ~DetourImpl() override { network_.closed = true; }

  void Attach(Node& session) override { session_ = &session; }

  ConnectionId Connect(const std::string& address) override {
    const ConnectionId connection = network_.Connect(address);
    links_[connection].address = address;
    return connection;
  }

  void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) override {
    const auto found = links_.find(connection);
    if (found == links_.end()) return;
    if (type == FrameType::kRequest) return SendRequest(connection, found->second, head, body);
    auto message = ParseControl(head);
    if (!message || !message->has_worker_report()) {
      return network_.Send(connection, type, head, std::move(body));
    }
    message->mutable_worker_report()->set_relay_address(setup_.address);
    SendControl(network_, connection, *message);
  }

  void Close(ConnectionId connection) override {
    const auto link = links_.extract(connection);
    if (link && link.mapped().way == Link::kRelayed) {
      Tell(connection, link.mapped(), Envelope::kClose);
    }
    network_.Close(connection);
  }

  void SetReading(ConnectionId connection, bool on) override {
    network_.SetReading(connection, on);
  }
  size_t UnsentBytes(ConnectionId id) const override { return network_.UnsentBytes(id); }
  size_t PartialFrameBytes(ConnectionId id) const override {
    return network_.PartialFrameBytes(id);
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    now_ = now;
    Dispatch(connection, type, payload);
    DeliverToSelf();
    session_has_news_ = false;  // A Poll follows.
  }

  void OnClosed(Time now, ConnectionId connection) override {
    now_ = now;
    if (links_.contains(connection)) return Break(connection);
    for (Peer& peer : peers_) {
      if (peer.connection != connection) continue;
      HangUp(peer, now + (peer.answers ? kRedialRelayAfter : kRedialUnreachableAfter));
    }
    for (auto& [where, relay] : relays_) relay.Forget(connection, std::nullopt);
    std::erase_if(relays_, [&](const auto& each) { return each.second.primary() == connection; });
  }

  Time Poll(Time now) override {
    now_ = now;
    Time next = std::min(DialPeers(), ReviewLinks());
    next = std::min(next, session_->Poll(now));
    DeliverToSelf();
    std::erase_if(relays_, [](const auto& each) { return each.second.idle(); });
    for (auto& [where, relay] : relays_) next = std::min(next, relay.Poll(now));
    if (std::exchange(review_soon_, false)) next = std::min(next, now + kEchoInterval);
    return std::exchange(session_has_news_, false) || !network_.frames.empty() ? now : next;
  }

 private:
  // One of the session's connections.
  struct Link {
    enum Way { kUnused, kDirect, kRelayed, kFailed };
    std::string address;
    Way way = kUnused;
    ShardId shard = 0;
    StepNumber sent_steps = 0;
    StepNumber saved_steps = 0;
    StepNumber arrived_steps = 0;               // As a later read's reply shows.
    std::map<uint64_t, StepNumber> open_reads;  // With the steps sent before each.
    Time echo_at;
    uint32_t unanswered_echoes = 0;

    bool owed() const {
      return saved_steps < sent_steps || !open_reads.empty() || unanswered_echoes > 0;
    }
  };
  struct Peer {
    std::string address;
    ConnectionId connection = 0;
    bool answers = false;
    Time dial_at;
  };
  struct Ban {
    Time until;
    Duration length{};
  };

  Peer& RelayOf(ShardId shard) { return peers_[group_.RelayOf(shard) - group_.first]; }
  bool MayRelay(ShardId shard) { return RelayOf(shard).answers && now_ >= bans_[shard].until; }

  void Tell(ConnectionId stream, const Link& link, Envelope::Kind kind, ByteView head = {},
            SharedBytes body = nullptr) {
    SendEnvelope(network_, RelayOf(link.shard).connection, FrameType::kRequest,
                 {kind, link.shard, stream}, head, std::move(body));
  }

  void SendRequest(ConnectionId connection, Link& link, ByteView head, const SharedBytes& body) {
    const RequestHeader header = *ByteReader(head).Take<RequestHeader>();
    link.shard = header.shard;
    if (body && body->size() > kMostRelayedBytes) {
      bans_[link.shard].until = now_ + kLongestBan;
      if (link.way == Link::kRelayed) link.way = Link::kFailed;
    }
    if (link.way == Link::kUnused) ChooseWay(connection, link);
    // The session's probes also go directly, or a silent relay would make it accuse the primary.
    if (link.way == Link::kDirect || (!body && link.unanswered_echoes > 0)) {
      network_.Send(connection, FrameType::kRequest, head, body);
    }
    if (link.way == Link::kFailed) session_has_news_ = true;
    if (!link.owed()) link.echo_at = now_ + kEchoInterval;
    if (header.step_bytes > 0) {
      link.sent_steps = ByteReader(body->view()).Take<StepHeader>()->number + 1;
    }
    if (header.read_bytes > 0) {
      const auto read = ByteReader(body->view().substr(header.step_bytes)).Take<ReadHeader>();
      link.open_reads[read->id] = link.sent_steps;
    }
    if (link.way != Link::kRelayed) return;
    review_soon_ = true;
    Tell(connection, link, Envelope::kData, head, body);
  }

  void ChooseWay(ConnectionId connection, Link& link) {
    link.way = MayRelay(link.shard) ? Link::kRelayed : Link::kDirect;
    if (link.way == Link::kDirect) return;
    Bytes opening;
    opening.Put(StreamOpening{setup_.task, setup_.attempt});
    opening.Append(link.address);
    Tell(connection, link, Envelope::kOpen, opening.view());
  }

  static void Settle(Link& link, ByteView reply) {
    const ReplyHeader header = ByteReader(reply).Take<ReplyHeader>().value_or(ReplyHeader());
    link.saved_steps = std::max(link.saved_steps, header.saved_steps);
    const auto read = link.open_reads.extract(header.read);
    link.arrived_steps = std::max({link.arrived_steps, link.saved_steps, read ? read.mapped() : 0});
  }

  void Break(ConnectionId connection) {
    Close(connection);
    session_->OnClosed(now_, connection);
  }

  void Fail(ConnectionId connection, Link& link) {
    Ban& ban = bans_[link.shard];
    const bool again = ban.length > 0s && now_ < ban.until + kLongestBan;
    ban.length = again ? std::min(2 * ban.length, kLongestBan) : kShortestBan;
    ban.until = std::max(ban.until, now_ + ban.length);
    Tell(connection, link, Envelope::kClose);
    link.way = Link::kFailed;
  }

  void HangUp(Peer& peer, Time dial_at) {
    for (auto& [connection, link] : links_) {
      if (link.way == Link::kRelayed && &RelayOf(link.shard) == &peer) Fail(connection, link);
    }
    network_.Close(peer.connection);
    peer = {.address = peer.address, .dial_at = dial_at};
  }

  void Learn(const pb::RelayAddresses& news) {
    if (std::cmp_not_equal(news.addresses_size(), peers_.size())) return;
    for (size_t index = 0; index < std::min(peers_.size(), bans_.size()); ++index) {
      Peer& peer = peers_[index];
      const std::string& address = news.addresses(static_cast<int>(index));
      if (peer.connection == Loopback::kSelf || address.empty() || address == peer.address)
        continue;
      HangUp(peer, now_);
      peer.address = address;
    }
  }

  // A relay is used only once it has answered, so one that stays silent costs a single timeout.
  Time DialPeers() {
    Time next = Time::max();
    for (Peer& peer : peers_) {
      if (peer.connection != 0 || peer.address.empty()) continue;
      if (now_ < peer.dial_at) {
        next = std::min(next, peer.dial_at);
        continue;
      }
      peer.connection = network_.Connect(peer.address);
      SendEnvelope(network_, peer.connection, FrameType::kRequest, {Envelope::kGreeting});
    }
    return next;
  }

  Time ReviewLinks() {
    Time next = Time::max();
    for (auto& [connection, link] : links_) {
      if (link.way != Link::kRelayed || !link.owed()) continue;
      if (now_ >= link.echo_at) Echo(connection, link);
      next = std::min(next, link.echo_at);
    }
    for (auto each = links_.begin(); each != links_.end();) {
      const auto& [connection, link] = *each++;
      // A step that is still on its way could arrive twice, and spoil the whole group's batch.
      const bool may_switch = link.way == Link::kDirect && link.arrived_steps >= link.sent_steps;
      if (link.way == Link::kFailed || (may_switch && MayRelay(link.shard))) {
        Break(ConnectionId{connection});
      }
    }
    return next;
  }

  // An echo goes all the way to the primary, and so tests both legs.
  void Echo(ConnectionId connection, Link& link) {
    link.echo_at = now_ + kEchoInterval;
    if (link.unanswered_echoes++ < kMuteEchoes) {
      const RequestHeader echo{link.shard, kEcho};
      return Tell(connection, link, Envelope::kData, AsBytes<RequestHeader>({&echo, 1}));
    }
    spdlog::info("shard {} is silent by way of its relay, so it will be reached directly",
                 link.shard);
    Peer& peer = RelayOf(link.shard);
    peer.connection == Loopback::kSelf ? Fail(connection, link) : HangUp(peer, now_);
  }

  void Dispatch(ConnectionId connection, FrameType type, ByteView payload) {
    if (const auto link = links_.find(connection); link != links_.end()) {
      if (type == FrameType::kReply) Settle(link->second, payload);
      const auto message = type == FrameType::kControl ? ParseControl(payload) : std::nullopt;
      if (message && message->has_relay_addresses()) return Learn(message->relay_addresses());
      return session_->OnFrame(now_, connection, type, payload);
    }
    for (auto relay = relays_.begin(); relay != relays_.end(); ++relay) {
      if (relay->second.primary() != connection) continue;
      if (!relay->second.OnPrimaryFrame(type, payload)) relays_.erase(relay);
      return;
    }
    ByteReader reader(payload);
    const auto envelope = reader.Take<Envelope>();
    const auto handle =
        type == FrameType::kReply ? &DetourImpl::FromRelay : &DetourImpl::FromMember;
    if (envelope && envelope->shard < bans_.size() &&
        (this->*handle)(connection, *envelope, reader.rest())) {
      return;
    }
    network_.Close(connection);
    OnClosed(now_, connection);
  }

  bool FromRelay(ConnectionId connection, const Envelope& envelope, ByteView reply) {
    if (envelope.kind == Envelope::kGreeting) {
      for (Peer& peer : peers_) peer.answers |= peer.connection == connection;
      return true;
    }
    const auto found = links_.find(envelope.stream);
    if (found == links_.end() || found->second.way != Link::kRelayed) return true;
    Link& link = found->second;
    session_has_news_ |= connection == Loopback::kSelf;
    if (envelope.kind != Envelope::kData) {
      Fail(envelope.stream, link);
      return true;
    }
    link.unanswered_echoes = 0;
    link.echo_at = now_ + kEchoInterval;
    Settle(link, reply);
    session_->OnFrame(now_, envelope.stream, FrameType::kReply, reply);
    return true;
  }

  bool FromMember(ConnectionId connection, const Envelope& envelope, ByteView rest) {
    if (envelope.kind == Envelope::kGreeting) {
      SendEnvelope(network_, connection, FrameType::kReply, envelope);
      // Behind a firewall it would relay for itself alone, so it waits for this sign.
      peers_[setup_.task - group_.first].answers = true;
      return true;
    }
    if (envelope.kind == Envelope::kOpen) return OpenStream(connection, envelope, rest);
    for (auto& [where, relay] : relays_) {
      if (where.first != envelope.shard) continue;
      if (envelope.kind == Envelope::kClose) {
        relay.Forget(connection, envelope.stream);
      } else if (relay.OnRequest(now_, connection, envelope.stream, rest)) {
        break;
      }
    }
    return true;
  }

  bool OpenStream(ConnectionId connection, const Envelope& envelope, ByteView rest) {
    ByteReader reader(rest);
    const auto opening = reader.Take<StreamOpening>();
    if (!opening || !group_.Has(opening->task)) return false;
    pb::Hello hello;
    hello.set_job(setup_.job.id());
    hello.set_shard(envelope.shard);
    hello.set_task(setup_.task);
    hello.set_attempt(setup_.attempt);
    const std::string address(reader.rest());
    relays_.try_emplace({envelope.shard, address}, setup_.job, network_, keys_, hello, address)
        .first->second.Open(connection, envelope.stream, *opening);
    return true;
  }

  void DeliverToSelf() {
    for (; !network_.frames.empty(); network_.frames.pop_front()) {
      const auto& [type, frame] = network_.frames.front();
      Dispatch(Loopback::kSelf, type, frame.view());
    }
  }

  const DetourSetup setup_;
  const RelayGroup group_;
  Loopback network_;
  Node* session_ = nullptr;
  Time now_;
  bool session_has_news_ = false;
  bool review_soon_ = false;

  std::map<ConnectionId, Link> links_;
  std::vector<Peer> peers_;  // The group, this worker included.
  std::vector<Ban> bans_;    // For each shard.

  KeyUnion keys_;
  // By the primary's address too, since members hear of a failover at different times.
  std::map<std::pair<ShardId, std::string>, Relay> relays_;
};

}  // namespace

std::unique_ptr<Detour> Detour::Create(DetourSetup setup, Network& network) {
  return std::make_unique<DetourImpl>(std::move(setup), network);
}

}  // namespace nightjar
