// Takes out of a message what must not lie in a model's folder, by the marks of holds.proto.
#pragma once

#include <google/protobuf/message.h>

#include <string>

namespace nightjar {

// Cuts the query off each URL of a web server in `text`, since it may be a token.
std::string WithoutQueries(std::string text);

void Redact(google::protobuf::Message& message);

// The bytes of a message for a file in a model's folder.
template <typename Message>
std::string SerializeRedacted(Message message) {
  Redact(message);
  return message.SerializeAsString();
}

}  // namespace nightjar
