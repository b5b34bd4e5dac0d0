#include "io/net/connection.h"

#include <absl/strings/str_cat.h>

#include <array>

#include "io/net/local_connection.h"
#include "io/net/tcp_options.h"

namespace nightjar {
namespace {

using asio::ip::tcp;

constexpr int kDialSeconds = 5;
constexpr int kHandshakeSeconds = 15;
constexpr int kSilentSeconds = 10;
constexpr int kReadsPerPass = 4;
constexpr int kSendFlags = MSG_DONTWAIT | MSG_NOSIGNAL;

absl::Status SystemError(int code) {
  return absl::UnavailableError(std::generic_category().message(code));
}

}  // namespace

void Connection::Dial(const std::string& address) {
  peer_ = address;
  known_to_node_ = true;

  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > UINT16_MAX) {
    return Fail(absl::InvalidArgumentError("the address is not HOST:PORT"));
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  asio::error_code not_numeric;
  const auto ip = asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return DialNext({tcp::endpoint(ip, port)});
  auto resolver = std::make_shared<tcp::resolver>(socket_.get_executor());
  resolver->async_resolve(
      host, std::to_string(port),
      [self = shared_from_this(), resolver](asio::error_code error, const auto& found) {
        if (error) return self->Fail(absl::UnavailableError(error.message()));
        self->DialNext({found.begin(), found.end()});
      });
}

void Connection::DialNext(std::vector<tcp::endpoint> endpoints) {
  if (state_ == State::kClosed) return;
  const tcp::endpoint endpoint = endpoints.front();
  endpoints.erase(endpoints.begin());
  // Asio's own sockets would leak into the processes that an agent starts.
  const int fd = socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return Fail(SystemError(errno));
  socket_ = tcp::socket(socket_.get_executor(), endpoint.protocol(), fd);
  socket_.async_connect(endpoint,
                        [self = shared_from_this(), endpoints, endpoint](asio::error_code error) {
                          if (self->state_ == State::kClosed) return;
                          if (!error) {
                            // Connecting leaves the socket registered with Asio for writing, which
                            // would end every later wait to read at once. Assigning it again clears
                            // that.
                            self->socket_.assign(endpoint.protocol(), self->socket_.release());
                            return self->BeginHandshake(Tls::Side::kDialer, endpoint);
                          }
                          if (endpoints.empty())
                            return self->Fail(absl::UnavailableError(error.message()));
                          self->DialNext(endpoints);
                        });
}

void Connection::Adopt(int fd, const tcp::endpoint& peer) {
  peer_ = absl::StrCat(peer.address().to_string(), ":", peer.port());
  socket_.assign(peer.protocol(), fd);
  BeginHandshake(Tls::Side::kListener, peer);
}

void Connection::AdoptPrivate(int fd) {
  peer_ = "a socket pair";
  known_to_node_ = true;
  keepalives_ = false;
  asio::error_code error;
  // Only plain reads and writes follow, which are the same for every stream socket.
  if (socket_.assign(tcp::v4(), fd, error); error) return Fail(SystemError(error.value()));
  state_ = State::kOpen;
  AwaitReadable();
}

void Connection::StopKeepalives() {
  keepalives_ = false;
  if (socket_.is_open()) SetUserTimeout(socket_.native_handle(), kSilentSeconds);
}

void Connection::BeginHandshake(Tls::Side side, const tcp::endpoint& peer) {
  state_ = State::kHandshaking;
  quiet_seconds_ = 0;
  SetTcpOptions(socket_.native_handle());
  if (!keepalives_) StopKeepalives();
  asio::error_code error;
  const tcp::endpoint own = socket_.local_endpoint(error);
  if (error) return Fail(absl::UnavailableError(error.message()));
  const bool dialer = side == Tls::Side::kDialer;
  tls_.emplace(tls_context_, side,
               dialer ? LocalConnectionName(own, peer) : LocalConnectionName(peer, own));
  if (ByteView nothing; dialer) ContinueHandshake(nothing);
  AwaitReadable();
}

void Connection::ContinueHandshake(ByteView& input) {
  ByteView output;
  const absl::Status status = tls_->Handshake(input, output);
  // A new socket always has room for these few bytes, and the next read reports a broken one.
  if (!output.empty()) send(socket_.native_handle(), output.data(), output.size(), kSendFlags);
  if (!status.ok()) return Fail(status);
  if (!tls_->established()) return;
  if (tls_->local()) tls_.reset();
  state_ = State::kOpen;
  quiet_seconds_ = 0;
  RequestWrite();
}

void Connection::Close() {
  if (state_ == State::kOpen) WriteUntilFull();
  state_ = State::kClosed;
  asio::error_code ignored;
  socket_.close(ignored);
}

void Connection::Fail(absl::Status cause) {
  if (state_ == State::kClosed) return;
  state_ = State::kClosed;
  owner_.OnFailed(shared_from_this(), std::move(cause));
}

void Connection::SetReading(bool reading) {
  reading_ = reading;
  AwaitReadable();
}

bool Connection::WantsInput() const {
  return state_ == State::kHandshaking || (state_ == State::kOpen && reading_);
}

void Connection::AwaitReadable() {
  if (!WantsInput() || std::exchange(read_pending_, true)) return;
  socket_.async_wait(tcp::socket::wait_read, [self = shared_from_this()](asio::error_code) {
    self->owner_.OnReadable(self);
  });
}

void Connection::Read(std::span<char> scratch, FrameReader::Deliver deliver) {
  for (int i = 0; i < kReadsPerPass && WantsInput(); ++i) {
    if (!(tls_ ? ReadTls(scratch, deliver) : ReadPlain(scratch, deliver))) break;
  }
  read_pending_ = false;
  AwaitReadable();
}

bool Connection::ReadPlain(std::span<char> scratch, FrameReader::Deliver deliver) {
  scratch = scratch.first(reader_.ScratchWanted(scratch.size()));
  const size_t room = reader_.Gap().size() + scratch.size();
  const auto count = ReadInto(reader_.Gap(), scratch);
  if (count) Received(*count, scratch, deliver);
  return count == room;
}

bool Connection::ReadTls(std::span<char> scratch, FrameReader::Deliver deliver) {
  const std::span<char> inbox = tls_context_.inbox();
  const auto count = ReadInto({}, inbox);
  if (!count) return false;
  ByteView input(inbox.data(), *count);
  if (state_ == State::kHandshaking) ContinueHandshake(input);
  if (state_ != State::kOpen) return false;
  if (tls_) {
    Decrypt(input, scratch, deliver);
  } else {
    NJ_CHECK(input.size() <= scratch.size());
    Received(input.copy(scratch.data(), scratch.size()), scratch, deliver);
  }
  return count == inbox.size();
}

// Leaves nothing but part of a record in `tls_`, so the socket still tells when to read again.
void Connection::Decrypt(ByteView input, std::span<char> scratch, FrameReader::Deliver deliver) {
  for (bool filled = true; filled && state_ == State::kOpen;) {
    const std::span<char> room = reader_.Gap().empty() ? scratch : reader_.Gap();
    const absl::StatusOr<size_t> count = tls_->Decrypt(input, room);
    if (!count.ok()) return Fail(count.status());
    filled = *count == room.size();
    Received(*count, scratch, deliver);
  }
}

void Connection::Received(size_t count, std::span<char> scratch, FrameReader::Deliver deliver) {
  quiet_seconds_ = 0;
  const absl::Status status =
      reader_.Received(count, scratch.data(), [&](FrameType type, ByteView payload) {
        known_to_node_ = true;
        return deliver(type, payload) && state_ == State::kOpen;
      });
  if (!status.ok()) Fail(status);
}

std::optional<size_t> Connection::ReadInto(std::span<char> first, std::span<char> second) {
  std::array<iovec, 2> slots{{{first.data(), first.size()}, {second.data(), second.size()}}};
  msghdr message{.msg_iov = slots.data(), .msg_iovlen = slots.size()};
  const ssize_t count = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  if (count > 0) return count;
  if (count == 0) {
    Fail(absl::UnavailableError("closed by the peer"));
  } else if (errno != EAGAIN) {
    Fail(SystemError(errno));
  }
  return std::nullopt;
}

void Connection::Send(FrameType type, ByteView head, SharedBytes body) {
  if (head.size() + (body ? body->size() : 0) > kMaxFrameBytes) {
    return Fail(absl::InvalidArgumentError(
        absl::StrCat("a frame to send is over the limit of ", kMaxFrameBytes, " bytes")));
  }
  unsent_.Add(type, head, std::move(body));
  RequestWrite();
}

void Connection::RequestWrite() {
  if (state_ != State::kOpen || unsent_.size() == 0 || std::exchange(write_pending_, true)) return;
  owner_.OnWritable(shared_from_this());
}

void Connection::Write() {
  if (state_ != State::kOpen) return;
  write_pending_ = WriteUntilFull();
  if (!write_pending_) return;
  socket_.async_wait(tcp::socket::wait_write, [self = shared_from_this()](asio::error_code) {
    self->owner_.OnWritable(self);
  });
}

bool Connection::WriteUntilFull() {
  while (unsent_bytes() > 0) {
    const int error = tls_ ? WriteTls() : WritePlain();
    if (error == 0) continue;
    if (error == EAGAIN) return true;
    // A peer that has hung up may have sent frames first. Leave it to Read to deliver those and
    // then end the connection.
    const bool peer_gone = error == EPIPE || error == ECONNRESET;
    if (!peer_gone || !reading_) Fail(SystemError(error));
    unsent_.Drop(unsent_.size());
    encrypted_ = {};
  }
  return false;
}

int Connection::WritePlain() {
  std::array<iovec, 128> slots;
  const msghdr message{.msg_iov = slots.data(), .msg_iovlen = unsent_.Gather(slots)};
  const ssize_t count = sendmsg(socket_.native_handle(), &message, kSendFlags);
  if (count < 0) return errno;
  unsent_.Drop(count);
  return 0;
}

int Connection::WriteTls() {
  const absl::StatusOr<ByteView> bytes =
      encrypted_.empty() ? tls_->Encrypt(unsent_) : encrypted_.view();
  if (!bytes.ok()) return EPROTO;
  const ssize_t count = send(socket_.native_handle(), bytes->data(), bytes->size(), kSendFlags);
  const int error = count < 0 ? errno : 0;
  if (count > 0 || encrypted_.empty()) encrypted_ = Bytes(bytes->substr(std::max(count, 0L)));
  return error;
}

std::optional<Duration> Connection::since_last_packet() {
  return state_ == State::kOpen ? SinceLastPacket(socket_.native_handle()) : std::nullopt;
}

void Connection::CheckTimeouts() {
  ++quiet_seconds_;
  if (state_ == State::kDialling && quiet_seconds_ >= kDialSeconds) {
    Fail(absl::UnavailableError("no answer"));
  } else if (state_ == State::kHandshaking && quiet_seconds_ >= kHandshakeSeconds) {
    Fail(absl::UnavailableError("the handshake took too long"));
  } else if (state_ == State::kOpen && keepalives_ && quiet_seconds_ > 1) {
    const uint32_t packets = PacketsReceived(socket_.native_handle());
    if (std::exchange(packets_received_, packets) != packets) quiet_seconds_ = 0;
    if (quiet_seconds_ >= kSilentSeconds) Fail(absl::UnavailableError("the link went silent"));
  }
}

}  // namespace nightjar
