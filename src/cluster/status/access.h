// Who may see a job's page.
#pragma once

#include <string>

#include "cluster/status/http_server.h"

namespace nightjar {

// Opens this one job's page, and says nothing about the secret.
std::string PageToken(const std::string& secret, const std::string& job);

// As ?token= or as a bearer token.
bool BearsToken(const PageRequest& request, const std::string& token);

// False for a web site that has pointed its own name at loopback to read the page.
bool NamesLoopback(const PageRequest& request, const std::string& own_address);

}  // namespace nightjar
