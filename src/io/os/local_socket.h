// Blocking exchange of messages between two processes on one machine. Each message follows its
// size, in 4 bytes. False means that the stream is of no further use.
#pragma once

#include <google/protobuf/message_lite.h>

#include "io/os/descriptor.h"

namespace nightjar {

// A descriptor may travel with the message.
[[nodiscard]] bool WriteMessage(int fd, const google::protobuf::MessageLite& message,
                                int enclosed = -1);
[[nodiscard]] bool ReadMessage(int fd, google::protobuf::MessageLite& message,
                               Descriptor* enclosed = nullptr);

}  // namespace nightjar
