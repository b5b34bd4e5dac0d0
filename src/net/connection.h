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
  // Its calls only queue work for the loop's turn.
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
  // Answer OnReadable and OnWritable.
  void Read(std::span<char> scratch, FrameReader::Deliver deliver);
  void Write();
  // Called once a second. Time limits count these calls, so that a pause of this process is not
  // held against the peer.
  void Tick();

  ConnectionId id() const { return id_; }
  const std::string& peer() const { return peer_; }
  size_t unsent_bytes() const { return unsent_.size(); }
  bool known_to_node() const { return known_to_node_; }
  bool low_priority() const { return low_priority_; }

 private:
  enum class State { kDialling, kProving, kOpen, kClosed };

  void DialNext(std::vector<asio::ip::tcp::endpoint> endpoints);
  void BeginHandshake();
  void ReadHandshake(std::span<char> scratch);
  void WriteHandshake();
  // Nothing if no bytes are waiting, or if the connection has ended.
  std::optional<size_t> ReadInto(std::span<char> first, std::span<char> second);
  void AwaitReadable();
  void RequestWrite();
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
  bool read_pending_ = false;   // A call to Read is coming.
  bool write_pending_ = false;  // A call to Write is coming.
  int quiet_ticks_ = 0;
  uint32_t packets_received_ = 0;
};

}  // namespace nightjar
