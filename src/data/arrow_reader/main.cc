// parquet-reader: does for the Nightjar process that started it the parts of reading and writing
// Parquet that take Apache Arrow, with one thread for each socket. It opens no file. See
// messages.h.
#include <thread>

#include "data/arrow_reader/footer.h"
#include "data/arrow_reader/rare_pages.h"
#include "data/arrow_reader/table_writer.h"
#include "io/os/descriptor.h"

namespace nightjar::arrow_reader {
namespace {

void Serve(const Descriptor& socket) {
  Message question;
  Message answer;
  while (question.Receive(socket.get())) {
    try {
      answer.Begin(Topic::kAnswer);
      if (question.topic() == Topic::kFooter) DescribeFooter(question, answer);
      if (question.topic() == Topic::kDecompress) Decompress(question, answer);
      if (question.topic() == Topic::kToPlain) ConvertToPlain(question, answer);
      if (question.topic() == Topic::kEncodeGroup) EncodeGroup(question, answer);
      if (question.topic() == Topic::kEncodeFooter) EncodeFooter(question, answer);
    } catch (const std::exception& error) {
      answer.Begin(Topic::kFailure);
      answer.PutArray(std::string_view(error.what()));
    }
    if (!answer.Send(socket.get())) return;
  }
}

}  // namespace
}  // namespace nightjar::arrow_reader

int main() {
  using namespace nightjar;
  while (true) {
    arrow_reader::BufferHandover handover;
    // Without its starter, nobody is left to read what the threads decode.
    if (TEMP_FAILURE_RETRY(recvmsg(STDIN_FILENO, &handover.header, 0)) <= 0) _exit(0);
    const cmsghdr* rights = CMSG_FIRSTHDR(&handover.header);
    if (rights == nullptr) continue;
    int socket = -1;
    std::memcpy(&socket, CMSG_DATA(rights), sizeof socket);
    std::thread([socket] { arrow_reader::Serve(Descriptor(socket)); }).detach();
  }
}
