#include "model_io/input_history.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>
#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <filesystem>

#include "model_io/overlap.h"
#include "model_io/stored_prints.h"

namespace nightjar {
namespace {

pb::TrainedNight NightOf(std::initializer_list<uint64_t> files) {
  pb::TrainedNight night;
  for (const uint64_t file : files) {
    night.set_digest(night.digest() + file * file);
    night.add_contents(file);
    night.add_starts(file);
  }
  return night;
}

Overlap OverlapOf(const pb::InputHistory& history, std::initializer_list<uint64_t> files) {
  NightFiles night{.files = std::vector<BlobInfo>(files.size()), .hashes = NightOf(files)};
  night.hashes.mutable_rows()->Resize(static_cast<int>(files.size()), 1);
  return FindOverlap(history, night).value();
}

TEST(InputHistory, KnowsOldNightsAsAWholeAndNewOnesFileByFile) {
  pb::InputHistory history;
  for (const uint64_t first : {10, 20, 30}) AddNight(NightOf({first, first + 1}), history, 4);
  EXPECT_TRUE(history.nights(0).contents().empty());
  EXPECT_TRUE(OverlapOf(history, {11, 10}).whole);
  EXPECT_TRUE(OverlapOf(history, {21, 30}).whole);
  const Overlap partial = OverlapOf(history, {40, 20});
  EXPECT_FALSE(partial.whole);
  EXPECT_THAT(partial.repeated, testing::ElementsAre(1));
}

TEST(InputHistory, FindsAnEditInANightTooLargeToReadWhole) {
  const std::string folder = testing::TempDir() + "edited-" + std::to_string(getpid());
  const auto write = [&](const char* name, const std::string& text) {
    EXPECT_EQ(WriteBlob(JoinUrl(folder, name), text), absl::OkStatus());
    return StatBlob(JoinUrl(folder, name)).value();
  };
  std::string text(2 << 20, 'a');
  const std::vector files = {write("a", text), write("b", text + "b")};
  pb::InputHistory history;
  AddNight(FingerprintFiles(files, 1 << 20).value(), history);
  ASSERT_EQ(history.nights(0).stride(), 5);

  const auto edited_among = [&](const std::vector<BlobInfo>& later) {
    return FindEdited(history, FingerprintFiles(later).value(), later).value();
  };
  EXPECT_THAT(edited_among({write("copy", text)}), testing::IsEmpty());
  text.replace(1 << 20, 5 << 16, 5 << 16, 'x');
  EXPECT_THAT(edited_among({files[1], write("a", text)}), testing::ElementsAre(1));
  std::filesystem::remove_all(folder);
}

std::string Gzip(std::string text) {
  std::string out(2 * text.size(), '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->next_in = reinterpret_cast<uint8_t*>(text.data());
  stream->avail_in = text.size();
  stream->next_out = reinterpret_cast<uint8_t*>(out.data());
  stream->avail_out = out.size();
  EXPECT_EQ(isal_deflate_stateless(stream.get()), COMP_OK);
  return out.substr(0, stream->total_out);
}

// With a checksum, as the zstd program writes it.
std::string Zstd(const std::string& text) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string out(ZSTD_compressBound(text.size()), '\0');
  out.resize(ZSTD_compress2(context.get(), out.data(), out.size(), text.data(), text.size()));
  return out;
}

TEST(InputHistory, DoubtsALargeFileThatWasWrittenAgainUnlessAChecksumCoversIt) {
  const std::string url = testing::TempDir() + "rewritten-" + std::to_string(getpid());
  std::string text = "y,x\n";
  for (uint64_t row = 0; row < 200'000; ++row) absl::StrAppend(&text, "0,", row * row * row, "\n");
  pb::InputSpec spec;
  spec.set_format(pb::InputSpec::CSV);
  spec.set_label("y");
  const auto write = [&](const std::string& stored, int day) {
    EXPECT_EQ(WriteBlob(url, stored), absl::OkStatus());
    std::filesystem::last_write_time(
        url, std::filesystem::file_time_type::clock::now() - std::chrono::days(day));
    NightFiles night = NightFiles::Read(SurveyInput({url}, spec).value(), 1 << 18).value();
    night.hashes.mutable_bodies()->Set(0, 0);  // As if there were too many rows to read.
    night.hashes.clear_all_rows();
    return night;
  };
  pb::InputHistory history;
  const NightFiles first = write(text, 9);
  AddNight(first.hashes, history);
  EXPECT_TRUE(FindOverlap(history, first).value().whole);
  int unseen_edits = 0;
  for (const size_t block : {10, 11, 12}) {
    std::string corrected = text;
    corrected[corrected.find("\n0,", block << 16) + 1] = '1';
    const Overlap overlap = FindOverlap(history, write(corrected, 8)).value();
    EXPECT_FALSE(overlap.whole);
    unseen_edits += static_cast<int>(overlap.rewritten.size());
  }
  EXPECT_GE(unseen_edits, 2);

  history.Clear();
  AddNight(write(Gzip(text), 7).hashes, history);
  ASSERT_GT(history.nights(0).stride(), 1);
  EXPECT_TRUE(FindOverlap(history, write(Gzip(text), 6)).value().whole);
  std::filesystem::remove(url);
}

TEST(InputHistory, KnowsANightTooLargeToReadWholeInAnyCompression) {
  const std::string folder = testing::TempDir() + "packed-" + std::to_string(getpid());
  std::string text = "y,x\n";
  for (int row = 0; row < 400'000; ++row)
    absl::StrAppend(&text, row % 2, ",", row, std::string(40, 'x'), "\n");
  std::string corrected = text;
  corrected[corrected.rfind("0,399990")] = '1';
  pb::InputSpec spec;
  spec.set_format(pb::InputSpec::CSV);
  spec.set_label("y");
  const auto read = [&](const char* name, const std::string& stored) {
    EXPECT_EQ(WriteBlob(JoinUrl(folder, name), stored), absl::OkStatus());
    return NightFiles::Read(SurveyInput({JoinUrl(folder, name)}, spec).value(), 1 << 20).value();
  };
  const std::vector nights = {read("plain", text), read("gzip", Gzip(text)),
                              read("zstd", Zstd(text))};
  const NightFiles other = read("corrected", Zstd(corrected));
  for (const NightFiles& first : nights) {
    ASSERT_EQ(first.hashes.bodies(0), 0);
    pb::InputHistory history;
    AddNight(first.hashes, history);
    for (const NightFiles& again : nights) EXPECT_TRUE(FindOverlap(history, again).value().whole);
    EXPECT_THAT(FindOverlap(history, other).value().alike, testing::ElementsAre(0));
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace nightjar
