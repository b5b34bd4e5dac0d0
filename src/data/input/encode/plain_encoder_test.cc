#include "data/input/encode/plain_encoder.h"

#include <gtest/gtest.h>

#include <random>

#include "data/input/encode/values.h"

namespace nightjar {
namespace {

TEST(PlainEncoderTest, GivesTheFeaturesOfTheFullEncoder) {
  std::mt19937_64 random(1);
  const auto coin = [&] { return random() % 2 == 0; };
  using namespace std::string_view_literals;
  const std::array alphabets{"0123456789"sv, "0123456789abcdefN"sv, "0017.,e-+/: \r\n\\N\0\xff"sv};
  std::array<int, 2> taken{};
  for (int trial = 0; trial < 400; ++trial) {
    pb::ColumnEncoding encoding;
    encoding.set_type(trial % 2 == 0 ? pb::ColumnEncoding::NUMBER : pb::ColumnEncoding::CATEGORY);
    // Every switch, so that one that is added later is tried too.
    for (int i = 0; i < pb::ColumnEncoding::descriptor()->field_count(); ++i) {
      const auto* field = pb::ColumnEncoding::descriptor()->field(i);
      if (field->type() != google::protobuf::FieldDescriptor::TYPE_BOOL) continue;
      pb::ColumnEncoding::GetReflection()->SetBool(&encoding, field, random() % 3 == 0);
    }
    encoding.set_octave_bits(random() % 4);
    if (coin()) encoding.set_padded_digits(3);
    if (coin()) encoding.set_empty_spelling("7");
    if (coin()) encoding.add_cuts(1234);
    const ColumnEncoder full("column", encoding);
    for (int value = 0; value < 500; ++value) {
      const std::string_view alphabet = alphabets[value % alphabets.size()];
      std::vector<char> bytes(random() % (coin() ? 5 : 20));  // A sanitizer sees reads beyond it.
      for (char& byte : bytes) byte = alphabet[random() % alphabet.size()];
      const std::string_view text(bytes.data(), bytes.size());
      Feature feature = 0;
      if (!PlainEncoder(full).Take(text, feature)) continue;
      ASSERT_EQ(full.Encode(text), feature) << text << encoding.DebugString();
      ASSERT_EQ(WithoutPadding(text), text);
      ++taken[trial % 2];
    }
  }
  EXPECT_GT(std::ranges::min(taken), 10'000);
}

}  // namespace
}  // namespace nightjar
