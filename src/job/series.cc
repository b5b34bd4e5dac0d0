#include "job/series.h"

#include <algorithm>

namespace nightjar {

void AdoptRatingRange(const pb::ColumnAverages& found, pb::JobSpec& job) {
  if (!found.has_ratings()) return;
  job.set_lowest_rating(found.ratings().lowest());
  job.set_highest_rating(found.ratings().highest());
}

pb::JobSpec AsPublished(pb::JobSpec job, uint64_t rows_trained) {
  AdoptRatingRange(job.averages(), job);
  if (job.averages().has_ratings()) job.clear_averages();  // They held nothing else.
  // Only training reads these lists, which may be long, and each job measures its own.
  job.clear_crowded_entries();
  job.clear_entry_crowding();
  if (job.has_series()) {
    pb::Series& series = *job.mutable_series();
    const uint64_t rows = rows_trained / std::max(job.epochs(), 1U);
    series.set_rows(series.rows() + rows);
    series.set_squared_rows(series.squared_rows() +
                            static_cast<double>(rows) * static_cast<double>(rows));
  }
  return job;
}

void GuessSeries(uint64_t rows, pb::JobSpec& model) {
  model.mutable_series()->set_rows(rows);
  // With row weights the unit stays unknown, so the next job rescales nothing. Beta does not tell
  // it: 0.1.0 gave all the same one, and 0.2.0 followed the mean weight and not a click's.
  const bool of_clicks = model.model() == pb::JobSpec::LR || model.model() == pb::JobSpec::FM;
  if (of_clicks && model.input().weight().empty()) model.mutable_series()->set_weight_unit(1);
}

}  // namespace nightjar
