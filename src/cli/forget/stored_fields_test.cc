// Every stored field of text or bytes must say what it can hold: see core/protocol/holds.proto.

#include <gtest/gtest.h>

#include <set>

#include "cluster/records/cluster.pb.h"
#include "core/protocol/holds.pb.h"
#include "core/protocol/master_state.pb.h"
#include "job/input_history.pb.h"
#include "job/level_table.pb.h"

namespace nightjar {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using Fields = std::set<const FieldDescriptor*>;

// These lists also have the messages that a field with the mark MESSAGE holds.
std::vector<const Descriptor*> MessagesInModelFolders() {
  return {pb::ModelIndex::descriptor(),    pb::GateRecord::descriptor(),
          pb::LevelTable::descriptor(),    pb::InputHistory::descriptor(),
          pb::RepeatVerdict::descriptor(), pb::SavePointManifest::descriptor()};
}

std::vector<const Descriptor*> MessagesInStore() {
  return {pb::CurrentJob::descriptor(), pb::Ticket::descriptor(),    pb::PastJob::descriptor(),
          pb::Delegates::descriptor(),  pb::JobRecord::descriptor(), pb::PlanChunk::descriptor(),
          pb::InputPlan::descriptor(),  pb::CodeChunk::descriptor(), pb::MasterRecord::descriptor(),
          pb::EvalSums::descriptor(),   pb::LevelSums::descriptor(), pb::Calibration::descriptor()};
}

bool HasText(const FieldDescriptor& field) {
  if (!field.is_map()) return field.cpp_type() == FieldDescriptor::CPPTYPE_STRING;
  return HasText(*field.message_type()->map_key()) || HasText(*field.message_type()->map_value());
}

Fields FieldsOfText(std::vector<const Descriptor*> pending) {
  Fields fields;
  for (std::set<const Descriptor*> seen; !pending.empty();) {
    const Descriptor* message = pending.back();
    pending.pop_back();
    if (message == nullptr || !seen.insert(message).second) continue;
    for (int i = 0; i < message->field_count(); ++i) {
      const FieldDescriptor* field = message->field(i);
      if (HasText(*field) && !message->options().map_entry()) fields.insert(field);
      pending.push_back(field->message_type());
    }
  }
  return fields;
}

TEST(StoredFields, EachSaysWhatItCanHold) {
  Fields fields = FieldsOfText(MessagesInModelFolders());
  fields.merge(FieldsOfText(MessagesInStore()));
  ASSERT_TRUE(fields.contains(pb::Piece::descriptor()->FindFieldByName("url")));
  for (const FieldDescriptor* field : fields) {
    if (field->options().GetExtension(pb::holds) != pb::UNMARKED) continue;
    ADD_FAILURE() << field->full_name() << " is stored, so it needs a mark. In src/"
                  << field->file()->name() << ", import \"core/protocol/holds.proto\" and write\n  "
                  << field->name() << " = " << field->number() << " [(holds) = NAME];\n"
                  << "NAME is for names, ids and Nightjar's own words. In its place write\n"
                  << "  URL      if it may have a URL or a path of the input,\n"
                  << "  QUOTE    if it may quote the logs, an error or a process's output,\n"
                  << "  VALUE    if it is a value of the logs that scoring needs,\n"
                  << "  BINARY   for packed numbers, hashes or encrypted bytes,\n"
                  << "  MESSAGE  for a serialized message, and list its type in this test.";
  }
}

// A new one must be listed in docs/reference/security.md, and ForgetInReport must deal with it.
TEST(StoredFields, OnlyTheKnownOnesPublishValuesOfTheLogs) {
  std::set<std::string> names;
  for (const FieldDescriptor* field : FieldsOfText(MessagesInModelFolders())) {
    if (field->options().GetExtension(pb::holds) != pb::VALUE) continue;
    names.insert(field->containing_type()->name() + "." + field->name());
  }
  EXPECT_EQ(names,
            (std::set<std::string>{"ColumnEncoding.empty_spelling", "ColumnEncoding.nan_text",
                                   "ColumnEncoding.words", "EarlierValue.text", "Vectors.numbers",
                                   "WrittenNumber.text", "WrittenNumber.typed"}));
}

}  // namespace
}  // namespace nightjar
