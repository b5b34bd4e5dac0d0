#include "registry/model_io/redaction.h"

#include <google/protobuf/reflection.h>

#include <algorithm>

#include "core/protocol/holds.pb.h"

namespace nightjar {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::vector<std::string> TextsOfField(const Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  if (!field->is_repeated()) return {access.GetString(message, field)};
  const auto texts = access.GetRepeatedFieldRef<std::string>(message, field);
  return {texts.begin(), texts.end()};
}

void RedactText(Message& message, const FieldDescriptor* field, pb::Holds mark) {
  if (mark != pb::URL && mark != pb::OPTIONS) return;
  const google::protobuf::Reflection& access = *message.GetReflection();
  for (int place = -1; const std::string& text : TextsOfField(message, field)) {
    ++place;
    std::string bare = WithoutQueries(text);
    if (bare == text) continue;
    // Without its query, a URL may give other rows. So such options cannot be run again.
    if (mark == pb::OPTIONS) return access.ClearField(&message, field);
    field->is_repeated() ? access.SetRepeatedString(&message, field, place, std::move(bare))
                         : access.SetString(&message, field, std::move(bare));
  }
}

// The keys and values of a map have no marks of their own, and get the map's as `inherited`.
void RedactFields(Message& message, pb::Holds inherited) {
  const google::protobuf::Reflection& access = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  access.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const pb::Holds mark = std::max(field->options().GetExtension(pb::holds), inherited);
    if (mark == pb::QUOTE) {
      access.ClearField(&message, field);
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      RedactText(message, field, mark);
    } else if (field->message_type() == nullptr || (field->is_map() && mark != pb::URL)) {
      continue;
    } else if (field->is_repeated()) {
      for (int place = 0; place < access.FieldSize(message, field); ++place) {
        RedactFields(*access.MutableRepeatedMessage(&message, field, place), mark);
      }
    } else {
      RedactFields(*access.MutableMessage(&message, field), mark);
    }
  }
}

}  // namespace

std::string WithoutQueries(std::string text) {
  for (size_t at = 0;;) {
    at = text.find('?', std::min(text.find("http://", at), text.find("https://", at)));
    if (at == std::string::npos) return text;
    text.erase(at, text.find_first_of(" \n\"", at) - at);
  }
}

void Redact(Message& message) { RedactFields(message, pb::UNMARKED); }

}  // namespace nightjar
