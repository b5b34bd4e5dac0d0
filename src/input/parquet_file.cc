#include "input/parquet_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <sys/wait.h>

#include <csignal>
#include <mutex>
#include <numeric>

#include "blob/parallel.h"
#include "input/column_names.h"
#include "input/listing.h"
#include "os/companion.h"

namespace nightjar {
namespace {

using arrow_reader::ByteRange;
using arrow_reader::Message;
using arrow_reader::Topic;

absl::StatusOr<std::array<Descriptor, 2>> MakeSocketPair(int type) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return absl::ErrnoToStatus(errno, "cannot make a socket");
  }
  return std::array{Descriptor(ends[0]), Descriptor(ends[1])};
}

absl::Status ReaderHasGone() { return absl::AbortedError("the Parquet reader has stopped"); }

// Thread-safe.
class ReaderProgram {
 public:
  static ReaderProgram& Get() {
    static auto* const program = new ReaderProgram;  // Threads may outlive main.
    return *program;
  }

  // Starts the program if it is not running.
  absl::StatusOr<Descriptor> Connect() {
    NJ_ASSIGN_OR_RETURN(auto ends, MakeSocketPair(SOCK_STREAM));
    const std::lock_guard lock(mutex_);
    if (!HandOver(ends[1])) {
      NJ_RETURN_IF_ERROR(Start());
      if (!HandOver(ends[1])) return ReaderHasGone();
    }
    return std::move(ends[0]);
  }

  void Stop() {
    const std::lock_guard lock(mutex_);
    shutdown(input_.get(), SHUT_RDWR);
  }

 private:
  absl::Status Start() {
    const std::string program = FindCompanion("parquet-reader");
    if (program.empty()) {
      return absl::FailedPreconditionError(
          "this build of Nightjar cannot read Parquet: it lacks libexec/nightjar/parquet-reader");
    }
    if (pid_ != 0) waitpid(pid_, nullptr, WNOHANG);
    NJ_ASSIGN_OR_RETURN(auto ends, MakeSocketPair(SOCK_SEQPACKET));
    pid_ = StartCompanion(program, ends[1].get(), STDIN_FILENO);
    input_ = std::move(ends[0]);
    return pid_ != 0 ? absl::OkStatus() : absl::UnavailableError("cannot start " + program);
  }

  bool HandOver(const Descriptor& socket) const {
    arrow_reader::Handover handover;
    cmsghdr* rights = CMSG_FIRSTHDR(&handover.header);
    *rights = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    const int fd = socket.get();
    std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
    return TEMP_FAILURE_RETRY(sendmsg(input_.get(), &handover.header, MSG_NOSIGNAL)) > 0;
  }

  std::mutex mutex_;
  Descriptor input_;
  pid_t pid_ = 0;
};

absl::Status ReadRange(const BlobInfo& blob, ByteRange range, Message& data) {
  data.Begin(Topic::kData);
  const std::span<char> bytes = data.Extend<char>(range.end - range.begin);
  if (bytes.empty()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob, range.begin, range.end));
  NJ_ASSIGN_OR_RETURN(const size_t count, ReadFully(*reader, bytes));
  if (count == bytes.size()) return absl::OkStatus();
  return absl::DataLossError(blob.url + " is shorter than when it was listed");
}

// Arrow's messages may quote corrupt bytes, and ours travel in protocol buffers.
std::string AsOneAsciiLine(std::string_view text) {
  std::string line(absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size())));
  std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
  std::ranges::replace_if(line, std::not_fn(absl::ascii_isascii), '?');
  return line;
}

}  // namespace

// After the magic bytes comes a page's header or, if that is encrypted, its length.
bool StartsLikeParquet(std::string_view start) {
  if (!start.starts_with("PAR1") && !start.starts_with("PARE")) return false;
  return start.size() == 4 || start[4] == '\x15' || start.find('\0') != std::string_view::npos;
}

absl::Status RequireParquet(const BlobInfo& blob) {
  NJ_ASSIGN_OR_RETURN(const std::string start, ReadBlobRange(blob, 0, 10));
  if (StartsLikeParquet(start)) return absl::OkStatus();
  return absl::InvalidArgumentError(blob.url + " is not a Parquet file");
}

