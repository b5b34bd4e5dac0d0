#include "os/local_socket.h"

#include <sys/socket.h>
#include <unistd.h>

#include "base/bytes.h"

namespace nightjar {
namespace {

bool ReadExactly(int fd, void* out, size_t size) {
  for (size_t done = 0; done < size;) {
    const ssize_t count = read(fd, static_cast<char*>(out) + done, size - done);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

}  // namespace

bool WriteMessage(int fd, const google::protobuf::MessageLite& message) {
  const auto size = static_cast<uint32_t>(message.ByteSizeLong());
  std::string bytes(AsBytes(std::span(&size, 1)));
  message.AppendToString(&bytes);
  for (ByteView rest = bytes; !rest.empty();) {
    const ssize_t count = send(fd, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return false;
    rest.remove_prefix(count);
  }
  return true;
}

bool ReadMessage(int fd, google::protobuf::MessageLite& message) {
  uint32_t size = 0;
  if (!ReadExactly(fd, &size, sizeof size)) return false;
  std::string bytes(size, '\0');
  return ReadExactly(fd, bytes.data(), size) && message.ParseFromString(bytes);
}

}  // namespace nightjar
