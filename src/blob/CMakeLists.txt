find_package(CURL REQUIRED)
nightjar_module(blob nightjar_base CURL::libcurl)
