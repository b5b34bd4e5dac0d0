find_package(nlohmann_json REQUIRED)
nightjar_module(status nightjar_net nightjar_records absl::str_format nlohmann_json::nlohmann_json)

# The page is one file, compiled into the binary.
foreach(kind html css js)
  file(READ page.${kind} page_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.${kind})
endforeach()
string(CONFIGURE "${page_html}" page @ONLY)
file(CONFIGURE OUTPUT page_text.inc CONTENT "R\"page(@page@)page\"\n" @ONLY)
target_include_directories(nightjar_status PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
