#include "io/blob/pipelined_heads.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

namespace nightjar {
namespace {

// Serves one connection at a time. The file /N has N bytes and the ETag "vN".
class PipeliningServer {
 public:
  struct Habits {
    int answers_of_a_connection = 100;
    int dropped_file = -1;  // Its request gets no answer.
    int missing_file = -1;
    std::string wanted_header = {};
  };

  explicit PipeliningServer(Habits habits) : habits_(std::move(habits)) {
    socklen_t size = sizeof address_;
    auto* const address = reinterpret_cast<sockaddr*>(&address_);
    NJ_CHECK(bind(listener_, address, size) == 0 && listen(listener_, 64) == 0 &&
             getsockname(listener_, address, &size) == 0);
    thread_ = std::thread([this] {
      for (int peer = 0; (peer = accept(listener_, nullptr, nullptr)) >= 0; close(peer))
        Serve(peer);
    });
  }
  PipeliningServer(const PipeliningServer&) = delete;
  PipeliningServer& operator=(const PipeliningServer&) = delete;
  ~PipeliningServer() {
    shutdown(listener_, SHUT_RDWR);
    thread_.join();
    close(listener_);
  }

  // The numbers of the files below `count` that the shortcut leaves out. The others must be right.
  std::vector<size_t> Unanswered(size_t count, const std::string& login = "") const {
    std::vector<std::string> urls(count);
    for (size_t i = 0; i < count; ++i) {
      urls[i] = absl::StrCat("http://", login, "127.0.0.1:", ntohs(address_.sin_port), "/", i);
    }
    const auto blobs = StatByPipelining(
        count, [&](size_t i) -> std::string_view { return urls[i]; }, /*most_connections=*/1);
    std::vector<size_t> unanswered;
    for (size_t i = 0; const std::optional<BlobInfo>& blob : blobs) {
      if (!blob) unanswered.push_back(i);
      EXPECT_TRUE(!blob || (blob->url == urls[i] && blob->size == i &&
                            blob->version == absl::StrCat("v", i)))
          << i;
      ++i;
    }
    return unanswered;
  }

 private:
  void Serve(int peer) const {
    std::string request;
    int left = habits_.answers_of_a_connection;
    for (char mark = 0; read(peer, &mark, 1) == 1;) {
      request += mark;
      if (!request.ends_with("\r\n\r\n") || left == 0) continue;
      const int file = std::stoi(request.substr(request.find('/') + 1));
      const bool is_allowed = absl::StrContains(std::exchange(request, ""), habits_.wanted_header);
      const int code = !is_allowed ? 401 : file == habits_.missing_file ? 404 : 200;
      const std::string head = absl::StrCat("HTTP/1.1 ", code, " Said\r\ncontent-length: ", file,
                                            "\r\nETag: \"v", file, "\"\r\n\r\n");
      if (file != habits_.dropped_file) send(peer, head.data(), head.size(), MSG_NOSIGNAL);
      if (--left == 0) shutdown(peer, SHUT_WR);
    }
  }

  const Habits habits_;
  const int listener_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::thread thread_;
};

TEST(PipelinedHeads, GoOnWhenAServerEndsItsConnectionsAndLeaveOutWhatIsNoFile) {
  for (const int answers : {100, 130, 1000}) {
    const PipeliningServer server({.answers_of_a_connection = answers, .missing_file = 321});
    EXPECT_EQ(server.Unanswered(650), std::vector<size_t>{321}) << answers;
  }
}

TEST(PipelinedHeads, NeverTakeOneFilesAnswerForAnothers) {
  EXPECT_EQ(PipeliningServer({.dropped_file = 150}).Unanswered(300).size(), 200);
  EXPECT_EQ(PipeliningServer({.answers_of_a_connection = 1}).Unanswered(300).size(), 300);
}

TEST(PipelinedHeads, SendTheLogin) {
  const PipeliningServer server({.wanted_header = "\r\nAuthorization: Basic YW5uOnBAc3M=\r\n"});
  EXPECT_EQ(server.Unanswered(70, "ann:p%40ss@").size(), 0);
  EXPECT_EQ(server.Unanswered(70, "ann:other@").size(), 70);
}

}  // namespace
}  // namespace nightjar
