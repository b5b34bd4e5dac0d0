// One TCP connection: dialling, the handshake, and frames in both directions.
#pragma once

#include <asio/ip/tcp.hpp>
#include <memory>
#include <optional>

#include "net/framing.h"
#include "net/handshake.h"

namespace nightjar {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // The event loop. These calls only queue work, which it does in its next turn.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnReadable(std::shared_ptr<Connection> connection) = 0;
    virtual void OnWritable(std::shared_ptr<Connection> connection) = 0;
    virtual void OnFailed(std::shared_ptr<Connection> connection, absl::Status cause) = 0;
  };

  Connection(ConnectionId id, Owner& owner, asio::io_context& io)
      : id_(id), owner_(owner), socket_(io) {}

  void Dial(const std::string& address, ByteView secret);
  void Adopt(int fd, const asio::ip::tcp::endpoint& peer, ByteView secret);
  void Close();

  void Send(FrameType type, ByteView head, SharedBytes body);
  void SetReading(bool reading);
  void LowerPriority() { low_priority_ = true; }
  // The owner calls these after OnReadable and OnWritable.
  void Read(std::span<char> scratch, FrameReader::Deliver deliver);
  void Write();
  // Called once a second. Time limits count these calls, so that a pause of this process is not
  // held against the peer.
  void CheckTimeouts();

  ConnectionId id() const { return id_; }
  const std::string& peer() const { return peer_; }
  size_t unsent_bytes() const { return unsent_.size(); }
  size_t partial_frame_bytes() const { return reader_.partial_bytes(); }
  // The node dialled it or has had a frame from it, and so must be told when it closes.
  bool known_to_node() const { return known_to_node_; }
  bool low_priority() const { return low_priority_; }

 private:
  enum class State { kDialling, kHandshaking, kOpen, kClosed };

  void DialNext(std::vector<asio::ip::tcp::endpoint> endpoints);
  void BeginHandshake();
  void ReadHandshake(std::span<char> scratch);
  void WriteHandshake();
  // Returns how many bytes it read: nothing if none are waiting, or if the connection has ended.
  std::optional<size_t> ReadInto(std::span<char> first, std::span<char> second);
  void AwaitReadable();
  void RequestWrite();
  // Returns true if the kernel's buffer filled up before everything was written.
  bool WriteUntilFull();
  void Fail(absl::Status cause);

  ConnectionId id_;
  Owner& owner_;
  asio::ip::tcp::socket socket_;
  std::string peer_;
  State state_ = State::kDialling;
  std::optional<Handshake> handshake_;
  FrameReader reader_;
  SendQueue unsent_;

  bool known_to_node_ = false;
  bool low_priority_ = false;
  bool reading_ = true;
  bool read_pending_ = false;   // The owner is going to call Read.
  bool write_pending_ = false;  // The owner is going to call Write.
  int quiet_seconds_ = 0;
  uint32_t packets_received_ = 0;
};

}  // namespace nightjar
