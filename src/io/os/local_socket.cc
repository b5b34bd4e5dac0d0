#include "io/os/local_socket.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/bytes.h"

namespace nightjar {
namespace {

// The arguments of one sendmsg or recvmsg, with room for one descriptor.
struct Transfer {
  Transfer(const char* data, size_t size) : bytes{const_cast<char*>(data), size} {}

  iovec bytes;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &bytes,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

bool ReadExactly(int fd, void* out, size_t size, Descriptor* enclosed = nullptr) {
  for (size_t done = 0; done < size;) {
    Transfer transfer(static_cast<char*>(out) + done, size - done);
    if (enclosed == nullptr) transfer.header.msg_controllen = 0;
    const ssize_t count = recvmsg(fd, &transfer.header, MSG_CMSG_CLOEXEC);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    done += count;
    if (const cmsghdr* rights = CMSG_FIRSTHDR(&transfer.header); rights && enclosed) {
      int received = -1;
      std::memcpy(&received, CMSG_DATA(rights), sizeof received);
      *enclosed = Descriptor(received);
    }
  }
  return true;
}

}  // namespace

bool WriteMessage(int fd, const google::protobuf::MessageLite& message, int enclosed) {
  const auto size = static_cast<uint32_t>(message.ByteSizeLong());
  std::string bytes(AsBytes(std::span(&size, 1)));
  message.AppendToString(&bytes);
  for (ByteView rest = bytes; !rest.empty();) {
    Transfer transfer(rest.data(), rest.size());
    cmsghdr* rights = CMSG_FIRSTHDR(&transfer.header);
    *rights = {CMSG_LEN(sizeof enclosed), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &enclosed, sizeof enclosed);
    if (enclosed < 0 || rest.size() < bytes.size()) transfer.header.msg_controllen = 0;
    const ssize_t count = sendmsg(fd, &transfer.header, MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return false;
    rest.remove_prefix(count);
  }
  return true;
}

bool ReadMessage(int fd, google::protobuf::MessageLite& message, Descriptor* enclosed) {
  uint32_t size = 0;
  if (!ReadExactly(fd, &size, sizeof size, enclosed)) return false;
  std::string bytes(size, '\0');
  return ReadExactly(fd, bytes.data(), size) && message.ParseFromString(bytes);
}

}  // namespace nightjar