bool IsParquetInput(const std::vector<std::string>& paths) {
  if (paths.empty()) return false;
  if (paths[0].ends_with(".parquet") || paths[0].ends_with(".parquet/")) return true;
  const absl::StatusOr<std::vector<BlobInfo>> files = ListInput({paths[0]}, Repeats::kAllowed);
  return files.ok() && !files->empty() && RequireParquet(files->front()).ok();
}

void StopParquetReader() { ReaderProgram::Get().Stop(); }

absl::StatusOr<ParquetFile> ParquetFile::Open(const BlobInfo& blob) {
  ParquetFile file(blob);
  NJ_RETURN_IF_ERROR(file.OutlastReader([&] { return file.Connect(); }));
  const auto group_rows = file.message_.TakeArray<uint64_t>();
  std::partial_sum(group_rows.begin(), group_rows.end(), std::back_inserter(file.group_ends_));
  for (const FieldType& type : file.message_.TakeArray<FieldType>()) {
    file.types_.push_back(type);
    file.names_.push_back(NameInUtf8(std::string(file.message_.TakeText())));
  }
  return file;
}

absl::StatusOr<size_t> ParquetFile::Read(uint64_t first, uint64_t end,
                                         std::span<const uint32_t> fields,
                                         std::span<ParquetColumn> columns) {
  NJ_RETURN_IF_ERROR(OutlastReader([&]() -> absl::Status {
    if (socket_ && scanned_ == first) return Await();
    if (!socket_ || scanned_) NJ_RETURN_IF_ERROR(Connect());
    message_.Begin(Topic::kScan);
    message_.Put(first);
    message_.Put(end);
    message_.PutArray(fields);
    return Exchange();
  }));
  const auto rows = message_.Take<uint64_t>();
  for (size_t i = 0; i < fields.size(); ++i) columns[i].Take(types_[fields[i]], message_);
  scanned_ = first + rows;
  return rows;
}

// If the program is killed, another goes on from the same row. If a file crashes it, that ends.
absl::Status ParquetFile::OutlastReader(absl::FunctionRef<absl::Status()> attempt) {
  constexpr int kAttempts = 4;
  for (int count = 0; count < kAttempts; ++count) {
    absl::Status status = attempt();
    // The program reads a local file by itself. A write sets the time before it changes the bytes.
    if (!IsRemoteUrl(blob_.url)) NJ_RETURN_IF_ERROR(CheckUnchanged({&blob_, 1}));
    if (status != ReaderHasGone()) return status;
    socket_ = {};
  }
  return absl::DataLossError(blob_.url +
                             ": the Parquet reader keeps stopping; the file may be corrupt, or "
                             "its pages too large for this machine's memory");
}

absl::Status ParquetFile::Connect() {
  NJ_ASSIGN_OR_RETURN(socket_, ReaderProgram::Get().Connect());
  message_.Begin(Topic::kOpen);
  message_.Put(blob_.size);
  message_.PutArray(IsRemoteUrl(blob_.url) ? std::string() : blob_.url);
  message_.PutArray(absl::StrCat(blob_.size, " ", blob_.version, " ", blob_.url));
  return Exchange();
}

absl::Status ParquetFile::Exchange() {
  return message_.Send(socket_.get()) ? Await() : ReaderHasGone();
}

// Serves the program's fetches until it has an answer.
absl::Status ParquetFile::Await() {
  while (message_.Receive(socket_.get())) {
    if (message_.topic() == Topic::kFailure) {
      return absl::DataLossError(absl::StrCat("cannot read the Parquet file ", blob_.url, ": ",
                                              AsOneAsciiLine(message_.TakeText())));
    }
    if (message_.topic() != Topic::kFetch) return absl::OkStatus();
    NJ_RETURN_IF_ERROR(SendRanges());
  }
  return ReaderHasGone();
}

absl::Status ParquetFile::SendRanges() {
  std::span<const ByteRange> ranges = message_.TakeArray<ByteRange>();
  std::vector<Message> data(IsRemoteUrl(blob_.url) ? ranges.size() : 1);
  for (; !ranges.empty(); ranges = ranges.subspan(data.size())) {
    NJ_RETURN_IF_ERROR(ForEachInParallel(
        data.size(), [&](size_t i) { return ReadRange(blob_, ranges[i], data[i]); }));
    for (const Message& bytes : data) {
      if (!bytes.Send(socket_.get())) return ReaderHasGone();
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
