// The short forms of keys and replies, which the simulated jobs of frames_fuzzer are too small to
// use. Any bytes are tried as a step, as a read and as a reply.
#include "core/protocol/packed_rows.h"
#include "core/protocol/recent_keys.h"
#include "core/protocol/sparse_reply.h"
#include "core/table/coarse_push.h"
#include "core/table/testing.h"
#include "io/blob/blob.h"

namespace nightjar {
namespace {

const pb::JobShape& Job() {
  static const pb::JobShape job = [] {
    pb::JobShape mixed = MixedJob(2, 1 << 19);
    pb::MatrixSpec& last = *mixed.add_matrices() =
        TestMatrix(pb::MatrixSpec::ROWWISE_ADAGRAD, 0, 5);
    last.set_bias_values(1);
    last.set_min_count(3);
    return mixed;
  }();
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

RecentKeys& Recent() {
  static RecentKeys recent = [] {
    RecentKeys keys;
    keys.Note(Job(), After(ReadHeader{1}, SoundSections(SectionKind::kRead)).view());
    return keys;
  }();
  return recent;
}

// Takes `bytes` as far as a primary would.
bool Accepts(SectionKind kind, ByteView bytes) {
  static const std::unique_ptr<Weights> weights = Weights::Create(Job(), 0).value();
  std::vector<Section> sections;
  StepTrailer trailer;
  RowUnpacker unpacker;
  const bool is_step = kind == SectionKind::kStep;
  const bool sound =
      ParseSections(Job(), kind, bytes, sections, is_step ? &trailer : nullptr).ok() &&
      (!is_step || Recent().Recall(sections)) && unpacker.Unpack(Job(), sections) &&
      weights->Check(sections).ok();
  if (sound && is_step) weights->Apply(sections, 1);
  return sound;
}

// Two ids of the embedding table, of which one has a gradient.
Bytes EmbeddingSection() {
  const auto matrix = static_cast<uint16_t>(Job().matrices_size() - 1);
  Bytes bytes;
  bytes.Put(SectionHeader{0, 2, matrix, Encoding::kInt8});
  for (Key key = 0; bytes.size() < sizeof(SectionHeader) + 2 * sizeof key; ++key) {
    if (ShardMap(Job()).ShardOf(Job().matrices(matrix), key) == 0) bytes.Put(key);
  }
  bytes.Put(uint64_t{1});
  bytes.AppendPadded("\x82\x01");
  bytes.AppendPadded("\x80\x3f\x80\x3c\x01\x02\x03\x04");
  NJ_CHECK(Accepts(SectionKind::kStep, bytes.view()));
  return bytes;
}

// Forty ids of that table, with gradients of very different sizes.
Bytes CoarseSection() {
  const auto matrix = static_cast<uint16_t>(Job().matrices_size() - 1);
  constexpr uint32_t kIds = 40;
  Bytes bytes;
  bytes.Put(SectionHeader{0, kIds, matrix, Encoding::kCoarse});
  std::vector<uint8_t> marks;
  std::vector<uint32_t> rows;
  std::vector<float> gradients;
  for (Key key = 0; rows.size() < kIds; ++key) {
    if (ShardMap(Job()).ShardOf(Job().matrices(matrix), key) != 0) continue;
    bytes.Put(key);
    marks.push_back(std::array<uint8_t, 3>{kOnlyGradient, 1, kHasGradient | 3}[key % 3]);
    rows.push_back(rows.size());
    gradients.insert(gradients.end(), 5, static_cast<float>(key));
  }
  CoarsePushWriter(Job().matrices(matrix), gradients).Append(marks, rows, {}, bytes);
  NJ_CHECK(Accepts(SectionKind::kStep, bytes.view()));
  return bytes;
}

// Seven rows in the first region of the dense matrix.
Bytes PackedSection(SectionKind kind) {
  std::vector<uint32_t> counts(RegionsOf(Job(), 0));
  const std::vector<uint16_t> words = {1, 2, 3, 5, 8, 13, 21};
  counts[0] = words.size();
  Bytes bytes;
  bytes.Put(SectionHeader{0, counts[0], 0, Encoding::kBfloat16, KeyForm::kPacked});
  bytes.AppendPadded(AsBytes<uint32_t>(counts));
  bytes.AppendPadded(AsBytes<uint16_t>(words));
  if (kind == SectionKind::kStep) bytes.AppendPadded(AsBytes<uint16_t>(words));
  NJ_CHECK(Accepts(kind, bytes.view()));
  return bytes;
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
  const Bytes packed_step = PackedSection(SectionKind::kStep);
  const Bytes packed_read = PackedSection(SectionKind::kRead);
  const Bytes embeddings = EmbeddingSection();
  const Bytes coarse = CoarseSection();
  for (int name = 0; const ByteView seed : {step.view(), read.view(), packed_step.view(),
                                            packed_read.view(), embeddings.view(), coarse.view(),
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
  Accepts(SectionKind::kStep, aligned.view());
  Accepts(SectionKind::kRead, aligned.view());
  CheckReply(aligned.view());
  return 0;
}
