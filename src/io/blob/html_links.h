// Finds the links of a web page.
#pragma once

#include <string>
#include <vector>

namespace nightjar {

// The target of each anchor, as a browser would ask for it: "a &amp; b" gives "a%20&%20b".
std::vector<std::string> LinksIn(const std::string& page);

}  // namespace nightjar
