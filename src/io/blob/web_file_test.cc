#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>
#include <httplib.h>

#include <future>

#include "io/blob/blob.h"
#include "io/blob/kept_heads.h"

namespace nightjar {
namespace {

using httplib::Request;
using httplib::Response;

// A server that stores one file.
class WebFileTest : public testing::Test {
 protected:
  WebFileTest() {
    server_.Get("/file", [this](const Request& request, Response& response) {
      const std::scoped_lock lock(mutex_);
      for (const auto& [first, last] : request.ranges) bytes_fetched_ += last + 1 - first;
      response.set_content(stored_, "text/plain");
    });
    server_.Put("/file", [this](const Request& request, Response& response,
                                const httplib::ContentReader& read) {
      const bool chunked = request.has_header("Transfer-Encoding");
      std::string body;
      const bool whole = read([&](const char* data, size_t size) {
        if (body.empty() && chunked) chunk_came_.set_value();
        body.append(data, size);
        return true;
      });
      const std::scoped_lock lock(mutex_);
      ++puts_;
      if (whole) stored_ = chunked && drops_chunks_ ? "" : body;
      response.status = 201;
    });
    server_.set_keep_alive_timeout(1).set_read_timeout(600).set_write_timeout(600);
    url_ = absl::StrCat("http://127.0.0.1:", server_.bind_to_any_port("127.0.0.1"), "/file");
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~WebFileTest() override { Stop(); }

  void Stop() {
    server_.stop();
    if (thread_.joinable()) thread_.join();
  }

  static std::string Text(size_t bytes) {
    std::string text;
    while (text.size() < bytes) absl::StrAppend(&text, text.size(), std::string(100, ','));
    return text;
  }

  // Returns once the server has begun to receive it.
  std::unique_ptr<BlobWriter> BeginLargeFile() {
    auto writer = CreateBlob(url_).value();
    EXPECT_EQ(writer->Append(large_), absl::OkStatus());
    chunk_came_.get_future().wait();
    return writer;
  }

  const std::string large_ = Text(25 << 20);
  std::mutex mutex_;
  std::string stored_ = "old";
  std::atomic<bool> drops_chunks_ = false;
  std::atomic<int> puts_ = 0;
  std::atomic<int64_t> bytes_fetched_ = 0;
  std::promise<void> chunk_came_;
  std::string url_;
  httplib::Server server_;
  std::thread thread_;
};

TEST_F(WebFileTest, IsSentWhileItIsWritten) {
  const auto writer = BeginLargeFile();
  ASSERT_EQ(writer->Append("end"), absl::OkStatus());
  EXPECT_EQ(ReadBlob(url_).value(), "old");
  ASSERT_EQ(writer->Commit(), absl::OkStatus());
  Stop();
  EXPECT_TRUE(stored_ == large_ + "end");
  EXPECT_EQ(puts_, 1);
}

TEST_F(WebFileTest, IsSentAgainToAServerThatDropsChunks) {
  drops_chunks_ = true;
  ASSERT_EQ(BeginLargeFile()->Commit(), absl::OkStatus());
  Stop();
  EXPECT_TRUE(stored_ == large_);
}

TEST_F(WebFileTest, IsNotStoredWithoutACommit) {
  BeginLargeFile().reset();
  Stop();
  EXPECT_TRUE(stored_ == "old");
}

TEST_F(WebFileTest, HasItsKeptHeadFetchedOnceAndInSmallSteps) {
  const std::string text = Text(3 << 20);
  ASSERT_EQ(WriteBlob(url_, text), absl::OkStatus());
  const BlobInfo file = StatBlob(url_).value();
  const KeptHeads kept;
  const auto read = [&](size_t bytes) {
    std::string start(bytes, '\0');
    start.resize(ReadFully(*OpenBlob(file).value(), start).value());
    return start;
  };
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(read(200'000) == text.substr(0, 200'000));
  EXPECT_LT(bytes_fetched_, 300'000);
  EXPECT_TRUE(read(4 << 20) == text);
  EXPECT_EQ(bytes_fetched_, text.size());
}

}  // namespace
}  // namespace nightjar
