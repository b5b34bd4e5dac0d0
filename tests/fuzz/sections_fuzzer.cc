// The short forms of keys and replies, which the simulated jobs of frames_fuzzer are too small to
// use. Any bytes are tried as a step, as a read and as a reply, and merged as a relay would.
#include "blob/blob.h"
#include "protocol/sparse_reply.h"
#include "relay/merging.h"
#include "weights/testing.h"

namespace nightjar {
namespace {

const pb::JobSpec& Job() {
  static const pb::JobSpec job = MixedJob(2, 1 << 19);
  return job;
}

// Pushes or reads some hundred keys, of a dense and of a sparse matrix.
Bytes SoundSections(SectionKind kind) {
  std::vector<Key> keys(300);
  std::ranges::generate(keys, [key = 0]() mutable { return key += 701; });
  const size_t pushed = kind == SectionKind::kStep ? 1 : 0;
  TestStep step(Job());
  step.Add(0, keys, std::vector<float>(pushed * keys.size(), 1));
  step.Add(4, {7, 9}, std::vector<int64_t>(pushed * 4, 1));
  Bytes bytes;
  for (const Section& section : step.sections()) AppendSection(section, bytes);
  return bytes;
}

template <typename Header>
Bytes After(const Header& header, const Bytes& sections) {
  Bytes bytes;
  bytes.Put(header);
  bytes.Append(sections.view());
  return bytes;
}

const RecentKeys& Recent() {
  static const RecentKeys recent = [] {
    RecentKeys keys;
    keys.Note(Job(), After(ReadHeader{1}, SoundSections(SectionKind::kRead)).view());
    return keys;
  }();
  return recent;
}

// With sound sections of the same kind. Nothing if `sections` are refused.
std::optional<Bytes> Merge(SectionKind kind, ByteView sections) {
  const std::optional<Parcel> parcel = Parcel::Open(Job(), kind, sections, Recent());
  if (!parcel) return std::nullopt;
  const Parcel other = Parcel::Open(Job(), kind, SoundSections(kind).view(), {}).value();
  static KeyUnion keys;
  std::array<Bytes, 2> merged;
  if (kind == SectionKind::kStep) {
    SumSteps(Job(), std::array{&*parcel, &other}, keys, merged);
  } else {
    const MergedRead read(Job(), std::array{&*parcel, &other}, keys, merged[0]);
    const Bytes reply(std::string(read.reply_bytes(), '\0'));
    NJ_CHECK(read.ValuesFor(0, reply.view()).size() == parcel->value_bytes);
  }
  std::vector<Section> parsed;
  LabelSums labels;
  NJ_CHECK(ParseSections(Job(), kind, merged[0].view(), parsed, &labels).ok());
  return std::move(merged[0]);
}

void CheckReply(ByteView bytes) {
  const ByteView values = bytes.substr(0, bytes.size() / 8 * 8);
  if (const std::optional<Bytes> sparse = OmitZeros(values)) {
    NJ_CHECK(RestoreZeros(sparse->view(), values.size()).value().view() == values);
  }
  for (size_t size = 8; size < 20 * bytes.size(); size = PadTo8(size + 1 + size / 4)) {
    const std::optional<Bytes> whole = RestoreZeros(bytes, size);
    NJ_CHECK(!whole || whole->size() == size);
  }
}

void WriteSeeds(const std::string& folder) {
  const Bytes step = SoundSections(SectionKind::kStep);
  const Bytes read = SoundSections(SectionKind::kRead);
  const Bytes recalled = Recent().Shorten(Job(), After(StepHeader{}, step).view()).value();
  const Bytes packed_step = Merge(SectionKind::kStep, step.view()).value();
  const Bytes packed_read = Merge(SectionKind::kRead, read.view()).value();
  for (int name = 0;
       const ByteView seed : {step.view(), read.view(), packed_step.view(), packed_read.view(),
                              recalled.view().substr(sizeof(StepHeader))}) {
    NJ_CHECK(WriteBlob(JoinUrl(folder, std::to_string(name++)), seed).ok());
  }
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  if (const char* folder = std::getenv("FUZZER_SEEDS")) nightjar::WriteSeeds(folder);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nightjar;
  const Bytes aligned({reinterpret_cast<const char*>(data), size});
  Merge(SectionKind::kStep, aligned.view());
  Merge(SectionKind::kRead, aligned.view());
  CheckReply(aligned.view());
  return 0;
}
