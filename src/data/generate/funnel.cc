#include "data/generate/funnel.h"

#include <absl/strings/str_format.h>
#include <absl/time/time.h>

#include "data/generate/fine_draws.h"

namespace nightjar {
namespace {

constexpr size_t kShoppers = 200'000;
constexpr size_t kFunnelAds = 10'000;
constexpr size_t kFunnelAdvertisers = 300;
constexpr size_t kFunnelTopics = 12;
constexpr size_t kFunnelSites = 1'000;
constexpr size_t kFunnelDevices = 4;
constexpr double kValueSpread = 0.9;  // Of the logarithm of a conversion's value, around its mean.

// What one id adds. Its appeal draws clicks and some conversions, its intent only conversions.
struct Traits {
  static Traits Draw(uint64_t seed) {
    Draws draws(seed);
    const auto next = [&] { return Bell(draws.Next()); };
    return {next(), next(), next(), {next(), next(), next()}};
  }

  float appeal;
  float intent;
  float price;
  std::array<float, 3> taste;
};

struct FunnelMeans {
  double click;
  double conversion;  // After a click.
  double value;       // These two are of a conversion.
  double items;
};

double ChanceAt(double log_odds) { return 1 / (1 + std::exp(-log_odds)); }

uint32_t DrawCount(double mean, Draws& draws) {
  uint32_t count = 0;
  for (double left = mean; (left += std::log(FineUniform(draws))) > 0;) ++count;
  return count;
}

class Funnel : public LogSource {
 public:
  Funnel(const FunnelOptions& options, uint64_t seed) : options_(options), salt_(Mix64(seed)) {}

  std::string_view extension() const override { return ".csv"; }
  std::string_view header() const override { return header_; }

  // The loss is that of the clicks.
  double AppendRows(uint32_t rows, double time, Draws& draws, Bytes& out) const override {
    constexpr int64_t kFirstMonday = 1'709'510'400;  // 2024-03-04.
    const int64_t day = kFirstMonday + int64_t{86'400} * (options_.night - 1);
    const auto second = std::min<int64_t>(std::llround(time * 86'400), 86'399);
    const std::string stamp =
        absl::FormatTime("%F %T", absl::FromUnixSeconds(day + second), absl::UTCTimeZone());
    std::string text;
    double loss = 0;
    for (uint32_t row = 0; row < rows; ++row) {
      const size_t ad = ads_.Draw(draws);
      const size_t advertiser = Mix64(salt_ + ad) % kFunnelAdvertisers;
      const Ids ids{users_.Draw(draws), ad,
                    advertiser,         advertiser % kFunnelTopics,
                    sites_.Draw(draws), draws.Next() % kFunnelDevices};
      const FunnelMeans means = MeansOf(ids);
      const bool clicked = FineUniform(draws) < means.click;
      const bool converted = clicked && FineUniform(draws) < means.conversion;
      loss -= clicked ? std::log(means.click) : std::log1p(-means.click);
      absl::StrAppendFormat(&text, "%s,u%d,a%d,b%d,t%d,s%d,d%d,%d,%d,", stamp, ids[0], ids[1],
                            ids[2], ids[3], ids[4], ids[5], clicked, converted);
      if (converted) {
        const double noise = kValueSpread * (NextNormal(draws) - kValueSpread / 2);
        absl::StrAppendFormat(&text, "%.2f,%d", means.value * std::exp(noise),
                              DrawCount(means.items, draws));
      } else {
        text += ',';
      }
      if (options_.with_truth) {
        absl::StrAppendFormat(&text, ",%g,%g,%g,%g", means.click, means.conversion, means.value,
                              means.items);
      }
      text += '\n';
    }
    out.Append(text);
    return loss;
  }

 private:
  using Ids = std::array<size_t, 6>;  // In the order of their columns.

  FunnelMeans MeansOf(const Ids& ids) const {
    std::array<Traits, std::tuple_size_v<Ids>> all{};
    for (size_t i = 0; i < ids.size(); ++i) all[i] = Traits::Draw(salt_ + ids[i] * ids.size() + i);
    const auto& [user, ad, advertiser, topic, site, device] = all;
    double match = 0;
    for (size_t i = 0; i < user.taste.size(); ++i)
      match += (user.taste[i] + site.taste[i]) * topic.taste[i] / 4;
    const double appeal = 0.5 * user.appeal + 0.4 * ad.appeal + 0.3 * site.appeal + match;
    // Weekends have more clicks, and fewer of them convert.
    const double weekend = (options_.night - 1) % 7 >= 5 ? 1 : 0;
    const double price = 0.5 * advertiser.price + 0.2 * user.appeal + 0.15 * device.price;
    return {ChanceAt(-3.2 + appeal + 0.15 * device.appeal + 0.15 * weekend),
            ChanceAt(-2.4 + 0.6 * appeal + 0.5 * advertiser.intent + 0.3 * site.intent +
                     0.3 * device.intent - 0.2 * weekend),
            40 * std::exp(price), 2 * std::exp(0.4 * topic.price + 0.2 * user.appeal)};
  }

  const FunnelOptions options_;
  const uint64_t salt_;
  const std::string header_ =
      std::string("time,user,ad,advertiser,topic,site,device,click,conversion,value,items") +
      (options_.with_truth ? ",true_click,true_conversion,true_value,true_items\n" : "\n");
  const ZipfRanks users_{kShoppers};
  const ZipfRanks ads_{kFunnelAds};
  const ZipfRanks sites_{kFunnelSites};
};

}  // namespace

std::unique_ptr<LogSource> PlantFunnel(const FunnelOptions& options, uint64_t seed) {
  return std::make_unique<Funnel>(options, seed);
}

}  // namespace nightjar
