#include "edits.h"

#include <bit>

namespace nightjar {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

struct Place {
  Message* message;
  const FieldDescriptor* field;
};

void ListFields(Message& message, std::vector<Place>& places) {
  const auto& reflection = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    if (field->is_map()) continue;
    const bool absent = !field->is_repeated() && !reflection.HasField(message, field);
    // Or most edits would only turn one kind of message into an empty one of another kind.
    if (absent && field->real_containing_oneof() != nullptr) continue;
    places.push_back({&message, field});
    if (absent || field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) continue;
    if (!field->is_repeated()) ListFields(*reflection.MutableMessage(&message, field), places);
    for (int j = 0; field->is_repeated() && j < reflection.FieldSize(message, field); ++j) {
      ListFields(*reflection.MutableRepeatedMessage(&message, field, j), places);
    }
  }
}

}  // namespace

void EditMessage(const Edit& edit, Message& message) {
  std::vector<Place> places;
  ListFields(message, places);
  if (places.empty()) return;
  const auto [owner, field] = places[edit.where % places.size()];
  const auto& reflection = *owner->GetReflection();
  const bool repeated = field->is_repeated();
  const int size = repeated ? reflection.FieldSize(*owner, field) : 0;
  if (edit.how % 8 == 0) return reflection.ClearField(owner, field);
  if (size > 0 && edit.how % 8 < 5) reflection.RemoveLast(owner, field);
  if (size > 0 && edit.how % 8 == 1) return;

#define NJ_EDIT(Type, value)                                     \
  return repeated ? reflection.Add##Type(owner, field, value(0)) \
                  : reflection.Set##Type(owner, field, value(reflection.Get##Type(*owner, field)))
  const auto number = [&](uint64_t old) { return edit.Change(old); };
  const auto real = [&](double old) {
    return std::bit_cast<double>(edit.Change(std::bit_cast<uint64_t>(old)));
  };
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT32:
      NJ_EDIT(UInt32, number);
    case FieldDescriptor::CPPTYPE_UINT64:
      NJ_EDIT(UInt64, number);
    case FieldDescriptor::CPPTYPE_INT32:
      NJ_EDIT(Int32, number);
    case FieldDescriptor::CPPTYPE_INT64:
      NJ_EDIT(Int64, number);
    case FieldDescriptor::CPPTYPE_BOOL:
      NJ_EDIT(Bool, number);
    case FieldDescriptor::CPPTYPE_ENUM:
      NJ_EDIT(EnumValue, number);
    case FieldDescriptor::CPPTYPE_FLOAT:
      NJ_EDIT(Float, real);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      NJ_EDIT(Double, real);
    case FieldDescriptor::CPPTYPE_STRING: {
      if (repeated) return reflection.AddString(owner, field, "");
      std::string bytes = reflection.GetString(*owner, field);
      EditBytes(edit, bytes);
      return reflection.SetString(owner, field, bytes);
    }
    case FieldDescriptor::CPPTYPE_MESSAGE: {
      if (!repeated) return reflection.MutableMessage(owner, field)->Clear();
      Message* added = reflection.AddMessage(owner, field);
      if (size > 1) added->CopyFrom(reflection.GetRepeatedMessage(*owner, field, 0));
    }
  }
}

}  // namespace nightjar
