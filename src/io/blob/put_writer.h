// Writes a file to a web server. PUT cannot resume, so the body is kept in `spool`, an unnamed
// file, from which it can be sent again.
#pragma once

#include "io/blob/blob.h"
#include "io/blob/http.h"
#include "io/blob/open_file.h"

namespace nightjar {

std::unique_ptr<BlobWriter> MakePutWriter(HttpRequest put, OpenFile spool);

}  // namespace nightjar
