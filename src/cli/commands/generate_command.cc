#include <absl/strings/str_format.h>

#include <cmath>
#include <thread>

#include "cli/commands/commands.h"
#include "data/generate/ads.h"
#include "data/generate/clicks.h"
#include "data/generate/funnel.h"
#include "data/generate/log_files.h"
#include "data/generate/ratings.h"
#include "data/generate/users.h"

namespace nightjar {
namespace {

constexpr uint64_t kDefaultFileRows = 250'000;

struct GenerateOptions {
  LogPlan files{.seed = 1,
                .rows = 1'000'000,
                .files = 0,
                .threads = std::max(1U, std::thread::hardware_concurrency())};
  ClickOptions clicks;
  AdOptions ads;
  UserOptions users;
  FunnelOptions funnel;
  uint32_t visits = 40;
  RatingOptions ratings{.users = 0, .items = 0};
};

void AddFileOptions(CLI::App& command, LogPlan& files) {
  command.add_option("--out", files.out, "Folder that gets train/ and test/")->required();
  command.add_option("--rows", files.rows, "Training rows in the whole data set")
      ->check(CLI::Range(int64_t{1}, int64_t{1} << 48))
      ->capture_default_str();
  command.add_option("--test-rows", files.test_rows, "Held-out rows from the same planted model")
      ->check(CLI::Range(int64_t{0}, int64_t{1} << 48));
  command.add_option("--seed", files.seed, "Picks the planted model and the rows")
      ->capture_default_str();
  command.add_option("--files", files.files, "Training files (default: one for 250,000 rows)")
      ->check(CLI::Range(1, 10'000'000));
  command.add_option("--first-file", files.first_file, "Write only the files from this number on");
  command.add_option("--last-file", files.last_file, "Write only the files up to this number");
  command.add_flag("--zstd", files.zstd, "Compress each file");
  command.add_option("--threads", files.threads, "Files written at once (default: all cores)")
      ->check(CLI::Range(1, 1024));
}

// Prints what was written, and returns the planted model's mean loss on the held-out rows.
absl::StatusOr<std::optional<double>> Generate(const LogSource& source, LogPlan files) {
  if (files.files == 0) files.files = (files.rows + kDefaultFileRows - 1) / kDefaultFileRows;
  NJ_ASSIGN_OR_RETURN(const WrittenLogs logs, WriteLogs(source, files));
  absl::PrintF("%d training rows and %d test rows in %s (%.1f MB of text)\n", logs.train.rows,
               logs.test.rows, files.out.string(),
               static_cast<double>(logs.train.text_bytes + logs.test.text_bytes) / 1e6);
  if (logs.test.rows == 0) return std::nullopt;
  return logs.test.planted_loss / static_cast<double>(logs.test.rows);
}

absl::Status GenerateImpressions(const LogSource& source, const LogPlan& files) {
  NJ_ASSIGN_OR_RETURN(const auto loss, Generate(source, files));
  if (loss) absl::PrintF("planted model's test log loss: %.5f\n", *loss);
  return absl::OkStatus();
}

absl::Status GenerateAds(const GenerateOptions& options) {
  LogPlan files = options.files;
  files.seed = Mix64(files.seed) + options.ads.night;  // Nights share the model, but no draws.
  return GenerateImpressions(*PlantAds(options.ads, options.files.seed), files);
}

absl::Status GenerateUsers(const GenerateOptions& options) {
  UserOptions users = options.users;
  users.users = std::max<uint64_t>(options.files.rows / options.visits, 1);
  return GenerateImpressions(*PlantUsers(users, options.files.seed), options.files);
}

absl::Status GenerateFunnel(const GenerateOptions& options) {
  LogPlan files = options.files;
  files.seed = Mix64(files.seed) + options.funnel.night;
  return GenerateImpressions(*PlantFunnel(options.funnel, options.files.seed), files);
}

absl::Status GenerateRatings(const GenerateOptions& options) {
  RatingOptions ratings = options.ratings;
  const auto one_for = [&](uint64_t rows) {
    return static_cast<uint32_t>(std::clamp<uint64_t>(options.files.rows / rows, 10, 1 << 30));
  };
  if (ratings.users == 0) ratings.users = one_for(200);
  if (ratings.items == 0) ratings.items = one_for(1000);
  NJ_ASSIGN_OR_RETURN(const auto loss,
                      Generate(*PlantRatings(ratings, options.files.seed), options.files));
  if (loss) absl::PrintF("planted model's test RMSE: %.5f\n", std::sqrt(*loss));
  return absl::OkStatus();
}

void AddClicks(CLI::App& generate, const std::shared_ptr<GenerateOptions>& options) {
  CLI::App* command = generate.add_subcommand("clicks", "Impressions, for --format criteo");
  AddFileOptions(*command, options->files);
  const auto add_share = [&](const char* name, double& share, const char* help) {
    command->add_option(name, share, help)->check(CLI::Range(0.0, 1.0))->capture_default_str();
  };
  ClickOptions& clicks = options->clicks;
  add_share("--click-rate", clicks.click_rate, "Share of rows that are clicked");
  add_share("--tail", clicks.tail, "Share of categories drawn evenly from 4 billion values");
  add_share("--correlation", clicks.correlation, "Share of fields that follow their row's others");
  add_share("--drift", clicks.drift, "How far the model turns over the night; 1 is all the way");
  add_share("--viral", clicks.viral, "Share of the second half's rows with one new, hot value");
  command
      ->add_option("--interactions", clicks.interactions,
                   "Deviation of what 12 pairs of columns add to the log odds; try 1")
      ->check(CLI::Range(0.0, 4.0))
      ->capture_default_str();
  SetAction(command, [options] {
    return GenerateImpressions(*PlantClicks(options->clicks, options->files.seed), options->files);
  });
}

void AddAds(CLI::App& generate, const std::shared_ptr<GenerateOptions>& options) {
  CLI::App* command = generate.add_subcommand(
      "ads", "Impressions with campaigns, bursts, a long tail and deep interactions");
  AddFileOptions(*command, options->files);
  command->add_option("--click-rate", options->ads.click_rate, "Share of rows that are clicked")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command->add_option("--night", options->ads.night, "Which night of the seed's planted model")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  SetAction(command, [options] { return GenerateAds(*options); });
}

void AddUsers(CLI::App& generate, const std::shared_ptr<GenerateOptions>& options) {
  CLI::App* command = generate.add_subcommand(
      "users", "Impressions of returning users, for --format csv --label click");
  AddFileOptions(*command, options->files);
  command->add_option("--visits", options->visits, "Training rows of the average user")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  command->add_option("--click-rate", options->users.click_rate, "Share of impressions clicked")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      ->add_option("--keep-negatives", options->users.keep_negatives,
                   "Share of rows without a click to write; below 1, train with --weight weight")
      ->check(CLI::Range(0.001, 1.0))
      ->capture_default_str();
  SetAction(command, [options] { return GenerateUsers(*options); });
}

void AddFunnel(CLI::App& generate, const std::shared_ptr<GenerateOptions>& options) {
  CLI::App* command = generate.add_subcommand(
      "funnel", "Clicks, conversions and their value, for --format csv and several --label");
  AddFileOptions(*command, options->files);
  command->add_option("--night", options->funnel.night, "Which night of the seed's planted model")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command->add_flag("--truth", options->funnel.with_truth,
                    "Add a column with the planted mean of each label");
  SetAction(command, [options] { return GenerateFunnel(*options); });
}

void AddRatings(CLI::App& generate, const std::shared_ptr<GenerateOptions>& options) {
  CLI::App* command = generate.add_subcommand("ratings", "Ratings, for --format ratings");
  AddFileOptions(*command, options->files);
  command->add_option("--users", options->ratings.users, "Default: one for 200 rows");
  command->add_option("--items", options->ratings.items, "Default: one for 1,000 rows");
  command->add_option("--noise", options->ratings.noise, "Deviation of the noise in a rating")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  SetAction(command, [options] { return GenerateRatings(*options); });
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  CLI::App* generate =
      app.add_subcommand("generate", "Write seeded, skewed synthetic logs with a planted model");
  generate->footer(R"(Examples:
  nightjar generate clicks --out logs --rows 1000000 --test-rows 100000
  nightjar generate ads --out tuesday --night 2 --rows 4000000 --test-rows 400000
  nightjar generate users --out visits --rows 4000000 --test-rows 400000
  nightjar generate ratings --out ratings --rows 1000000 --test-rows 100000)");
  generate->require_subcommand(1);
  auto options = std::make_shared<GenerateOptions>();
  AddClicks(*generate, options);
  AddAds(*generate, options);
  AddUsers(*generate, options);
  AddFunnel(*generate, options);
  AddRatings(*generate, options);
}

}  // namespace nightjar
