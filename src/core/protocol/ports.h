// The boundary between the protocol's state machines and the world. The runtime implements these
// with sockets, files and threads; the simulator implements them with a seeded event queue.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/time.h"

namespace nightjar {

using ConnectionId = uint64_t;  // Never 0, and never reused.

enum class FrameType : uint32_t {
  kControl = 1,  // A pb::Control.
  kRequest = 2,  // Worker to primary: a step, a read, or both.
  kReply = 3,    // Primary to worker.
  kEntry = 4,    // Primary to backup: one log entry.
  kCluster = 5,  // A pb::ClusterMessage.
};

// The largest frame is a log entry. Numbering its rows may nearly double a step of 128 MiB, and the
// entry also holds up to 64 MiB of a dense window, and 25 MiB of earlier steps and their sums.
constexpr size_t kMaxFrameBytes = size_t{384} << 20;

// Authenticated, ordered connections that may break at any time. No call blocks or calls back
// into the node, and calls on a closed connection do nothing.
class Network {
 public:
  virtual ~Network() = default;
  // Usable at once; a failure arrives as OnClosed.
  virtual ConnectionId Connect(const std::string& address) = 0;
  // The payload is `head`, which is copied, followed by `body`, which may be null.
  virtual void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) = 0;
  // Nothing more arrives from it, not even OnClosed. Frames already sent may be lost.
  virtual void Close(ConnectionId connection) = 0;
  // Pushes back on the sender. Frames already received may still be delivered.
  virtual void SetReading(ConnectionId connection, bool reading) = 0;
  // A hint: when the node cannot keep up, this connection waits its turn behind all other work.
  virtual void LowerPriority(ConnectionId /*connection*/) {}
  // A hint: send no packets while this connection is idle. A lost peer then shows only once
  // something sent to it goes unacknowledged. Both ends must ask for this.
  virtual void StopKeepalives(ConnectionId /*connection*/) {}
  virtual size_t UnsentBytes(ConnectionId connection) const = 0;
  // How much has arrived of a frame that is not yet whole. On a slow link, this shows that the peer
  // is alive long before the frame does.
  virtual size_t PartialFrameBytes(ConnectionId /*connection*/) const { return 0; }
  // The same, as a share of that frame.
  virtual double PartialFrameShare(ConnectionId /*connection*/) const { return 0; }
  // How long ago the peer's machine last got any packet through, if that is known. Packets go on
  // arriving while a lost one holds up the stream, and while the peer's process is busy or paused.
  virtual std::optional<Duration> SinceLastPacket(ConnectionId /*connection*/) const { return {}; }
  // The same for all accepted connections from one machine. Empty if that is not known.
  virtual std::string_view PeerHost(ConnectionId /*connection*/) const { return {}; }
  // Keeps part of the frame that is being delivered, if possible without copying it. The frame must
  // not be used after that.
  virtual Bytes Keep(ByteView part) { return Bytes(part); }
};

// A state machine. All calls come from one thread at a time.
class Node {
 public:
  virtual ~Node() = default;
  // `payload` is aligned to 8 bytes and valid during the call. An accepted connection first shows
  // itself by a frame. The node closes a connection whose frame is malformed.
  virtual void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) = 0;
  virtual void OnClosed(Time now, ConnectionId connection) = 0;
  // Called at the start, after each batch of inputs (finished background work included), and no
  // later than the time that it last returned. Batched work belongs here.
  virtual Time Poll(Time now) = 0;
};

// Runs slow work off the node's thread.
class Background {
 public:
  virtual ~Background() = default;
  // One lane's jobs run in order, one at a time. Then `done` runs on the node's thread, in the
  // same order. Neither runs inside this call.
  virtual void Run(uint32_t lane, std::function<void()> work, std::function<void()> done) = 0;
};

class AppendFile {
 public:
  virtual ~AppendFile() = default;
  virtual absl::Status Append(std::span<const ByteView> pieces) = 0;
  virtual absl::Status Sync() = 0;
};

// Stays readable after the file is removed or renamed, and sees later appends.
class ReadFile {
 public:
  virtual ~ReadFile() = default;
  // Shorter than `size` only at the end of the file. DataLoss means that some of these bytes exist
  // and cannot be read, which may pass.
  virtual absl::StatusOr<Bytes> Read(uint64_t offset, size_t size) = 0;
};

// One server's folder of files. Calls block, so they belong in background work; different lanes
// may call at once. Appended bytes survive a power loss only after Sync, and created, renamed or
// removed names only after SyncNames.
class Disk {
 public:
  virtual ~Disk() = default;
  // An append writes a partly filled block again, and a power loss may then spoil all of it.
  virtual size_t BlockBytes() const = 0;
  virtual absl::StatusOr<std::vector<std::string>> List() = 0;
  // Creates the file if need be, and cuts it to `keep_bytes`.
  virtual absl::StatusOr<std::unique_ptr<AppendFile>> OpenToAppend(const std::string& name,
                                                                   uint64_t keep_bytes) = 0;
  virtual absl::StatusOr<std::unique_ptr<ReadFile>> OpenToRead(const std::string& name) = 0;
  virtual absl::Status Rename(const std::string& from, const std::string& to) = 0;
  virtual absl::Status Remove(const std::string& name) = 0;
  virtual absl::Status SyncNames() = 0;
};

}  // namespace nightjar
