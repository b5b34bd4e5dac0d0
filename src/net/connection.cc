#include "net/connection.h"

#include <absl/strings/str_cat.h>

#include <array>

#include "net/tcp_options.h"

namespace nightjar {
namespace {

using asio::ip::tcp;

constexpr int kDialSeconds = 5;
constexpr int kHandshakeSeconds = 15;
constexpr int kSilentSeconds = 10;
constexpr int kReadsPerTurn = 4;

absl::Status SystemError(int code) {
  return absl::UnavailableError(std::generic_category().message(code));
}

}  // namespace

void Connection::Dial(const std::string& address, ByteView secret) {
  peer_ = address;
  known_to_node_ = true;
  handshake_.emplace(Handshake::Side::kDialer, secret);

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
  socket_.async_connect(endpoint, [self = shared_from_this(), endpoints,
                                   protocol = endpoint.protocol()](asio::error_code error) {
    if (self->state_ == State::kClosed) return;
    if (!error) {
      // Connecting leaves the socket registered with Asio for writing, which would end every
      // later wait to read at once. Assigning it again clears that.
      self->socket_.assign(protocol, self->socket_.release());
      return self->BeginHandshake();
    }
    if (endpoints.empty()) return self->Fail(absl::UnavailableError(error.message()));
    self->DialNext(endpoints);
  });
}

void Connection::Adopt(int fd, const tcp::endpoint& peer, ByteView secret) {
  peer_ = absl::StrCat(peer.address().to_string(), ":", peer.port());
  handshake_.emplace(Handshake::Side::kListener, secret);
  socket_.assign(peer.protocol(), fd);
  BeginHandshake();
}

void Connection::BeginHandshake() {
  state_ = State::kHandshaking;
  quiet_seconds_ = 0;
  SetTcpOptions(socket_.native_handle());
  WriteHandshake();
  AwaitReadable();
}

// The result of send is ignored: a new socket always has room for these few bytes, and the next
// read reports a broken one.
void Connection::WriteHandshake() {
  const std::string output = handshake_->TakeOutput();
  if (output.empty()) return;
  send(socket_.native_handle(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Connection::ReadHandshake(std::span<char> scratch) {
  while (handshake_->wanted() > 0) {
    const auto count = ReadInto({}, scratch.first(handshake_->wanted()));
    if (!count) return;
    const absl::Status status = handshake_->Receive({scratch.data(), *count});
    WriteHandshake();
    if (!status.ok()) return Fail(status);
  }
  handshake_.reset();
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

void Connection::AwaitReadable() {
  const bool wanted = state_ == State::kHandshaking || (state_ == State::kOpen && reading_);
  if (!wanted || std::exchange(read_pending_, true)) return;
  socket_.async_wait(tcp::socket::wait_read, [self = shared_from_this()](asio::error_code) {
    self->owner_.OnReadable(self);
  });
}

void Connection::Read(std::span<char> scratch, FrameReader::Deliver deliver) {
  if (state_ == State::kHandshaking) ReadHandshake(scratch);
  for (int i = 0; i < kReadsPerTurn && state_ == State::kOpen && reading_; ++i) {
    const size_t room = reader_.Gap().size() + scratch.size();
    const auto count = ReadInto(reader_.Gap(), scratch);
    if (!count) break;
    quiet_seconds_ = 0;
    const absl::Status status =
        reader_.Received(*count, scratch.data(), [&](FrameType type, ByteView payload) {
          known_to_node_ = true;
          return deliver(type, payload) && state_ == State::kOpen;
        });
    if (!status.ok()) Fail(status);
    if (*count < room) break;
  }
  read_pending_ = false;
  AwaitReadable();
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
  while (unsent_.size() > 0) {
    std::array<iovec, 128> slots;
    const msghdr message{.msg_iov = slots.data(), .msg_iovlen = unsent_.Gather(slots)};
    const ssize_t count = sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count >= 0) {
      unsent_.Drop(count);
      continue;
    }
    if (errno == EAGAIN) return true;
    // A peer that has hung up may have sent frames first. Leave it to Read to deliver those and
    // then end the connection.
    const bool peer_gone = errno == EPIPE || errno == ECONNRESET;
    if (!peer_gone || !reading_) Fail(SystemError(errno));
    unsent_.Drop(unsent_.size());
  }
  return false;
}

void Connection::CheckTimeouts() {
  ++quiet_seconds_;
  if (state_ == State::kDialling && quiet_seconds_ >= kDialSeconds) {
    Fail(absl::UnavailableError("no answer"));
  } else if (state_ == State::kHandshaking && quiet_seconds_ >= kHandshakeSeconds) {
    Fail(absl::UnavailableError("the handshake took too long"));
  } else if (state_ == State::kOpen && quiet_seconds_ > 1) {
    const uint32_t packets = PacketsReceived(socket_.native_handle());
    if (std::exchange(packets_received_, packets) != packets) quiet_seconds_ = 0;
    if (quiet_seconds_ >= kSilentSeconds) Fail(absl::UnavailableError("the link went silent"));
  }
}

}  // namespace nightjar
