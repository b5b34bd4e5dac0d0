// The heart of an ad server: for each request, it picks the ad most likely to be clicked. It takes
// up each night's model, or a rollback, while it runs.
//
//   nightjar train --data logs/ --format csv --label click --features site,device,ad --cross
//   site:ad --out model echo "news.example phone ad1 ad2 ad3" | rank_ads model
#include <nightjar/model.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <iterator>
#include <memory>
#include <sstream>
#include <string>
#include <vector>

namespace {

int Fail() {
  std::cerr << nightjar_error() << '\n';
  return 1;
}

}  // namespace

int main(int count, char** words) {
  // One model for the whole process, which looks for a new version every second.
  const std::unique_ptr<nightjar_model, decltype(&nightjar_model_close)> model(
      nightjar_model_open(count > 1 ? words[1] : "model", 1), nightjar_model_close);
  if (!model) return Fail();

  // One scorer for each thread that takes requests.
  const std::array columns{"site", "device", "ad"};
  const std::unique_ptr<nightjar_scorer, decltype(&nightjar_scorer_destroy)> scorer(
      nightjar_scorer_create(model.get(), columns.data(), columns.size()), nightjar_scorer_destroy);
  if (!scorer) return Fail();

  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream request(line);
    std::string site;
    std::string device;
    request >> site >> device;
    const std::vector<std::string> ads(std::istream_iterator<std::string>(request), {});
    if (ads.empty()) continue;

    // All of a request's candidates go in one call, so one version scores them all.
    std::vector<nightjar_value> values;
    for (const std::string& ad : ads) {
      values.push_back({site.data(), site.size()});
      values.push_back({device.data(), device.size()});
      values.push_back({ad.data(), ad.size()});
    }
    std::vector<float> chances(ads.size());
    if (nightjar_score(scorer.get(), values.data(), ads.size(), chances.data()) != 0) return Fail();

    const auto best = std::ranges::max_element(chances);
    std::cout << ads[best - chances.begin()] << ' ' << *best << " version "
              << nightjar_model_version(model.get()) << '\n'
              << std::flush;
  }
}
