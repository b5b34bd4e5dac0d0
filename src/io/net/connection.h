// One TCP connection: dialling, TLS, and frames in both directions.
#pragma once

#include <asio/ip/tcp.hpp>
#include <memory>
#include <optional>

#include "io/net/framing.h"
#include "io/net/tls.h"

namespace nightjar {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // The event loop. These calls only queue work, which it does in its next pass.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnReadable(std::shared_ptr<Connection> connection) = 0;
    virtual void OnWritable(std::shared_ptr<Connection> connection) = 0;
    virtual void OnFailed(std::shared_ptr<Connection> connection, absl::Status cause) = 0;
  };

  Connection(ConnectionId id, Owner& owner, asio::io_context& io, TlsContext& tls)
      : id_(id), owner_(owner), tls_context_(tls), socket_(io) {}

  void Dial(const std::string& address);
  void Adopt(int fd, const asio::ip::tcp::endpoint& peer);
  // Takes one end of a socket pair. Nobody else can reach that, so it needs no handshake.
  void AdoptPrivate(int fd);
  void Close();

  void Send(FrameType type, ByteView head, SharedBytes body);
  void SetReading(bool reading);
  void StopKeepalives();
  void LowerPriority() { low_priority_ = true; }
  // The owner calls these after OnReadable and OnWritable.
  void Read(std::span<char> scratch, FrameReader::Deliver deliver);
  void Write();
  // Called once a second. Time limits count these calls, so that a pause of this process is not
  // held against the peer.
  void CheckTimeouts();

  ConnectionId id() const { return id_; }
  const std::string& peer() const { return peer_; }
  size_t unsent_bytes() const { return unsent_.size() + encrypted_.size(); }
  size_t partial_frame_bytes() const { return reader_.partial_bytes(); }
  double partial_frame_share() const { return reader_.partial_share(); }
  std::optional<Duration> since_last_packet();
  Bytes TakeDelivered(ByteView part) { return reader_.TakeDelivered(part); }
  // The node dialled it or has had a frame from it, and so must be told when it closes.
  bool known_to_node() const { return known_to_node_; }
  // Handshakes are costly and come in thousands, and must not hold up the peers that are through.
  bool low_priority() const { return low_priority_ || state_ == State::kHandshaking; }

 private:
  enum class State { kDialling, kHandshaking, kOpen, kClosed };

  void DialNext(std::vector<asio::ip::tcp::endpoint> endpoints);
  void BeginHandshake(Tls::Side side, const asio::ip::tcp::endpoint& peer);
  // Leaves in `input` what follows the handshake.
  void ContinueHandshake(ByteView& input);
  // Each makes one read, and returns true if more may be waiting.
  bool ReadPlain(std::span<char> scratch, FrameReader::Deliver deliver);
  bool ReadTls(std::span<char> scratch, FrameReader::Deliver deliver);
  void Decrypt(ByteView input, std::span<char> scratch, FrameReader::Deliver deliver);
  void Received(size_t count, std::span<char> scratch, FrameReader::Deliver deliver);
  // Returns how many bytes it read: nothing if none are waiting, or if the connection has ended.
  std::optional<size_t> ReadInto(std::span<char> first, std::span<char> second);
  bool WantsInput() const;
  void AwaitReadable();
  void RequestWrite();
  // Returns true if the kernel's buffer filled up before everything was written.
  bool WriteUntilFull();
  // Each makes one write, and returns the error's number or 0.
  int WritePlain();
  int WriteTls();
  void Fail(absl::Status cause);

  ConnectionId id_;
  Owner& owner_;
  TlsContext& tls_context_;
  asio::ip::tcp::socket socket_;
  std::string peer_;
  State state_ = State::kDialling;
  std::optional<Tls> tls_;  // A connection within one machine drops it after the handshake.
  FrameReader reader_;
  SendQueue unsent_;
  Bytes encrypted_;  // Taken from `unsent_`, but not yet by the kernel.

  bool known_to_node_ = false;
  bool low_priority_ = false;
  bool keepalives_ = true;
  bool reading_ = true;
  bool read_pending_ = false;   // The owner is going to call Read.
  bool write_pending_ = false;  // The owner is going to call Write.
  int quiet_seconds_ = 0;
  uint32_t packets_received_ = 0;
};

}  // namespace nightjar
