// Scores a trained model in the caller's process. A C interface; link with -lnightjar_model.
//
// A function that fails returns NULL or -1, and nightjar_error() then says why.
#ifndef NIGHTJAR_MODEL_H
#define NIGHTJAR_MODEL_H

// NOLINTBEGIN(modernize-*, readability-identifier-naming): this is C.
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

// A model's weights in memory. Any number of threads may share one.
typedef struct nightjar_model nightjar_model;
// Scores rows that have certain columns. For one thread at a time, so make one for each.
typedef struct nightjar_scorer nightjar_scorer;

// A value as a file would hold it, without quotes: "42", "3.5", "2027-01-31 18:30:00", "a|b".
// It needs no NUL. A size of 0 is an empty or absent value.
typedef struct {
  const char* data;
  size_t size;
} nightjar_value;

// What one value adds to a row's log odds or rating.
typedef struct {
  const char* column;  // For LIBSVM, the index. Empty for the model's bias.
  const char* value;
  float effect;
} nightjar_effect;

// This thread's latest failure, valid until its next.
const char* nightjar_error(void);

// `path` is a model's folder, or FOLDER/versions/N.json. Unless `poll_seconds` is 0, a background
// thread calls nightjar_model_refresh that often.
nightjar_model* nightjar_model_open(const char* path, double poll_seconds);
// Destroy its scorers first. Takes NULL too.
void nightjar_model_close(nightjar_model* model);

// If another version has been published or rolled back to, loads it beside the one in use, moves
// all scorers to it, and returns 1. Otherwise returns 0. Scoring never waits for it, and each call
// uses one version for all its rows. It fails, and the old version stays in use, if the new one is
// damaged, predicts something else, or needs a column that one of the scorers lacks.
int nightjar_model_refresh(nightjar_model* model);
// Fails if the latest refresh did. For health checks.
int nightjar_model_check(const nightjar_model* model);
// The version in use, as `nightjar versions` numbers it.
uint32_t nightjar_model_version(const nightjar_model* model);
// The name of each column that the model reads, then NULL. Valid until the model is closed.
const char* const* nightjar_model_columns(const nightjar_model* model);
// Likewise the label of each output. No refresh changes their number or their order.
const char* const* nightjar_model_outputs(const nightjar_model* model);

// `columns` names a row's values, in any order. Those that the model does not read are passed over,
// and one that it needs but is not named is an error. A LIBSVM model needs none.
nightjar_scorer* nightjar_scorer_create(nightjar_model* model, const char* const* columns,
                                        size_t count);
// Takes NULL too.
void nightjar_scorer_destroy(nightjar_scorer* scorer);

// `values` holds one row after the other, each with a value for each of the scorer's columns.
// Writes a probability or rating for each row, the same as `nightjar predict` prints. A row with a
// value that does not fit its column gets NaN. Returns how many did, and nightjar_error() then
// describes the first.
int64_t nightjar_score(nightjar_scorer* scorer, const nightjar_value* values, size_t rows,
                       float* predictions);

// The same for all outputs, where nightjar_score gives only the first. `predictions` gets one row
// after the other, each with a number for each name of nightjar_model_outputs.
int64_t nightjar_score_outputs(nightjar_scorer* scorer, const nightjar_value* values, size_t rows,
                               float* predictions);

// As nightjar_score_outputs, for rows that have some values in common, such as one user's
// candidates. `shared` has a value for each of the scorer's first `shared_count` columns, which
// holds for all rows. Each row of `values` has only the remaining columns.
int64_t nightjar_score_shared(nightjar_scorer* scorer, const nightjar_value* shared,
                              size_t shared_count, const nightjar_value* values, size_t rows,
                              float* predictions);

// As nightjar_score, for a LIBSVM model. Row i has the entries from row_starts[i] up to
// row_starts[i + 1].
int64_t nightjar_score_sparse(nightjar_scorer* scorer, const uint64_t* row_starts,
                              const uint64_t* indices, const float* values, size_t rows,
                              float* predictions);

// Divides one row's log odds or rating among its values: the bias first, then the largest effects.
// Returns their number. `*effects` is valid until the scorer is next used.
int64_t nightjar_explain(nightjar_scorer* scorer, const nightjar_value* values,
                         const nightjar_effect** effects);
int64_t nightjar_explain_sparse(nightjar_scorer* scorer, const uint64_t* indices,
                                const float* values, size_t count, const nightjar_effect** effects);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
// NOLINTEND(modernize-*, readability-identifier-naming)

#endif
