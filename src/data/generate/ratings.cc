#include "data/generate/ratings.h"

#include <charconv>
#include <cmath>

namespace nightjar {
namespace {

constexpr float kMeanRating = 3.5F;
constexpr float kBiasDeviation = 0.3F;
constexpr float kProductDeviation = 0.7F;
constexpr size_t kMaxRatingBytes = 48;

// Each hash holds eight factors, as signed bytes. The result has deviation 1.
float FactorProduct(uint64_t user, uint64_t item) {
  constexpr float kDeviation = 15447;  // sqrt(8) times a byte's variance.
  int sum = 0;
  for (int shift = 0; shift < 64; shift += 8) {
    sum += static_cast<int8_t>(user >> shift) * static_cast<int8_t>(item >> shift);
  }
  return static_cast<float>(sum) / kDeviation;
}

char* WriteHundredths(long hundredths, char* out) {
  if (hundredths < 0) *out++ = '-';
  hundredths = std::abs(hundredths);
  out = std::to_chars(out, out + 10, hundredths / 100).ptr;
  *out++ = '.';
  *out++ = static_cast<char>('0' + hundredths / 10 % 10);
  *out++ = static_cast<char>('0' + hundredths % 10);
  return out;
}

class Ratings : public LogSource {
 public:
  Ratings(const RatingOptions& options, uint64_t seed)
      : users_(options.users, 0.6),
        items_(options.items, 0.9),
        noise_(options.noise),
        salt_(Mix64(seed + 1)) {}

  std::string_view extension() const override { return ".csv"; }

  double AppendRows(uint32_t rows, double /*time*/, Draws& draws, Bytes& out) const override {
    char* end = out.Extend(rows * kMaxRatingBytes);
    double loss = 0;
    for (uint32_t row = 0; row < rows; ++row) {
      const uint64_t bits = draws.Next();
      const uint32_t user = users_.Rank(static_cast<uint32_t>(bits));
      const uint32_t item = items_.Rank(static_cast<uint32_t>(bits >> 32));
      const float error = noise_ * Bell(static_cast<uint32_t>(draws.Next()));
      for (const uint32_t id : {user, item}) {
        end = std::to_chars(end, end + 10, id + 1).ptr;
        *end++ = ',';
      }
      end = WriteHundredths(std::lround(100 * (Planted(user, item) + error)), end);
      *end++ = '\n';
      loss += error * error;
    }
    out.Resize(end - out.data());
    return loss;
  }

 private:
  float Planted(uint64_t user, uint64_t item) const {
    const uint64_t user_factors = Mix64(salt_ + 2 * user);
    const uint64_t item_factors = Mix64(salt_ + 2 * item + 1);
    const float biases = Bell(static_cast<uint32_t>(Mix64(user_factors))) +
                         Bell(static_cast<uint32_t>(Mix64(item_factors)));
    return kMeanRating + kBiasDeviation * biases +
           kProductDeviation * FactorProduct(user_factors, item_factors);
  }

  PowerLaw users_;
  PowerLaw items_;
  float noise_;
  uint64_t salt_;
};

}  // namespace

std::unique_ptr<LogSource> PlantRatings(const RatingOptions& options, uint64_t seed) {
  return std::make_unique<Ratings>(options, seed);
}

}  // namespace nightjar
