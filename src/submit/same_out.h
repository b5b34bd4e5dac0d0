// Jobs are told apart by the text of --out, which a link lets a user spell in several ways.
#pragma once

#include "store/job_store.h"
#include "submit/option_table.h"

namespace nightjar {

// The request, spelt as was the store's unfinished job for the same folder, if there is one.
JobRequest SpeltLikeUnfinishedJob(JobRequest request, const JobStore& store);

}  // namespace nightjar
