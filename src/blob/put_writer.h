// Writes a file to a web server. PUT cannot resume, so the body is kept in `spool`, an unnamed
// file, from which it can be sent again.
#pragma once

#include "blob/blob.h"
#include "blob/http.h"
#include "blob/open_file.h"

namespace nightjar {

std::unique_ptr<BlobWriter> MakePutWriter(HttpRequest put, OpenFile spool);

}  // namespace nightjar
